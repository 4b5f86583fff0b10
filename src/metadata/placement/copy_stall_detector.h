// Finds new replicas that copy nothing, as behind a wrong firewall rule. Commits, repairs, drains
// and rebalances wait for them.
#pragma once

#include "metadata/placement/replica_tracker.h"
#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class CopyStallDetector {
 public:
  using Callback = std::function<void(const File&, ServerId)>;

  // Invokes `on_stall` once per timeout for each server that has a syncing replica of the file and
  // has copied nothing, although a source in sync is up. It may change the file's placement.
  CopyStallDetector(Term& term, const DataServers& servers, const ReplicaTracker& tracker,
                    Callback on_stall);

  // True if the server had a stall within `period`, and has neither copied nor restarted since.
  [[nodiscard]] bool has_stalled(ServerId server_id, Duration period = kAvoidanceDuration) const;

 private:
  [[nodiscard]] Duration get_stall_timeout(const File& file, const StripePlacement& stripe) const;
  // Returns the stall timeout of each idle target.
  [[nodiscard]] std::map<ServerId, Duration> list_idle_targets(const File& file) const;
  Task<> check_copies();

  Term& term_;
  const DataServers& servers_;
  const ReplicaTracker& tracker_;
  Callback on_stall_;
  std::map<ServerId, LocalTime> stall_times_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
