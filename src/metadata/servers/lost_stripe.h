// Tells a stripe whose data is gone from one whose servers are absent.
#pragma once

#include <algorithm>

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

// True if the servers of all replicas are up, and no replica is in sync. That is also the state for
// a moment after all of them have restarted under a writer.
inline bool may_be_lost(const DataServers& servers, const StripePlacement& stripe) {
  return std::ranges::all_of(stripe.replicas, [&](const ReplicaPlacement& replica) {
    return replica.state != pb::REPLICA_IN_SYNC && servers.get_server(replica.server_id).is_up();
  });
}

}  // namespace leasefs::metadata
