// Decides when a client that does not renew becomes silent, and when its lease ends. See
// journal/eviction-timeout.md and journal/early-evictions.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/term.h"

namespace leasefs::metadata {

// A client is *silent* once its tickets have expired. Its lease then lasts until eviction_timeout
// after its last renewal, or until a conflicting request has waited one lease for it. The timers
// start anew with each term.
//
// Everything that takes a lease or a layout away uses the *counted time*, which stands still while
// the server may be unable to hear the holder.
class LeaseTimers {
 public:
  static constexpr Duration kCheckInterval = 100ms;

  // The attempts of a request that is repeated while it conflicts, in the counted time.
  struct Attempts {
    std::optional<int64_t> first_time;
    int64_t last_time = 0;
  };

  explicit LeaseTimers(const Term& term);

  void record_renewal(ClientId client_id);
  // The lease has ended. The client stays known for `retention`.
  void record_lease_end(ClientId client_id, Duration retention);
  void remove_client(ClientId client_id) { timers_.erase(client_id); }

  // Call it every kCheckInterval, once the journal is durable. A longer gap is a stall of the
  // server, for which neither silence nor the counted time advance. The counted time also stands
  // still during a general outage, and while requests have a long `request_delay`.
  void advance_clocks(bool is_general_outage, Duration request_delay);
  [[nodiscard]] int64_t get_counted_time() const { return read_clock(counted_clock_); }
  // One lease from now, in the counted time. Every ticket issued so far has expired by then.
  [[nodiscard]] int64_t make_deadline() const;
  // A lower bound, because the counted time advances no faster than the cluster time.
  [[nodiscard]] Duration get_time_until(int64_t deadline) const {
    return Duration(deadline - get_counted_time());
  }

  // Returns true once the attempts span one lease, in which `requester_id`, unless it is 0, has
  // missed no renewal. A single attempt never does.
  bool record_attempt(Attempts& attempts, ClientId requester_id) const;
  // The same for the attempts of any requesters on what `holder_id` holds.
  bool record_attempt(ClientId holder_id, ClientId requester_id);
  // `request` has waited one lease for the client. Ends its lease if its tickets have expired.
  void end_lease_early(ClientId client_id, std::string request);

  // False once the client has missed a renewal.
  [[nodiscard]] bool is_renewing(ClientId client_id) const;
  // Returns the clients whose tickets have expired, in ascending order.
  [[nodiscard]] std::vector<ClientId> list_silent_clients() const;
  // True if the lease, or the retention after it, is due to end.
  [[nodiscard]] bool is_overdue(ClientId client_id) const;
  // From end_lease_early(), until the lease ends or the client renews; else empty.
  [[nodiscard]] std::string_view get_conflicting_request(ClientId client_id) const;

 private:
  struct Clock {
    int64_t checked_time = 0;  // At check_time_.
    bool is_stopped = false;
  };
  struct Timers {
    int64_t silence_time = 0;        // Of silence_clock_.
    int64_t end_time = 0;            // This and the next are of counted_clock_.
    int64_t first_renewal_time = 0;  // Since the last missed one, if there is any.
    std::optional<ClusterTime> last_renewal_time;
    std::string conflicting_request;
    Attempts attempts;
  };

  [[nodiscard]] int64_t read_clock(const Clock& clock) const;
  [[nodiscard]] bool have_ended(const Attempts& attempts) const;

  const Term& term_;
  ClusterTime check_time_ = term_.get_time();
  Clock silence_clock_;
  Clock counted_clock_;
  absl::flat_hash_map<ClientId, Timers> timers_;
};

// No write of the client has a later stamp than the result, unless the client renews again.
ClusterTime get_abort_time(const Term& term, const Client& client);
// For the log: the id and the name.
std::string describe_client(const Client& client);

}  // namespace leasefs::metadata
