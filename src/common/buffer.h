// Reference-counted, pooled, aligned memory for file data.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>
#include <string_view>

#include "common/result.h"

namespace leasefs {

// The alignment that O_DIRECT needs for addresses, offsets and lengths.
inline constexpr size_t kBlockSize = 4096;

// A view that shares ownership of its memory. Copies are cheap and may cross threads.
class Buffer {
 public:
  Buffer() = default;
  Buffer(std::shared_ptr<char> memory, size_t size, size_t capacity)
      : memory_(std::move(memory)), size_(size), capacity_(capacity) {}

  // Returns uninitialized memory whose address and capacity are multiples of kBlockSize.
  static Buffer allocate(size_t size);
  static Buffer copy_from(std::string_view bytes);

  [[nodiscard]] char* data() const { return memory_.get(); }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] size_t get_capacity() const { return capacity_; }
  [[nodiscard]] std::string_view get_view() const { return {data(), size_}; }

  // The capacity of the slice is `length`.
  [[nodiscard]] Buffer get_slice(size_t offset, size_t length) const {
    LEASEFS_CHECK(offset <= size_ && length <= size_ - offset);
    return {std::shared_ptr<char>(memory_, data() + offset), length, length};
  }
  // Changes only this view. Added bytes are uninitialized.
  void resize(size_t size) {
    LEASEFS_CHECK(size <= capacity_);
    size_ = size;
  }

 private:
  std::shared_ptr<char> memory_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

// A byte sequence made of several buffers, for vectored I/O.
using BufferList = absl::InlinedVector<Buffer, 2>;

size_t get_total_size(const BufferList& buffers);
void copy_buffers(const BufferList& buffers, char* destination);
// Copies `buffers` into one new aligned buffer.
Buffer concatenate_buffers(const BufferList& buffers);
// Like concatenate_buffers(), but returns a single buffer without a copy.
inline Buffer make_contiguous(const BufferList& buffers) {
  return buffers.size() == 1 ? buffers.front() : concatenate_buffers(buffers);
}

}  // namespace leasefs
