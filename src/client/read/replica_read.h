// Obtains the reply to one READ from whichever replica gives it first.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/read/read_plan.h"
#include "client/session/layout.h"

namespace leasefs::client {

// A replica that reports corruption repairs itself from its peers, so it is asked again.
inline constexpr Duration kReadRepairDelay = 500ms;
// Earlier hedges are limited to a share of all READs.
inline constexpr Duration kLateHedgeDelay = 1s;
// How often a waiting scattered READ checks that its server still responds.
inline constexpr Duration kReadProbeInterval = 100ms;

// The corruption that one READ has met.
struct CorruptionHistory {
  std::set<ServerId> server_ids;  // In the current pass over the replicas.
  int pass_count = 0;             // Passes in which every replica was corrupt.

  // Waits for the replicas to repair each other. Fails with kCorrupt after the last pass.
  Task<Status> start_next_pass(Runtime& runtime, std::string_view problem);
};

// True if other servers should be asked first.
bool is_suspect(const DataServerLink& link);

// Repeats `request`, which belongs to `read`, on one replica until it succeeds, cannot succeed, or
// finds corruption. Invokes `on_failure` after each error of the server.
Task<Result<rpc::Response<pb::Read>>> read_from_server(Layout& layout, ReplicaPlacement replica,
                                                       const StripeRead& read,
                                                       pb::Read::Request& request,
                                                       absl::FunctionRef<void()> on_failure);

struct ReplicaReply {
  ServerId server_id = 0;
  rpc::Response<pb::Read> response;
};

// Asks the least loaded in-sync replica, and the next one as soon as that fails or is slow. Skips
// the servers in `corruption`, and adds those that answer kCorrupt. Does not verify the checksums.
Task<Result<ReplicaReply>> read_from_replicas(Layout& layout, StripeRead& read,
                                              CorruptionHistory& corruption);

}  // namespace leasefs::client
