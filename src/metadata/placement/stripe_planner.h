// Decides the next placement of one stripe: the one mechanism of repair, drain and rebalance.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>

#include "protocol/placement.h"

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
  uint32_t mirror_count = 0;
  // No replica can hold a batch, so a new replica is in sync at once.
  bool is_empty = false;
  // False if a new replica can get in sync although no present one is up.
  bool needs_source = true;
  // False postpones the replacement of kLeaving replicas, to bound the concurrent moves.
  bool may_start_move = false;
  // False keeps surplus replicas that take writes, because their removal needs a new epoch.
  bool may_drop_writable_replicas = true;
  // Servers that may alone hold batches. Their replicas stay until they are in sync and healthy.
  std::span<const ServerId> retained_ids;
  absl::FunctionRef<ServerAvailability(ServerId)> get_availability;
  absl::FunctionRef<uint32_t(ServerId)> get_domain;
  // True if a retired replica on the server has its data and may take writes again.
  absl::FunctionRef<bool(ServerId)> may_reinstate;
  // Returns a healthy server outside `excluded_domains` that has no writable replica in `stripe`.
  absl::FunctionRef<std::optional<ServerId>(const StripePlacement& stripe,
                                            std::span<const uint32_t> excluded_domains)>
      find_target;
};

struct StripePlan {
  bool has_new_writable_replica = false;
  bool has_lost_writable_replica = false;
  bool lacks_target = false;
};

// Reinstates retired replicas whose replacements are not in sync yet, adds syncing replicas until
// `mirror_count` will stay, retires those that take no writes and have a replacement, and removes
// all others once a full set is in sync and healthy.
StripePlan plan_stripe(const StripePlanInput& input, StripePlacement& stripe);

}  // namespace leasefs::metadata
