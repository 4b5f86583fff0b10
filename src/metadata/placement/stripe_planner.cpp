#include "metadata/placement/stripe_planner.h"

#include <algorithm>
#include <ranges>

namespace leasefs::metadata {
namespace {

class StripePlanner {
 public:
  StripePlanner(const StripePlanInput& input, StripePlacement& stripe)
      : input_(input), scheme_(input.scheme), replicas_(stripe.replicas) {}

  StripePlan plan_changes() {
    const auto is_up = [this](const ReplicaPlacement& replica) {
      const ServerAvailability availability = input_.get_availability(replica.server_id);
      return availability != ServerAvailability::kAbsent &&
             availability != ServerAvailability::kDown;
    };
    if (!input_.is_empty && input_.needs_source && !has_enough_sources(scheme_, replicas_, is_up)) {
      return plan_;
    }
    reinstate_replicas();
    if (!scheme_.is_erasure_coded()) reinstate_retained_mirrors();
    add_replicas();
    retire_replicas();
    remove_replicas();
    if (scheme_.is_erasure_coded()) remove_superseded_shards();
    return plan_;
  }

 private:
  using Replicas = decltype(StripePlacement::replicas);

  [[nodiscard]] bool is_healthy(const ReplicaPlacement& replica) const {
    return input_.get_availability(replica.server_id) == ServerAvailability::kHealthy;
  }
  [[nodiscard]] bool is_retained(const ReplicaPlacement& replica) const {
    return std::ranges::count(input_.retained_ids, replica.server_id) > 0;
  }
  [[nodiscard]] bool is_staying(const ReplicaPlacement& replica) const {
    if (!replica.is_writable()) return false;
    const ServerAvailability availability = input_.get_availability(replica.server_id);
    if (availability == ServerAvailability::kLeaving) {
      return !input_.may_start_move && !input_.is_empty;
    }
    return availability == ServerAvailability::kHealthy ||
           availability == ServerAvailability::kAbsent;
  }
  [[nodiscard]] bool is_sufficient(const FullSetBuilder& set) const {
    return set.get_count() >=
           (input_.postpones_repair ? scheme_.get_commit_count() : scheme_.get_replica_count());
  }
  [[nodiscard]] pb::ReplicaState get_initial_state() const {
    return input_.is_empty ? pb::REPLICA_IN_SYNC : pb::REPLICA_SYNCING;
  }
  bool add_to_set(const ReplicaPlacement& replica, FullSetBuilder& set) const {
    return set.add_replica(replica.shard_index, input_.get_domain(replica.server_id));
  }

  // An older replica lacks less than a newer one. Its replacement keeps copying, in case the server
  // fails again, and whichever is in sync first stays.
  void reinstate_replicas() {
    FullSetBuilder set(scheme_);
    for (const ReplicaPlacement& replica : replicas_) {
      if ((replica.is_in_sync() || input_.postpones_repair) && is_staying(replica)) {
        add_to_set(replica, set);
      }
    }
    for (ReplicaPlacement& replica : replicas_) {
      if (is_sufficient(set)) return;
      if (is_staying(replica)) {
        add_to_set(replica, set);
      } else if (!replica.is_writable() && input_.may_reinstate(replica.server_id) &&
                 add_to_set(replica, set)) {
        replica.state = get_initial_state();
        plan_.has_new_writable_replica = true;
      }
    }
  }

  // The others copy from a retained mirror once it is in sync, even if they are a full set.
  void reinstate_retained_mirrors() {
    for (ReplicaPlacement& replica : replicas_) {
      if (!replica.is_writable() && is_retained(replica) &&
          input_.may_reinstate(replica.server_id)) {
        replica.state = pb::REPLICA_SYNCING;
        plan_.has_new_writable_replica = true;
      }
    }
  }

  void add_replicas() {
    FullSetBuilder set(scheme_);
    for (const ReplicaPlacement& replica : replicas_) {
      if (is_staying(replica)) add_to_set(replica, set);
    }
    for (uint32_t position = 0; position < scheme_.get_replica_count() && !is_sufficient(set);
         ++position) {
      const uint32_t shard_index = scheme_.is_erasure_coded() ? position : 0;
      if (set.has_shard(shard_index)) continue;
      const std::optional<ServerId> target = input_.find_target(shard_index, set);
      // Another shard may still have a target: the server of its retired replica.
      if (!target && scheme_.is_erasure_coded()) continue;
      if (!target) break;
      auto* replica = std::ranges::find(replicas_, *target, &ReplicaPlacement::server_id);
      if (replica == replicas_.end()) replica = &replicas_.emplace_back();
      *replica = {*target, get_initial_state(), shard_index};
      add_to_set(*replica, set);
      plan_.has_new_writable_replica = true;
    }
    plan_.lacks_target = !is_sufficient(set);
  }

  [[nodiscard]] bool may_retire(const ReplicaPlacement& retired, uint32_t min_count) const {
    const auto count_others = [&](auto predicate) {
      return count_shards(scheme_, replicas_, [&](const ReplicaPlacement& replica) {
        return &replica != &retired && std::invoke(predicate, replica);
      });
    };
    const auto is_writable = &ReplicaPlacement::is_writable;
    const auto is_in_sync = &ReplicaPlacement::is_in_sync;
    // The last in-sync replicas may be the only holders of batches that clients have freed.
    return count_others(is_writable) >=
               std::min(min_count, count_shards(scheme_, replicas_, is_writable)) &&
           count_others(is_in_sync) >=
               std::min(scheme_.data_shard_count, count_shards(scheme_, replicas_, is_in_sync));
  }

  void retire_replicas() {
    for (const auto availability : {ServerAvailability::kDown, ServerAvailability::kUnwritable}) {
      const bool needs_replacement =
          availability == ServerAvailability::kUnwritable && input_.has_full_server;
      const uint32_t min_count =
          needs_replacement ? scheme_.get_replica_count() : scheme_.get_commit_count();
      for (ReplicaPlacement& replica : replicas_) {
        if (replica.is_writable() && input_.get_availability(replica.server_id) == availability &&
            may_retire(replica, min_count)) {
          replica.state = pb::REPLICA_RETIRED;
          plan_.has_lost_writable_replica = true;
        }
      }
    }
  }

  // Returns a full set of `candidates` that is in sync and healthy, if their order finds one.
  [[nodiscard]] std::optional<Replicas> select_full_set(const auto& candidates) const {
    Replicas selected;
    FullSetBuilder set(scheme_);
    for (const ReplicaPlacement& replica : candidates) {
      if (!replica.is_in_sync() || !is_healthy(replica) || !add_to_set(replica, set)) continue;
      selected.insert(std::ranges::lower_bound(selected, replica.shard_index, {},
                                               &ReplicaPlacement::shard_index),
                      replica);
      if (set.is_full()) return selected;
    }
    return std::nullopt;
  }

  void remove_replicas() {
    if (replicas_.size() <= scheme_.get_replica_count()) return;
    // Among equals the newest replicas stay, which completes an interrupted rebalance. A newer
    // shard can take the failure domain that another index needs, while add_replicas() sees a full
    // set.
    std::optional<Replicas> kept = select_full_set(std::views::reverse(replicas_));
    if (!kept) kept = select_full_set(replicas_);
    if (!kept) return;
    // The sources follow the full set, which must be the first replicas of a placement.
    for (const ReplicaPlacement& replica : replicas_) {
      if (!is_retained(replica) || std::ranges::count(*kept, replica) > 0) continue;
      const bool is_merged = !scheme_.is_erasure_coded() && is_healthy(replica);
      if (is_merged && replica.is_in_sync()) continue;
      kept->push_back(replica);
      if (!is_merged) kept->back().state = pb::REPLICA_RETIRED;
    }
    if (std::ranges::count_if(*kept, &ReplicaPlacement::is_writable) <
        std::ranges::count_if(replicas_, &ReplicaPlacement::is_writable)) {
      if (!input_.may_drop_writable_replicas) return;
      plan_.has_lost_writable_replica = true;
    }
    replicas_ = std::move(*kept);
  }

  // The server of a retired shard can take no other index, so it may be the missing target.
  void remove_superseded_shards() {
    for (size_t position = replicas_.size(); position-- > 0;) {
      const ReplicaPlacement retired = replicas_[position];
      if (retired.is_writable() || is_retained(retired)) continue;
      auto* successor = std::ranges::find_if(replicas_, [&](const ReplicaPlacement& replica) {
        return replica.shard_index == retired.shard_index && replica.is_in_sync() &&
               is_healthy(replica);
      });
      if (successor == replicas_.end()) continue;
      const bool is_in_first_set = position < scheme_.get_replica_count();
      if (is_in_first_set) replicas_[position] = *successor;
      replicas_.erase(is_in_first_set ? successor : replicas_.begin() + position);
    }
  }

  const StripePlanInput& input_;
  const RedundancyScheme scheme_;
  Replicas& replicas_;
  StripePlan plan_;
};

}  // namespace

StripePlan plan_stripe(const StripePlanInput& input, StripePlacement& stripe) {
  return StripePlanner(input, stripe).plan_changes();
}

}  // namespace leasefs::metadata
