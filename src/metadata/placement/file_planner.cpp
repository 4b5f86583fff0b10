#include "metadata/placement/file_planner.h"

#include <algorithm>

#include "metadata/placement/replica_size_limit.h"

namespace leasefs::metadata {
namespace {

// The true size of a smaller replica is not worth a query.
constexpr uint64_t kMinQueriedBytes = 4 * kMiB;

// A replica leaves a full disk only for one on which it can grow, so that it does not move back.
constexpr uint64_t kDiskBytesPerMovedByte = 2;

// Limit the repetitions of a plan that leaves a failed replica without a target.
constexpr size_t kMaxRetryCount = 32;
constexpr size_t kMaxRetriedStripeCount = 4096;

CopyCount get_copy_count(const CopyCounts& counts, ServerId server_id) {
  const CopyCount* count = find_value(counts, server_id);
  return count != nullptr ? *count : CopyCount();
}

bool has_repair_delay_expired(const Term& term, const RegisteredServer& server) {
  return server.health == Health::kDown &&
         term.runtime.get_time() - server.repair_delay_start_time >= term.options.repair_delay;
}

}  // namespace

Duration get_remaining_maintenance(const Term& term, ServerId server_id) {
  const int64_t end_time_ns = term.state.get_server(server_id).maintenance_end_ns();
  return end_time_ns == 0
             ? 0s
             : std::max<Duration>(Duration(end_time_ns - term.runtime.get_wall_time_ns()), 0s);
}

bool is_repair_due(const Term& term, const RegisteredServer& server) {
  if (server.health != Health::kDown) return false;
  return term.state.get_server(server.id).is_draining() ||
         (has_repair_delay_expired(term, server) &&
          get_remaining_maintenance(term, server.id) == 0s);
}

// Targets are chosen stripe by stripe, so one stripe can take the only space that a later one can
// use. Commits wait for the later one, so the plan is repeated with that stripe first.
std::optional<FilePlan> FilePlanner::plan_file() {
  std::vector<uint32_t> stripes;
  for (const uint32_t stripe : list_relevant_stripes()) {
    if (!is_regular(stripe)) stripes.push_back(stripe);
  }
  if (stripes.empty()) return std::nullopt;
  may_drop_writable_replicas_ =
      file_.writer_ids.empty() ||
      std::ranges::none_of(stripes, std::bind_front(&FilePlanner::is_being_repaired, this));
  FilePlan best_plan = plan_stripes(stripes);
  if (!options_.is_written || planned_amounts_.empty()) return best_plan;
  for (size_t retry_count = std::min(kMaxRetryCount, kMaxRetriedStripeCount / stripes.size());
       retry_count > 0 && best_plan.unrepaired_stripe_count > 0; --retry_count) {
    discard_targets();
    FilePlan plan = plan_stripes(stripes);
    if (plan.unrepaired_stripe_count < best_plan.unrepaired_stripe_count) {
      best_plan = std::move(plan);
    }
  }
  return best_plan;
}

FilePlan FilePlanner::plan_stripes(std::span<uint32_t> stripes) {
  FilePlan plan{.placement = file_.placement};
  for (uint32_t& stripe : stripes) {
    if (!plan_irregular_stripe(stripe, plan) && !is_move_voluntary(stripe) &&
        !is_move_for_space(stripe)) {
      std::swap(stripe, stripes[plan.unrepaired_stripe_count++]);
    }
  }
  plan.moves = std::exchange(moves_, {});
  return plan;
}

void FilePlanner::discard_targets() {
  for (const ServerId id : std::exchange(counted_target_ids_, {})) {
    --options_.get_total_copy_counts()[id].as_target;
  }
  planned_amounts_.clear();
  candidates_.reset();
}

void FilePlanner::count_copies(CopyCounts& counts) const {
  if (file_.writer_ids.empty()) return;
  for (const uint32_t stripe : list_relevant_stripes()) {
    if (is_regular(stripe)) continue;
    for (const ReplicaPlacement& replica : file_.placement.stripes[stripe].replicas) {
      CopyCount& count = counts[replica.server_id];
      ++(replica.state == pb::REPLICA_SYNCING ? count.as_target : count.as_source);
    }
  }
}

StripeList FilePlanner::list_relevant_stripes() const {
  if (!options_.is_written) return list_used_stripes(file_);
  if (file_.stripes.size() * scheme_.get_replica_count() <= servers_.get_servers().size()) {
    return list_all_stripes(file_.stripes.size());
  }
  std::vector<ServerId> unhealthy_ids;
  for (const RegisteredServer& server : servers_.get_servers()) {
    if (get_server_availability(server.id) != ServerAvailability::kHealthy)
      unhealthy_ids.push_back(server.id);
  }
  StripeList stripes = list_suspect_stripes(term_.state, file_, unhealthy_ids);
  for (const auto& entry : file_.stripes.get_entries()) stripes.push_back(entry.index);
  for (const auto& [stripe, server_id] : hints_.slow_replicas) stripes.push_back(stripe);
  normalize_stripe_list(stripes);
  return stripes;
}

ServerAvailability FilePlanner::get_server_availability(ServerId server_id) const {
  const RegisteredServer& server = servers_.get_server(server_id);
  if (server.health == Health::kConnecting) return ServerAvailability::kAbsent;
  if (server.health == Health::kDown) {
    const bool is_due =
        (options_.is_written && !servers_.is_in_outage()) || is_repair_due(term_, server);
    return is_due ? ServerAvailability::kDown : ServerAvailability::kAbsent;
  }
  const LocalTime* rejected_until = find_value(hints_.rejected_until, server_id);
  const bool is_avoided = rejected_until != nullptr && now_ < *rejected_until;
  if (options_.is_written && (is_avoided || server.report.is_full())) {
    return ServerAvailability::kUnwritable;
  }
  return term_.state.get_server(server_id).is_draining() ? ServerAvailability::kLeaving
                                                         : ServerAvailability::kHealthy;
}

// Replacing a full server first could take the only room for the replica of a failed one.
bool FilePlanner::is_full_replica_kept(uint32_t stripe, ServerId server_id) const {
  if (!servers_.get_server(server_id).report.is_full()) return false;
  const StripePlacement placement = file_.placement.stripes[stripe];
  const ReplicaPlacement* own = find_replica(placement, server_id);
  return own != nullptr && own->state == pb::REPLICA_IN_SYNC &&
         std::ranges::any_of(placement.replicas, [&](const ReplicaPlacement& replica) {
           return replica.is_writable() && !servers_.get_server(replica.server_id).is_up();
         });
}

bool FilePlanner::is_slow_replica_leaving(uint32_t stripe, ServerId server_id) const {
  if (!options_.is_written || !hints_.slow_replicas.contains({stripe, server_id})) return false;
  const StripePlacement placement = file_.placement.stripes[stripe];
  return std::ranges::all_of(placement.replicas, [&](const ReplicaPlacement& replica) {
    return !replica.is_writable() || servers_.get_server(replica.server_id).is_up();
  });
}

// A maintenance period postpones only the replacement of the server's own mirrors.
bool FilePlanner::is_repair_target_down(uint32_t stripe, ServerId server_id) const {
  if (!has_repair_delay_expired(term_, servers_.get_server(server_id))) return false;
  const StripePlacement placement = file_.placement.stripes[stripe];
  const ReplicaPlacement* own = find_replica(placement, server_id);
  return own != nullptr && own->state == pb::REPLICA_SYNCING &&
         std::ranges::any_of(placement.replicas, [&](const ReplicaPlacement& replica) {
           return !replica.is_writable() ||
                  get_server_availability(replica.server_id) == ServerAvailability::kDown;
         });
}

bool FilePlanner::is_empty_replica_down(uint32_t stripe, ServerId server_id) const {
  return options_.is_written && servers_.get_server(server_id).health == Health::kDown &&
         get_stripe_content(file_, stripe) == StripeContent::kNothing;
}

ServerAvailability FilePlanner::get_availability(uint32_t stripe, ServerId server_id) const {
  const ServerAvailability availability = get_server_availability(server_id);
  if (availability == ServerAvailability::kAbsent &&
      (is_repair_target_down(stripe, server_id) || is_empty_replica_down(stripe, server_id))) {
    return ServerAvailability::kDown;
  }
  if (availability == ServerAvailability::kUnwritable && is_full_replica_kept(stripe, server_id)) {
    return ServerAvailability::kHealthy;
  }
  if (availability != ServerAvailability::kHealthy &&
      availability != ServerAvailability::kLeaving) {
    return availability;
  }
  if (tracker_.has_failed(file_.id, stripe, server_id) ||
      is_slow_replica_leaving(stripe, server_id)) {
    return ServerAvailability::kUnwritable;
  }
  if (servers_.get_server(server_id).report.is_full()) {
    const StripePlacement placement = file_.placement.stripes[stripe];
    const ReplicaPlacement* replica = find_replica(placement, server_id);
    if (replica != nullptr && replica->state == pb::REPLICA_SYNCING) {
      return ServerAvailability::kUnwritable;
    }
  }
  if (hints_.stalled_server_ids.contains(server_id)) {
    const StripePlacement placement = file_.placement.stripes[stripe];
    const ReplicaPlacement* replica = find_replica(placement, server_id);
    if (replica == nullptr || replica->state != pb::REPLICA_IN_SYNC) {
      return ServerAvailability::kUnwritable;
    }
  }
  const PlacementHints::Move* move = find_value(hints_.moves, stripe);
  return move != nullptr && move->source_id == server_id ? ServerAvailability::kLeaving
                                                         : availability;
}

bool FilePlanner::is_regular(uint32_t stripe) const {
  const StripePlacement placement = file_.placement.stripes[stripe];
  const auto is_healthy = [&](ServerId id) {
    return get_availability(stripe, id) == ServerAvailability::kHealthy;
  };
  return placement.replicas.size() == scheme_.get_replica_count() &&
         term_.state.replicas.count_set_members(scheme_, placement.replicas, is_healthy) ==
             scheme_.get_replica_count();
}

bool FilePlanner::is_being_repaired(uint32_t stripe) const {
  const StripePlacement placement = file_.placement.stripes[stripe];
  const uint32_t available_count = servers_.count_available_replicas(file_, placement);
  return available_count >= scheme_.data_shard_count &&
         available_count < scheme_.get_replica_count() &&
         std::ranges::any_of(
             placement.replicas,
             [&](const ReplicaPlacement& replica) {
               return replica.state == pb::REPLICA_SYNCING &&
                      get_availability(stripe, replica.server_id) == ServerAvailability::kHealthy;
             });
}

bool FilePlanner::is_move_voluntary(uint32_t stripe) const {
  const auto is_intact = [&](ServerId id) {
    const ServerAvailability availability = get_availability(stripe, id);
    return availability == ServerAvailability::kHealthy ||
           availability == ServerAvailability::kLeaving;
  };
  return term_.state.replicas.count_set_members(scheme_, file_.placement.stripes[stripe].replicas,
                                                is_intact) >= scheme_.get_replica_count();
}

bool FilePlanner::needs_source(uint32_t stripe) const {
  const StripeContent content = get_stripe_content(file_, stripe);
  if (content != StripeContent::kUncommitted) return content == StripeContent::kCommitted;
  const StripePlacement placement = file_.placement.stripes[stripe];
  return has_enough_sources(scheme_, placement.replicas, [&](const ReplicaPlacement& replica) {
    return !term_.state.get_server(replica.server_id).is_removed();
  });
}

bool FilePlanner::is_move_for_space(uint32_t stripe) const {
  for (const ReplicaPlacement& replica : file_.placement.stripes[stripe].replicas) {
    const RegisteredServer& server = servers_.get_server(replica.server_id);
    if (!server.is_up() || tracker_.has_failed(file_.id, stripe, server.id)) return false;
  }
  return has_full_server(stripe);
}

bool FilePlanner::has_full_server(uint32_t stripe) const {
  return std::ranges::any_of(
      file_.placement.stripes[stripe].replicas, [&](const ReplicaPlacement& replica) {
        const RegisteredServer& server = servers_.get_server(replica.server_id);
        return server.is_up() && (server.report.is_full() ||
                                  term_.space_ledger.is_short(server.id, term_.get_time()));
      });
}

// Shards have no merge. They sync again in turn, while their servers have may_lack_batches.
bool FilePlanner::retains_sources(uint32_t stripe) const {
  if (tracker_.may_have_missed_batches(file_, stripe)) return true;
  return scheme_.is_erasure_coded() && !file_.writer_ids.empty() &&
         std::ranges::any_of(file_.placement.stripes[stripe].replicas,
                             [&](const ReplicaPlacement& replica) {
                               return replica.is_writable() &&
                                      term_.state.get_server(replica.server_id).may_lack_batches();
                             });
}

bool FilePlanner::is_stripe_pending(uint32_t stripe, const StripePlacement& placement) const {
  if (needs_source(stripe) ||
      servers_.count_available_replicas(file_, placement) >= scheme_.data_shard_count)
    return false;
  return std::ranges::any_of(placement.replicas, [&](const ReplicaPlacement& replica) {
    const RegisteredServer& server = servers_.get_server(replica.server_id);
    return server.health == Health::kConnecting ||
           (server.is_up() && replica.state == pb::REPLICA_SYNCING);
  });
}

bool FilePlanner::plan_irregular_stripe(uint32_t stripe, FilePlan& plan) {
  const auto get_stripe_availability = [&](ServerId id) { return get_availability(stripe, id); };
  const auto get_domain = [&](ServerId id) { return servers_.get_server(id).domain_index; };
  const auto may_reinstate = [&](ServerId id) {
    const RegisteredServer& server = servers_.get_server(id);
    return !server.has_empty_disk && !server.is_rejoining && !server.report.is_full() &&
           get_availability(stripe, id) == ServerAvailability::kHealthy;
  };
  StripePlacement placement = file_.placement.stripes[stripe];
  const auto find_stripe_target = [&](uint32_t shard_index, const FullSetBuilder& set) {
    return find_target(stripe, placement, shard_index, set);
  };
  std::vector<ServerId> retained_ids;
  if (retains_sources(stripe)) {
    for (const ReplicaPlacement& replica : placement.replicas) {
      const ServerId id = replica.server_id;
      if (!term_.state.get_server(id).is_draining()) retained_ids.push_back(id);
    }
  }
  const StripePlan result =
      plan_stripe({.scheme = scheme_,
                   .postpones_repair = options_.postpones_repairs && !is_move_voluntary(stripe) &&
                                       !has_full_server(stripe),
                   .has_full_server = has_full_server(stripe),
                   .is_empty = get_stripe_content(file_, stripe) == StripeContent::kNothing,
                   .needs_source = needs_source(stripe),
                   .may_start_move = options_.may_start_moves,
                   .may_drop_writable_replicas = may_drop_writable_replicas_,
                   .retained_ids = retained_ids,
                   .get_availability = get_stripe_availability,
                   .get_domain = get_domain,
                   .may_reinstate = may_reinstate,
                   .find_target = find_stripe_target},
                  placement);

  const uint64_t next_epoch = file_.placement.epoch + 1;
  if (result.has_new_writable_replica) placement.changed_epoch = next_epoch;
  if (result.has_new_writable_replica || result.has_lost_writable_replica) {
    plan.placement.epoch = next_epoch;
    plan.fenced_stripes.push_back(stripe);
  }
  if (placement != file_.placement.stripes[stripe])
    plan.placement.stripes.set_stripe(stripe, placement);
  if (result.lacks_target) {
    plan.recall_server_ids.insert(recall_server_ids_.begin(), recall_server_ids_.end());
  }
  if (is_stripe_pending(stripe, placement)) plan.pending_stripe = stripe;
  record_obstacles(stripe, result.lacks_target, plan);
  return !result.lacks_target;
}

void FilePlanner::record_obstacles(uint32_t stripe, bool lacks_target, FilePlan& plan) const {
  const auto& replicas = plan.placement.stripes[stripe].replicas;
  const auto* awaited = std::ranges::find_if(replicas, [&](const ReplicaPlacement& replica) {
    return replica.is_writable() &&
           get_availability(stripe, replica.server_id) == ServerAvailability::kAbsent &&
           get_remaining_maintenance(term_, replica.server_id) > 0s;
  });
  for (const ReplicaPlacement& replica : replicas) {
    const ServerId id = replica.server_id;
    if (term_.state.get_server(id).is_draining()) {
      if (replica.is_writable()) plan.draining_server_ids.insert(id);
      if (awaited != replicas.end() &&
          count_syncing_replicas(plan.placement.stripes[stripe]) == 0) {
        plan.awaited_server_ids[id] = awaited->server_id;
      }
    }
    if (!lacks_target || !recall_server_ids_.empty()) continue;
    if (has_refused_for_size_) plan.oversized_server_ids.insert(id);
    if (replica.is_writable() && get_availability(stripe, id) != ServerAvailability::kHealthy) {
      plan.blocked_server_ids.insert(id);
    }
  }
}

uint64_t FilePlanner::estimate_copy_bytes(uint32_t stripe) const {
  uint64_t max_bytes = get_replica_size_limit(servers_, file_.placement.stripes[stripe]);
  const uint64_t* stored_bytes = find_value(hints_.stored_bytes, stripe);
  if (stored_bytes != nullptr && hints_.sized_change_count == file_.change_count) {
    max_bytes = std::min(max_bytes, *stored_bytes);
  }
  uint64_t bytes = estimate_replica_bytes(file_, stripe);
  if (bytes > 0 && file_.allocation.hole_bytes > 0) {
    // The data of a sparse file may lie in few stripes.
    bytes = std::max(bytes, file_.allocation.get_stored_bytes(file_.size) /
                                file_.stripes.get_entries().size() / scheme_.data_shard_count);
  }
  return std::max(std::min(max_bytes, bytes),
                  term_.space_ledger.get_replica_bytes(file_.id, stripe));
}

std::vector<Candidate>& FilePlanner::get_candidates() {
  if (candidates_) return *candidates_;
  std::vector<uint32_t> replica_counts(servers_.get_servers().size() + 1);
  for (const uint32_t stripe :
       options_.is_written ? list_all_stripes(file_.stripes.size()) : list_used_stripes(file_)) {
    for (const ReplicaPlacement& replica : file_.placement.stripes[stripe].replicas) {
      ++replica_counts[replica.server_id];
    }
  }
  CopyCounts copy_counts;
  count_copies(copy_counts);
  candidates_ = servers_.get_candidates();
  for (Candidate& candidate : *candidates_) {
    candidate.replica_count = replica_counts[candidate.server_id];
    if (file_.writer_ids.empty()) continue;
    candidate.copy_count = get_copy_count(copy_counts, candidate.server_id);
    candidate.total_copy_count =
        get_copy_count(options_.get_total_copy_counts(), candidate.server_id);
  }
  return *candidates_;
}

bool FilePlanner::fits_move_budget(ServerId server_id, CopyAmount amount) {
  const RegisteredServer& server = servers_.get_server(server_id);
  const uint64_t charged_bytes = term_.space_ledger.get_server(server_id).get_charged_bytes();
  if (has_move_budget(term_, server, amount, charged_bytes)) return true;
  if (has_move_budget(term_, server, amount, 0)) recall_server_ids_.insert(server_id);
  return false;
}

std::optional<ServerId> FilePlanner::find_target(uint32_t stripe, const StripePlacement& placement,
                                                 uint32_t shard_index, const FullSetBuilder& set) {
  const uint64_t needed_bytes = estimate_copy_bytes(stripe);
  has_refused_for_size_ = false;
  recall_server_ids_.clear();
  const PlacementHints::Move* move = find_value(hints_.moves, stripe);
  const bool is_voluntary = is_move_voluntary(stripe);
  const bool is_for_space = is_move_for_space(stripe);
  // Another target would not improve the balance, so the rebalance would never end.
  const bool is_target_fixed =
      move != nullptr && is_voluntary && placement.replicas.size() == scheme_.get_replica_count() &&
      std::ranges::none_of(placement.replicas, [&](const ReplicaPlacement& replica) {
        return term_.state.get_server(replica.server_id).is_draining();
      });
  const auto get_total_amount = [&](ServerId id) {
    const CopyAmount* planned = find_value(planned_amounts_, id);
    if (planned == nullptr) return CopyAmount{needed_bytes, 1};
    return CopyAmount{planned->byte_count + needed_bytes, planned->copy_count + 1};
  };
  const auto has_disk_space = [&](ServerId id, uint64_t total_bytes) {
    const SpaceLedger& ledger = term_.space_ledger;
    if (is_voluntary) {
      return ledger.has_disk_for_copy(id, CopyAmount{needed_bytes, 1}.estimate_disk_bytes(),
                                      total_bytes - needed_bytes);
    }
    return !is_for_space ||
           ledger.has_disk_space_for_moves(id, needed_bytes * kDiskBytesPerMovedByte, total_bytes);
  };
  const auto has_space = [&](const Candidate& candidate) {
    uint64_t available_bytes = candidate.free_bytes;
    if (is_for_space) {
      available_bytes =
          std::min(available_bytes, term_.space_ledger.get_max_move_bytes(candidate.server_id));
    }
    if (is_for_space && available_bytes == 0) return false;
    const CopyAmount total = get_total_amount(candidate.server_id);
    const bool fits =
        needed_bytes == 0 ||
        (total.byte_count <= available_bytes &&
         needed_bytes <= get_max_replica_bytes(servers_.get_server(candidate.server_id)) &&
         has_disk_space(candidate.server_id, total.byte_count) &&
         (!is_voluntary || fits_move_budget(candidate.server_id, total)));
    has_refused_for_size_ |= !fits && needed_bytes >= kMinQueriedBytes;
    return fits;
  };

  // The first choice is the target of a rebalance, a retired replica, which lacks little, or the
  // spare for a failed mirror.
  const SpaceLedger::FileSpace* space =
      is_voluntary || is_for_space ? nullptr : term_.space_ledger.find_file(file_.id);
  for (const bool is_first_choice : {true, false}) {
    Candidate* target =
        select_target(term_.runtime, get_candidates(), [&](const Candidate& candidate) {
          if (is_target_fixed && candidate.server_id != move->target_id) return false;
          const ReplicaPlacement* replica = find_replica(placement, candidate.server_id);
          const bool is_preferred = replica != nullptr ||
                                    (move != nullptr && move->target_id == candidate.server_id) ||
                                    (space != nullptr && space->has_spare(candidate.server_id));
          if (is_first_choice && (!is_preferred || candidate.is_suspected)) return false;
          if (replica != nullptr &&
              (replica->is_writable() || replica->shard_index != shard_index)) {
            return false;
          }
          return !set.is_domain_full(candidate.domain_index) &&
                 ((replica != nullptr && !is_for_space) || has_space(candidate)) &&
                 get_availability(stripe, candidate.server_id) == ServerAvailability::kHealthy;
        });
    if (target == nullptr) continue;
    if (needed_bytes > 0) {
      planned_amounts_.insert_or_assign(target->server_id, get_total_amount(target->server_id));
      const uint64_t disk_bytes = CopyAmount{needed_bytes, 1}.estimate_disk_bytes();
      if (is_voluntary) moves_.push_back({target->server_id, stripe, disk_bytes});
    }
    if (!file_.writer_ids.empty()) {
      ++target->copy_count.as_target;
      counted_target_ids_.push_back(target->server_id);
      target->total_copy_count.as_target =
          ++options_.get_total_copy_counts()[target->server_id].as_target;
    }
    return target->server_id;
  }
  return std::nullopt;
}

}  // namespace leasefs::metadata
