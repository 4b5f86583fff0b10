#include "metadata/layout/lease_timers.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace leasefs::metadata {
namespace {

// After a pause of this many leases, an attempt belongs to another request.
constexpr int kMaxConflictGapLeaseCount = 2;
// A longer stall or backlog could make an answer miss its deadline.
constexpr int kToleratedDelaysPerLease = 8;

// The longest time for which a ticket of any term is still valid.
int64_t get_ticket_duration(const Term& term) {
  return std::max(term.options.lease.count(), term.get_inherited_expiry() - term.get_time());
}

}  // namespace

LeaseTimers::LeaseTimers(const Term& term) : term_(term) {
  for (const auto& [client_id, client] : term.state.clients) record_renewal(client_id);
}

void LeaseTimers::record_renewal(ClientId client_id) {
  const int64_t now = get_counted_time();
  const bool was_renewing = is_renewing(client_id);
  Timers& timers = timers_[client_id];
  const int64_t ticket_duration = get_ticket_duration(term_);
  timers.silence_time = read_clock(silence_clock_) + ticket_duration;
  timers.end_time = now + term_.options.eviction_timeout.count();
  if (!was_renewing && timers.last_renewal_time) timers.first_renewal_time = now;
  timers.last_renewal_time = term_.get_time();
  timers.conflicting_request.clear();
}

void LeaseTimers::record_lease_end(ClientId client_id, Duration retention) {
  timers_[client_id] = {.silence_time = read_clock(silence_clock_) + retention.count(),
                        .end_time = get_counted_time() + retention.count()};
}

int64_t LeaseTimers::read_clock(const Clock& clock) const {
  if (clock.is_stopped) return clock.checked_time;
  const Duration max_step = kCheckInterval + term_.options.lease / kToleratedDelaysPerLease;
  return clock.checked_time + std::min(term_.get_time() - check_time_, max_step.count());
}

void LeaseTimers::advance_clocks(bool is_general_outage, Duration request_delay) {
  const bool is_overloaded = request_delay > term_.options.lease / kToleratedDelaysPerLease;
  silence_clock_ = {read_clock(silence_clock_)};
  counted_clock_ = {read_clock(counted_clock_), is_general_outage || is_overloaded};
  check_time_ = term_.get_time();
}

int64_t LeaseTimers::make_deadline() const {
  const int64_t ticket_duration = get_ticket_duration(term_);
  return get_counted_time() + ticket_duration;
}

bool LeaseTimers::have_ended(const Attempts& attempts) const {
  return get_counted_time() - attempts.last_time >
         kMaxConflictGapLeaseCount * term_.options.lease.count();
}

bool LeaseTimers::record_attempt(Attempts& attempts, ClientId requester_id) const {
  const int64_t now = get_counted_time();
  if (!attempts.first_time || have_ended(attempts)) attempts.first_time = now;
  attempts.last_time = now;
  int64_t start_time = *attempts.first_time;
  if (requester_id != 0) {
    if (!is_renewing(requester_id)) return false;
    start_time = std::max(start_time, timers_.at(requester_id).first_renewal_time);
  }
  return now - start_time >= term_.options.lease.count();
}

bool LeaseTimers::record_attempt(ClientId holder_id, ClientId requester_id) {
  return record_attempt(timers_.at(holder_id).attempts, requester_id);
}

void LeaseTimers::end_lease_early(ClientId client_id, std::string request) {
  Timers& timers = timers_.at(client_id);
  if (read_clock(silence_clock_) > timers.silence_time) {
    timers.conflicting_request = std::move(request);
  }
}

// Clients renew after a quarter of a lease.
bool LeaseTimers::is_renewing(ClientId client_id) const {
  const Timers* timers = find_value(timers_, client_id);
  return timers != nullptr && timers->last_renewal_time &&
         term_.get_time() - *timers->last_renewal_time <= term_.options.lease.count() / 2;
}

std::vector<ClientId> LeaseTimers::list_silent_clients() const {
  const int64_t now = read_clock(silence_clock_);
  std::vector<ClientId> client_ids;
  for (const auto& [client_id, timers] : timers_) {
    if (now > timers.silence_time) client_ids.push_back(client_id);
  }
  std::ranges::sort(client_ids);
  return client_ids;
}

bool LeaseTimers::is_overdue(ClientId client_id) const {
  const Timers& timers = timers_.at(client_id);
  return get_counted_time() > timers.end_time || !timers.conflicting_request.empty();
}

std::string_view LeaseTimers::get_conflicting_request(ClientId client_id) const {
  const Timers* timers = find_value(timers_, client_id);
  return timers != nullptr ? timers->conflicting_request : std::string_view();
}

ClusterTime get_abort_time(const Term& term, const Client& client) {
  return client.is_silent() ? client.identity.silence_time() : term.get_time();
}

std::string describe_client(const Client& client) {
  return fmt::format("client {} (\"{}\")", client.identity.client_id(),
                     absl::CEscape(client.identity.name()));
}

}  // namespace leasefs::metadata
