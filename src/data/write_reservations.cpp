#include "data/write_reservations.h"

#include <absl/container/flat_hash_set.h>

namespace leasefs::data {
namespace {

// Bounds how long a paused or unreachable client holds its part of the window.
constexpr Duration kGrantDuration = 3s;
constexpr Duration kChannelCheckInterval = 250ms;
constexpr Duration kProbeInterval = 20ms;

}  // namespace

WriteReservations::WriteReservations(Runtime& runtime) : runtime_(runtime), window_(runtime) {}

Task<> WriteReservations::reserve_bytes(uint64_t id, uint64_t byte_count,
                                        rpc::ChannelPointer channel) {
  if (!reservations_.try_emplace(id, Reservation{.channel = channel}).second) co_return;
  if (!std::exchange(is_probing_, true)) scope_.spawn(run_probes());
  Semaphore::Permit permit = co_await window_.acquire_permit(byte_count);
  const auto position = reservations_.find(id);
  if (position == reservations_.end()) co_return;
  position->second.permit = std::move(permit);
  watch_reservation(id, runtime_.get_time() + kGrantDuration);
}

void WriteReservations::watch_reservation(uint64_t id, LocalTime deadline) {
  Reservation& reservation = reservations_.at(id);
  const rpc::ChannelPointer owner = reservation.channel.lock();
  if (!owner || !owner->is_open() || runtime_.get_time() >= deadline) {
    return release_reservation(id);
  }
  reservation.timer =
      Timer(runtime_, kChannelCheckInterval, [=, this] { watch_reservation(id, deadline); });
}

Task<> WriteReservations::run_probes() {
  while (!reservations_.empty()) {
    start_probe();
    co_await sleep_for(runtime_, kProbeInterval);
  }
  is_probing_ = false;
}

// Skips writers that have yet to answer a probe, and prefers those without a grant. The reply of
// any other may follow its payload, which must not count as jitter, so it gets both PINGs.
void WriteReservations::start_probe() {
  std::vector<rpc::ChannelPointer> granted;
  std::vector<rpc::ChannelPointer> waiting;
  for (const auto& [id, reservation] : reservations_) {
    rpc::ChannelPointer channel = reservation.channel.lock();
    if (!channel || !channel->is_open() || channel->get_pending_call_count() > 0) continue;
    (reservation.permit ? granted : waiting).push_back(std::move(channel));
  }
  const absl::flat_hash_set<rpc::ChannelPointer> granted_set(granted.begin(), granted.end());
  std::erase_if(waiting, [&](const auto& channel) { return granted_set.contains(channel); });
  const std::vector<rpc::ChannelPointer>& channels = waiting.empty() ? granted : waiting;
  if (channels.empty()) return;
  const size_t first_index = runtime_.generate_random() % channels.size();
  const size_t second_index = waiting.empty() ? first_index : (first_index + 1) % channels.size();
  scope_.spawn(window_.adjust_size({channels[first_index], channels[second_index]}));
}

}  // namespace leasefs::data
