#include "fuse/operations/lock_records.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include "common/checksum.h"
#include "common/units.h"

namespace leasefs::fuse {
namespace {

constexpr Duration kRecordAdmissionDuration = 100ms;

std::vector<std::filesystem::path> list_record_paths(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// Also removes the record's directory if that is then empty.
void remove_ended_record(const std::filesystem::path& path) {
  unlink(path.c_str());
  rmdir(path.parent_path().c_str());
}

bool has_daemon_ended(const system::FileDescriptor& directory) {
  return flock(directory.get_number(), LOCK_SH | LOCK_NB) == 0;
}

}  // namespace

Status LockRecords::open_directory(const std::filesystem::path& mount_point, dev_t device) {
  const std::filesystem::path parent =
      geteuid() == 0 ? "/run/leasefs-locks" : fmt::format("/run/user/{}/leasefs-locks", geteuid());
  RETURN_IF_ERROR(system::create_private_directory(parent));
  // Hides the new directory from other daemons until it is locked.
  ASSIGN_OR_RETURN(const auto parent_lock, system::FileLock::acquire(parent / "lock"));
  const std::string prefix = std::to_string(compute_crc32c(mount_point.native()));
  const MutexLock lock(mutex_);
  for (const auto& path : list_record_paths(parent)) {
    const std::vector<std::string> fields = absl::StrSplit(path.filename().native(), '.');
    auto descriptor = system::FileDescriptor::open_file(path, O_RDONLY | O_DIRECTORY);
    dev_t earlier_device = 0;
    if (!descriptor || fields.size() != 3 || !absl::SimpleAtoi(fields[1], &earlier_device))
      continue;
    if (earlier_device == device) {
      // The kernel reuses a device number only after the last close of a file on it.
      std::error_code error;
      std::filesystem::remove_all(path, error);
    } else if (fields[0] == prefix) {
      earlier_directories_.push_back({path, earlier_device, std::move(*descriptor)});
    } else if (has_daemon_ended(*descriptor)) {
      rmdir(path.c_str());
    }
  }
  adopt_ended_directories();
  update_holders();
  const std::filesystem::path path = parent / fmt::format("{}.{}.{}", prefix, device, getpid());
  RETURN_IF_ERROR(system::create_private_directory(path));
  ASSIGN_OR_RETURN(auto descriptor,
                   system::FileDescriptor::open_file(path, O_RDONLY | O_DIRECTORY));
  if (flock(descriptor.get_number(), LOCK_EX) != 0) return make_system_error(errno, path.string());
  directory_.emplace(Directory{path, device, std::move(descriptor)});
  return {};
}

void LockRecords::close_directory() {
  const MutexLock lock(mutex_);
  if (!directory_) return;
  for (const FileId file_id : locked_file_ids_) {
    if (list_processes_with_open_file(directory_->device, file_id).empty()) {
      remove_ended_record(directory_->path / std::to_string(file_id));
    }
  }
  rmdir(directory_->path.c_str());
  directory_.reset();
}

void LockRecords::set_locked(FileId file_id, bool is_locked) {
  const MutexLock lock(mutex_);
  if (!directory_ || locked_file_ids_.contains(file_id) == is_locked) return;
  const std::filesystem::path path = directory_->path / std::to_string(file_id);
  if (!is_locked) {
    locked_file_ids_.erase(file_id);
    unlink(path.c_str());
  } else if (const auto file = system::FileDescriptor::open_file(path, O_WRONLY | O_CREAT)) {
    locked_file_ids_.insert(file_id);
  } else {
    spdlog::warn("cannot record the lock on file {}: {}", file_id, file.error().message);
  }
}

void LockRecords::adopt_ended_directories() {
  for (auto directory = earlier_directories_.begin(); directory != earlier_directories_.end();) {
    if (!has_daemon_ended(directory->descriptor)) {
      ++directory;
      continue;
    }
    for (const auto& path : list_record_paths(directory->path)) {
      FileId file_id = 0;
      if (absl::SimpleAtoi(path.filename().native(), &file_id)) {
        lost_locks_.push_back({path, {directory->device, file_id}});
      }
    }
    rmdir(directory->path.c_str());
    directory = earlier_directories_.erase(directory);
    admission_expiry_ = {};
  }
}

void LockRecords::update_holders() {
  std::erase_if(lost_locks_, [](LostLock& lost_lock) {
    const FileIdentity file = lost_lock.file;
    // A holder that has closed the file may have passed it to a child.
    const size_t closed_count = std::erase_if(lost_lock.holders, [&](const auto& holder) {
      return !holder.second.may_have_open(file.device, file.inode_number);
    });
    if (closed_count > 0 || lost_lock.holders.empty()) {
      for (const pid_t process_id : list_processes_with_open_file(file.device, file.inode_number)) {
        lost_lock.holders.try_emplace(process_id, process_id);
      }
    }
    if (lost_lock.holders.empty()) remove_ended_record(lost_lock.path);
    return lost_lock.holders.empty();
  });
  has_predecessors_ = !earlier_directories_.empty() || !lost_locks_.empty();
}

Status LockRecords::check_thread(pid_t thread_id) {
  if (!has_predecessors_) return {};
  const MutexLock lock(mutex_);
  adopt_ended_directories();
  if (const Clock::time_point now = Clock::now(); now >= admission_expiry_) {
    admitted_threads_.clear();
    admission_expiry_ = now + kRecordAdmissionDuration;
  }
  if (admitted_threads_.contains(thread_id)) return {};
  update_holders();
  for (const pid_t process_id : list_ancestry(thread_id)) {
    for (const LostLock& lost_lock : lost_locks_) {
      if (!lost_lock.holders.contains(process_id)) continue;
      return make_error(ErrorCode::kDataLost,
                        "process {} has not closed file {}, whose lock ended with the mount's "
                        "previous daemon",
                        process_id, lost_lock.file.inode_number);
    }
  }
  admitted_threads_.insert(thread_id);
  return {};
}

}  // namespace leasefs::fuse
