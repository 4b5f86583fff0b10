// Follows the descriptors of an open file description from its opener to the processes that inherit
// them. A process loses one only by a FLUSH. See journal/bugs/detached-mount-end.md.
#pragma once

#include <set>

#include "common/mutex.h"
#include "fuse/process/process_inspection.h"

namespace leasefs::fuse {

// Thread-safe.
class DescriptorHolders {
 public:
  void add_process(pid_t process_id);
  // Call it during a FLUSH of `file` by `thread_id`. Replaces that thread's process with its
  // descendants that have a writable descriptor of the file, unless it still has one itself. A
  // process counts as a holder if it hides its descriptors, or if it is reached after
  // `max_entry_count` processes and descriptors have been inspected. May block.
  // If the description `allows_stores`, a shared mapping of the file also makes a holder.
  void record_close(pid_t thread_id, FileIdentity file, bool allows_stores, size_t max_entry_count);
  [[nodiscard]] bool is_empty() const;
  // Call it at the start of each FLUSH. That of a killed process may end before its commit.
  void add_closer(pid_t thread_id, bool is_killed);
  // True if the process has sent the latest FLUSH, or it or a descendant has sent one when killed.
  [[nodiscard]] bool has_closer(pid_t process_id) const;

 private:
  bool inspect_mappings(pid_t thread_id, FileIdentity file) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  std::set<pid_t> process_ids_ ABSL_GUARDED_BY(mutex_);
  pid_t closing_thread_id_ ABSL_GUARDED_BY(mutex_) = 0;
  std::set<pid_t> killed_closer_ids_ ABSL_GUARDED_BY(mutex_);  // With their ancestors.
  // Never reset: a mapping is inherited and removed without a request.
  bool has_mapping_holder_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace leasefs::fuse
