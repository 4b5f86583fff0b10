// The processes that believe they hold a lock which has ended with the mount's lease. Another
// machine may have taken that lock, so they may change no file until they release it.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "client/session/context.h"
#include "common/mutex.h"
#include "fuse/operations/open_files.h"
#include "fuse/operations/reported_locks.h"
#include "fuse/process/process_inspection.h"

namespace leasefs::fuse {

// The kernel does not tell which processes share a locked open file description. So the *holders*
// are all processes that had the file open when the mount learned of the loss. The restriction
// extends to their descendants, such as the command of flock(1). Thread-safe.
class LostLocks {
 public:
  LostLocks(client::Context& context, client::Session& session, OpenFiles& open_files)
      : context_(context), session_(session), open_files_(open_files) {}

  // The device number of the mount's files. Set it before the first request.
  void set_device(dev_t device) { device_ = device; }
  LockRecords& get_records() { return records_; }
  ReportedLocks& get_reported_locks() { return reported_locks_; }
  // The Session's get_lock_loss_count() for which the holders are known.
  [[nodiscard]] uint64_t get_known_loss_count() const { return known_loss_count_; }
  // Finds the holders of newly lost locks, and forgets the locks that have been released.
  void update_holders();
  // Fails if the thread belongs to a holder or to a descendant of one.
  Status check_thread(pid_t thread_id);
  // Fails if a holder or a descendant of one may have stored into a mapping of `handle`.
  Status check_mapping(const FuseHandle& handle);
  // Call it for each close(), which also precedes the reparenting of an exiting process's children.
  // The descendants that keep the descriptor of a lost lock become holders.
  void record_close(pid_t thread_id, const FuseHandle& handle);

 private:
  using Clock = std::chrono::steady_clock;

  struct LockedFile {
    uint64_t loss_count = 0;
    std::map<pid_t, ProcessReference> holders;
    bool has_unidentified_holder = false;  // One outside the mount's PID namespace.

    void add_holder(pid_t process_id) {
      holders.erase(process_id);
      holders.emplace(process_id, process_id);
    }
  };

  void add_holders(FileId file_id, LockedFile& file);
  Status check_ancestry(pid_t thread_id) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  client::Context& context_;
  client::Session& session_;
  OpenFiles& open_files_;
  LockRecords records_;
  ReportedLocks reported_locks_{records_};
  dev_t device_ = 0;
  std::atomic<uint64_t> known_loss_count_ = 0;
  std::atomic<bool> has_files_ = false;

  Mutex mutex_;
  std::map<FileId, LockedFile> files_ ABSL_GUARDED_BY(mutex_);
  // Threads that have passed the check. They expire, because thread ids are reused.
  std::set<pid_t> admitted_threads_ ABSL_GUARDED_BY(mutex_);
  Clock::time_point admission_expiry_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::fuse
