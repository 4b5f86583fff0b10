// Decides the next placement of one stripe: the one mechanism of repair, drain and rebalance.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "metadata/state/full_set.h"

namespace leasefs::metadata {

// How the planner treats a replica's server.
enum class ServerAvailability : uint8_t {
  kHealthy,
  kAbsent,      // Not up, but expected back.
  kLeaving,     // Takes writes until its replacement is in sync.
  kUnwritable,  // Up and usable as a source, but takes no writes.
  kDown,
};

struct StripePlanInput {
  RedundancyScheme scheme;
  // Adds replicas only as far as commits need them, and so leaves an erasure-coded stripe degraded.
  bool postpones_repair = false;
  // A lack of space lowers no redundancy: kUnwritable replicas then retire only with a replacement.
  bool has_full_server = false;
  // No replica can hold a batch, so a new replica is in sync at once.
  bool is_empty = false;
  // False if a new replica can get in sync although no present one is up.
  bool needs_source = true;
  // False postpones the replacement of kLeaving replicas, to bound the concurrent moves.
  bool may_start_move = false;
  // False keeps surplus replicas that take writes, because their removal needs a new epoch.
  bool may_drop_writable_replicas = true;
  // Servers that may alone hold batches. A mirror there stays until it is in sync and healthy, and
  // a shard stays as a source.
  std::span<const ServerId> retained_ids;
  absl::FunctionRef<ServerAvailability(ServerId)> get_availability;
  absl::FunctionRef<uint32_t(ServerId)> get_domain;
  // True if a retired replica on the server has its data and may take writes again.
  absl::FunctionRef<bool(ServerId)> may_reinstate;
  // Returns a healthy server in a domain for which `set` has room. It has no replica in the stripe,
  // or a retired one with `shard_index`.
  absl::FunctionRef<std::optional<ServerId>(uint32_t shard_index, const FullSetBuilder& set)>
      find_target;
};

struct StripePlan {
  bool has_new_writable_replica = false;
  bool has_lost_writable_replica = false;
  bool lacks_target = false;
};

// Reinstates retired replicas whose replacements are not in sync yet, adds syncing replicas until
// a full set will stay, retires those that take no writes unless commits need them, and removes all
// others once a full set is in sync and healthy.
StripePlan plan_stripe(const StripePlanInput& input, StripePlacement& stripe);

}  // namespace leasefs::metadata
