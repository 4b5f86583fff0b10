// The locks that the mount's programs have been told they hold. Unlike the Session's, they include
// the lost ones, and exclude one that was granted after a signal had ended its call.
#pragma once

#include <condition_variable>
#include <functional>

#include "client/session/held_locks.h"
#include "fuse/operations/lock_records.h"

namespace leasefs::fuse {

// Thread-safe.
class ReportedLocks {
 public:
  explicit ReportedLocks(LockRecords& records) : records_(records) {}

  // Records that `lock` was set or released.
  void apply_lock(FileId file_id, const pb::FileLock& lock);
  // Call them around each request that sets a lock. The first waits for an undo_lock() of its
  // owner.
  void begin_request(FileId file_id, const pb::FileLock& lock);
  void end_request(FileId file_id, const pb::FileLock& lock);
  // For a request whose caller does not receive its grant. Passes the changes that restore the
  // reported state to `set_lock`, unless another request of the owner may rely on the same grant.
  void undo_lock(FileId file_id, const pb::FileLock& lock,
                 const std::function<void(pb::FileLock)>& set_lock);

 private:
  using Key = client::HeldLocks::Key;

  LockRecords& records_;
  Mutex mutex_;
  client::HeldLocks locks_ ABSL_GUARDED_BY(mutex_);
  std::multiset<Key> running_requests_ ABSL_GUARDED_BY(mutex_);
  std::set<Key> running_undos_ ABSL_GUARDED_BY(mutex_);
  std::condition_variable_any undo_finished_;
};

}  // namespace leasefs::fuse
