// Decides when a client that does not renew becomes silent, and when its lease ends. See
// journal/eviction-timeout.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/term.h"

namespace leasefs::metadata {

// A client is *silent* once its tickets have expired. Its lease then lasts until eviction_timeout
// after its last renewal, or until conflicting requests have waited one lease for it. The timers
// stand still during a general outage, and start anew with each term.
class LeaseTimers {
 public:
  explicit LeaseTimers(const Term& term);

  void record_renewal(ClientId client_id);
  // The lease has ended. The client stays known for `retention`.
  void record_lease_end(ClientId client_id, Duration retention);
  void remove_client(ClientId client_id) { timers_.erase(client_id); }
  // A request needs something that the client holds. Repeat the call at least once per lease while
  // that request waits or is retried. A single call never ends a lease.
  void record_conflict(ClientId client_id);

  // The last `duration` does not count, because clients may have been unable to renew.
  void exclude_time(Duration duration) { excluded_duration_ += duration; }
  void set_general_outage(bool is_general_outage) { is_general_outage_ = is_general_outage; }
  [[nodiscard]] bool is_general_outage() const { return is_general_outage_; }

  // Returns the clients whose tickets have expired, in ascending order.
  [[nodiscard]] std::vector<ClientId> list_silent_clients() const;
  // True if the lease, or the retention after it, is due to end.
  [[nodiscard]] bool is_overdue(ClientId client_id) const;

 private:
  // In the time of get_counted_time().
  struct Timers {
    int64_t silence_time = 0;
    int64_t end_time = 0;
    std::optional<int64_t> first_conflict_time;
    int64_t last_conflict_time = 0;
  };

  // Advances no faster than the cluster time, so that `silence_time` follows the tickets' expiry.
  [[nodiscard]] int64_t get_counted_time() const {
    return term_.get_time() - excluded_duration_.count();
  }

  const Term& term_;
  Duration excluded_duration_{};
  bool is_general_outage_ = false;
  absl::flat_hash_map<ClientId, Timers> timers_;
};

// No write of the client has a later stamp than the result, unless the client renews again.
ClusterTime get_abort_time(const Term& term, const Client& client);

}  // namespace leasefs::metadata
