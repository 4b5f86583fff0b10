#include "client/session/held_locks.h"

namespace leasefs::client {

void HeldLocks::apply_lock(FileId file_id, const pb::FileLock& lock) {
  if (lock.is_closing()) return;
  const Key key{file_id, lock.owner(), lock.is_flock()};
  const ByteRange range = lock.is_flock() ? kWholeFile : decode_range(lock.range());
  SegmentSet& ranges = locked_ranges_[key];
  if (lock.type() == pb::LOCK_TYPE_UNLOCKED) {
    ranges.lower_iomode(range, pb::IOMODE_NONE);
  } else {
    ranges.raise_iomode(range, pb::IOMODE_READ);
  }
  if (ranges.get_segments().empty()) locked_ranges_.erase(key);
}

bool HeldLocks::has_locks(FileId file_id, const pb::FileLock& lock) const {
  return locked_ranges_.contains({file_id, lock.owner(), lock.is_flock()});
}

std::set<FileId> HeldLocks::clear_locks() {
  std::set<FileId> file_ids;
  for (const auto& [key, ranges] : locked_ranges_) file_ids.insert(std::get<0>(key));
  locked_ranges_.clear();
  return file_ids;
}

}  // namespace leasefs::client
