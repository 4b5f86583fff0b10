// Tracks the replicas of the files that have untrimmed stripe records or syncing replicas: marks
// those replicas as syncing or in sync, and trims the records.
#pragma once

#include "metadata/servers/data_servers.h"
#include "metadata/term.h"

namespace leasefs::metadata {

struct ReplicaProgress {
  // What the update stream has sent.
  uint64_t stream_id = 0;
  uint64_t sent_version = 0;
  // The version of the first update that told this incarnation to sync. Every later commit needed
  // the replica's acknowledgement, so it is in sync once it is complete at this version.
  std::optional<uint64_t> sync_version;

  // What the server has reported.
  uint64_t incarnation = 0;
  uint64_t report_number = 0;
  uint64_t durable_version = 0;
  bool has_failed = false;
};

class ReplicaTracker {
 public:
  // By stripe and server.
  using FileProgress = absl::flat_hash_map<std::pair<uint32_t, ServerId>, ReplicaProgress>;

  explicit ReplicaTracker(Term& term);

  // Journals the changes of replica states in one record, since a record costs a pass over the
  // stripes of each file that it changes.
  void process_reports(const DataServers& servers, ServerId server_id,
                       const google::protobuf::RepeatedPtrField<pb::ReplicaReport>& reports);

  // Creates the entry if necessary, and resets it if the server has restarted.
  ReplicaProgress& get_progress(FileId file_id, uint32_t stripe, ServerId server_id);
  [[nodiscard]] bool has_failed(FileId file_id, uint32_t stripe, ServerId server_id) const;
  // True if the stripe's in-sync replicas may all lack batches that another replica has: while one
  // of the present writers was open, a server of it restarted and none in sync was up.
  [[nodiscard]] bool may_have_missed_batches(const File& file, uint32_t stripe) const;
  // True if, in this term and while the file had writers, the replica has come into sync on the
  // server's present incarnation, which started with an empty disk.
  [[nodiscard]] bool is_refilled(FileId file_id, uint32_t stripe, ServerId server_id) const;
  [[nodiscard]] const std::map<FileId, FileProgress>& get_replicating_files() const {
    return files_;
  }

 private:
  // The stripes of one file for which may_have_missed_batches() holds.
  struct Outage {
    LayoutId last_writer_id = 0;
    absl::btree_set<uint32_t> stripes;

    [[nodiscard]] bool has_open_writer(const File& file) const {
      return !file.writer_ids.empty() && *file.writer_ids.begin() <= last_writer_id;
    }
  };

  void record_outage(const File& file, uint32_t stripe);
  void handle_effects(const Effects& effects);
  void reset_new_replicas(const Effects::ChangedStripe& change);
  // Returns the state to which the replica must change, if any.
  std::optional<pb::ReplicaState> process_report(const DataServers& servers, ServerId server_id,
                                                 const pb::ReplicaReport& report);
  void adopt_version(const pb::ReplicaReport& report, ServerId server_id);
  void trim_file(const File& file);
  Task<> trim_records();

  Term& term_;
  std::map<FileId, FileProgress> files_;
  absl::btree_set<FileId> progressed_file_ids_;  // Since the last trim.
  std::map<FileId, Outage> outages_;
  // The stripes and incarnations for which is_refilled() holds. Incarnations are unique.
  std::map<FileId, absl::btree_set<std::pair<uint32_t, uint64_t>>> refills_;
  TaskScope scope_;
};

// Returns the replica of `stripe` on `server_id`, or null.
const ReplicaPlacement* find_replica(const StripePlacement& stripe, ServerId server_id);
void add_state_change(stored::Record& record, FileId file_id, uint32_t stripe, ServerId server_id,
                      pb::ReplicaState state);
const ReplicaPlacement* find_replica(const StripePlacement&& stripe, ServerId server_id) = delete;
size_t count_syncing_replicas(const StripePlacement& stripe);
size_t count_syncing_replicas(const File& file);

}  // namespace leasefs::metadata
