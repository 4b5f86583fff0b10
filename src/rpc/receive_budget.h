// Bounds the memory that received request payloads occupy.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <optional>

#include "common/buffer.h"
#include "common/mutex.h"

namespace leasefs::rpc {

// Thread-safe.
class ReceiveBudget : public std::enable_shared_from_this<ReceiveBudget> {
 public:
  explicit ReceiveBudget(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns a buffer that counts against the budget until its last reference is released. If the
  // budget is used up, returns nullopt and later passes the buffer to `on_granted`, in FIFO order,
  // on the thread that released another buffer.
  std::optional<Buffer> allocate_buffer(size_t size, std::function<void(Buffer)> on_granted);
  // Stops counting the buffer that contains `address`, if there is one.
  void release_buffer(const char* address);
  // Drops the waiting requests.
  void cancel_requests();

 private:
  struct Request {
    size_t size;
    std::function<void(Buffer)> on_granted;
  };

  bool try_reserve(size_t size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Buffer create_buffer(size_t size);

  const uint64_t capacity_bytes_;
  Mutex mutex_;
  uint64_t used_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  // The sizes of the buffers that count, by their address.
  absl::btree_map<const char*, size_t> buffer_sizes_ ABSL_GUARDED_BY(mutex_);
  std::deque<Request> requests_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::rpc
