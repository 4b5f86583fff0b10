// The memory into which one thread reads the kernel's requests.
#pragma once

#include <atomic>
#include <span>

#include "common/buffer.h"
#include "common/units.h"

namespace leasefs::fuse {

// While large writes arrive, the payload of a WRITE is read into a pooled buffer, which a batch
// then takes over without a copy. At other times a thread uses only the pages that its requests
// touch.
class RequestBuffer {
 public:
  // The object is the calling thread's until it is destroyed. The threads of a mount share
  // `large_write_time`.
  explicit RequestBuffer(std::atomic<LocalTime>& large_write_time);
  RequestBuffer(const RequestBuffer&) = delete;
  RequestBuffer& operator=(const RequestBuffer&) = delete;
  ~RequestBuffer();

  static RequestBuffer& get_current();

  // Returns the two parts that the next read must fill in order. The second may be empty.
  std::array<std::span<char>, 2> prepare_read(LocalTime now);
  // Returns the request of `size` bytes that has been read. The payload of a WRITE is not in it.
  std::span<char> finish_read(size_t size, LocalTime now);
  // Of the current request, if that is a WRITE.
  [[nodiscard]] std::string_view get_payload() const { return payload_; }
  // Null, or a buffer that contains the payload and is never changed again.
  [[nodiscard]] const Buffer* get_payload_owner() const { return is_shared_ ? &pooled_ : nullptr; }
  // Ends the lifetime of the payload, as the next prepare_read() would.
  void finish_request();
  // Call it before a long wait.
  void release_unused_memory();

 private:
  std::atomic<LocalTime>& large_write_time_;
  size_t max_payload_size_;
  std::unique_ptr<char[]> memory_;
  Buffer pooled_;
  std::string_view payload_;
  bool is_shared_ = false;
};

}  // namespace leasefs::fuse
