// The Slurm jobs of the threads that use a mount. See journal/activity-reports.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <string>

#include "common/mutex.h"
#include "common/runtime.h"

namespace leasefs::fuse {

// Thread-safe.
class JobCache {
 public:
  explicit JobCache(const Runtime& runtime) : runtime_(runtime) {}

  // Returns the job of the current request's caller; empty outside a job, or if it is unknown.
  // Reads /proc about once per second and thread, and may then block.
  std::string get_caller_job(uid_t user_id);

 private:
  struct Entry {
    uid_t user_id = 0;
    std::string job;
    LocalTime read_time;
    bool is_from_open = false;
  };

  const Runtime& runtime_;
  Mutex mutex_;
  absl::flat_hash_map<pid_t, Entry> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::fuse
