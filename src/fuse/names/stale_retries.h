// The kernel resolves a name and then uses the inode in separate requests. If another machine
// removes the inode in between, the reply is ESTALE, and the kernel repeats the system call only
// once. During that retry, a lookup therefore keeps its file open, so that it cannot be deleted.
#pragma once

#include <map>
#include <set>

#include "client/session/context.h"
#include "common/mutex.h"

namespace leasefs::fuse {

// Thread-safe. Call release_files() before the Session is released.
class StaleRetries {
 public:
  explicit StaleRetries(RealRuntime& runtime) : runtime_(runtime) {}

  void begin_retry(pid_t thread_id);
  // True from begin_retry() until end_resolution() or a timeout.
  [[nodiscard]] bool is_resolving(pid_t thread_id);
  // Closes `file` at the thread's next begin_retry() or hold_file(), or after a timeout.
  void hold_file(pid_t thread_id, std::shared_ptr<client::File> file);
  void end_resolution(pid_t thread_id);
  void release_files();

 private:
  struct Retry {
    std::shared_ptr<client::File> file;
    Timer expiry;
  };

  // Call it on the runtime.
  void remove_retry(pid_t thread_id);

  RealRuntime& runtime_;
  std::map<pid_t, Retry> retries_;
  TaskScope closes_;
  // Every lookup reads the following set, so it is not guarded by the runtime's lock.
  Mutex resolving_mutex_;
  std::set<pid_t> resolving_thread_ids_ ABSL_GUARDED_BY(resolving_mutex_);
};

}  // namespace leasefs::fuse
