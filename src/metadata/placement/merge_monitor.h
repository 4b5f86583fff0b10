// Journals the merges of mirrors, and rolls back those that stall.
#pragma once

#include "metadata/placement/replica_tracker.h"

namespace leasefs::metadata {

// The source of a merge has only shown that it reaches its peers. If they cannot reach it, they
// return to REPLICA_IN_SYNC. That is safe for a target that has stayed writable in one incarnation.
// Any other one is *interrupted*, and is treated like a last replica in sync that has restarted.
class MergeMonitor {
 public:
  struct Rollback {
    FileId file_id = 0;
    uint32_t stripe = 0;
    absl::btree_set<ServerId> source_ids;
    std::vector<ServerId> interrupted_ids;  // Of the targets that return to REPLICA_IN_SYNC.
  };
  // Runs before the record of the rollback, which advances the file's epoch by 1.
  using RollbackCallback = absl::FunctionRef<void(const Rollback&)>;

  MergeMonitor(Term& term, const DataServers& servers, ReplicaTracker& tracker);
  // True after a merge of the file from `source_id` has stalled. Other sources need not wait.
  [[nodiscard]] bool is_merge_postponed(FileId file_id, ServerId source_id) const;
  // Journals `placement` and the merges that it starts in one record.
  void start_merges(const File& file, const Placement& placement);
  void roll_back_stalled_merges(RollbackCallback on_rollback);

 private:
  struct Target {
    uint64_t incarnation = 0;  // At the start of the merge, or 0 once it has been retired.
    LocalTime progress_time;
  };
  struct Merge {
    absl::btree_set<ServerId> source_ids;  // Several if a merge has superseded an unfinished one.
    std::map<ServerId, Target> targets;    // The replicas that were in sync before.
    // After a failover, a report from before a rollback can undo it, which needs another one.
    LocalTime next_check_time;
  };
  struct Backoff {
    Duration delay{};
    LocalTime end_time;
  };
  static void add_merge_change(stored::Record& record, FileId file_id, uint32_t stripe,
                               const Merge& merge);
  // The other targets can copy from the first one that is in sync.
  static bool has_finished(const StripePlacement& stripe, const Merge& merge);
  // Returns true if the stored form of `merge` has changed.
  bool update_targets(const StripePlacement& stripe, Merge& merge) const;
  [[nodiscard]] bool is_interrupted(const Merge& merge, ServerId id) const;
  // Includes interrupted targets only if no other one is up. Those need every committed byte, and a
  // disk that was not empty at their start.
  [[nodiscard]] std::vector<ServerId> select_rollback_targets(const File& file, uint32_t index,
                                                              const Merge& merge) const;
  [[nodiscard]] bool has_stalled(const Merge& merge, std::span<const ServerId> target_ids) const;
  void postpone_merges(FileId file_id, ServerId source_id);

  Term& term_;
  const DataServers& servers_;
  ReplicaTracker& tracker_;
  std::map<std::pair<FileId, uint32_t>, Merge> merges_;
  std::map<std::pair<FileId, ServerId>, Backoff> backoffs_;
};

}  // namespace leasefs::metadata
