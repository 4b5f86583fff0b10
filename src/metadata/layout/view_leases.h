// Short leases under which a client relies on its view of a file. Each use waits only for a clock
// probe, which shows that the lease has not expired. They are not journaled. See
// journal/view-leases.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "metadata/keyed_condition.h"
#include "metadata/sessions.h"

namespace leasefs::metadata {

// A read-only layout gets a lease only while no handle is open for writing, so readers do not delay
// a checkpoint's commits. The lease of a writable layout promises only that its segments have not
// been revoked, so its holder is tracked only after an eviction.
class ViewLeases {
 public:
  // The longest time for which an unreachable holder delays a change.
  static constexpr Duration kDuration = 500ms;

  ViewLeases(Term& term, Sessions& sessions);

  // Returns the duration of the lease that goes with a reply to `layout`; zero for none. That of a
  // read-only layout ends within the leader lease, so that no later term has to wait.
  Duration grant_lease(const Layout& layout, ClusterTime ticket_expiry);
  // Waits for the changes in progress. Then delays further ones until `client_id` answers their
  // callback, for at most `duration` and half a client lease.
  Task<> hold_view(FileId file_id, ClientId client_id, Duration duration);
  // Returns true, without suspending, if the file's size or bytes may change now. Otherwise revokes
  // its leases and returns false; the caller then validates its request again and repeats the call.
  Task<bool> try_revoke(FileId file_id);
  // As try_revoke(), before a writable grant: an evicted only writer would miss the new writes.
  Task<bool> try_revoke_evicted(FileId file_id);
  // Call it after a change of the view for which the file's only writer was not recalled.
  Task<> revoke_only_writer(FileId file_id);

 private:
  struct Holders {
    absl::btree_map<ClientId, LocalTime> expiries;
    bool is_revoking = false;
    bool includes_evicted_writer = false;
    bool includes_hold = false;
  };

  [[nodiscard]] bool is_revoking(FileId file_id) const;
  void add_holder(FileId file_id, ClientId client_id, Duration duration);
  Task<> revoke_lease(FileId file_id, ClientId client_id);
  Task<> remove_expired_leases();

  Term& term_;
  Sessions& sessions_;
  absl::flat_hash_map<FileId, Holders> holders_;
  bool has_inherited_eviction_;
  KeyedCondition revoked_;  // By file id.
  TaskScope scope_;
};

}  // namespace leasefs::metadata
