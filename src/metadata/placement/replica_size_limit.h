// Limits the size estimate of a replica, which counts the overwrites of a sparse file as data.
#pragma once

#include <algorithm>

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

// No replica of `stripe` exceeds the reported usage of its server.
inline uint64_t get_replica_size_limit(const DataServers& servers, const StripePlacement& stripe) {
  uint64_t max_bytes = 0;
  for (const ReplicaPlacement& replica : stripe.replicas) {
    max_bytes = std::max(max_bytes, servers.get_server(replica.server_id).report.used_bytes());
  }
  return max_bytes;
}

}  // namespace leasefs::metadata
