#include "common/buffer.h"

#include <algorithm>

#include "common/buffer_pool.h"

namespace leasefs {

Buffer Buffer::allocate(size_t size) {
  if (size == 0) return {};
  PooledBlock block = allocate_pooled_block(size);
  return {std::move(block.memory), size, block.capacity};
}

Buffer Buffer::copy_from(std::string_view bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

size_t get_total_size(const BufferList& buffers) {
  size_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  return size;
}

void copy_buffers(const BufferList& buffers, char* destination) {
  for (const Buffer& buffer : buffers)
    destination = std::copy_n(buffer.data(), buffer.size(), destination);
}

Buffer concatenate_buffers(const BufferList& buffers) {
  Buffer result = Buffer::allocate(get_total_size(buffers));
  copy_buffers(buffers, result.data());
  return result;
}

}  // namespace leasefs
