// Obtains the reply to one READ from whichever replica gives it first.
#pragma once

#include "client/read/read_plan.h"
#include "client/session/layout.h"

namespace leasefs::client {

// The corruption that one READ has met.
struct CorruptionHistory {
  std::set<ServerId> server_ids;  // In the current pass over the replicas.
  int pass_count = 0;             // Passes in which every replica was corrupt.
};

struct ReplicaReply {
  ServerId server_id = 0;
  rpc::Response<pb::Read> response;
};

// Asks the least loaded in-sync replica, and the next one as soon as that fails or is slow. Skips
// the servers in `corruption`, and adds those that answer kCorrupt. Does not verify the checksums.
Task<Result<ReplicaReply>> read_from_replicas(Layout& layout, StripeRead& read,
                                              CorruptionHistory& corruption);

}  // namespace leasefs::client
