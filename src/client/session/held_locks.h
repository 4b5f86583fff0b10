// The fcntl and flock locks that a Session may hold under its current lease, and the exclusive ones
// that ended with an earlier lease and that their owners have not released.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "protocol/namespace.pb.h"
#include "protocol/segments.h"

namespace leasefs::client {

class HeldLocks {
 public:
  using Key = std::tuple<FileId, uint64_t, bool>;  // With the owner and is_flock.
  // The locks that an owner has been granted while its unlock was in flight.
  using ConcurrentLocks = std::vector<pb::FileLock>;

  static Key make_key(FileId file_id, const pb::FileLock& lock) {
    return {file_id, lock.owner(), lock.is_flock()};
  }

  // Records that `lock` was set or released.
  void apply_lock(FileId file_id, const pb::FileLock& lock);
  // Call them before sending `unlock` and after its reply. Replies can arrive in another order than
  // the server ran their requests, so the locks that were granted in between may still be held.
  std::shared_ptr<ConcurrentLocks> begin_unlock(FileId file_id, const pb::FileLock& unlock);
  void finish_unlock(FileId file_id, const pb::FileLock& unlock, const ConcurrentLocks& locks);
  // Returns the locks of the owner of `lock`, as in `locked_ranges_`.
  [[nodiscard]] SegmentSet get_ranges(FileId file_id, const pb::FileLock& lock) const;
  [[nodiscard]] bool has_exclusive_locks(FileId file_id) const;
  // True if the owner of `lock` holds any lock of the same kind on the file.
  [[nodiscard]] bool has_locks(FileId file_id, const pb::FileLock& lock) const;
  // Forgets every lock, and returns the owners that had any, by file. The exclusive ones count as
  // lost: only they can protect changes of other files.
  std::map<FileId, std::set<uint64_t>> clear_locks();
  // Records that the owner of `unlock` no longer relies on its lost locks in that range.
  void release_lost_locks(FileId file_id, const pb::FileLock& unlock);
  // Increases whenever locks are lost.
  [[nodiscard]] uint64_t get_loss_count() const { return loss_count_; }
  // Returns the files with lost locks, each with get_loss_count() after its latest loss.
  [[nodiscard]] std::map<FileId, uint64_t> list_lost_locks() const;

 private:
  void change_ranges(FileId file_id, const pb::FileLock& lock);

  struct LostLock {
    SegmentSet ranges;
    uint64_t loss_count = 0;
  };

  std::map<Key, SegmentSet> locked_ranges_;  // IOMODE_EXCLUSIVE or, if shared, IOMODE_READ.
  std::map<Key, LostLock> lost_locks_;
  std::multimap<Key, std::weak_ptr<ConcurrentLocks>> running_unlocks_;
  uint64_t loss_count_ = 0;
};

}  // namespace leasefs::client
