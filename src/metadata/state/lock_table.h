// The fcntl and flock locks of one file.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <ranges>

#include "metadata/state/lock_index.h"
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
};

// An flock lock always covers the whole file.
Lock decode_lock(ClientId client_id, const pb::FileLock& message);
pb::FileLock encode_lock(const Lock& lock);

// A call takes logarithmic time, plus time for each lock of the same owner that it overlaps.
class LockTable {
 public:
  // Replaces what the owner holds in `lock.range`, splitting and merging as POSIX requires.
  // See pb::FileLock for the meaning of `lock.is_closing`. Returns true if it has released or
  // downgraded a byte.
  bool set_lock(Lock lock);
  void remove_client_locks(ClientId client_id);

  // Returns null if `lock` can be set.
  [[nodiscard]] const Lock* find_conflict(const Lock& lock) const;
  // Calls `visit` for the locks that conflict with `lock`, until it returns false.
  void visit_conflicts(const Lock& lock, absl::FunctionRef<bool(const Lock&)> visit) const;
  [[nodiscard]] size_t count_client_locks(ClientId client_id) const;
  [[nodiscard]] auto get_locks() const { return std::views::values(locks_); }

 private:
  // The client, is_flock, the owner and the end of the range. An owner's locks are disjoint.
  using Key = std::tuple<ClientId, bool, uint64_t, uint64_t>;
  using Locks = absl::btree_map<Key, Lock>;

  static size_t get_index_number(bool is_flock, pb::LockType type);
  void add_lock(const Lock& lock);
  Locks::iterator remove_lock(Locks::iterator position);

  Locks locks_;
  absl::btree_map<ClientId, size_t> client_lock_counts_;
  std::array<LockIndex, 4> indexes_;  // By get_index_number().
};

}  // namespace leasefs::metadata
