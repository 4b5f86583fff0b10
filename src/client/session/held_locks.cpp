#include "client/session/held_locks.h"

#include "protocol/lock_range.h"

namespace leasefs::client {

void HeldLocks::apply_lock(FileId file_id, const pb::FileLock& lock) {
  change_ranges(file_id, lock);
  if (lock.type() == pb::LOCK_TYPE_UNLOCKED) return;
  for (auto [entry, end] = running_unlocks_.equal_range(make_key(file_id, lock)); entry != end;
       ++entry) {
    if (const auto locks = entry->second.lock()) locks->push_back(lock);
  }
}

std::shared_ptr<HeldLocks::ConcurrentLocks> HeldLocks::begin_unlock(FileId file_id,
                                                                    const pb::FileLock& unlock) {
  std::erase_if(running_unlocks_, [](const auto& entry) { return entry.second.expired(); });
  auto locks = std::make_shared<ConcurrentLocks>();
  running_unlocks_.emplace(make_key(file_id, unlock), locks);
  return locks;
}

void HeldLocks::finish_unlock(FileId file_id, const pb::FileLock& unlock,
                              const ConcurrentLocks& locks) {
  if (unlock.is_closing()) return;
  change_ranges(file_id, unlock);
  for (const pb::FileLock& lock : locks) change_ranges(file_id, lock);
}

SegmentSet HeldLocks::get_ranges(FileId file_id, const pb::FileLock& lock) const {
  const auto position = locked_ranges_.find(make_key(file_id, lock));
  return position == locked_ranges_.end() ? SegmentSet() : position->second;
}

bool HeldLocks::has_exclusive_locks(FileId file_id) const {
  for (auto entry = locked_ranges_.lower_bound({file_id, 0, false});
       entry != locked_ranges_.end() && std::get<0>(entry->first) == file_id; ++entry) {
    if (entry->second.overlaps(kWholeLockRange, pb::IOMODE_EXCLUSIVE)) return true;
  }
  return false;
}

void HeldLocks::change_ranges(FileId file_id, const pb::FileLock& lock) {
  if (lock.is_closing()) return;
  const Key key{file_id, lock.owner(), lock.is_flock()};
  const ByteRange range = decode_lock_range(lock);
  SegmentSet& ranges = locked_ranges_[key];
  if (lock.type() == pb::LOCK_TYPE_UNLOCKED) {
    ranges.lower_iomode(range, pb::IOMODE_NONE);
  } else if (lock.type() == pb::LOCK_TYPE_EXCLUSIVE) {
    ranges.raise_iomode(range, pb::IOMODE_EXCLUSIVE);
  } else {
    ranges.lower_iomode(range, pb::IOMODE_READ);
    ranges.raise_iomode(range, pb::IOMODE_READ);
  }
  if (ranges.get_segments().empty()) locked_ranges_.erase(key);
}

bool HeldLocks::has_locks(FileId file_id, const pb::FileLock& lock) const {
  return locked_ranges_.contains({file_id, lock.owner(), lock.is_flock()});
}

std::map<FileId, std::set<uint64_t>> HeldLocks::clear_locks() {
  std::map<FileId, std::set<uint64_t>> owners;
  const uint64_t next_loss_count = loss_count_ + 1;
  for (const auto& [key, ranges] : std::exchange(locked_ranges_, {})) {
    owners[std::get<0>(key)].insert(std::get<1>(key));
    for (const auto& segment : ranges.get_segments()) {
      if (segment.iomode != pb::IOMODE_EXCLUSIVE) continue;
      LostLock& lost_lock = lost_locks_[key];
      lost_lock.loss_count = loss_count_ = next_loss_count;
      lost_lock.ranges.raise_iomode(segment.range, pb::IOMODE_READ);
    }
  }
  return owners;
}

void HeldLocks::release_lost_locks(FileId file_id, const pb::FileLock& unlock) {
  const auto position = lost_locks_.find({file_id, unlock.owner(), unlock.is_flock()});
  if (unlock.is_closing() || position == lost_locks_.end()) return;
  SegmentSet& ranges = position->second.ranges;
  ranges.lower_iomode(decode_lock_range(unlock), pb::IOMODE_NONE);
  if (ranges.get_segments().empty()) lost_locks_.erase(position);
}

std::map<FileId, uint64_t> HeldLocks::list_lost_locks() const {
  std::map<FileId, uint64_t> loss_counts;
  for (const auto& [key, lost_lock] : lost_locks_) {
    uint64_t& count = loss_counts[std::get<0>(key)];
    count = std::max(count, lost_lock.loss_count);
  }
  return loss_counts;
}

}  // namespace leasefs::client
