// Requests for cluster-wide fcntl() and flock() locks. A waiting request keeps its worker thread;
// the pool grows on demand, so waiters cannot starve the request that releases the lock.
//
// flock() and F_OFD_SETLK locks end with the last descriptor of their open file description, but
// the kernel reports that only after close() has returned. So each close() marks them as closing,
// and the metadata server lets a conflicting request wait for their release.
#include <absl/cleanup/cleanup.h>
#include <sys/file.h>
#include <sys/syscall.h>

#include "fuse/operations/operations.h"
#include "fuse/process/process_state.h"
#include "fuse/size/size_update.h"
#include "protocol/lock_range.h"

namespace leasefs::fuse {
namespace {

pb::FileLock make_lock(pb::LockType type, uint64_t owner, ByteRange range = kWholeLockRange) {
  pb::FileLock lock;
  lock.set_type(type);
  lock.set_owner(owner);
  *lock.mutable_range() = encode_range(range);
  return lock;
}

pb::FileLock make_unlock(const LockOwner& owner) {
  pb::FileLock lock = make_lock(pb::LOCK_TYPE_UNLOCKED, owner.id);
  lock.set_is_flock(owner.is_flock);
  return lock;
}

pb::FileLock encode_record_lock(const struct flock& record, const fuse_file_info* info) {
  const pb::LockType type = record.l_type == F_RDLCK   ? pb::LOCK_TYPE_SHARED
                            : record.l_type == F_WRLCK ? pb::LOCK_TYPE_EXCLUSIVE
                                                       : pb::LOCK_TYPE_UNLOCKED;
  const uint64_t start = record.l_start;
  const uint64_t end = record.l_len == 0 ? kWholeLockRange.end : start + record.l_len;
  pb::FileLock lock = make_lock(type, info->lock_owner, {start, end});
  lock.set_process_id(record.l_pid);
  return lock;
}

struct flock decode_record_lock(const std::optional<pb::FileLock>& lock) {
  if (!lock) return {.l_type = F_UNLCK};
  const ByteRange range = decode_lock_range(*lock);
  return {
      .l_type = static_cast<short>(lock->type() == pb::LOCK_TYPE_SHARED ? F_RDLCK : F_WRLCK),
      .l_whence = SEEK_SET,
      .l_start = static_cast<off_t>(range.offset),
      .l_len = static_cast<off_t>(range.end == kWholeLockRange.end ? 0 : range.end - range.offset),
      .l_pid = static_cast<pid_t>(lock->process_id())};
}

// Announces a wait, because the holder of the mutex may be waiting for the metadata server.
void acquire_lock_mutex(FuseHandle& handle) ABSL_EXCLUSIVE_LOCK_FUNCTION(handle.lock_mutex) {
  if (handle.lock_mutex.try_lock()) return;
  announce_blocking();
  handle.lock_mutex.lock();
}

Status set_without_waiting(FileSystem& file_system, FuseHandle& handle, pb::FileLock lock) {
  file_system.lost_locks.get_reported_locks().apply_lock(handle.file_id, lock);
  return file_system.context.run_task(handle.file->set_lock(std::move(lock), /*wait=*/false, {}));
}

// FUSE does not name the kind of a record lock. `state` is that of an earlier one of its owner.
bool is_description_request(const Request& request, const LockOwnerState& state) {
  const std::optional<SystemCall> call = read_system_call(request.get_thread_id());
  if (!call || call->number != SYS_fcntl) return state.is_description && state.process_id != 0;
  const auto command = static_cast<int>(call->arguments[1]);
  return command == F_OFD_SETLK || command == F_OFD_SETLKW;
}

// Keeps the RELEASE of another handle from ending the locks that `owner` sets through `handle`.
// The id of a description derives from its address in the kernel, which the next open() can reuse
// before that RELEASE has arrived. A process stays listed if a failed write-back suppresses FLUSH.
void take_over_owner(const Request& request, FuseHandle& handle, const LockOwner& owner) {
  FileSystem& file_system = request.get_file_system();
  if (handle.inode->handle_count == 1) return;
  for (const auto& other : file_system.open_files.list_handles(handle.file_id)) {
    if (other.get() == &handle) continue;
    acquire_lock_mutex(*other);
    MutexLock guard(other->lock_mutex, std::adopt_lock);
    auto entry = other->lock_owners.extract(owner);
    if (!entry) continue;
    if (owner.is_flock || is_description_request(request, entry.mapped())) {
      // After a timeout the client repeats the unlock, before any new lock of this owner.
      std::ignore = set_without_waiting(file_system, *other, make_unlock(owner));
      continue;
    }
    guard.unlock();
    acquire_lock_mutex(handle);
    const MutexLock own_guard(handle.lock_mutex, std::adopt_lock);
    handle.lock_owners.insert(std::move(entry));
  }
}

Status request_lock(const Request& request, FuseHandle& handle, const pb::FileLock& lock,
                    bool wait) {
  // The request may release or downgrade a lock.
  if (lock.type() != pb::LOCK_TYPE_EXCLUSIVE)
    RETURN_IF_ERROR(invalidate_pages_for_lock(request, handle));
  if (lock.type() != pb::LOCK_TYPE_UNLOCKED) {
    take_over_owner(request, handle, {lock.owner(), lock.is_flock()});
  }
  Status status = request.run_task(handle.file->set_lock(lock, wait, [&] {
    return fuse_req_interrupted(request.get_raw()) != 0 ||
           fuse_session_exited(request.get_file_system().kernel_session) != 0;
  }));
  if (lock.type() == pb::LOCK_TYPE_UNLOCKED) return status ? check_stores(handle) : status;
  // Without a pending signal, the kernel would return its internal ERESTARTSYS for EINTR.
  if (has_error(status, ErrorCode::kInterrupted) &&
      fuse_session_exited(request.get_file_system().kernel_session) != 0) {
    return make_error(ErrorCode::kIo, "the mount has stopped during a wait for a lock");
  }
  // After a timeout the lock may be held, and must end with its owner.
  if (!status && !has_error(status, ErrorCode::kTimeout)) return status;
  {
    acquire_lock_mutex(handle);
    const MutexLock guard(handle.lock_mutex, std::adopt_lock);
    LockOwnerState& state = handle.lock_owners[{lock.owner(), lock.is_flock()}];
    state.process_id = static_cast<pid_t>(lock.process_id());
    state.is_description = state.is_description || lock.is_flock();
    state.is_marked_closing = false;
  }
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(invalidate_pages_for_lock(request, handle));
  // The mount learns of a mapping only at its first access, which may follow this lock.
  if (decode_range(lock.range()).end == kMaxFileSize || handle.inode->has_cached_pages ||
      handle.inode->may_allow_stores()) {
    update_size_for_lock(request, handle);
  }
  return {};
}

// The caller of a wait that a signal has ended may share the lock's owner with other processes,
// which would keep a lock that they know nothing about.
Status change_lock(const Request& request, FuseHandle& handle, const pb::FileLock& lock,
                   bool wait) {
  FileSystem& file_system = request.get_file_system();
  ReportedLocks& reported_locks = file_system.lost_locks.get_reported_locks();
  if (lock.type() == pb::LOCK_TYPE_UNLOCKED) {
    reported_locks.apply_lock(handle.file_id, lock);
    return request_lock(request, handle, lock, wait);
  }
  reported_locks.begin_request(handle.file_id, lock);
  const absl::Cleanup on_exit = [&] { reported_locks.end_request(handle.file_id, lock); };
  Status status = request_lock(request, handle, lock, wait);
  const bool is_killed = fuse_req_interrupted(request.get_raw()) != 0 &&
                         get_signal_state(request.get_thread_id()) == SignalState::kKilled;
  if (!is_killed && ActiveRequest::get_current().begin_reply()) {
    if (status) reported_locks.apply_lock(handle.file_id, lock);
    return status;
  }
  reported_locks.undo_lock(handle.file_id, lock, [&](pb::FileLock change) {
    std::ignore = set_without_waiting(file_system, handle, std::move(change));
  });
  return make_error(ErrorCode::kInterrupted, "a signal has ended the lock request");
}

Status test_record_lock(const Request& request, fuse_ino_t /*inode*/, fuse_file_info* info,
                        struct flock* record) {
  const pb::FileLock lock = encode_record_lock(*record, info);
  ASSIGN_OR_RETURN(const auto conflict, request.run_task(get_handle(info).file->test_lock(lock)));
  const struct flock reply = decode_record_lock(conflict);
  fuse_reply_lock(request.get_raw(), &reply);
  return {};
}

Status set_record_lock(const Request& request, fuse_ino_t /*inode*/, fuse_file_info* info,
                       struct flock* record, int wait) {
  const pb::FileLock lock = encode_record_lock(*record, info);
  return request.reply_status(change_lock(request, get_handle(info), lock, wait != 0));
}

Status set_whole_file_lock(const Request& request, fuse_ino_t /*inode*/, fuse_file_info* info,
                           int operation) {
  FuseHandle& handle = get_handle(info);
  const pb::LockType type = (operation & LOCK_SH) != 0   ? pb::LOCK_TYPE_SHARED
                            : (operation & LOCK_EX) != 0 ? pb::LOCK_TYPE_EXCLUSIVE
                                                         : pb::LOCK_TYPE_UNLOCKED;
  pb::FileLock lock = make_unlock({info->lock_owner, /*is_flock=*/true});
  lock.set_process_id(request.get_thread_id());
  // As in flock(2), an upgrade releases the shared lock first, so two upgrades cannot deadlock.
  const pb::LockType held_type = handle.flock_type;
  if (type == pb::LOCK_TYPE_UNLOCKED ||
      (type == pb::LOCK_TYPE_EXCLUSIVE && held_type == pb::LOCK_TYPE_SHARED)) {
    const Status status = change_lock(request, handle, lock, /*wait=*/false);
    if (!has_error(status, ErrorCode::kTimeout)) handle.flock_type = pb::LOCK_TYPE_UNLOCKED;
    RETURN_IF_ERROR(status);
  }
  if (type == pb::LOCK_TYPE_UNLOCKED) return request.reply_status();
  lock.set_type(type);
  const Status status = change_lock(request, handle, lock, /*wait=*/(operation & LOCK_NB) == 0);
  if (status || has_error(status, ErrorCode::kTimeout)) handle.flock_type = type;
  return request.reply_status(status);
}

}  // namespace

bool has_lock_owners(FuseHandle& handle) {
  acquire_lock_mutex(handle);
  const MutexLock guard(handle.lock_mutex, std::adopt_lock);
  return !handle.lock_owners.empty();
}

Status release_descriptor_locks(const Request& request, FuseHandle& handle, uint64_t owner_id) {
  FileSystem& file_system = request.get_file_system();
  acquire_lock_mutex(handle);
  const MutexLock guard(handle.lock_mutex, std::adopt_lock);
  handle.lock_owners.erase({owner_id});
  Status status = set_without_waiting(file_system, handle, make_unlock({owner_id}));
  for (auto& [owner, state] : handle.lock_owners) {
    // The kernel does not name the kind of a record lock. If the process that set it closes under
    // another owner id, it was F_OFD_SETLK; that close is the last one or precedes the last one.
    state.is_description = state.is_description || state.process_id == 0 ||
                           is_thread_of_process(request.get_thread_id(), state.process_id);
    if (!state.is_description || std::exchange(state.is_marked_closing, true)) continue;
    pb::FileLock mark = make_unlock(owner);
    mark.set_is_closing(true);
    RETURN_IF_ERROR(set_without_waiting(file_system, handle, std::move(mark)));
  }
  return status;
}

Status release_handle_locks(FileSystem& file_system, FuseHandle& handle) {
  // A process removes itself with its close(), unless the kernel has suppressed that FLUSH.
  acquire_lock_mutex(handle);
  const MutexLock guard(handle.lock_mutex, std::adopt_lock);
  Status result;
  for (const auto& [owner, state] : std::exchange(handle.lock_owners, {})) {
    Status status = set_without_waiting(file_system, handle, make_unlock(owner));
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
