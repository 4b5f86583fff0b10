// The fcntl and flock locks that a Session may hold under its current lease, and the exclusive ones
// that ended with an earlier lease and that their owners have not released.
#pragma once

#include <map>
#include <set>
#include <tuple>

#include "protocol/namespace.pb.h"
#include "protocol/segments.h"

namespace leasefs::client {

class HeldLocks {
 public:
  // Records that `lock` was set or released.
  void apply_lock(FileId file_id, const pb::FileLock& lock);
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
  using Key = std::tuple<FileId, uint64_t, bool>;  // With the owner and is_flock.

  struct LostLock {
    SegmentSet ranges;
    uint64_t loss_count = 0;
  };

  std::map<Key, SegmentSet> locked_ranges_;  // IOMODE_EXCLUSIVE or, if shared, IOMODE_READ.
  std::map<Key, LostLock> lost_locks_;
  uint64_t loss_count_ = 0;
};

}  // namespace leasefs::client
