#include "metadata/servers/handover_policy.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace leasefs::metadata {
namespace {

// Registrations may be slow while all clients reconnect.
constexpr Duration kMinTermAge = 15s;
// A standby fails the LOCATE of a waiting server every two seconds.
constexpr Duration kLocateMemory = 4s;
// Doubles with each term that ends without a majority of the data servers, as under an overload
// that follows the leader.
constexpr Duration kMinBackoffDelay = 30s;
constexpr Duration kMaxBackoffDelay = 24h;

bool is_silent(const Term& term, const RegisteredServer& server) {
  return !server.is_connected() ||
         term.runtime.get_time() - server.channel->get_last_receive_time() >=
             term.options.failure_timeout;
}

}  // namespace

bool are_most_servers_silent(const Term& term, const DataServers& servers) {
  size_t server_count = 0;
  size_t silent_count = 0;
  for (const RegisteredServer& server : servers.get_servers()) {
    if (term.state.get_server(server.id).is_removed()) continue;
    ++server_count;
    if (is_silent(term, server)) ++silent_count;
  }
  return 2 * silent_count > server_count;
}

// The failure detector takes many silent servers for congestion, and waits ten timeouts.
Duration get_max_handover_delay(const Term& term) {
  return kMinTermAge + 10 * term.options.failure_timeout;
}

uint32_t HandoverPolicy::prepare_offer(const Term& term, const DataServers& servers) {
  if (term.get_age() < kMinTermAge) return 0;
  uint32_t server_count = 0;
  uint32_t reachable_count = 0;
  for (const RegisteredServer& server : servers.get_servers()) {
    if (term.state.get_server(server.id).is_removed()) continue;
    ++server_count;
    // A server that is starting or has a stalled disk is down for every leader.
    if (server.health != Health::kDown || !is_silent(term, server)) ++reachable_count;
  }
  const bool has_quorum = 2 * reachable_count >= server_count;
  const bool was_offering = std::exchange(is_offering_, !has_quorum);
  if (has_quorum) {
    backoff_delay_ = {};
    return 0;
  }
  if (!was_offering) {
    spdlog::warn(
        "only {} of {} data servers reach this server; a standby that more reach may take over",
        reachable_count, server_count);
  }
  return reachable_count + 1;
}

void HandoverPolicy::record_term_end() {
  if (!std::exchange(is_offering_, false)) return;
  backoff_delay_ = std::clamp(2 * backoff_delay_, kMinBackoffDelay, kMaxBackoffDelay);
  backoff_end_time_ = runtime_.get_time() + backoff_delay_;
}

void HandoverPolicy::record_failed_locate(const rpc::ChannelPointer& channel) {
  if (channel->get_peer().role != rpc::Role::kServer || !channel->is_open()) return;
  locate_times_[channel] = runtime_.get_time();
  if (runtime_.get_time() >= next_expiry_time_) remove_expired_locates();
}

size_t HandoverPolicy::count_waiting_servers() {
  remove_expired_locates();
  return runtime_.get_time() < backoff_end_time_ ? 0 : locate_times_.size();
}

void HandoverPolicy::remove_expired_locates() {
  const LocalTime now = runtime_.get_time();
  next_expiry_time_ = now + kLocateMemory;
  std::erase_if(locate_times_, [now](const auto& entry) {
    const rpc::ChannelPointer channel = entry.first.lock();
    return !channel || !channel->is_open() || now - entry.second > kLocateMemory;
  });
}

}  // namespace leasefs::metadata
