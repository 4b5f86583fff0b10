// The methods that read and change the attributes of one inode, truncate included.
#pragma once

#include "metadata/layout/conflict_queue.h"
#include "metadata/namespace/directory_leases.h"
#include "metadata/namespace/rewrite_checker.h"
#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class QuotaGrants;

class AttributeService {
 public:
  static constexpr size_t kMaxExtendedValueSize = 64 * kKiB;
  // For all the names and values of one inode.
  static constexpr size_t kMaxExtendedTotalSize = 256 * kKiB;

  AttributeService(Term& term, Sessions& sessions, const DataServers& servers,
                   ConflictQueue& conflict_queue, DirectoryLeases& directory_leases,
                   QuotaGrants& quota_grants, RewriteChecker& rewrites)
      : term_(term),
        sessions_(sessions),
        servers_(servers),
        conflict_queue_(conflict_queue),
        directory_leases_(directory_leases),
        quota_grants_(quota_grants),
        rewrites_(rewrites) {}

  // Completes once the result may be revealed.
  Task<Result<pb::Stat::Reply>> stat_inode(const Caller& caller, const pb::Stat::Request& request);
  Task<Result<pb::SetAttributes::Reply>> set_attributes(const Caller& caller,
                                                        const pb::SetAttributes::Request& request);
  Result<pb::GetExtendedAttributes::Reply> get_extended_attributes(
      const Caller& caller, const pb::GetExtendedAttributes::Request& request);
  Result<pb::SetExtendedAttribute::Reply> set_extended_attribute(
      const Caller& caller, const pb::SetExtendedAttribute::Request& request);

  // For a command that sets a reserved attribute. `run_command` must not wait after its change.
  Task<Status> run_command_once(const Caller& caller, const pb::Location& location,
                                ChangeScope scope, std::function<Task<Status>()> run_command);

 private:
  // Returns the inode's id.
  Task<Result<FileId>> apply_attributes(const Caller& caller,
                                        const pb::SetAttributes::Request& request);
  [[nodiscard]] Result<const File*> check_resize(const Caller& caller, const Inode& inode,
                                                 const pb::SetAttributes::Request& request) const;

  Term& term_;
  Sessions& sessions_;
  const DataServers& servers_;
  ConflictQueue& conflict_queue_;
  DirectoryLeases& directory_leases_;
  QuotaGrants& quota_grants_;
  RewriteChecker& rewrites_;
};

}  // namespace leasefs::metadata
