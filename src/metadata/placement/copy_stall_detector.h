// Finds new replicas that copy nothing, as behind a wrong firewall rule. Commits, repairs, drains
// and rebalances wait for them.
#pragma once

#include "metadata/placement/replica_tracker.h"
#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class CopyStallDetector {
 public:
  using Callback = std::function<void(const File&, ServerId)>;

  // Invokes `on_target_stall` once per timeout for each server that has a syncing replica of the
  // file and has copied nothing, although a source in sync is up. It may change the file's
  // placement. If targets in two failure domains stall with the same only source, it invokes
  // `on_source_stall` for that source instead.
  CopyStallDetector(Term& term, const DataServers& servers, const ReplicaTracker& tracker,
                    Callback on_target_stall, Callback on_source_stall);

  // True if the server had a stall within `period`, and has neither copied nor restarted since.
  [[nodiscard]] bool has_stalled(ServerId server_id, Duration period = kAvoidanceDuration) const;

 private:
  struct SourceStall {
    ServerId target_id = 0;
    LocalTime time;
  };

  [[nodiscard]] bool is_source(const ReplicaPlacement& replica) const;
  [[nodiscard]] Duration get_stall_timeout(const File& file, const StripePlacement& stripe) const;
  // Returns the stall timeout of each idle target.
  [[nodiscard]] std::map<ServerId, Duration> list_idle_targets(const File& file) const;
  // Returns the server from which `target_id` must copy all of its mirrors of `file`, if any.
  [[nodiscard]] std::optional<ServerId> find_only_source(const File& file,
                                                         ServerId target_id) const;
  void record_stall(const File& file, ServerId target_id);
  Task<> check_copies();

  Term& term_;
  const DataServers& servers_;
  const ReplicaTracker& tracker_;
  Callback on_target_stall_;
  Callback on_source_stall_;
  std::map<ServerId, SourceStall> source_stalls_;  // The latest one, by only source.
  std::map<ServerId, LocalTime> stall_times_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
