// Lets a request that lacks space or exceeds a quota wait for files that have just been unlinked. A
// mount releases a handle only after close() has returned, and keeps a read-only one for reuse.
#pragma once

#include "metadata/term.h"

namespace leasefs::metadata {

class PendingDeletions {
 public:
  // A file that still exists this long after its last unlink is presumed to be in use.
  static constexpr Duration kTimeout = 3s;

  explicit PendingDeletions(Term& term);

  // Waits until each file under a quota that is pending now has been deleted or has timed out.
  // Returns true if one has been deleted.
  Task<bool> wait_for_deletions();
  [[nodiscard]] bool has_file_unlinked_before(LocalTime time) const;

 private:
  struct PendingFile {
    LocalTime deadline;
    bool has_quota = false;
  };

  void handle_effects(const Effects& effects);
  // Adds the size of each replica, times `sign`, to the RemovalTracker of its server.
  void count_unlinked_bytes(const File& file, int sign);

  Term& term_;
  absl::btree_map<FileId, PendingFile> files_;
  Condition deleted_{term_.runtime};
};

}  // namespace leasefs::metadata
