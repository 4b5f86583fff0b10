#include "data/service/write_reservations.h"

namespace leasefs::data {
namespace {

// Enough for 1 GB/s at a round trip of 100 ms, and well below the kernel's limit on TCP memory.
constexpr uint64_t kBudgetBytes = 96 * kMiB;
// Bounds how long a paused or unreachable client holds its part of the budget.
constexpr Duration kGrantDuration = 3s;
constexpr Duration kChannelCheckInterval = 250ms;

}  // namespace

WriteReservations::WriteReservations(Runtime& runtime)
    : runtime_(runtime), budget_(runtime, kBudgetBytes) {}

Task<> WriteReservations::reserve_bytes(uint64_t id, uint64_t byte_count,
                                        rpc::ChannelPointer channel) {
  if (!reservations_.try_emplace(id).second) co_return;
  Semaphore::Permit permit = co_await budget_.acquire(byte_count);
  const auto position = reservations_.find(id);
  if (position == reservations_.end()) co_return;
  position->second.permit = std::move(permit);
  watch_reservation(id, channel, runtime_.get_time() + kGrantDuration);
}

void WriteReservations::watch_reservation(uint64_t id, std::weak_ptr<rpc::Channel> channel,
                                          LocalTime deadline) {
  const rpc::ChannelPointer owner = channel.lock();
  if (!owner || !owner->is_open() || runtime_.get_time() >= deadline) {
    return release_reservation(id);
  }
  reservations_.at(id).timer = Timer(runtime_, kChannelCheckInterval,
                                     [=, this] { watch_reservation(id, channel, deadline); });
}

}  // namespace leasefs::data
