// Tracks the replicas of the files that have untrimmed stripe records or syncing replicas: marks
// those replicas as syncing or in sync, and trims the records.
#pragma once

#include "metadata/servers/data_servers.h"
#include "metadata/term.h"

namespace leasefs::metadata {

class MergeMonitor;

struct ReplicaProgress {
  // What the update stream has sent.
  uint64_t stream_id = 0;
  uint64_t sent_version = 0;
  // The version of the first update that told this incarnation to sync. Every later commit needed
  // the replica's acknowledgement, so it is in sync once it is complete at this version.
  std::optional<uint64_t> sync_version;
  // A lower bound for the start of the copy round that completes the replica.
  LocalTime sync_start_time = LocalTime::min();

  // What the server has reported.
  uint64_t incarnation = 0;
  uint64_t report_number = 0;
  uint64_t durable_version = 0;
  bool has_failed = false;
  uint64_t complete_epoch = 0;  // Of the last report, if the replica is complete and unmerged.
};

class ReplicaTracker {
 public:
  // By stripe and server.
  using FileProgress = absl::flat_hash_map<std::pair<uint32_t, ServerId>, ReplicaProgress>;
  using ResyncCallback = std::function<void(ServerId, FileId)>;

  ReplicaTracker(Term& term, const DataServers& servers);

  // `callback` runs before a replica that may lack uncommitted batches is marked as in sync, and
  // for each shard of resync_shards().
  void set_resync_callback(ResyncCallback callback) { request_resync_ = std::move(callback); }

  // Journals the changes of replica states in one record, since a record costs a pass over the
  // stripes of each file that it changes.
  void process_reports(ServerId server_id,
                       const google::protobuf::RepeatedPtrField<pb::ReplicaReport>& reports);

  // Creates the entry if necessary, and resets it if the server has restarted.
  ReplicaProgress& get_progress(FileId file_id, uint32_t stripe, ServerId server_id);
  [[nodiscard]] bool has_failed(FileId file_id, uint32_t stripe, ServerId server_id) const;
  // True if the replica has reported a finished copy, and stays syncing until its merge starts.
  [[nodiscard]] bool is_awaiting_merge(FileId file_id, uint32_t stripe, ServerId server_id) const;
  // True if the stripe has an *unmerged* replica, which may alone hold batches of an open writer:
  // after a restart, another replica has come into sync without a source that had all of them.
  [[nodiscard]] bool may_have_missed_batches(const File& file, uint32_t stripe) const;
  // For a server that has started with an empty disk: false if the replica is known not to have
  // come into sync since. After a start in an earlier term it is treated like an old disk.
  [[nodiscard]] bool is_refilled(FileId file_id, uint32_t stripe, ServerId server_id) const;
  [[nodiscard]] const std::map<FileId, FileProgress>& get_replicating_files() const {
    return files_;
  }

 private:
  struct StripeRecovery {
    LayoutId last_writer_id = 0;  // Of those whose batches the unmerged replicas may hold.
    absl::btree_set<ServerId> unmerged_server_ids;
    absl::btree_set<uint64_t> synced_incarnations;
    uint64_t rollback_epoch = 0;  // The epoch that the last rollback of a merge has started.
  };

  [[nodiscard]] const StripeRecovery& get_recovery(FileId file_id, uint32_t stripe) const;
  // True if the replica has come into sync since its server restarted under a writer of the file.
  // Recorded only for an empty disk, and for stripes with unmerged replicas.
  [[nodiscard]] bool has_synced(FileId file_id, uint32_t stripe, ServerId server_id) const;
  [[nodiscard]] bool is_available(const ReplicaPlacement& replica) const;
  // For the replica on `server_id`, which is about to come into sync.
  void record_sync(const File& file, uint32_t stripe, ServerId server_id);
  // Marks a complete unmerged replica of each stripe as in sync, and makes the others copy from it.
  // Returns the placement to journal, if it changes.
  std::optional<Placement> plan_merges(const File& file, const MergeMonitor& merge_monitor);
  // In place of a merge: once the unmerged shards of a stripe are up, all others sync again.
  void resync_shards(const File& file);
  // Journals unmerged replicas that are in sync as syncing, which identifies them in a later term.
  void mark_unmerged_replicas(const File& file, uint32_t stripe, stored::Record& record) const;
  void handle_effects(const Effects& effects);
  void reset_new_replicas(const Effects::ChangedStripe& change);
  // Returns the state to which the replica must change, if any.
  std::optional<pb::ReplicaState> process_report(ServerId server_id,
                                                 const pb::ReplicaReport& report);
  void adopt_version(const pb::ReplicaReport& report, ServerId server_id);
  void trim_file(const File& file);
  Task<> trim_records();

  Term& term_;
  const DataServers& servers_;
  const uint64_t first_incarnation_ = term_.state.next_id;  // A lower bound for this term.
  std::map<FileId, FileProgress> files_;
  absl::btree_set<FileId> progressed_file_ids_;  // Since the last trim.
  absl::btree_set<FileId> completing_file_ids_;  // A replica became complete since the last trim.
  std::map<FileId, std::map<uint32_t, StripeRecovery>> recoveries_;
  ResyncCallback request_resync_;
  TaskScope scope_;
};

// Only a new incarnation can have an empty or old disk. Incarnations and layout ids come from one
// counter.
bool has_restarted_under_writer(const State& state, const File& file, ServerId server_id);
// Returns the replica of `stripe` on `server_id`, or null.
const ReplicaPlacement* find_replica(const StripePlacement& stripe, ServerId server_id);
void add_state_change(stored::Record& record, FileId file_id, uint32_t stripe, ServerId server_id,
                      pb::ReplicaState state);
const ReplicaPlacement* find_replica(const StripePlacement&& stripe, ServerId server_id) = delete;
size_t count_syncing_replicas(const StripePlacement& stripe);
size_t count_syncing_replicas(const File& file);

}  // namespace leasefs::metadata
