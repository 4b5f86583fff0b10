// Lets a request that lacks space or exceeds a quota wait for files that have just been unlinked. A
// mount releases a handle only after close() has returned, and keeps a read-only one for reuse.
#pragma once

#include "metadata/layout/grace.h"
#include "metadata/term.h"

namespace leasefs::metadata {

class PendingDeletions {
 public:
  // A file that still exists this long after its last unlink is presumed to be in use. The time
  // starts no earlier than the end of the retention after a failover; see Grace.
  static constexpr Duration kTimeout = 3s;

  PendingDeletions(Term& term, Grace& grace);

  // Call the following three only for a request that lacks space: they end the retention of files
  // for silent clients.

  // Waits until each file under a quota that is pending now has been deleted or has timed out.
  // Returns true if one has been deleted.
  Task<bool> wait_for_deletions();
  [[nodiscard]] bool has_file_unlinked_before(LocalTime time) const;
  // True until kTimeout after the retention, if a file was pending during it. The RemovalTrackers
  // may lack such a file: they count none from before a server's first heartbeat, and none for a
  // whole grace.
  [[nodiscard]] bool has_deletion_delayed_by_failover() const;

 private:
  struct PendingFile {
    LocalTime unlink_time;      // The start of the term for a file that an earlier one unlinked.
    bool is_inherited = false;  // Such a file is not passed to count_unlinked_bytes().
    bool has_quota = false;
  };

  void handle_effects(const Effects& effects);
  // Has no effect unless the file is regular, and has neither a name nor a trash entry.
  void add_file(FileId file_id, bool is_inherited);
  [[nodiscard]] Duration get_remaining_time(const PendingFile& file) const;
  // Adds the size of each replica, times `sign`, to the RemovalTracker of its server.
  void count_unlinked_bytes(const File& file, int sign);

  Term& term_;
  Grace& grace_;
  bool had_file_during_grace_ = false;
  absl::btree_map<FileId, PendingFile> files_;
  Condition deleted_{term_.runtime};
};

}  // namespace leasefs::metadata
