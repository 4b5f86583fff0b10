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
// Added to a number of clients, so that no number of waiting data servers satisfies the offer.
constexpr uint32_t kClientCountOffset = 1U << 31;
// Above the connect timeout of commands, and the time for which a connected client still searches.
constexpr Duration kMinClientWait = 12s;
// Doubles with each term that a waiting client has caused, until kMaxBackoffDelay passes without
// one.
constexpr Duration kMinClientBackoffDelay = 10min;

uint32_t count_renewing_clients(const State& state) {
  return std::ranges::count_if(state.clients, [](const auto& entry) {
    return !entry.second.identity.is_expired() && !entry.second.is_silent();
  });
}

uint32_t count_silent_clients(const State& state) {
  return std::ranges::count_if(state.clients, [](const auto& entry) {
    return !entry.second.identity.is_expired() && entry.second.is_silent();
  });
}

bool is_silent(const Term& term, const RegisteredServer& server) {
  return !server.is_connected() ||
         term.runtime.get_time() - server.channel->get_last_receive_time() >=
             term.options.failure_timeout;
}

}  // namespace

uint32_t HandoverPolicy::prepare_offer(const Term& term, const DataServers& servers) {
  is_offer_speculative_ = false;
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
    const uint32_t lease_count = count_renewing_clients(term.state);
    if (lease_count == 0) return kClientCountOffset + 1;
    // The clients that have caused this term may be the only ones that reach this server.
    if (!is_accepting_for_client_ && count_silent_clients(term.state) <= lease_count) return 0;
    is_offer_speculative_ = true;
    // Only a first term for a client loses a tie, so that two clients do not cause alternating
    // terms.
    const bool wins_tie = !is_accepting_for_client_ || backoff_end_time_ != LocalTime();
    return kClientCountOffset + lease_count + (wins_tie ? 1 : 0);
  }
  if (!was_offering) {
    spdlog::warn(
        "only {} of {} data servers reach this server; a standby that more reach may take over",
        reachable_count, server_count);
  }
  return reachable_count + 1;
}

void HandoverPolicy::record_term_start() {
  if (!is_accepting_for_client_) return;
  const LocalTime now = runtime_.get_time();
  if (now - client_backoff_end_time_ > kMaxBackoffDelay) client_backoff_delay_ = {};
  client_backoff_delay_ =
      std::clamp(2 * client_backoff_delay_, kMinClientBackoffDelay, kMaxBackoffDelay);
  client_backoff_end_time_ = now + client_backoff_delay_;
}

void HandoverPolicy::record_term_end() {
  is_accepting_for_client_ = false;
  backoff_end_time_ = std::max(backoff_end_time_, runtime_.get_time());
  if (!std::exchange(is_offering_, false)) return;
  backoff_delay_ = std::clamp(2 * backoff_delay_, kMinBackoffDelay, kMaxBackoffDelay);
  backoff_end_time_ = runtime_.get_time() + backoff_delay_;
}

void HandoverPolicy::record_failed_locate(const rpc::ChannelPointer& channel) {
  const rpc::Peer& peer = channel->get_peer();
  if (!channel->is_open()) return;
  const LocalTime now = runtime_.get_time();
  if (now >= next_expiry_time_) remove_expired_locates();
  const WaitingPeer new_peer{peer.role == rpc::Role::kServer, peer.user_id, now, now};
  waiting_peers_.try_emplace(channel, new_peer).first->second.last_locate_time = now;
}

size_t HandoverPolicy::count_waiting_peers() {
  remove_expired_locates();
  const LocalTime now = runtime_.get_time();
  if (now < backoff_end_time_) return 0;
  size_t server_count = 0;
  size_t client_count = 0;
  absl::btree_set<uint32_t> user_ids;
  for (const auto& [channel, peer] : waiting_peers_) {
    if (peer.is_data_server) {
      ++server_count;
    } else if (peer.last_locate_time - peer.first_locate_time >= kMinClientWait) {
      if (peer.user_id) {
        user_ids.insert(*peer.user_id);
      } else {
        ++client_count;
      }
    }
  }
  // A user can open any number of connections, and must not depose a leader alone.
  if (client_count > 0 || user_ids.size() > 1) client_count += user_ids.size();
  is_accepting_for_client_ = client_count > 0 && now >= client_backoff_end_time_;
  return is_accepting_for_client_ ? kClientCountOffset + client_count : server_count;
}

void HandoverPolicy::remove_expired_locates() {
  const LocalTime now = runtime_.get_time();
  next_expiry_time_ = now + kLocateMemory;
  std::erase_if(waiting_peers_, [now](const auto& entry) {
    const rpc::ChannelPointer channel = entry.first.lock();
    return !channel || !channel->is_open() || now - entry.second.last_locate_time > kLocateMemory;
  });
}

}  // namespace leasefs::metadata
