// The fcntl and flock locks that a Session may hold under its current lease.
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
  // Forgets every lock and returns the files that had any.
  std::set<FileId> clear_locks();

 private:
  using Key = std::tuple<FileId, uint64_t, bool>;  // With the owner and is_flock.

  std::map<Key, SegmentSet> locked_ranges_;
};

}  // namespace leasefs::client
