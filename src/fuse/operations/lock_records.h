// Carries lost locks across a restart of the daemon. The locks end with the daemon, but their
// holders can reach the files through its successor at the same mount point.
//
// Each daemon has a local directory with one empty file for each exclusively locked file, and holds
// an flock lock on that directory while it serves requests.
#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <list>
#include <map>
#include <set>

#include "common/mutex.h"
#include "fuse/process/process_inspection.h"
#include "protocol/limits.h"

namespace leasefs::fuse {

// Thread-safe.
class LockRecords {
 public:
  // Call it before the first request. Finds the directories of earlier daemons at `mount_point`.
  Status open_directory(const std::filesystem::path& mount_point, dev_t device);
  // Call it after the last request. Leaves the records of the files that are still open.
  void close_directory();
  void set_locked(FileId file_id, bool is_locked);
  // Fails if the thread's process or an ancestor has a file open that was locked when an earlier
  // daemon ended.
  Status check_thread(pid_t thread_id);

 private:
  using Clock = std::chrono::steady_clock;

  struct Directory {
    std::filesystem::path path;
    dev_t device = 0;
    system::FileDescriptor descriptor;
  };
  struct LostLock {
    std::filesystem::path path;
    FileIdentity file;
    std::map<pid_t, ProcessReference> holders;
  };

  void adopt_ended_directories() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void update_holders() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::atomic<bool> has_predecessors_ = false;  // Either of the two lists has entries.
  Mutex mutex_;
  std::optional<Directory> directory_ ABSL_GUARDED_BY(mutex_);
  std::set<FileId> locked_file_ids_ ABSL_GUARDED_BY(mutex_);
  std::list<Directory> earlier_directories_ ABSL_GUARDED_BY(mutex_);  // Until their daemons end.
  std::list<LostLock> lost_locks_ ABSL_GUARDED_BY(mutex_);
  // Threads that have passed the check. They expire, because thread ids are reused.
  std::set<pid_t> admitted_threads_ ABSL_GUARDED_BY(mutex_);
  Clock::time_point admission_expiry_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::fuse
