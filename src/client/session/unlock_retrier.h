// Repeats unlocks that have timed out. Their owners may be gone, and the lease can outlast an
// outage.
#pragma once

#include "client/session/held_locks.h"
#include "client/session/lease.h"

namespace leasefs::client {

class UnlockRetrier {
 public:
  UnlockRetrier(Runtime& runtime, HeldLocks& locks)
      : runtime_(runtime), locks_(locks), finished_(runtime) {}

  // Sends the unlock `request` in the background until it has an outcome or `lease` ends.
  void repeat_unlock(std::shared_ptr<Lease> lease, pb::SetLock::Request request);
  // Returns once no repeated unlock can release the lock that `request` is about to set.
  Task<Status> wait_for_unlocks(const pb::SetLock::Request& request, Duration timeout);

 private:
  using Key = std::tuple<FileId, uint64_t, bool>;  // With the owner and is_flock.

  static Key make_key(const pb::SetLock::Request& request);
  Task<> send_unlock(std::shared_ptr<Lease> lease, pb::SetLock::Request request);

  Runtime& runtime_;
  HeldLocks& locks_;
  std::multiset<Key> pending_keys_;
  Condition finished_;
  TaskScope scope_;
};

}  // namespace leasefs::client
