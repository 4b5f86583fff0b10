#include "fuse/requests/request_buffer.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <cstring>

#include "fuse/requests/kernel_limits.h"

namespace leasefs::fuse {
namespace {

constexpr size_t kWriteHeaderSize = sizeof(fuse_in_header) + sizeof(fuse_write_in);
constexpr Duration kLargeWriteMemory = 100ms;

thread_local RequestBuffer* current_buffer = nullptr;

}  // namespace

RequestBuffer::RequestBuffer(std::atomic<LocalTime>& large_write_time)
    : large_write_time_(large_write_time),
      max_payload_size_(size_t{kMaxRequestPageCount} * getpagesize()),
      memory_(std::make_unique_for_overwrite<char[]>(kWriteHeaderSize + max_payload_size_)) {
  current_buffer = this;
}

RequestBuffer::~RequestBuffer() {
  current_buffer = nullptr;
}

RequestBuffer& RequestBuffer::get_current() {
  return *current_buffer;
}

std::array<std::span<char>, 2> RequestBuffer::prepare_read(LocalTime now) {
  finish_request();
  const bool expects_large_write =
      now - large_write_time_.load(std::memory_order_relaxed) < kLargeWriteMemory;
  if (!expects_large_write) pooled_ = {};
  if (!expects_large_write) return {{{memory_.get(), kWriteHeaderSize + max_payload_size_}, {}}};
  if (pooled_.empty()) pooled_ = Buffer::allocate(max_payload_size_);
  return {{{memory_.get(), kWriteHeaderSize}, {pooled_.data(), pooled_.size()}}};
}

std::span<char> RequestBuffer::finish_read(size_t size, LocalTime now) {
  fuse_in_header header{};
  std::memcpy(&header, memory_.get(), sizeof(header));
  const size_t rest_size = size - std::min(size, kWriteHeaderSize);
  char* const rest = memory_.get() + kWriteHeaderSize;
  if (header.opcode != FUSE_WRITE) {
    if (!pooled_.empty()) std::memcpy(rest, pooled_.data(), rest_size);
  } else {
    payload_ = {pooled_.empty() ? rest : pooled_.data(), rest_size};
    if (rest_size >= max_payload_size_ / 2) {
      large_write_time_.store(now, std::memory_order_relaxed);
      is_shared_ = !pooled_.empty();
    }
  }
  return {memory_.get(), size};
}

void RequestBuffer::finish_request() {
  payload_ = {};
  if (std::exchange(is_shared_, false)) pooled_ = {};
}

void RequestBuffer::release_unused_memory() {
  if (payload_.empty()) pooled_ = {};
}

}  // namespace leasefs::fuse
