#include "fuse/operations/lost_locks.h"

namespace leasefs::fuse {
namespace {

constexpr Duration kAdmissionDuration = 100ms;

}  // namespace

void LostLocks::update_holders() {
  announce_blocking();
  const MutexLock lock(mutex_);
  uint64_t loss_count = 0;
  std::map<FileId, uint64_t> loss_counts;
  context_.get_runtime().run_locked([&] {
    loss_count = session_.get_lock_loss_count();
    loss_counts = session_.list_lost_locks();
  });
  std::erase_if(files_, [&](const auto& pair) { return !loss_counts.contains(pair.first); });
  for (const auto& [file_id, count] : loss_counts) {
    LockedFile& file = files_[file_id];
    if (std::exchange(file.loss_count, count) == count) continue;
    add_holders(file_id, file);
    admitted_threads_.clear();
  }
  has_files_ = !files_.empty();
  known_loss_count_ = loss_count;
}

void LostLocks::add_holders(FileId file_id, LockedFile& file) {
  std::vector<pid_t> process_ids = list_processes_with_open_file(device_, file_id);
  // The mount may lack the permission to list the descriptors of the process that set the lock.
  for (const auto& handle : open_files_.list_handles(file_id)) {
    handle->precedes_lock_loss = true;
    const MutexLock lock(handle->lock_mutex);
    for (const auto& [owner, state] : handle->lock_owners) {
      if (state.process_id == 0) file.has_unidentified_holder = true;
      if (const pid_t id = get_process_id(state.process_id)) process_ids.push_back(id);
    }
  }
  for (const pid_t process_id : process_ids) file.add_holder(process_id);
}

void LostLocks::record_close(pid_t thread_id, const FuseHandle& handle) {
  if (!has_files_ || !handle.precedes_lock_loss) return;
  announce_blocking();
  const MutexLock lock(mutex_);
  const auto position = files_.find(handle.file_id);
  if (position == files_.end()) return;
  const pid_t closer_id = get_process_id(thread_id);
  for (const pid_t process_id : list_processes_with_open_file(device_, handle.file_id)) {
    if (process_id != closer_id && std::ranges::count(list_ancestry(process_id), closer_id) > 0) {
      position->second.add_holder(process_id);
    }
  }
  admitted_threads_.clear();
}

// Children inherit mappings, so the opener's descendants count too, or everyone once it has exited.
Status LostLocks::check_mapping(const FuseHandle& handle) {
  const pid_t opener_id = handle.opening_process_id;
  RETURN_IF_ERROR(check_thread(opener_id));
  if (!has_files_ || opener_id == 0) return {};
  const bool has_opener_exited = has_process_exited(opener_id);
  const MutexLock lock(mutex_);
  for (const auto& [file_id, file] : files_) {
    for (const auto& [holder_id, holder] : file.holders) {
      if (has_opener_exited || std::ranges::count(list_ancestry(holder_id), opener_id) > 0) {
        RETURN_IF_ERROR(check_ancestry(holder_id));
      }
    }
  }
  return {};
}

Status LostLocks::check_thread(pid_t thread_id) {
  RETURN_IF_ERROR(records_.check_thread(thread_id));
  if (!has_files_) return {};
  update_holders();
  const MutexLock lock(mutex_);
  if (const Clock::time_point now = Clock::now(); now >= admission_expiry_) {
    admitted_threads_.clear();
    admission_expiry_ = now + kAdmissionDuration;
  }
  if (admitted_threads_.contains(thread_id)) return {};
  RETURN_IF_ERROR(check_ancestry(thread_id));
  admitted_threads_.insert(thread_id);
  return {};
}

Status LostLocks::check_ancestry(pid_t thread_id) {
  const std::vector<pid_t> ancestry = list_ancestry(thread_id);
  for (const auto& [file_id, file] : files_) {
    // The kernel reports the last close of a description only after that call has returned.
    const auto is_holder = [&](pid_t process_id) {
      const auto position = file.holders.find(process_id);
      return position != file.holders.end() && position->second.may_have_open(device_, file_id);
    };
    if (thread_id == 0 ? file.has_unidentified_holder : std::ranges::any_of(ancestry, is_holder)) {
      return make_error(ErrorCode::kDataLost,
                        "the process or an ancestor has not released a lock on file {} that ended "
                        "with the mount's lease",
                        file_id);
    }
  }
  return {};
}

}  // namespace leasefs::fuse
