#include "data/service/write_coalescer.h"

#include "protocol/flow_control.h"

namespace leasefs::data {
namespace {

constexpr Duration kMaxHoldTime = 100ms;
constexpr Duration kHoldTimePerChannel = 500us;
constexpr uint64_t kMaxHeldPartBytes = 256 * kKiB;
// Far below the network's receive budget.
constexpr uint64_t kMaxHeldBytes = 16 * kMiB;

}  // namespace

Duration get_bulk_delay(uint64_t channel_count) {
  return std::min(kMaxHoldTime, static_cast<int64_t>(channel_count - 1) * kHoldTimePerChannel);
}

Task<bool> WriteCoalescer::hold_write(uint64_t byte_count, size_t part_count, Duration max_delay) {
  if (max_delay == 0s || byte_count > part_count * kMaxHeldPartBytes) co_return false;
  if (held_bytes_ >= kMaxHeldBytes) release_writes();
  if (held_bytes_ == 0) timer_ = Timer(runtime_, max_delay, [this] { release_writes(); });
  held_bytes_ += std::max(byte_count, part_count * kMinBatchCost);
  co_await released_.wait();
  co_return true;
}

void WriteCoalescer::release_writes() {
  if (std::exchange(held_bytes_, 0) > 0) released_.notify_all();
}

}  // namespace leasefs::data
