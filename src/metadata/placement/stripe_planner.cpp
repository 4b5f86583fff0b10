#include "metadata/placement/stripe_planner.h"

#include <algorithm>
#include <ranges>

namespace leasefs::metadata {
namespace {

using Domains = absl::InlinedVector<uint32_t, 4>;

bool is_in_sync(const ReplicaPlacement& replica) {
  return replica.state == pb::REPLICA_IN_SYNC;
}

bool has_source(const StripePlanInput& input, const StripePlacement& stripe) {
  return std::ranges::any_of(stripe.replicas, [&](const ReplicaPlacement& replica) {
    const ServerAvailability availability = input.get_availability(replica.server_id);
    return availability != ServerAvailability::kAbsent && availability != ServerAvailability::kDown;
  });
}

bool is_staying(const StripePlanInput& input, const ReplicaPlacement& replica) {
  if (!replica.is_writable()) return false;
  const ServerAvailability availability = input.get_availability(replica.server_id);
  if (availability == ServerAvailability::kLeaving) return !input.may_start_move && !input.is_empty;
  return availability == ServerAvailability::kHealthy ||
         availability == ServerAvailability::kAbsent;
}

// Returns false if `domains` already has the domain of `replica`.
bool add_domain(const StripePlanInput& input, const ReplicaPlacement& replica, Domains& domains) {
  const uint32_t domain = input.get_domain(replica.server_id);
  if (std::ranges::count(domains, domain) > 0) return false;
  domains.push_back(domain);
  return true;
}

pb::ReplicaState get_initial_state(const StripePlanInput& input) {
  return input.is_empty ? pb::REPLICA_IN_SYNC : pb::REPLICA_SYNCING;
}

// An older replica lacks less than a newer one. Its replacement keeps copying, in case the server
// fails again, and whichever is in sync first stays.
void reinstate_replicas(const StripePlanInput& input, StripePlacement& stripe, StripePlan& plan) {
  Domains domains;
  for (const ReplicaPlacement& replica : stripe.replicas) {
    if (is_in_sync(replica) && is_staying(input, replica)) add_domain(input, replica, domains);
  }
  for (ReplicaPlacement& replica : stripe.replicas) {
    if (domains.size() >= input.mirror_count) return;
    if (is_staying(input, replica)) {
      add_domain(input, replica, domains);
    } else if (!replica.is_writable() && input.may_reinstate(replica.server_id) &&
               add_domain(input, replica, domains)) {
      replica.state = get_initial_state(input);
      plan.has_new_writable_replica = true;
    }
  }
}

bool is_retained(const StripePlanInput& input, const ReplicaPlacement& replica) {
  return std::ranges::count(input.retained_ids, replica.server_id) > 0;
}

// The others copy from a retained replica once it is in sync, even if they are a full set.
void reinstate_retained_replicas(const StripePlanInput& input, StripePlacement& stripe,
                                 StripePlan& plan) {
  for (ReplicaPlacement& replica : stripe.replicas) {
    if (!replica.is_writable() && is_retained(input, replica) &&
        input.may_reinstate(replica.server_id)) {
      replica.state = pb::REPLICA_SYNCING;
      plan.has_new_writable_replica = true;
    }
  }
}

void add_replicas(const StripePlanInput& input, StripePlacement& stripe, StripePlan& plan) {
  Domains domains;
  for (const ReplicaPlacement& replica : stripe.replicas) {
    if (is_staying(input, replica)) add_domain(input, replica, domains);
  }
  while (domains.size() < input.mirror_count) {
    const std::optional<ServerId> target = input.find_target(stripe, domains);
    if (!target) {
      plan.lacks_target = true;
      return;
    }
    auto* replica = std::ranges::find(stripe.replicas, *target, &ReplicaPlacement::server_id);
    if (replica == stripe.replicas.end()) replica = &stripe.replicas.emplace_back();
    *replica = {*target, get_initial_state(input)};
    domains.push_back(input.get_domain(*target));
    plan.has_new_writable_replica = true;
  }
}

void retire_replicas(const StripePlanInput& input, StripePlacement& stripe, StripePlan& plan) {
  auto& replicas = stripe.replicas;
  for (ServerAvailability availability :
       {ServerAvailability::kDown, ServerAvailability::kUnwritable}) {
    for (ReplicaPlacement& replica : replicas) {
      if (!replica.is_writable() || input.get_availability(replica.server_id) != availability)
        continue;
      if (std::ranges::count_if(replicas, &ReplicaPlacement::is_writable) <= input.mirror_count) {
        return;
      }
      // The last in-sync replica may be the only holder of batches that clients have freed.
      if (is_in_sync(replica) && std::ranges::count_if(replicas, is_in_sync) == 1) continue;
      replica.state = pb::REPLICA_RETIRED;
      plan.has_lost_writable_replica = true;
    }
  }
}

void remove_replicas(const StripePlanInput& input, StripePlacement& stripe, StripePlan& plan) {
  if (stripe.replicas.size() <= input.mirror_count) return;
  // Among equals the newest replicas stay, which completes an interrupted rebalance.
  StripePlacement kept{.changed_epoch = stripe.changed_epoch};
  Domains domains;
  for (size_t index = stripe.replicas.size(); index-- > 0;) {
    const ReplicaPlacement& replica = stripe.replicas[index];
    if (domains.size() < input.mirror_count && is_in_sync(replica) &&
        input.get_availability(replica.server_id) == ServerAvailability::kHealthy &&
        add_domain(input, replica, domains)) {
      kept.replicas.insert(kept.replicas.begin(), replica);
    }
  }
  if (domains.size() < input.mirror_count) return;
  // The sources follow the full set, which must be the first replicas of a placement.
  for (const ReplicaPlacement& replica : stripe.replicas) {
    const bool is_healthy =
        input.get_availability(replica.server_id) == ServerAvailability::kHealthy;
    if (!is_retained(input, replica) || (is_in_sync(replica) && is_healthy)) continue;
    kept.replicas.push_back({replica.server_id, is_healthy ? replica.state : pb::REPLICA_RETIRED});
  }
  if (std::ranges::count_if(kept.replicas, &ReplicaPlacement::is_writable) <
      std::ranges::count_if(stripe.replicas, &ReplicaPlacement::is_writable)) {
    if (!input.may_drop_writable_replicas) return;
    plan.has_lost_writable_replica = true;
  }
  stripe = std::move(kept);
}

}  // namespace

StripePlan plan_stripe(const StripePlanInput& input, StripePlacement& stripe) {
  StripePlan plan;
  if (!input.is_empty && input.needs_source && !has_source(input, stripe)) return plan;
  reinstate_replicas(input, stripe, plan);
  reinstate_retained_replicas(input, stripe, plan);
  add_replicas(input, stripe, plan);
  retire_replicas(input, stripe, plan);
  remove_replicas(input, stripe, plan);
  return plan;
}

}  // namespace leasefs::metadata
