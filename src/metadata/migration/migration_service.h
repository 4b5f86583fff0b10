// CONTINUEMIGRATION. See docs/design/migration.md.
#pragma once

#include "metadata/layout/conflict_queue.h"
#include "metadata/namespace/directory_leases.h"
#include "metadata/namespace/rewrite_checker.h"
#include "protocol/migration.pb.h"

namespace leasefs::metadata {

class MigrationService {
 public:
  MigrationService(Term& term, Sessions& sessions, const DataServers& servers,
                   ConflictQueue& conflict_queue, DirectoryLeases& directory_leases,
                   RewriteChecker& rewrites)
      : term_(term),
        sessions_(sessions),
        servers_(servers),
        conflict_queue_(conflict_queue),
        directory_leases_(directory_leases),
        rewrites_(rewrites) {}

  Task<Result<pb::ContinueMigration::Reply>> continue_migration(
      const Caller& caller, const pb::ContinueMigration::Request& request);

 private:
  using ClaimPointer = std::unique_ptr<ConflictQueue::Claim>;
  // Keeps write grants of a source waiting during the client's last pass.
  struct WriterPause {
    ClaimPointer claim;
    Timer timer;
  };

  [[nodiscard]] bool is_cluster_busy() const;
  // These three return an empty string if nothing prevents the end of the migration.
  [[nodiscard]] std::string describe_source_delay(const File& source, bool may_recall) const;
  [[nodiscard]] std::string describe_target_delay(const File& target) const;
  Task<std::string> probe_writers(absl::btree_set<LayoutId> writer_ids);
  void pause_writers(LayoutId layout_id, ClaimPointer claim);
  void finish_migration(const Caller& caller, const pb::ContinueMigration::Request& request,
                        FileId target_id, bool are_batches_known);

  Term& term_;
  Sessions& sessions_;
  const DataServers& servers_;
  ConflictQueue& conflict_queue_;
  DirectoryLeases& directory_leases_;
  RewriteChecker& rewrites_;
  std::map<LayoutId, WriterPause> pauses_;  // By the layout of the target.
};

}  // namespace leasefs::metadata
