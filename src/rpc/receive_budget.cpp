#include "rpc/receive_budget.h"

#include <utility>
#include <vector>

#include "common/units.h"

namespace leasefs::rpc {

std::optional<Buffer> ReceiveBudget::allocate_buffer(size_t size,
                                                     std::function<void(Buffer)> on_granted) {
  MutexLock lock(mutex_);
  if (!requests_.empty() || !try_reserve(size)) {
    requests_.push_back({size, std::move(on_granted)});
    return std::nullopt;
  }
  lock.unlock();
  return create_buffer(size);
}

void ReceiveBudget::cancel_requests() {
  MutexLock lock(mutex_);
  const auto cancelled = std::exchange(requests_, {});
  lock.unlock();
}

bool ReceiveBudget::try_reserve(size_t size) {
  const uint64_t charge = round_up(size, kBlockSize);
  if (used_bytes_ > 0 && used_bytes_ + charge > capacity_bytes_) return false;
  used_bytes_ += charge;
  return true;
}

Buffer ReceiveBudget::create_buffer(size_t size) {
  Buffer buffer = Buffer::allocate(size);
  {
    const MutexLock lock(mutex_);
    buffer_sizes_.emplace(buffer.data(), size);
  }
  // Its address must leave `buffer_sizes_` before another buffer can have it.
  auto release = [self = shared_from_this(), buffer](char* memory) mutable {
    self->release_buffer(memory);
    buffer = {};
  };
  return {std::shared_ptr<char>(buffer.data(), std::move(release)), size, buffer.get_capacity()};
}

void ReceiveBudget::release_buffer(const char* address) {
  std::vector<Request> granted;
  MutexLock lock(mutex_);
  auto position = buffer_sizes_.upper_bound(address);
  if (position == buffer_sizes_.begin()) return;
  const auto [start, size] = *--position;
  if (std::greater_equal()(address, start + size)) return;
  buffer_sizes_.erase(position);
  used_bytes_ -= round_up(size, kBlockSize);
  while (!requests_.empty() && try_reserve(requests_.front().size)) {
    granted.push_back(std::move(requests_.front()));
    requests_.pop_front();
  }
  lock.unlock();
  for (const Request& request : granted) request.on_granted(create_buffer(request.size));
}

}  // namespace leasefs::rpc
