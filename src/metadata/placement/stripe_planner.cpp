#include "metadata/placement/stripe_planner.h"

#include <algorithm>
#include <ranges>

namespace leasefs::metadata {
namespace {

using Domains = absl::InlinedVector<uint32_t, 4>;

bool is_in_sync(const ReplicaPlacement& replica) {
  return replica.state == pb::REPLICA_IN_SYNC;
}

bool has_source(const StripeSituation& situation, const StripePlacement& stripe) {
  return std::ranges::any_of(stripe.replicas, [&](const ReplicaPlacement& replica) {
    const Fitness fitness = situation.get_fitness(replica.server_id);
    return fitness != Fitness::kAbsent && fitness != Fitness::kDown;
  });
}

bool is_staying(const StripeSituation& situation, const ReplicaPlacement& replica) {
  if (!replica.is_writable()) return false;
  const Fitness fitness = situation.get_fitness(replica.server_id);
  if (fitness == Fitness::kLeaving) return !situation.may_start_move && !situation.is_empty;
  return fitness == Fitness::kHealthy || fitness == Fitness::kAbsent;
}

void add_replicas(const StripeSituation& situation, StripePlacement& stripe, StripePlan& plan) {
  Domains domains;
  for (const ReplicaPlacement& replica : stripe.replicas) {
    if (is_staying(situation, replica)) domains.push_back(situation.get_domain(replica.server_id));
  }
  while (domains.size() < situation.mirror_count) {
    const std::optional<ServerId> target = situation.find_target(stripe, domains);
    if (!target) {
      plan.lacks_target = true;
      return;
    }
    auto* replica = std::ranges::find(stripe.replicas, *target, &ReplicaPlacement::server_id);
    if (replica == stripe.replicas.end()) replica = &stripe.replicas.emplace_back();
    *replica = {*target, situation.is_empty ? pb::REPLICA_IN_SYNC : pb::REPLICA_SYNCING};
    domains.push_back(situation.get_domain(*target));
    plan.has_new_writable_replica = true;
  }
}

void retire_replicas(const StripeSituation& situation, StripePlacement& stripe, StripePlan& plan) {
  auto& replicas = stripe.replicas;
  for (Fitness fitness : {Fitness::kDown, Fitness::kUnwritable}) {
    for (ReplicaPlacement& replica : replicas) {
      if (!replica.is_writable() || situation.get_fitness(replica.server_id) != fitness) continue;
      if (std::ranges::count_if(replicas, &ReplicaPlacement::is_writable) <=
          situation.mirror_count) {
        return;
      }
      // The last in-sync replica may be the only holder of batches that clients have freed.
      if (is_in_sync(replica) && std::ranges::count_if(replicas, is_in_sync) == 1) continue;
      replica.state = pb::REPLICA_RETIRED;
      plan.has_lost_writable_replica = true;
    }
  }
}

void remove_replicas(const StripeSituation& situation, StripePlacement& stripe, StripePlan& plan) {
  if (stripe.replicas.size() <= situation.mirror_count) return;
  // Among equals the newest replicas stay, which completes an interrupted rebalance.
  StripePlacement kept{.changed_epoch = stripe.changed_epoch};
  Domains domains;
  bool removes_writable_replica = false;
  for (size_t index = stripe.replicas.size(); index-- > 0;) {
    const ReplicaPlacement& replica = stripe.replicas[index];
    const uint32_t domain = situation.get_domain(replica.server_id);
    if (domains.size() < situation.mirror_count && is_in_sync(replica) &&
        situation.get_fitness(replica.server_id) == Fitness::kHealthy &&
        std::ranges::count(domains, domain) == 0) {
      domains.push_back(domain);
      kept.replicas.insert(kept.replicas.begin(), replica);
    } else {
      removes_writable_replica |= replica.is_writable();
    }
  }
  if (domains.size() < situation.mirror_count) return;
  stripe = std::move(kept);
  plan.has_lost_writable_replica |= removes_writable_replica;
}

}  // namespace

StripePlan plan_stripe(const StripeSituation& situation, StripePlacement& stripe) {
  StripePlan plan;
  if (!situation.is_empty && !has_source(situation, stripe)) return plan;
  add_replicas(situation, stripe, plan);
  retire_replicas(situation, stripe, plan);
  remove_replicas(situation, stripe, plan);
  return plan;
}

}  // namespace leasefs::metadata
