#include "data/service/write_coalescer.h"

#include "protocol/flow_control.h"

namespace leasefs::data {
namespace {

constexpr Duration kMaxHoldTime = 100ms;
constexpr Duration kMinGrantWait = 2 * kMaxHoldTime;
constexpr uint64_t kMaxHeldWriteBytes = 256 * kKiB;
// Far below the network's receive budget.
constexpr uint64_t kMaxHeldBytes = 16 * kMiB;

}  // namespace

Task<> WriteCoalescer::hold_write(uint64_t byte_count, Duration grant_wait,
                                  bool is_link_saturated) {
  if (!is_link_saturated || held_bytes_ >= kMaxHeldBytes) co_return release_writes();
  if (byte_count > kMaxHeldWriteBytes || grant_wait < kMinGrantWait) co_return;
  if (held_bytes_ == 0) timer_ = Timer(runtime_, kMaxHoldTime, [this] { release_writes(); });
  held_bytes_ += get_write_cost(byte_count);
  co_await released_.wait();
}

void WriteCoalescer::release_writes() {
  if (std::exchange(held_bytes_, 0) > 0) released_.notify_all();
}

}  // namespace leasefs::data
