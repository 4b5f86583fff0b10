#include "metadata/state/lock_table.h"

#include <vector>

#include "protocol/lock_range.h"

namespace leasefs::metadata {

Lock decode_lock(ClientId client_id, const pb::FileLock& message) {
  return {.client_id = client_id,
          .owner = message.owner(),
          .is_flock = message.is_flock(),
          .type = message.type(),
          .range = decode_lock_range(message),
          .process_id = message.process_id(),
          .is_closing = message.is_closing()};
}

pb::FileLock encode_lock(const Lock& lock) {
  pb::FileLock message;
  message.set_type(lock.type);
  *message.mutable_range() = encode_range(lock.range);
  message.set_owner(lock.owner);
  message.set_is_flock(lock.is_flock);
  message.set_process_id(lock.process_id);
  message.set_is_closing(lock.is_closing);
  return message;
}

size_t LockTable::get_index_number(bool is_flock, pb::LockType type) {
  return (is_flock ? 2 : 0) + (type == pb::LOCK_TYPE_SHARED ? 1 : 0);
}

void LockTable::add_lock(const Lock& lock) {
  locks_.emplace(Key{lock.client_id, lock.is_flock, lock.owner, lock.range.end}, lock);
  indexes_.at(get_index_number(lock.is_flock, lock.type))
      .add_entry({lock.range, lock.client_id, lock.owner});
  ++client_lock_counts_[lock.client_id];
}

LockTable::Locks::iterator LockTable::remove_lock(Locks::iterator position) {
  const Lock& lock = position->second;
  indexes_.at(get_index_number(lock.is_flock, lock.type))
      .remove_entry({lock.range, lock.client_id, lock.owner});
  if (--client_lock_counts_[lock.client_id] == 0) client_lock_counts_.erase(lock.client_id);
  return locks_.erase(position);
}

bool LockTable::set_lock(Lock lock) {
  const ByteRange range = lock.range;
  const bool is_mark = lock.is_closing && lock.type == pb::LOCK_TYPE_UNLOCKED;
  auto next =
      locks_.lower_bound({lock.client_id, lock.is_flock, lock.owner, is_mark ? 0 : range.offset});
  const auto is_own = [&] { return next != locks_.end() && next->second.has_same_owner(lock); };
  for (; is_mark && is_own(); ++next) next->second.is_closing = true;
  if (is_mark || range.is_empty()) return false;
  bool has_released = false;
  std::vector<Lock> remainders;
  while (is_own() && next->second.range.offset <= range.end) {
    const Lock& held = next->second;
    if (held.type == lock.type) {
      lock.range = lock.range.get_hull(held.range);
    } else if (held.range.overlaps(range)) {
      has_released |= lock.type != pb::LOCK_TYPE_EXCLUSIVE;
      for (ByteRange part :
           {ByteRange{held.range.offset, range.offset}, ByteRange{range.end, held.range.end}}) {
        if (!part.is_empty()) remainders.emplace_back(held).range = part;
      }
    } else {
      ++next;
      continue;
    }
    next = remove_lock(next);
  }
  for (const Lock& remainder : remainders) add_lock(remainder);
  if (lock.type != pb::LOCK_TYPE_UNLOCKED) add_lock(lock);
  return has_released;
}

void LockTable::remove_client_locks(ClientId client_id) {
  auto next = locks_.lower_bound({client_id, false, 0, 0});
  while (next != locks_.end() && next->second.client_id == client_id) next = remove_lock(next);
}

void LockTable::visit_conflicts(const Lock& lock,
                                absl::FunctionRef<bool(const Lock&)> visit) const {
  if (lock.type == pb::LOCK_TYPE_UNLOCKED || lock.range.is_empty()) return;
  const auto visit_entry = [&](const LockIndex::Entry& entry) {
    return (entry.client_id == lock.client_id && entry.owner == lock.owner) ||
           visit(locks_.at({entry.client_id, lock.is_flock, entry.owner, entry.range.end}));
  };
  for (const pb::LockType type : {pb::LOCK_TYPE_EXCLUSIVE, pb::LOCK_TYPE_SHARED}) {
    const LockIndex& index = indexes_.at(get_index_number(lock.is_flock, type));
    if (!index.visit_overlaps(lock.range, visit_entry) || lock.type == pb::LOCK_TYPE_SHARED) return;
  }
}

const Lock* LockTable::find_conflict(const Lock& lock) const {
  const Lock* conflict = nullptr;
  visit_conflicts(lock, [&](const Lock& held) {
    conflict = &held;
    return false;
  });
  return conflict;
}

size_t LockTable::count_client_locks(ClientId client_id) const {
  const auto position = client_lock_counts_.find(client_id);
  return position == client_lock_counts_.end() ? 0 : position->second;
}

}  // namespace leasefs::metadata
