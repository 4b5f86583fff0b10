#include "metadata/placement/rebalancer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/placement/file_scan.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kStepInterval = 100ms;
constexpr Duration kWaitingPlanInterval = 30s;
constexpr SizeLimit kQueuedFileCount{"queued_rebalance_files", 100'000};
// Bounds the search for interrupted moves. With more irregular files, repairs distort the plan
// anyway.
constexpr size_t kMaxCheckedFileCount = 10'000;
// A move must lower the higher utilization of its two servers by this factor, so moves end.
constexpr double kMinImprovement = 1.01;

// No plan covers such a server, or a stripe with a replica on it.
bool is_awaited(const Term& term, const RegisteredServer& server) {
  return !server.is_up() && !term.state.get_server(server.id).is_draining();
}

}  // namespace

// The projected load of the servers. It uses estimates from file sizes rather than reported usage,
// which lags behind moves and includes preallocated space.
class Rebalancer::Balance {
 public:
  Balance(const DataServers& servers, const ReplicaIndex& replicas) : servers_(servers) {
    for (const RegisteredServer& server : servers.get_servers()) {
      loads_.push_back(static_cast<double>(replicas.get_replicas(server.id).estimated_bytes));
      capacities_.push_back(
          static_cast<double>(std::max<uint64_t>(server.report.capacity_bytes(), 1)));
      if (server.is_up()) sources_.emplace(get_utilization(server.id, 0), server.id);
    }
    for (const Candidate& candidate : servers.get_candidates()) {
      // The planner would choose another target, and the imbalance would start the move again.
      if (candidate.is_suspected) continue;
      targets_.emplace(get_utilization(candidate.server_id, 0), candidate.server_id);
    }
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
    capacities_.resize(loads_.size(), std::numeric_limits<double>::infinity());
    absl::flat_hash_map<ServerId, size_t> replica_counts;
    size_t total_count = 0;
    for (const auto& entry : file.stripes.get_entries()) {
      for (const ReplicaPlacement& replica : file.placement.stripes[entry.index].replicas) {
        ++replica_counts[replica.server_id];
        ++total_count;
      }
    }
    // No server gets more than its share of one file, which would slow that file down.
    const size_t max_count = (total_count + targets_.size() - 1) / targets_.size();
    for (const auto& entry : file.stripes.get_entries()) {
      const uint32_t stripe = entry.index;
      const uint64_t bytes = estimate_replica_bytes(file, stripe);
      const StripePlacement& placement = file.placement.stripes[stripe];
      if (placement.replicas.size() != file.mirror_count ||
          servers_.count_available_replicas(placement) != file.mirror_count) {
        continue;
      }
      const auto move = find_move(placement, static_cast<double>(bytes), [&](ServerId server_id) {
        return replica_counts[server_id] < max_count;
      });
      if (!move) continue;
      add_load(move->source_id, -static_cast<double>(bytes));
      add_load(move->target_id, static_cast<double>(bytes));
      ++replica_counts[move->target_id];
      result.moves[stripe] = *move;
      result.bytes += bytes;
    }
    return result;
  }

 private:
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

  [[nodiscard]] std::optional<PlacementHints::Move> find_move(
      const StripePlacement& stripe, double bytes,
      absl::FunctionRef<bool(ServerId)> is_below_share) const {
    const ServerId source_id =
        std::ranges::max(stripe.replicas, {}, [&](const ReplicaPlacement& replica) {
          return get_utilization(replica.server_id, 0);
        }).server_id;
    const double limit = get_utilization(source_id, 0) / kMinImprovement;
    for (const auto& [utilization, target_id] : targets_) {
      if (utilization >= limit) break;
      const uint32_t domain_index = servers_.get_server(target_id).domain_index;
      const bool shares_domain =
          std::ranges::any_of(stripe.replicas, [&](const ReplicaPlacement& replica) {
            return replica.server_id != source_id &&
                   servers_.get_server(replica.server_id).domain_index == domain_index;
          });
      if (!shares_domain && get_utilization(target_id, bytes) < limit &&
          is_below_share(target_id)) {
        return PlacementHints::Move{source_id, target_id};
      }
    }
    return std::nullopt;
  }

  const DataServers& servers_;
  std::vector<double> loads_;
  std::vector<double> capacities_;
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
  return {};
}

Task<> Rebalancer::run_rebalance() {
  bool has_made_progress = true;
  size_t target_count = 0;  // When the last plan started.
  LocalTime plan_time;
  bool has_waited = false;  // For a server, while the files may have changed.
  const auto has_changed_health = [&](const RegisteredServer& server) {
    return server.health_change_time > plan_time;
  };
  while (true) {
    co_await sleep_for(term_.runtime, kStepInterval);
    if (!term_.state.settings.is_rebalancing()) continue;
    std::erase_if(running_moves_, [&](const FileMoves& entry) {
      const File* file = term_.state.find_file(entry.file_id);
      return file == nullptr || count_syncing_replicas(*file) == 0;
    });
    if (queued_moves_.empty()) {
      if (!is_ready_to_plan()) continue;
      // A plan of which no move could start would only be planned again.
      if (std::exchange(has_made_progress, false)) {
        target_count = servers_.get_candidates().size();
        plan_time = term_.runtime.get_time();
        co_await plan_moves();
      }
      if (queued_moves_.empty() &&
          (servers_.get_candidates().size() > target_count ||
           std::ranges::any_of(servers_.get_servers(), has_changed_health))) {
        has_made_progress = true;
        continue;
      }
    }
    if (queued_moves_.empty()) {
      if (std::ranges::any_of(servers_.get_servers(), [&](const RegisteredServer& server) {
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
              file.mirror_count &&
          servers_.count_available_replicas(stripe) >= file.mirror_count) {
        return false;
      }
    }
  }
  return true;
}

Task<> Rebalancer::plan_moves() {
  Balance balance(servers_, term_.state.replicas);
  const size_t max_file_count = term_.runtime.get_size_limit(kQueuedFileCount);
  ScanPacer pacer(term_.runtime);
  FileIdSet planned_ids;
  // Files with writers come last, because their moves wait.
  std::deque<FileId> written_ids;
  while (queued_moves_.size() < max_file_count) {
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
    if (!entry.moves.empty()) queued_moves_.push_back(std::move(entry));
    if (pacer.count_file(*file)) co_await pacer.pause_scan();
  }
}

Task<> Rebalancer::start_queued_moves() {
  ScanPacer pacer(term_.runtime);
  for (size_t count = queued_moves_.size(); count > 0 && repair_.can_start_copy(); --count) {
    FileMoves entry = std::move(queued_moves_.front());
    queued_moves_.pop_front();
    const File* file = term_.state.find_file(entry.file_id);
    if (file == nullptr) continue;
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
