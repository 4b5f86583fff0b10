// The actions of operators: recall, evict, drain, remove, maintenance, rebalance and scrub.
#pragma once

#include "metadata/layout/conflict_queue.h"
#include "metadata/layout/lease_service.h"
#include "metadata/placement/repair.h"
#include "protocol/admin.pb.h"

namespace leasefs::metadata {

class OperatorService {
 public:
  OperatorService(Term& term, const Sessions& sessions, DataServers& servers, Fences& fences,
                  ConflictQueue& conflict_queue, LeaseService& leases, Repair& repair,
                  const Grace& grace)
      : term_(term),
        sessions_(sessions),
        servers_(servers),
        fences_(fences),
        conflict_queue_(conflict_queue),
        leases_(leases),
        repair_(repair),
        grace_(grace) {}

  Task<Result<pb::Recall::Reply>> recall_layouts(const Caller& caller,
                                                 const pb::Recall::Request& request);
  Task<Result<pb::Evict::Reply>> evict_client(const Caller& caller,
                                              const pb::Evict::Request& request);
  Result<pb::SetDraining::Reply> set_draining(const Caller& caller,
                                              const pb::SetDraining::Request& request);
  Task<Result<pb::RemoveServer::Reply>> remove_server(const Caller& caller,
                                                      const pb::RemoveServer::Request& request);
  Result<pb::SetMaintenance::Reply> set_maintenance(const Caller& caller,
                                                    const pb::SetMaintenance::Request& request);
  Result<pb::Rebalance::Reply> start_rebalance(const Caller& caller,
                                               const pb::Rebalance::Request& request);
  Result<pb::StartScrub::Reply> start_scrub(const Caller& caller,
                                            const pb::StartScrub::Request& request);

 private:
  // Fails for a removed server too.
  [[nodiscard]] Result<ServerId> get_server_id(const std::string& name) const;
  [[nodiscard]] Result<const Client*> get_client(ClientId client_id) const;
  [[nodiscard]] Result<absl::btree_set<FileId>> find_recalled_files(
      const pb::Recall::Request& request) const;
  // Adds its counts to `reply`.
  Task<Status> recall_file(const Caller& caller, AccessRequest access, pb::Recall::Reply& reply);

  Term& term_;
  const Sessions& sessions_;
  DataServers& servers_;
  Fences& fences_;
  ConflictQueue& conflict_queue_;
  LeaseService& leases_;
  Repair& repair_;
  const Grace& grace_;
};

}  // namespace leasefs::metadata
