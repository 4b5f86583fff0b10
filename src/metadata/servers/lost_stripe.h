// Tells a stripe whose data is gone from one whose servers are absent.
#pragma once

#include <algorithm>

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

// True if the servers of all replicas are up, and too few are in sync to be sources under `scheme`.
// That is also the state for a moment after they have restarted under a writer.
inline bool may_be_lost(const DataServers& servers, const StripePlacement& stripe,
                        RedundancyScheme scheme = {}) {
  return !has_enough_sources(scheme, stripe.replicas, &ReplicaPlacement::is_in_sync) &&
         std::ranges::all_of(stripe.replicas, [&](const ReplicaPlacement& replica) {
           return servers.get_server(replica.server_id).is_up();
         });
}

}  // namespace leasefs::metadata
