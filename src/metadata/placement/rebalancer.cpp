#include "metadata/placement/rebalancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "common/arithmetic.h"
#include "metadata/disk/prefetch.h"
#include "metadata/placement/file_scan.h"
#include "metadata/placement/slot_allocation.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kStepInterval = 100ms;
constexpr Duration kWaitingPlanInterval = 30s;
// Each retry holds a part of the copy budget until it stalls again.
constexpr Duration kStallRetryDelay = 20s;
// For a source to delete a moved replica and to report its usage.
constexpr Duration kUsageReportDelay = 3s;
constexpr SizeLimit kQueuedFileCount{"queued_rebalance_files", 100'000};
// Bounds the search for interrupted moves. With more irregular files, repairs distort the plan
// anyway.
constexpr size_t kMaxCheckedFileCount = 10'000;
// A move must lower the higher utilization of its two servers by this factor, so moves end.
constexpr double kMinImprovement = 1.01;
// A scaled size can be too low, so that the next plan reverts the move. Only this many plans of a
// rebalance use such sizes.
constexpr size_t kMaxScaledPlanCount = 3;

// No plan covers such a server, or a stripe with a replica on it.
bool is_awaited(const Term& term, const RegisteredServer& server) {
  return !server.is_up() && !term.state.get_server(server.id).is_draining();
}

// Overwrites of a sparse file count as data in the estimate from file sizes.
bool is_overestimated(const State& state, const RegisteredServer& server) {
  return estimate_stored_bytes(state, server) <
         state.replicas.get_replicas(server.id).estimated_bytes;
}

}  // namespace

// The projected load of the servers. It uses estimates from file sizes. The reported usage is only
// their limit, because it lags behind moves and includes preallocated space.
class Rebalancer::Balance {
 public:
  Balance(const Term& term, const DataServers& servers, std::span<const Candidate> targets,
          bool scales_sparse_files, ReplicaSet& moved_replicas)
      : term_(term),
        servers_(servers),
        scales_sparse_files_(scales_sparse_files),
        moved_replicas_(moved_replicas) {
    for (const RegisteredServer& server : servers.get_servers()) {
      loads_.push_back(static_cast<double>(estimate_stored_bytes(term.state, server)));
      usages_.push_back(
          {.estimated_bytes = absl::Uint128Low64(std::min<absl::uint128>(
               term.state.replicas.get_replicas(server.id).estimated_bytes, UINT64_MAX)),
           .reported_bytes = server.report.used_bytes()});
      capacities_.push_back(
          static_cast<double>(std::max<uint64_t>(server.report.capacity_bytes(), 1)));
      if (server.is_up()) sources_.emplace(get_utilization(server.id, 0), server.id);
    }
    for (const Candidate& candidate : targets) {
      targets_.emplace(get_utilization(candidate.server_id, 0), candidate.server_id);
      empty_targets_.emplace_back(candidate).free_bytes =
          servers.get_server(candidate.server_id).report.capacity_bytes();
    }
  }

  Task<> prefetch_next_file(Runtime& runtime, const State& state) {
    if (sources_.empty()) co_return;
    const ServerId source_id = sources_.rbegin()->second;
    const std::array<const FileIdSource*, 1> file_ids{
        &state.replicas.get_replicas(source_id).file_ids};
    co_await prefetch_next_files(runtime, state, file_ids, last_file_ids_[source_id]);
  }

  // Returns the next file of the fullest server that still has files and could give one away, or 0.
  FileId take_next_file(const ReplicaIndex& replicas) {
    while (!targets_.empty() && !sources_.empty()) {
      const auto [utilization, source_id] = *sources_.rbegin();
      if (utilization / kMinImprovement <= targets_.begin()->first) break;
      FileId& file_id = last_file_ids_[source_id];
      file_id = replicas.get_replicas(source_id).file_ids.find_next(file_id);
      if (file_id != 0) return file_id;
      sources_.erase({utilization, source_id});
    }
    return 0;
  }

  FileMoves plan_file(const File& file) {
    FileMoves result{.file_id = file.id};
    if (targets_.empty()) return result;
    // Servers that have registered during the scan are no targets, but may hold replicas.
    loads_.resize(servers_.get_servers().size());
    usages_.resize(loads_.size());
    capacities_.resize(loads_.size(), std::numeric_limits<double>::infinity());
    absl::flat_hash_map<ServerId, size_t> replica_counts;
    size_t total_count = 0;
    for (const auto& entry : file.stripes.get_entries()) {
      for (const ReplicaPlacement& replica : file.placement.stripes[entry.index].replicas) {
        ++replica_counts[replica.server_id];
        ++total_count;
      }
    }
    // No server gets more than its share of one file, which would slow that file down. In a
    // small failure domain all servers exceed that share, so the source's count is a limit too.
    const SlotShares& shares = get_slot_shares(file.placement.scheme);
    const auto get_max_count = [&](ServerId id) {
      const size_t equal_count = (total_count + targets_.size() - 1) / targets_.size();
      return std::max(equal_count, total_count * shares.slot_counts[id - 1] / shares.total_count);
    };
    for (const auto& entry : file.stripes.get_entries()) {
      const uint32_t stripe = entry.index;
      const StripePlacement& placement = file.placement.stripes[stripe];
      if (placement.replicas.size() != file.get_replica_count() ||
          servers_.count_available_replicas(file, placement) != file.get_replica_count()) {
        continue;
      }
      const uint64_t estimated_bytes = estimate_replica_bytes(file, stripe);
      uint64_t bytes = scales_sparse_files_ && file.allocation.hole_bytes > 0
                           ? scale_estimate(placement, estimated_bytes)
                           : estimated_bytes;
      for (const ReplicaPlacement& replica : placement.replicas) {
        bytes = std::min(bytes, servers_.get_server(replica.server_id).report.used_bytes());
      }
      const auto move =
          find_move(file.placement.scheme, placement, static_cast<double>(bytes),
                    estimated_bytes - bytes, [&](ServerId source_id, ServerId target_id) {
                      const size_t target_count = replica_counts[target_id];
                      return target_count < std::max(get_max_count(target_id),
                                                     replica_counts[source_id] - 1) &&
                             !moved_replicas_.contains({file.id, stripe, target_id}) &&
                             has_space(target_id, bytes);
                    });
      if (!move) continue;
      if (is_load_capped(move->source_id) || is_load_capped(move->target_id)) {
        moved_replicas_.emplace(file.id, stripe, move->source_id);
      }
      add_load(move->source_id, -static_cast<double>(bytes));
      add_load(move->target_id, static_cast<double>(bytes));
      --replica_counts[move->source_id];
      ++replica_counts[move->target_id];
      CopyAmount& planned_amount = planned_amounts_[move->target_id];
      planned_amount.byte_count += bytes;
      ++planned_amount.copy_count;
      result.moves[stripe] = *move;
      result.bytes += bytes;
    }
    return result;
  }

 private:
  using SharePredicate = absl::FunctionRef<bool(ServerId source_id, ServerId target_id)>;
  struct Usage {
    uint64_t estimated_bytes = 0;
    uint64_t reported_bytes = 0;
  };
  struct SlotShares {
    std::vector<uint32_t> slot_counts;  // By server id - 1; covers every target.
    size_t total_count = 1;
  };

  // Returns the shares of a new file if all targets were empty. Unlike those for the current free
  // space, they do not change with the moves.
  const SlotShares& get_slot_shares(RedundancyScheme scheme) {
    const auto [entry, is_new] = slot_shares_.try_emplace(scheme);
    SlotShares& shares = entry->second;
    if (!is_new) return shares;
    shares.slot_counts.resize(loads_.size());
    const std::vector<Candidate> targets = split_domains(empty_targets_, scheme);
    if (count_domains(targets) < scheme.get_replica_count()) return shares;
    const std::vector<uint32_t> slot_counts = allocate_slots(targets, scheme.get_replica_count());
    for (size_t index = 0; index < slot_counts.size(); ++index) {
      shares.slot_counts[empty_targets_[index].server_id - 1] = slot_counts[index];
    }
    shares.total_count = std::reduce(slot_counts.begin(), slot_counts.end());
    return shares;
  }

  // Returns the replica's largest proportional share of a mirror's reported usage, and at most
  // `estimated_bytes`.
  [[nodiscard]] uint64_t scale_estimate(const StripePlacement& stripe,
                                        uint64_t estimated_bytes) const {
    double max_ratio = 0;
    for (const ReplicaPlacement& replica : stripe.replicas) {
      const Usage& usage = usages_[replica.server_id - 1];
      if (usage.reported_bytes >= usage.estimated_bytes) return estimated_bytes;
      max_ratio = std::max(max_ratio, static_cast<double>(usage.reported_bytes) /
                                          static_cast<double>(usage.estimated_bytes));
    }
    return std::min(estimated_bytes,
                    static_cast<uint64_t>(static_cast<double>(estimated_bytes) * max_ratio));
  }

  // A low utilization does not imply space: other programs may use the file system, and a replica
  // lies on one disk.
  [[nodiscard]] bool has_space(ServerId id, uint64_t bytes) const {
    const RegisteredServer& server = servers_.get_server(id);
    const CopyAmount* planned = find_value(planned_amounts_, id);
    const CopyAmount amount = planned != nullptr ? *planned : CopyAmount{};
    return bytes <= get_max_replica_bytes(server) &&
           has_move_budget(term_, server, {amount.byte_count + bytes, amount.copy_count + 1}, 0);
  }

  [[nodiscard]] bool is_load_capped(ServerId id) const {
    return usages_[id - 1].reported_bytes < usages_[id - 1].estimated_bytes;
  }

  [[nodiscard]] double get_utilization(ServerId id, double added_bytes) const {
    return (loads_[id - 1] + added_bytes) / capacities_[id - 1];
  }

  void add_load(ServerId id, double bytes) {
    const bool is_target = targets_.erase({get_utilization(id, 0), id}) > 0;
    const bool is_source = sources_.erase({get_utilization(id, 0), id}) > 0;
    loads_[id - 1] += bytes;
    if (is_source) sources_.emplace(get_utilization(id, 0), id);
    if (is_target) targets_.emplace(get_utilization(id, 0), id);
  }

  // Prefers the fullest mirror as the source, but only a mirror in the target's failure domain can
  // move there. `excess_bytes` is the part of the replica's estimate that `bytes` excludes.
  [[nodiscard]] std::optional<PlacementHints::Move> find_move(RedundancyScheme scheme,
                                                              const StripePlacement& stripe,
                                                              double bytes, uint64_t excess_bytes,
                                                              SharePredicate is_below_share) const {
    auto sources = stripe.replicas;
    std::ranges::sort(sources, {}, [&](const ReplicaPlacement& replica) {
      return std::pair(-get_utilization(replica.server_id, 0), replica.server_id);
    });
    for (const ReplicaPlacement& source : sources) {
      if (const auto target_id =
              find_target(scheme, stripe, source.server_id, bytes, excess_bytes, is_below_share)) {
        return PlacementHints::Move{source.server_id, *target_id};
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<ServerId> find_target(RedundancyScheme scheme,
                                                    const StripePlacement& stripe,
                                                    ServerId source_id, double bytes,
                                                    uint64_t excess_bytes,
                                                    SharePredicate is_below_share) const {
    const double limit = get_utilization(source_id, 0) / kMinImprovement;
    for (const auto& [utilization, target_id] : targets_) {
      if (utilization >= limit) break;
      if (!servers_.can_replace(scheme, stripe, source_id, target_id)) continue;
      // In the next plan, `excess_bytes` raises the target's load up to its reported usage.
      const Usage& usage = usages_[target_id - 1];
      const auto extra_bytes = static_cast<double>(
          std::min(excess_bytes, subtract_saturating(usage.reported_bytes, usage.estimated_bytes)));
      if (get_utilization(target_id, bytes + extra_bytes) < limit &&
          is_below_share(source_id, target_id)) {
        return target_id;
      }
    }
    return std::nullopt;
  }

  const Term& term_;
  const DataServers& servers_;
  absl::flat_hash_map<ServerId, CopyAmount> planned_amounts_;  // By target.
  bool scales_sparse_files_;
  ReplicaSet& moved_replicas_;
  std::vector<Usage> usages_;  // At the start of the plan.
  std::vector<double> loads_;
  std::vector<double> capacities_;
  std::vector<Candidate> empty_targets_;  // With the capacity as free_bytes.
  std::map<RedundancyScheme, SlotShares> slot_shares_;
  // Both by utilization.
  absl::btree_set<std::pair<double, ServerId>> targets_;
  absl::btree_set<std::pair<double, ServerId>> sources_;
  absl::flat_hash_map<ServerId, FileId> last_file_ids_;  // From take_next_file().
};

Rebalancer::Rebalancer(Term& term, const DataServers& servers, Repair& repair)
    : term_(term), servers_(servers), repair_(repair) {
  scope_.spawn(run_rebalance());
}

uint64_t Rebalancer::get_remaining_bytes() const {
  uint64_t bytes = 0;
  for (const FileMoves& entry : queued_moves_) bytes += entry.bytes;
  for (const FileMoves& entry : running_moves_) bytes += entry.bytes;
  return bytes;
}

std::string Rebalancer::describe_obstacle() const {
  if (!term_.state.settings.is_rebalancing()) return {};
  for (const RegisteredServer& server : servers_.get_servers()) {
    if (server.health != Health::kDown || !is_awaited(term_, server)) continue;
    const bool is_in_maintenance = get_remaining_maintenance(term_, server.id) > 0s;
    if (!is_in_maintenance && !is_repair_due(term_, server)) continue;
    return fmt::format("the rebalance cannot finish until {}, which is {}, is up again or drained",
                       term_.state.get_server(server.id).name(),
                       is_in_maintenance ? "in maintenance" : "down");
  }
  if (!awaited_target_) return {};
  const auto [target_id, start_time] = *awaited_target_;
  const std::string& name = term_.state.get_server(target_id).name();
  if (is_stalled(target_id)) {
    return fmt::format("the rebalance cannot finish until {} can copy from the other data servers",
                       name);
  }
  // A suspicion that is not renewed has expired by then.
  if (term_.runtime.get_time() - start_time <= kAvoidanceDuration) return {};
  return fmt::format("the rebalance cannot finish while {} is slow or a client cannot reach it",
                     name);
}

Task<> Rebalancer::run_rebalance() {
  bool has_made_progress = true;
  size_t target_count = 0;  // When the last plan started.
  LocalTime plan_time;
  LocalTime usage_report_time;  // From then on, the reported usage reflects all moves.
  bool has_waited = false;      // For a server, while the files may have changed.
  const auto has_changed_health = [&](const RegisteredServer& server) {
    return server.health_change_time > plan_time;
  };
  while (true) {
    co_await sleep_for(term_.runtime, kStepInterval);
    if (!term_.state.settings.is_rebalancing()) {
      plan_count_ = 0;
      moved_replicas_.clear();
      continue;
    }
    if (!running_moves_.empty()) usage_report_time = term_.runtime.get_time() + kUsageReportDelay;
    std::erase_if(running_moves_, [&](const FileMoves& entry) {
      const File* file = term_.state.find_file(entry.file_id);
      return file == nullptr || count_syncing_replicas(*file) == 0;
    });
    if (queued_moves_.empty()) {
      if (!is_ready_to_plan()) continue;
      if (term_.runtime.get_time() < usage_report_time &&
          std::ranges::any_of(servers_.get_servers(),
                              std::bind_front(is_overestimated, std::cref(term_.state)))) {
        continue;
      }
      // A plan of which no move could start would only be planned again.
      if (std::exchange(has_made_progress, false)) {
        target_count = list_unavoided_targets().size();
        plan_time = term_.runtime.get_time();
        co_await update_plan();
      }
      if (queued_moves_.empty() &&
          (list_unavoided_targets().size() != target_count ||
           std::ranges::any_of(servers_.get_servers(), has_changed_health))) {
        has_made_progress = true;
        continue;
      }
    }
    if (queued_moves_.empty()) {
      if (awaited_target_ && term_.state.get_server(awaited_target_->server_id).is_draining()) {
        awaited_target_.reset();
        has_waited = true;
      }
      if (awaited_target_ ||
          std::ranges::any_of(servers_.get_servers(), [&](const RegisteredServer& server) {
            return is_awaited(term_, server);
          })) {
        has_waited = true;
        has_made_progress = term_.runtime.get_time() - plan_time >= kWaitingPlanInterval;
        continue;
      }
      if (std::exchange(has_waited, false)) {
        has_made_progress = true;
        continue;
      }
      stored::Settings settings = term_.state.settings;
      settings.set_is_rebalancing(false);
      term_.write_settings(settings);
      spdlog::info("the rebalance has finished");
      has_made_progress = true;
    }
    co_await start_queued_moves();
    has_made_progress |= !running_moves_.empty() || repair_.has_recall_requests();
  }
}

// A moving stripe would count twice. After a failover, Repair first ends the interrupted moves.
bool Rebalancer::is_ready_to_plan() const {
  if (!running_moves_.empty() || servers_.count_servers(Health::kConnecting) > 0) return false;
  const FileIdSet& file_ids = term_.state.replicas.get_irregular_file_ids();
  size_t file_count = 0;
  for (FileId id = file_ids.find_next(0); id != 0; id = file_ids.find_next(id)) {
    if (++file_count > kMaxCheckedFileCount) break;
    const File& file = term_.state.files.at(id);
    for (const auto& [index, stripe] : file.placement.stripes.get_explicit_stripes()) {
      if (std::ranges::count_if(stripe.replicas, &ReplicaPlacement::is_writable) >
              file.get_replica_count() &&
          servers_.count_available_replicas(file, stripe) >= file.get_replica_count()) {
        return false;
      }
    }
  }
  return true;
}

bool Rebalancer::is_stalled(ServerId server_id) const {
  return repair_.get_stall_detector().has_stalled(server_id, kStallRetryDelay);
}

// The planner would replace a suspected target, and the imbalance would start the move again.
std::vector<Candidate> Rebalancer::list_unavoided_targets() const {
  std::vector<Candidate> targets = servers_.get_candidates();
  std::erase_if(targets, [&](const Candidate& target) {
    return target.is_suspected || is_stalled(target.server_id);
  });
  return targets;
}

Task<> Rebalancer::update_plan() {
  const std::vector<Candidate> all_targets = servers_.get_candidates();
  const std::vector<Candidate> targets = list_unavoided_targets();
  queued_moves_ = co_await plan_moves(targets, term_.runtime.get_size_limit(kQueuedFileCount));
  if (!queued_moves_.empty()) ++plan_count_;
  std::deque<FileMoves> postponed_moves;
  if (queued_moves_.empty() && targets.size() < all_targets.size()) {
    postponed_moves = co_await plan_moves(all_targets, 1);
  }
  if (postponed_moves.empty()) {
    awaited_target_.reset();
    co_return;
  }
  awaited_target_ = {postponed_moves.front().moves.begin()->second.target_id,
                     awaited_target_ ? awaited_target_->start_time : term_.runtime.get_time()};
}

Task<std::deque<Rebalancer::FileMoves>> Rebalancer::plan_moves(std::vector<Candidate> targets,
                                                               size_t max_file_count) {
  Balance balance(term_, servers_, targets, plan_count_ < kMaxScaledPlanCount, moved_replicas_);
  std::deque<FileMoves> planned_moves;
  ScanPacer pacer(term_.runtime);
  FileIdSet planned_ids;
  // Files with writers come last, because their moves wait.
  std::deque<FileId> written_ids;
  while (planned_moves.size() < max_file_count) {
    co_await balance.prefetch_next_file(term_.runtime, term_.state);
    FileId file_id = balance.take_next_file(term_.state.replicas);
    const bool is_written_phase = file_id == 0;
    if (is_written_phase) {
      if (written_ids.empty()) break;
      file_id = written_ids.front();
      written_ids.pop_front();
    } else if (planned_ids.contains(file_id)) {
      continue;
    }
    planned_ids.set_membership(file_id, true);
    const File* file = term_.state.find_file(file_id);
    if (file == nullptr) continue;
    if (!is_written_phase && !file->writer_ids.empty()) {
      written_ids.push_back(file_id);
      continue;
    }
    FileMoves entry = balance.plan_file(*file);
    if (!entry.moves.empty()) planned_moves.push_back(std::move(entry));
    if (pacer.count_file(*file)) co_await pacer.pause_scan();
  }
  co_return planned_moves;
}

Task<> Rebalancer::start_queued_moves() {
  ScanPacer pacer(term_.runtime);
  for (size_t count = queued_moves_.size(); count > 0 && repair_.can_start_copy(); --count) {
    co_await prefetch_state(term_.runtime, term_.state,
                            [this] { touch_inode(term_.state, queued_moves_.front().file_id); });
    FileMoves entry = std::move(queued_moves_.front());
    queued_moves_.pop_front();
    const File* file = term_.state.find_file(entry.file_id);
    // The planner would replace these targets by arbitrary ones.
    std::erase_if(entry.moves, [&](const auto& move) {
      const ServerId target_id = move.second.target_id;
      return is_stalled(target_id) || term_.state.get_server(target_id).is_draining();
    });
    if (file == nullptr || entry.moves.empty()) continue;
    if (!repair_.admit_moves(*file)) {
      queued_moves_.push_back(std::move(entry));
      continue;
    }
    repair_.start_moves(*file, std::move(entry.moves));
    if (count_syncing_replicas(*file) > 0) running_moves_.push_back(std::move(entry));
    if (pacer.count_moved_file(*file)) co_await pacer.pause_scan();
  }
}

}  // namespace leasefs::metadata
