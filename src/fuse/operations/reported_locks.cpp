#include "fuse/operations/reported_locks.h"

#include "fuse/operations/operations.h"
#include "protocol/lock_range.h"

namespace leasefs::fuse {

void ReportedLocks::apply_lock(FileId file_id, const pb::FileLock& lock) {
  const MutexLock guard(mutex_);
  if (lock.type() == pb::LOCK_TYPE_UNLOCKED && !locks_.has_locks(file_id, lock)) return;
  locks_.apply_lock(file_id, lock);
  records_.set_locked(file_id, locks_.has_exclusive_locks(file_id));
}

void ReportedLocks::begin_request(FileId file_id, const pb::FileLock& lock) {
  const Key key = client::HeldLocks::make_key(file_id, lock);
  announce_blocking();
  MutexLock guard(mutex_);
  while (running_undos_.contains(key)) undo_finished_.wait(guard);
  running_requests_.insert(key);
}

void ReportedLocks::end_request(FileId file_id, const pb::FileLock& lock) {
  const MutexLock guard(mutex_);
  running_requests_.erase(running_requests_.find(client::HeldLocks::make_key(file_id, lock)));
}

void ReportedLocks::undo_lock(FileId file_id, const pb::FileLock& lock,
                              const std::function<void(pb::FileLock)>& set_lock) {
  const Key key = client::HeldLocks::make_key(file_id, lock);
  MutexLock guard(mutex_);
  if (running_requests_.count(key) > 1) return;
  running_undos_.insert(key);
  const SegmentSet reported = locks_.get_ranges(file_id, lock);
  guard.unlock();
  const auto set_range = [&](pb::LockType type, ByteRange range) {
    if (range.is_empty()) return;
    pb::FileLock change = lock;
    change.set_type(type);
    *change.mutable_range() = encode_range(range);
    set_lock(std::move(change));
  };
  const ByteRange range = decode_lock_range(lock);
  uint64_t offset = range.offset;
  for (const auto& segment : reported.get_segments()) {
    const ByteRange part = segment.range.intersect(range);
    if (part.is_empty()) continue;
    set_range(pb::LOCK_TYPE_UNLOCKED, {offset, part.offset});
    if (segment.iomode != pb::IOMODE_EXCLUSIVE) set_range(pb::LOCK_TYPE_SHARED, part);
    offset = part.end;
  }
  set_range(pb::LOCK_TYPE_UNLOCKED, {offset, range.end});
  guard.lock();
  running_undos_.erase(key);
  undo_finished_.notify_all();
}

}  // namespace leasefs::fuse
