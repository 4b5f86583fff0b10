// Obtains the reply to one READ from whichever replica gives it first.
#pragma once

#include "client/layout.h"
#include "client/read_plan.h"

namespace leasefs::client {

// Asks the least loaded in-sync replica, and the next one as soon as that fails or is slow. Skips
// `corrupt_servers`, and adds those that answer kCorrupt. Does not verify the checksums.
struct ReplicaReply {
  ServerId server_id = 0;
  rpc::Response<pb::Read> response;
};
Task<Result<ReplicaReply>> read_from_replicas(Layout& layout, StripeRead& read,
                                              std::set<ServerId>& corrupt_servers);

}  // namespace leasefs::client
