#include "metadata/placement/commit_rule.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "metadata/servers/lost_stripe.h"

namespace leasefs::metadata {
namespace {

// True if servers that are up could take a further replica of `stripe`, but none has
// `replica_bytes` free.
bool are_all_targets_full(const DataServers& servers, RedundancyScheme scheme,
                          const StripePlacement& stripe, uint64_t replica_bytes) {
  bool has_full_target = false;
  for (const RegisteredServer& server : servers.get_servers()) {
    if (!server.is_up() || !servers.can_replace(scheme, stripe, /*source_id=*/0, server.id))
      continue;
    if (!server.report.is_full() && server.report.free_bytes() >= replica_bytes) return false;
    has_full_target = true;
  }
  return has_full_target;
}

// A server that is down may return and complete the stripe, so its absence is no lack of space.
bool is_repair_blocked_by_space(const DataServers& servers, RedundancyScheme scheme,
                                const StripePlacement& stripe, uint64_t replica_bytes) {
  const auto is_up = [&](const ReplicaPlacement& replica) {
    return servers.get_server(replica.server_id).is_up();
  };
  // A full source blocks a copy too: it cannot store the records that it needs to be current.
  const auto is_full = [&](const ReplicaPlacement& replica) {
    return servers.get_server(replica.server_id).report.is_full();
  };
  if (!std::ranges::all_of(stripe.replicas, is_up) || servers.is_any_server_expected_back())
    return false;
  return std::ranges::count(stripe.replicas, pb::REPLICA_SYNCING, &ReplicaPlacement::state) > 0
             ? std::ranges::any_of(stripe.replicas, is_full)
             : are_all_targets_full(servers, scheme, stripe, replica_bytes);
}

// The copy of this stripe may be queued behind the ones that advance. A target whose disk is
// saturated may be down and yet copy.
bool is_repair_progressing(const DataServers& servers, RedundancyScheme scheme,
                           const StripePlacement& stripe, LocalTime now) {
  return std::ranges::any_of(stripe.replicas, [&](const ReplicaPlacement& target) {
    const auto is_source = [&](const ReplicaPlacement& replica) {
      return &replica != &target && servers.get_server(replica.server_id).is_up();
    };
    return target.state == pb::REPLICA_SYNCING &&
           now - servers.get_server(target.server_id).last_copy_time < 2 * kRedundancyTimeout &&
           has_enough_sources(scheme, stripe.replicas, is_source);
  });
}

std::string describe_replicas(const State& state, const DataServers& servers,
                              const StripePlacement& stripe) {
  return absl::StrJoin(stripe.replicas, ", ", [&](std::string* text, ReplicaPlacement replica) {
    std::string_view condition = "is in sync";
    if (replica.state == pb::REPLICA_SYNCING) condition = "is syncing";
    if (replica.state == pb::REPLICA_RETIRED) condition = "is retired";
    if (!servers.get_server(replica.server_id).is_up()) condition = "is down";
    *text += fmt::format("{} {}", state.get_server(replica.server_id).name(), condition);
  });
}

}  // namespace

Status check_commit_quorum(const Term& term, const DataServers& servers, const File& file,
                           uint32_t stripe_index) {
  const StripePlacement& stripe = file.placement.stripes[stripe_index];
  if (has_commit_quorum(servers, file, stripe)) return {};
  const RedundancyScheme scheme = file.placement.scheme;
  const std::string replicas = describe_replicas(term.state, servers, stripe);
  auto refusal =
      make_error(ErrorCode::kRetryLater,
                 "stripe {} of file {} has {} of {} replicas in sync and up ({}); each needs a "
                 "data server with "
                 "room in {}",
                 stripe_index, file.id, servers.count_available_replicas(file, stripe),
                 scheme.get_commit_count(), replicas,
                 scheme.get_max_replicas_per_domain() == 1 ? "its own failure domain"
                                                           : "a failure domain with fewer shards");
  refusal.value().is_progressing =
      is_repair_progressing(servers, scheme, stripe, term.runtime.get_time());
  if (refusal.value().is_progressing) return refusal;
  if (is_repair_blocked_by_space(servers, scheme, stripe,
                                 term.space_ledger.get_replica_bytes(file.id, stripe_index))) {
    refusal.value().code = ErrorCode::kNoSpace;
  } else if (may_be_lost(servers, stripe, scheme)) {
    return make_error(ErrorCode::kCorrupt,
                      "{} of stripe {} of file {} has its committed data ({}); remove the file, "
                      "and write it again",
                      scheme.is_erasure_coded()
                          ? fmt::format("no set of {} shards", scheme.data_shard_count)
                          : "no replica",
                      stripe_index, file.id, replicas);
  }
  return refusal;
}

}  // namespace leasefs::metadata
