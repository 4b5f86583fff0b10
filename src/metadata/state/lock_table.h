// The fcntl and flock locks of one file.
#pragma once

#include <vector>

#include "protocol/namespace.pb.h"
#include "protocol/segments.h"

namespace leasefs::metadata {

struct Lock {
  ClientId client_id = 0;
  uint64_t owner = 0;
  bool is_flock = false;
  pb::LockType type = pb::LOCK_TYPE_UNLOCKED;
  ByteRange range;
  uint32_t process_id = 0;
  bool is_closing = false;

  [[nodiscard]] bool has_same_owner(const Lock& other) const {
    return client_id == other.client_id && owner == other.owner && is_flock == other.is_flock;
  }
  [[nodiscard]] bool conflicts_with(const Lock& other) const;
};

// An flock lock always covers the whole file.
Lock decode_lock(ClientId client_id, const pb::FileLock& message);
pb::FileLock encode_lock(const Lock& lock);

class LockTable {
 public:
  // Replaces what the owner holds in `lock.range`, splitting and merging as POSIX requires.
  // See pb::FileLock for the meaning of `lock.is_closing`.
  void set_lock(Lock lock);
  void remove_client_locks(ClientId client_id);

  // Returns null if `lock` can be set.
  [[nodiscard]] const Lock* find_conflict(const Lock& lock) const;
  [[nodiscard]] size_t count_client_locks(ClientId client_id) const;
  [[nodiscard]] const std::vector<Lock>& get_locks() const { return locks_; }

 private:
  std::vector<Lock> locks_;
};

}  // namespace leasefs::metadata
