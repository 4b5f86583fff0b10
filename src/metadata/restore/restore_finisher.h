// One attempt to finish a restore: compares every file with the replicas of all data servers, moves
// those that differ to lost+found, and ends the pending restore. An attempt that fails or is
// interrupted has deleted nothing, and the next one starts anew.
#pragma once

#include <deque>

#include "metadata/restore/file_matching.h"
#include "protocol/restore.pb.h"
#include "rpc/channel.h"

namespace leasefs::metadata {

class RestoreFinisher {
 public:
  // `channels` has every server that takes part. `progress` is updated during the attempt.
  RestoreFinisher(Term& term, const std::map<ServerId, rpc::ChannelPointer>& channels,
                  bool is_dry_run, pb::FinishRestore::Reply& progress);

  Task<Status> decide_files();
  // Call it after decide_files(), unless this is a dry run.
  Task<Status> finish_restore();

 private:
  struct Source {
    ServerId server_id = 0;
    rpc::ChannelPointer channel;
    std::deque<pb::InventoryEntry> entries;  // Listed, and not yet decided.
    FileId last_file_id = 0;                 // Of the last page; the maximum after the end.
    pb::JoinRestore::Request join_request;
  };

  Task<Status> fetch_page(Source& source);
  void add_diverged_replica(const ReportedReplica& replica);
  void decide_file(FileId storage_id, std::span<const ReportedReplica> replicas);
  // If `replicas` are the new form of a migrated file, adds that file's move to lost+found.
  void record_migration(FileId lost_id, std::span<const ReportedReplica> replicas,
                        stored::Record& record);
  // Moves the path of each migrated file to its new form, and drops an old form without replicas.
  Task<> describe_migrated_files();
  Task<> remove_lost_names();
  Task<> remove_lost_trash_entries();
  Task<Status> join_servers();
  Task<Status> join_server(Source& source);
  [[nodiscard]] Status describe_failure(const Source& source, const Error& error) const;

  Term& term_;
  const FileMatcher matcher_{term_};
  std::map<ServerId, Source> sources_;
  const bool is_dry_run_;
  pb::FinishRestore::Reply& progress_;
  absl::flat_hash_set<FileId> lost_file_ids_;   // Also in a dry run.
  absl::flat_hash_set<FileId> empty_file_ids_;  // Those of them without a replica.
  std::map<FileId, FileId> latest_form_ids_;    // By migrated file: its new form in lost+found.
};

}  // namespace leasefs::metadata
