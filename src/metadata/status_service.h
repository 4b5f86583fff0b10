// The methods that describe the cluster, and the gauges that do the same. Operators act on these
// figures, so none is cached, and a server counts as up only if it has just answered.
#pragma once

#include "metadata/layout/lease_service.h"
#include "metadata/placement/rebalancer.h"
#include "metadata/servers/liveness_probes.h"
#include "protocol/admin.pb.h"

namespace leasefs::metadata {

class StatusService {
 public:
  StatusService(Term& term, const Sessions& sessions, const DataServers& servers,
                const Grace& grace, const LeaseService& leases, const ReplicaTracker& tracker,
                const Repair& repair, const Rebalancer& rebalancer)
      : term_(term),
        sessions_(sessions),
        servers_(servers),
        grace_(grace),
        leases_(leases),
        tracker_(tracker),
        repair_(repair),
        rebalancer_(rebalancer) {}

  Result<pb::GetServers::Reply> get_servers(const Caller& caller,
                                            const pb::GetServers::Request& request);
  Task<Result<pb::GetStatus::Reply>> get_status(const Caller& caller,
                                                const pb::GetStatus::Request& request);
  Result<pb::DescribeLayout::Reply> describe_layout(const Caller& caller,
                                                    const pb::DescribeLayout::Request& request);
  void update_gauges();

 private:
  // What the running copies of the drains depend on.
  struct DrainDependencies {
    // By draining server, a target that is stopped for maintenance.
    std::map<ServerId, ServerId> stopped_target_ids;
    // By draining server, a stalled target that no other server can replace.
    std::map<ServerId, ServerId> stalled_target_ids;
    // By draining server, a file with a stripe of which no replica is in sync and up.
    std::map<ServerId, FileId> sourceless_file_ids;
    absl::btree_set<ServerId> sole_source_ids;  // Draining servers.
    bool is_complete = true;                    // False if there were too many stripes to visit.
  };

  [[nodiscard]] pb::GetStatus::Reply build_status(
      const absl::flat_hash_set<ServerId>& silent_ids) const;
  [[nodiscard]] uint64_t count_degraded_stripes(absl::FunctionRef<bool(ServerId)> is_up) const;
  [[nodiscard]] DrainDependencies find_drain_dependencies() const;
  [[nodiscard]] bool has_unstalled_target(RedundancyScheme scheme,
                                          const StripePlacement& stripe) const;
  void add_drain_dependencies(const File& file, const StripePlacement& stripe,
                              DrainDependencies& dependencies) const;
  [[nodiscard]] pb::DataServerStatus describe_server(const RegisteredServer& server, bool is_up,
                                                     const DrainDependencies& dependencies) const;
  [[nodiscard]] std::string describe_drain_obstacle(ServerId server_id, bool is_up,
                                                    const DrainDependencies& dependencies) const;
  [[nodiscard]] std::string describe_problem(const RegisteredServer& server, bool is_up) const;
  void list_clients(pb::GetStatus::Reply& reply) const;

  Term& term_;
  const Sessions& sessions_;
  const DataServers& servers_;
  const Grace& grace_;
  const LeaseService& leases_;
  const ReplicaTracker& tracker_;
  const Repair& repair_;
  const Rebalancer& rebalancer_;
  LivenessProbes probes_{term_, servers_};
};

}  // namespace leasefs::metadata
