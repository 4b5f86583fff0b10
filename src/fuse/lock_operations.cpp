// Requests for cluster-wide fcntl() and flock() locks. A waiting request keeps its worker thread;
// the pool grows on demand, so waiters cannot starve the request that releases the lock.
#include <sys/file.h>

#include "fuse/operations.h"

namespace leasefs::fuse {
namespace {

using Clock = std::chrono::steady_clock;

// An flock() lock ends with the last descriptor of its open file description, but the kernel
// reports that only after close() has returned. So each close() first marks the lock with this
// process_id, and a non-blocking request that conflicts with a marked lock waits for its release.
constexpr uint32_t kClosingProcessId = UINT32_MAX;
constexpr Duration kReleaseTimeout = 500ms;

pb::FileLock make_lock(pb::LockType type, uint64_t owner, ByteRange range = kWholeFile) {
  pb::FileLock lock;
  lock.set_type(type);
  lock.set_owner(owner);
  *lock.mutable_range() = encode_range(range);
  return lock;
}

pb::FileLock encode_record_lock(const struct flock& record, uint64_t owner) {
  const pb::LockType type = record.l_type == F_RDLCK   ? pb::LOCK_TYPE_SHARED
                            : record.l_type == F_WRLCK ? pb::LOCK_TYPE_EXCLUSIVE
                                                       : pb::LOCK_TYPE_UNLOCKED;
  const auto start = static_cast<uint64_t>(record.l_start);
  const uint64_t end = record.l_len == 0 ? kMaxFileSize : start + record.l_len;
  pb::FileLock lock =
      make_lock(type, owner, {std::min(start, kMaxFileSize - 1), std::min(end, kMaxFileSize)});
  lock.set_process_id(record.l_pid);
  return lock;
}

struct flock decode_record_lock(const std::optional<pb::FileLock>& lock) {
  if (!lock) return {.l_type = F_UNLCK};
  const ByteRange range = decode_range(lock->range());
  return {.l_type = static_cast<short>(lock->type() == pb::LOCK_TYPE_SHARED ? F_RDLCK : F_WRLCK),
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(range.offset),
          .l_len = static_cast<off_t>(range.end == kMaxFileSize ? 0 : range.end - range.offset),
          .l_pid = static_cast<pid_t>(lock->process_id())};
}

Status set_without_waiting(FileSystem& file_system, Handle& handle, pb::FileLock lock) {
  return file_system.context.run_task(handle.file->set_lock(std::move(lock), /*wait=*/false, {}));
}

// Commits or refreshes the caller's data that bypasses the handle: mapped pages, and delegations
// with the given `is_writable`.
Status sync_bypassing_data(const Request& request, Handle& handle, bool is_writable) {
  if (handle.inode->has_cached_pages) {
    fuse_lowlevel_notify_inval_inode(request.get_file_system().kernel_session, handle.file_id, 0,
                                     0);
  }
  return handle.inode->delegations.sync([&](const Delegation& delegation) {
    return delegation.is_writable == is_writable && delegation.is_held_by(request.get_thread_id());
  });
}

// A wait that passes `deadline` fails with kWouldBlock.
Status change_lock(const Request& request, Handle& handle, const pb::FileLock& lock, bool wait,
                   Clock::time_point deadline = Clock::time_point::max()) {
  // The request may release or downgrade a lock. A failed commit must not keep the lock.
  Status commit_status;
  if (lock.type() != pb::LOCK_TYPE_EXCLUSIVE) {
    commit_status = sync_bypassing_data(request, handle, /*is_writable=*/true);
  }
  const Status status = request.run_task(handle.file->set_lock(lock, wait, [&] {
    return fuse_req_interrupted(request.get_raw()) != 0 || Clock::now() >= deadline ||
           fuse_session_exited(request.get_file_system().kernel_session) != 0;
  }));
  if (has_error(status, ErrorCode::kInterrupted) && Clock::now() >= deadline) {
    return make_error(ErrorCode::kWouldBlock, "file {} is locked", handle.file_id);
  }
  RETURN_IF_ERROR(status);
  if (lock.type() == pb::LOCK_TYPE_UNLOCKED) return commit_status;
  return sync_bypassing_data(request, handle, /*is_writable=*/false);
}

Status test_record_lock(const Request& request, fuse_ino_t /*inode*/, fuse_file_info* info,
                        struct flock* record) {
  const pb::FileLock lock = encode_record_lock(*record, info->lock_owner);
  ASSIGN_OR_RETURN(const auto conflict, request.run_task(get_handle(info).file->test_lock(lock)));
  const struct flock reply = decode_record_lock(conflict);
  fuse_reply_lock(request.get_raw(), &reply);
  return {};
}

Status set_record_lock(const Request& request, fuse_ino_t /*inode*/, fuse_file_info* info,
                       struct flock* record, int wait) {
  Handle& handle = get_handle(info);
  RETURN_IF_ERROR(
      change_lock(request, handle, encode_record_lock(*record, info->lock_owner), wait != 0));
  {
    const std::scoped_lock guard(handle.lock_mutex);
    handle.record_lock_owners.insert(info->lock_owner);
  }
  return request.reply_status();
}

Status try_whole_file_lock(const Request& request, Handle& handle, const pb::FileLock& lock) {
  Status status = change_lock(request, handle, lock, /*wait=*/false);
  if (!has_error(status, ErrorCode::kWouldBlock)) return status;
  ASSIGN_OR_RETURN(const auto conflict, request.run_task(handle.file->test_lock(lock)));
  if (conflict && conflict->process_id() != kClosingProcessId) return status;
  return change_lock(request, handle, lock, /*wait=*/true, Clock::now() + kReleaseTimeout);
}

void store_whole_file_lock(Handle& handle, std::optional<pb::FileLock> lock) {
  const std::scoped_lock guard(handle.lock_mutex);
  handle.whole_file_lock = std::move(lock);
}

bool has_other_whole_file_lock(Handle& handle, pb::LockType type) {
  const std::scoped_lock guard(handle.lock_mutex);
  return handle.whole_file_lock && handle.whole_file_lock->type() != type;
}

Status set_whole_file_lock(const Request& request, fuse_ino_t /*inode*/, fuse_file_info* info,
                           int operation) {
  Handle& handle = get_handle(info);
  const pb::LockType type = (operation & LOCK_SH) != 0   ? pb::LOCK_TYPE_SHARED
                            : (operation & LOCK_EX) != 0 ? pb::LOCK_TYPE_EXCLUSIVE
                                                         : pb::LOCK_TYPE_UNLOCKED;
  pb::FileLock lock = make_lock(pb::LOCK_TYPE_UNLOCKED, info->lock_owner);
  lock.set_is_flock(true);
  lock.set_process_id(request.get_thread_id());
  // As in flock(2), an upgrade releases the shared lock first, so two upgrades cannot deadlock.
  if (type != pb::LOCK_TYPE_SHARED && has_other_whole_file_lock(handle, type)) {
    store_whole_file_lock(handle, std::nullopt);
    RETURN_IF_ERROR(change_lock(request, handle, lock, /*wait=*/false));
  }
  if (type == pb::LOCK_TYPE_UNLOCKED) return request.reply_status();
  lock.set_type(type);
  RETURN_IF_ERROR((operation & LOCK_NB) != 0 ? try_whole_file_lock(request, handle, lock)
                                             : change_lock(request, handle, lock, /*wait=*/true));
  store_whole_file_lock(handle, std::move(lock));
  return request.reply_status();
}

}  // namespace

Status release_descriptor_locks(FileSystem& file_system, Handle& handle, uint64_t owner) {
  const std::scoped_lock guard(handle.lock_mutex);
  handle.record_lock_owners.erase(owner);
  Status status =
      set_without_waiting(file_system, handle, make_lock(pb::LOCK_TYPE_UNLOCKED, owner));
  if (handle.whole_file_lock && handle.whole_file_lock->process_id() != kClosingProcessId) {
    handle.whole_file_lock->set_process_id(kClosingProcessId);
    RETURN_IF_ERROR(set_without_waiting(file_system, handle, *handle.whole_file_lock));
  }
  return status;
}

Status release_handle_locks(FileSystem& file_system, Handle& handle) {
  // Each process has removed itself with its close(), so the remaining owners are F_OFD_SETLK's.
  std::vector<pb::FileLock> locks;
  locks.reserve(handle.record_lock_owners.size() + 1);
  for (const uint64_t owner : handle.record_lock_owners) {
    locks.push_back(make_lock(pb::LOCK_TYPE_UNLOCKED, owner));
  }
  if (handle.whole_file_lock) {
    locks.push_back(*handle.whole_file_lock);
    locks.back().set_type(pb::LOCK_TYPE_UNLOCKED);
  }
  Status result;
  for (pb::FileLock& lock : locks) {
    Status status = set_without_waiting(file_system, handle, std::move(lock));
    if (!status) result = std::move(status);
  }
  return result;
}

void add_lock_operations(fuse_lowlevel_ops& operations) {
  operations.getlk = dispatch_request<test_record_lock>;
  operations.setlk = dispatch_request<set_record_lock>;
  operations.flock = dispatch_request<set_whole_file_lock>;
}

}  // namespace leasefs::fuse
