// Proves that data servers run at the time of a request. Their health is up to failure_timeout old.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

// True if the data server at the other end of `channel` answers a call within `timeout`.
Task<bool> probe_data_server(rpc::ChannelPointer channel, Duration timeout);

class LivenessProbes {
 public:
  LivenessProbes(const Term& term, const DataServers& servers)
      : term_(term), servers_(servers), finished_(term.runtime) {}

  // Waits until each server that is up has answered a probe that was sent after this call, for at
  // most failure_timeout. Returns those that have not. Concurrent callers share probes.
  Task<absl::flat_hash_set<ServerId>> find_silent_servers();
  // True if the server could not vouch for one of its disks in its last answer.
  [[nodiscard]] bool has_unverified_disk(ServerId server_id) const;

 private:
  struct ProbeState {
    uint64_t answered_request_number = 0;  // The latest request before an answered probe.
    bool is_running = false;
    bool has_unverified_disk = false;
  };

  Task<> run_probe(ServerId server_id);

  const Term& term_;
  const DataServers& servers_;
  absl::flat_hash_map<ServerId, ProbeState> states_;
  uint64_t request_number_ = 0;
  size_t running_count_ = 0;
  Condition finished_;  // No probe is running.
  TaskScope scope_;
};

}  // namespace leasefs::metadata
