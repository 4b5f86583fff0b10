#include "metadata/state/lock_table.h"

#include <algorithm>

namespace leasefs::metadata {

bool Lock::conflicts_with(const Lock& other) const {
  if (type == pb::LOCK_TYPE_UNLOCKED || other.type == pb::LOCK_TYPE_UNLOCKED) return false;
  if (type == pb::LOCK_TYPE_SHARED && other.type == pb::LOCK_TYPE_SHARED) return false;
  return range.overlaps(other.range) && is_flock == other.is_flock && !has_same_owner(other);
}

Lock decode_lock(ClientId client_id, const pb::FileLock& message) {
  return {.client_id = client_id,
          .owner = message.owner(),
          .is_flock = message.is_flock(),
          .type = message.type(),
          .range = message.is_flock() ? kWholeFile : decode_range(message.range()),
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

void LockTable::set_lock(Lock lock) {
  if (lock.is_closing && lock.type == pb::LOCK_TYPE_UNLOCKED) {
    for (Lock& held : locks_) held.is_closing = held.is_closing || held.has_same_owner(lock);
    return;
  }
  const ByteRange range = lock.range;
  if (range.is_empty()) return;
  std::vector<Lock> remainders;
  std::erase_if(locks_, [&](const Lock& held) {
    if (!held.has_same_owner(lock)) return false;
    if (held.type == lock.type && held.range.offset <= range.end &&
        range.offset <= held.range.end) {
      lock.range = lock.range.get_hull(held.range);
      return true;
    }
    if (!held.range.overlaps(range)) return false;
    for (ByteRange part :
         {ByteRange{held.range.offset, range.offset}, ByteRange{range.end, held.range.end}}) {
      if (!part.is_empty()) remainders.emplace_back(held).range = part;
    }
    return true;
  });
  locks_.insert(locks_.end(), remainders.begin(), remainders.end());
  if (lock.type != pb::LOCK_TYPE_UNLOCKED) locks_.push_back(lock);
}

void LockTable::remove_client_locks(ClientId client_id) {
  std::erase_if(locks_, [&](const Lock& held) { return held.client_id == client_id; });
}

const Lock* LockTable::find_conflict(const Lock& lock) const {
  auto conflict =
      std::ranges::find_if(locks_, [&](const Lock& held) { return held.conflicts_with(lock); });
  return conflict == locks_.end() ? nullptr : &*conflict;
}

size_t LockTable::count_client_locks(ClientId client_id) const {
  return std::ranges::count(locks_, client_id, &Lock::client_id);
}

}  // namespace leasefs::metadata
