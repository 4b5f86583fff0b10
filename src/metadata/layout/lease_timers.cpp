#include "metadata/layout/lease_timers.h"

#include <algorithm>

namespace leasefs::metadata {
namespace {

// After a pause of this many leases, a conflict belongs to another request.
constexpr int kMaxConflictGapLeaseCount = 2;

}  // namespace

LeaseTimers::LeaseTimers(const Term& term) : term_(term) {
  for (const auto& [client_id, client] : term.state.clients) record_renewal(client_id);
}

void LeaseTimers::record_renewal(ClientId client_id) {
  const int64_t silence_time = term_.get_ticket_horizon() - excluded_duration_.count();
  const int64_t eviction_time = get_counted_time() + term_.options.eviction_timeout.count();
  timers_[client_id] = {.silence_time = silence_time,
                        .end_time = std::max(silence_time, eviction_time)};
}

void LeaseTimers::record_lease_end(ClientId client_id, Duration retention) {
  const int64_t end_time = get_counted_time() + retention.count();
  timers_[client_id] = {.silence_time = end_time, .end_time = end_time};
}

void LeaseTimers::record_conflict(ClientId client_id) {
  Timers* timers = find_value(timers_, client_id);
  if (timers == nullptr) return;
  const int64_t now = get_counted_time();
  const int64_t lease = term_.options.lease.count();
  if (!timers->first_conflict_time ||
      now - timers->last_conflict_time > kMaxConflictGapLeaseCount * lease) {
    timers->first_conflict_time = now;
  }
  timers->last_conflict_time = now;
  if (now - *timers->first_conflict_time >= lease) timers->end_time = timers->silence_time;
}

std::vector<ClientId> LeaseTimers::list_silent_clients() const {
  const int64_t now = get_counted_time();
  std::vector<ClientId> client_ids;
  for (const auto& [client_id, timers] : timers_) {
    if (now > timers.silence_time) client_ids.push_back(client_id);
  }
  std::ranges::sort(client_ids);
  return client_ids;
}

bool LeaseTimers::is_overdue(ClientId client_id) const {
  return get_counted_time() > timers_.at(client_id).end_time;
}

ClusterTime get_abort_time(const Term& term, const Client& client) {
  return client.is_silent() ? client.identity.silence_time() : term.get_time();
}

}  // namespace leasefs::metadata
