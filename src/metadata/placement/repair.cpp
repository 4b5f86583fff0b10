#include "metadata/placement/repair.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/namespace/metadata_space.h"
#include "metadata/placement/file_scan.h"
#include "metadata/placement/move_budget.h"

namespace leasefs::metadata {
namespace {

// Lets failures and reports that arrive together share one epoch.
constexpr Duration kPlanningDelay = 2ms;
constexpr Duration kBacklogInterval = 50ms;
constexpr Duration kPassInterval = 500ms;
constexpr size_t kMaxStripesPerInterval = 50'000;
constexpr SizeLimit kFilesPerInterval{"planned_files_per_interval", 512};
// The copy of a small replica takes mostly round trips, so it costs less of this budget: one unit
// for each kBytesPerCopyCost, and at most kMaxCopyCost.
constexpr size_t kMaxCopiesPerServer = 4;
constexpr uint64_t kMaxCopyCost = 16;
constexpr uint64_t kBytesPerCopyCost = 256 * kKiB;
// Bounds the time of update_copying_files().
constexpr size_t kMaxCopyingFileCount = 1024;
// A copy that does not finish although its source and target are up stops counting after this time.
constexpr Duration kCopyAccountingTimeout = 10min;

constexpr Duration kFullDuration = 1s;  // Until heartbeats say the same.

struct CopyCost {
  size_t total = 0;
  size_t urgent = 0;
};

// Excludes copies without a running target or a source that is in sync and up. They may never
// finish, and would keep the budget from the stripes that can be repaired.
CopyCost compute_copy_cost(const DataServers& servers, const File& file) {
  CopyCost cost;
  for (const auto& [stripe, placement] : file.placement.stripes.get_explicit_stripes()) {
    const size_t syncing_count =
        std::ranges::count_if(placement.replicas, [&](const ReplicaPlacement& replica) {
          return replica.state == pb::REPLICA_SYNCING &&
                 servers.get_server(replica.server_id).is_up();
        });
    if (syncing_count == 0) continue;
    const uint32_t available_count = servers.count_available_replicas(file, placement);
    if (available_count < file.placement.scheme.data_shard_count) continue;
    const size_t stripe_cost =
        syncing_count *
        std::min(kMaxCopyCost, estimate_replica_bytes(file, stripe) / kBytesPerCopyCost + 1);
    cost.total += stripe_cost;
    if (available_count < file.get_replica_count()) cost.urgent += stripe_cost;
  }
  return cost;
}

}  // namespace

Repair::Repair(Term& term, DataServers& servers, const ReplicaTracker& tracker)
    : term_(term), servers_(servers), tracker_(tracker), planning_requested_(term.runtime) {
  servers.add_observer([this] { request_planning(); });
  term.add_observer([this](const Effects& effects) {
    for (const auto& change : effects.changed_stripes) schedule_file(change.file_id);
    for (const File& file : effects.deleted_files) hints_.erase(file.id);
    for (const FileId file_id : effects.migrated_file_ids) hints_.erase(file_id);
  });
  scope_.spawn(plan_scheduled_files());
  scope_.spawn(plan_backlog());
}

void Repair::schedule_file(FileId file_id) {
  scheduled_file_ids_.insert(file_id);
  planning_requested_.notify_all();
}

Status Repair::prepare_for_writing(const File& file) {
  if (!file.writer_ids.empty()) return {};
  RETURN_IF_ERROR(check_metadata_space(term_, Growth::kStripes));
  if (const Status* refusal = find_value(grant_refusals_, file.id)) return *refusal;
  const FilePlan plan = plan_file(file, {.is_written = true});
  for (const ServerId server_id : plan.draining_server_ids) {
    if (!term_.state.is_drained(server_id)) continue;
    const bool is_permanent =
        plan.blocked_server_ids.contains(server_id) && !servers_.is_any_server_expected_back();
    return make_error(is_permanent ? ErrorCode::kNoSpace : ErrorCode::kRetryLater,
                      "file {} has an empty stripe on the drained data server {}, and no other "
                      "server in a suitable failure domain is up and has room",
                      file.id, term_.state.get_server(server_id).name());
  }
  if (plan.pending_stripe) {
    return grant_refusals_[file.id] =
               make_error(ErrorCode::kRetryLater,
                          "the empty stripe {} of file {} has no replica that is in sync and up",
                          *plan.pending_stripe, file.id);
  }
  return {};
}

Status Repair::reject_server(const Layout& layout, const pb::LayoutError::Request& request) {
  const ServerId server_id = request.server_id();
  const bool is_full = request.is_full();
  const File& file = term_.state.files.at(layout.file_id);
  const RegisteredServer& server = servers_.get_server(server_id);
  FailureDetector& detector = servers_.get_failure_detector();
  if (!is_full) {
    using Verdict = UnreachabilityJudge::Verdict;
    const Verdict verdict = detector.get_unreachability_judge().record_report(layout, request);
    if (verdict == Verdict::kStay) return {};
    if (verdict == Verdict::kLeaveDomain) reject_domain(layout.client_id, server.domain_index);
  }
  if (server.is_up() && !(is_full && server.report.is_full())) {
    add_rejection(file.id, server_id, is_full ? kFullDuration : kAvoidanceDuration);
  }
  if (!plan_file(file, {.is_written = true}).blocked_server_ids.contains(server_id) || !is_full)
    return {};

  // A server that is merely avoided, as slow or recently unreachable, may have room.
  detector.forget_slow_servers();
  if (PlacementHints* hints = find_value(hints_, file.id)) {
    hints->slow_replicas.clear();
    // An earlier time would also end the rejection above, and with it the moves that have started.
    const LocalTime now = term_.runtime.get_time();
    std::erase_if(hints->rejected_until,
                  [&](const auto& entry) { return entry.second > now + kFullDuration; });
  }
  if (plan_file(file, {.is_written = true}).blocked_server_ids.contains(server_id) &&
      !servers_.is_any_server_expected_back()) {
    return make_error(ErrorCode::kNoSpace, "data server {} is full and no other server has room",
                      term_.state.get_server(server_id).name());
  }
  return {};
}

bool Repair::add_rejection(FileId file_id, ServerId server_id, Duration duration) {
  const auto [entry, is_new] = hints_[file_id].rejected_until.try_emplace(server_id);
  entry->second = std::max(entry->second, term_.runtime.get_time() + duration);
  return is_new;
}

void Repair::reject_domain(ClientId client_id, uint32_t domain_index) {
  std::vector<ServerId> server_ids;
  for (const RegisteredServer& server : servers_.get_servers()) {
    if (server.domain_index == domain_index) server_ids.push_back(server.id);
  }
  for (const LayoutId layout_id : term_.state.clients.at(client_id).layout_ids) {
    const Layout& layout = term_.state.layouts.at(layout_id);
    if (!layout.may_write) continue;
    for (const ServerId server_id : server_ids) {
      if (!add_rejection(layout.file_id, server_id, kAvoidanceDuration)) continue;
      schedule_file(layout.file_id);
      copy_counts_.reset();
    }
  }
}

// A repair takes another target. A drain or rebalance of the file is postponed, so that commits do
// not wait for one bad target after another. Each stall also extends the earlier rejections.
void Repair::reject_stalled_target(const File& file, ServerId server_id) {
  PlacementHints& hints = hints_[file.id];
  if (hints.stalled_server_ids.insert(server_id).second) {
    spdlog::warn("data server {} copies nothing of file {}; check that it reaches the other ones",
                 term_.state.get_server(server_id).name(), file.id);
  }
  // A rebalance move is cancelled, because another target would not improve the balance.
  std::erase_if(hints.moves, [&](const auto& entry) {
    const StripePlacement stripe = file.placement.stripes[entry.first];
    const ReplicaPlacement* replica = find_replica(stripe, server_id);
    return replica != nullptr && replica->state == pb::REPLICA_SYNCING;
  });
  hints.stall_expiry = term_.runtime.get_time() + kAvoidanceDuration;
  LocalTime& move_deadline = move_deadlines_[file.id];
  move_deadline = std::max(move_deadline, hints.stall_expiry);
  schedule_file(file.id);
}

// The copies then proceed as if the source were down: a restarted mirror needs no peer.
void Repair::skip_stalled_source(const File& file, ServerId server_id) {
  servers_.mark_unusable_source(server_id);
  if (PlacementHints* hints = find_value(hints_, file.id)) hints->stalled_server_ids.clear();
  schedule_file(file.id);
}

void Repair::move_slow_replica(FileId file_id, uint32_t stripe, ServerId server_id) {
  hints_[file_id].slow_replicas.emplace(stripe, server_id);
  schedule_file(file_id);
}

void Repair::process_report(const pb::ReplicaReport& report) {
  if (report.has_failed()) schedule_file(report.file_id());
  PlacementHints* hints = find_value(hints_, report.file_id());
  if (hints == nullptr || !hints->sized_change_count || report.stored_bytes() == 0) return;
  const File& file = term_.state.files.at(report.file_id());
  if (report.stripe() >= file.stripes.size() || report.is_incomplete() || report.has_failed() ||
      report.durable_version() < file.stripes[report.stripe()].version) {
    return;
  }
  uint64_t& bytes = hints->stored_bytes[report.stripe()];
  bytes = std::max(bytes, report.stored_bytes());
}

absl::btree_set<FileId> Repair::take_report_requests(ServerId server_id) {
  auto node = report_requests_.extract(server_id);
  return node ? std::move(node.mapped()) : absl::btree_set<FileId>();
}

void Repair::request_stored_sizes(const File& file, const absl::btree_set<ServerId>& server_ids) {
  if (server_ids.empty() || !file.writer_ids.empty()) return;
  PlacementHints& hints = hints_[file.id];
  if (std::exchange(hints.sized_change_count, file.change_count) == file.change_count) return;
  hints.stored_bytes.clear();
  for (const ServerId server_id : server_ids) report_requests_[server_id].insert(file.id);
}

void Repair::forget_rejections(ServerId server_id) {
  for (auto& [file_id, hints] : hints_) hints.rejected_until.erase(server_id);
}

void Repair::handle_drain_change() {
  blocked_passes_.clear();
  awaited_servers_.clear();
  drain_pass_ = {};
  request_planning();
}

bool Repair::admit_moves(const File& file) {
  if (file.writer_ids.empty()) return true;
  const LocalTime now = term_.runtime.get_time();
  const auto [entry, is_new] = move_deadlines_.try_emplace(file.id, now + term_.options.move_delay);
  if (!is_new) return now >= entry->second;
  // Earlier terms have waited for a writer from before a drain.
  for (const stored::Server& server : term_.state.servers) {
    if (server.is_draining() && *file.writer_ids.begin() < server.drain_start_next_id() &&
        file.placement.stripes.has_server(server.server_id())) {
      const Duration drain_age(term_.runtime.get_wall_time_ns() - server.drain_start_ns());
      entry->second = std::min(entry->second, now + term_.options.move_delay - drain_age);
    }
  }
  return now >= entry->second;
}

void Repair::start_moves(const File& file, std::map<uint32_t, PlacementHints::Move> moves) {
  PlacementHints& hints = hints_[file.id];
  // The rebalancer decides when to retry a stalled target.
  for (const auto& [stripe, move] : moves) hints.stalled_server_ids.erase(move.target_id);
  hints.moves = std::move(moves);
  plan_background_file(file);
}

void Repair::CopyLoad::add_file(size_t file_cost) {
  cost += file_cost;
  file_count += file_cost > 0 ? 1 : 0;
}

bool Repair::CopyLoad::has_room(const DataServers& servers) const {
  return cost < kMaxCopiesPerServer * kMaxCopyCost * servers.get_servers().size() &&
         file_count < kMaxCopyingFileCount;
}

std::optional<ServerId> Repair::find_awaited_server(ServerId server_id) const {
  const AwaitedServer* awaited = find_value(awaited_servers_, server_id);
  if (awaited == nullptr || awaited->pass_number + 1 < drain_pass_.number) return std::nullopt;
  return awaited->server_id;
}

bool Repair::is_move_blocked(ServerId server_id) const {
  const uint64_t* pass_number = find_value(blocked_passes_, server_id);
  return pass_number != nullptr && *pass_number + 1 >= drain_pass_.number;
}

FilePlanner Repair::make_planner(const File& file, FilePlanner::Options options) {
  static const PlacementHints kNoHints;
  options.get_total_copy_counts = [this]() -> CopyCounts& { return get_copy_counts(); };
  const PlacementHints* hints = find_value(hints_, file.id);
  return {term_, servers_, tracker_, file, hints != nullptr ? *hints : kNoHints, options};
}

bool Repair::should_postpone_repairs(const File& file) {
  if (!file.placement.scheme.is_erasure_coded() || file.writer_ids.empty()) return false;
  const LocalTime now = term_.runtime.get_time();
  return now <
         repair_deadlines_.try_emplace(file.id, now + term_.options.repair_delay).first->second;
}

FilePlan Repair::plan_file(const File& file, FilePlanner::Options options) {
  options.postpones_repairs = should_postpone_repairs(file);
  std::optional<FilePlan> plan = make_planner(file, options).plan_file();
  if (!plan || (is_file_regular(file) && plan->placement == file.placement))
    repair_deadlines_.erase(file.id);
  if (plan && plan->placement != file.placement) {
    stored::Record record;
    stored::SetPlacement& change = *record.add_mutations()->mutable_set_placement();
    change.set_file_id(file.id);
    *change.mutable_placement() = term_.state.encode_stored_placement(plan->placement);
    if (!plan->fenced_stripes.empty()) term_.add_epoch_fence(record, file, plan->fenced_stripes);
    term_.metrics.placement_changes.Increment();
    term_.write_record(std::move(record));
    term_.runtime.reach_fault_point("placement_changed");
  }
  remove_finished_moves(file);
  if (!plan) return {};
  request_stored_sizes(file, plan->oversized_server_ids);
  for (const SpaceLedger::Move& move : plan->moves) term_.space_ledger.add_move(file.id, move);
  recall_server_ids_.merge(plan->recall_server_ids);
  for (const auto& [server_id, awaited_id] : plan->awaited_server_ids) {
    awaited_servers_[server_id] = {awaited_id, drain_pass_.number};
  }
  // A stalled target is better than none: the cause may be one source, and no commit waits.
  PlacementHints* hints = find_value(hints_, file.id);
  if (!options.is_written && !plan->blocked_server_ids.empty() && hints != nullptr &&
      !hints->stalled_server_ids.empty()) {
    hints->stalled_server_ids.clear();
    return plan_file(file, options);
  }
  for (ServerId server_id : plan->blocked_server_ids)
    blocked_passes_[server_id] = drain_pass_.number;
  plan->placement = {};
  return std::move(*plan);
}

void Repair::plan_background_file(const File& file) {
  const CopyCost previous = compute_copy_cost(servers_, file);
  const PlacementHints* hints = find_value(hints_, file.id);
  const bool has_space = has_drain_space_ || (hints != nullptr && !hints->moves.empty());
  plan_file(file, {.is_written = !file.writer_ids.empty(),
                   .may_start_moves = has_space && can_start_copy() && admit_moves(file)});
  const CopyCost cost = compute_copy_cost(servers_, file);
  if (cost.total <= previous.total) return;
  all_copies_.add_file(cost.total - previous.total);
  urgent_copies_.add_file(cost.urgent - std::min(cost.urgent, previous.urgent));
  copying_files_[file.id] = term_.runtime.get_time();
}

void Repair::remove_finished_moves(const File& file) {
  PlacementHints* hints = find_value(hints_, file.id);
  if (hints == nullptr) return;
  std::erase_if(hints->moves, [&](const auto& entry) {
    return file.placement.stripes[entry.first].replicas.size() <= file.get_replica_count();
  });
  // After a plan, a stripe without a further replica has no target for its slow one.
  absl::erase_if(hints->slow_replicas, [&](const auto& entry) {
    const StripePlacement stripe = file.placement.stripes[entry.first];
    const ReplicaPlacement* replica = find_replica(stripe, entry.second);
    return replica == nullptr ||
           (replica->is_writable() && stripe.replicas.size() <= file.get_replica_count());
  });
  if (count_syncing_replicas(file) > 0 || hints->sized_change_count != file.change_count) {
    hints->sized_change_count.reset();
    hints->stored_bytes.clear();
  }
  if (hints->moves.empty() && hints->rejected_until.empty() && hints->stalled_server_ids.empty() &&
      hints->slow_replicas.empty() && !hints->sized_change_count) {
    hints_.erase(file.id);
  }
}

void Repair::request_planning() {
  copy_counts_.reset();
  grant_refusals_.clear();
  are_written_files_scheduled_ = true;
  planning_requested_.notify_all();
}

CopyCounts& Repair::get_copy_counts() {
  if (copy_counts_) return *copy_counts_;
  CopyCounts& counts = copy_counts_.emplace();
  size_t stripe_count = 0;
  for (FileId file_id : term_.state.written_file_ids) {
    const File& file = term_.state.files.at(file_id);
    // Bounds the time without a suspension. With more stripes, every server is a source anyway.
    stripe_count += file.stripes.size();
    if (stripe_count > kMaxStripesPerInterval) break;
    make_planner(file, {.is_written = true}).count_copies(counts);
  }
  return counts;
}

Task<> Repair::plan_scheduled_files() {
  while (true) {
    while (scheduled_file_ids_.empty() && !are_written_files_scheduled_) {
      co_await planning_requested_.wait();
    }
    co_await sleep_for(term_.runtime, kPlanningDelay);
    if (std::exchange(are_written_files_scheduled_, false)) {
      const auto& file_ids = term_.state.written_file_ids;
      scheduled_file_ids_.insert(file_ids.begin(), file_ids.end());
      // A server that has returned may end these copies early.
      for (const auto& entry : copying_files_) scheduled_file_ids_.insert(entry.first);
    }
    ScanPacer pacer(term_.runtime);
    for (FileId file_id : std::exchange(scheduled_file_ids_, {})) {
      const File* file = term_.state.find_file(file_id);
      if (file == nullptr) continue;
      plan_file(*file, {.is_written = !file->writer_ids.empty()});
      if (pacer.count_moved_file(*file)) co_await pacer.pause_scan();
    }
  }
}

Task<> Repair::plan_backlog() {
  while (true) {
    co_await sleep_for(term_.runtime, kBacklogInterval);
    copy_counts_.reset();
    grant_refusals_.clear();
    update_copying_files();
    remove_expired_rejections();
    absl::erase_if(recall_server_ids_,
                   [this](ServerId id) { return !servers_.get_server(id).is_up(); });
    for (auto* deadlines : {&move_deadlines_, &repair_deadlines_}) {
      std::erase_if(*deadlines, [this](const auto& entry) {
        return !term_.state.written_file_ids.contains(entry.first);
      });
    }

    const ReplicaIndex& index = term_.state.replicas;
    has_drain_space_ = check_drain_space(term_, servers_).has_value();
    std::vector<const FileIdSet*> repaired_sets{&index.get_irregular_file_ids()};
    std::vector<const FileIdSet*> drained_sets;
    const bool starts_drain_pass = is_pass_due(drain_pass_);
    if (starts_drain_pass) drained_written_ids_ = {};
    for (const RegisteredServer& server : servers_.get_servers()) {
      const ServerReplicas& replicas = index.get_replicas(server.id);
      const bool is_due = is_repair_due(term_, server);
      if (is_due || replicas.colocated_stripe_count > 0)
        repaired_sets.push_back(&replicas.file_ids);
      if (term_.state.get_server(server.id).is_draining() && (is_due || has_drain_space_)) {
        drained_sets.push_back(&replicas.file_ids);
        if (!starts_drain_pass || term_.state.get_server(server.id).is_removed()) continue;
        for (const FileId file_id : term_.state.list_written_files(server.id)) {
          drained_written_ids_.set_membership(file_id, true);
        }
      }
    }
    co_await advance_pass(repair_pass_, repaired_sets);
    if (!drained_sets.empty()) drained_sets.push_back(&drained_written_ids_);
    co_await advance_pass(drain_pass_, drained_sets);
  }
}

bool Repair::has_room(const BacklogPass& pass) const {
  return (&pass == &repair_pass_ ? urgent_copies_ : all_copies_).has_room(servers_);
}

bool Repair::is_pass_due(const BacklogPass& pass) const {
  return pass.last_file_id == 0 && term_.runtime.get_time() >= pass.next_start_time &&
         has_room(pass);
}

Task<> Repair::advance_pass(BacklogPass& pass, std::span<const FileIdSet* const> file_id_sets) {
  if (pass.last_file_id == 0) {
    if (!is_pass_due(pass)) co_return;
    pass.next_start_time = term_.runtime.get_time() + kPassInterval;
    ++pass.number;
  }
  ScanPacer pacer(term_.runtime);
  size_t stripe_count = 0;
  for (size_t file_count = term_.runtime.get_size_limit(kFilesPerInterval);
       file_count > 0 && has_room(pass) && stripe_count < kMaxStripesPerInterval; --file_count) {
    FileId next_id = 0;
    for (const FileIdSet* file_ids : file_id_sets) {
      const FileId file_id = file_ids->find_next(pass.last_file_id);
      if (file_id != 0 && (next_id == 0 || file_id < next_id)) next_id = file_id;
    }
    pass.last_file_id = next_id;
    if (next_id == 0) co_return;
    const File* file = term_.state.find_file(next_id);
    if (file == nullptr) continue;
    stripe_count += count_planned_stripes(*file);
    plan_background_file(*file);
    if (pacer.count_moved_file(*file)) co_await pacer.pause_scan();
  }
}

void Repair::update_copying_files() {
  const LocalTime now = term_.runtime.get_time();
  all_copies_ = urgent_copies_ = {};
  std::erase_if(copying_files_, [&](const auto& entry) {
    const File* file = term_.state.find_file(entry.first);
    if (file == nullptr || now - entry.second >= kCopyAccountingTimeout) return true;
    const CopyCost cost = compute_copy_cost(servers_, *file);
    all_copies_.add_file(cost.total);
    urgent_copies_.add_file(cost.urgent);
    // A copy whose target or source is down counts again once that server is up.
    return count_syncing_replicas(*file) == 0;
  });
}

void Repair::remove_expired_rejections() {
  const LocalTime now = term_.runtime.get_time();
  const auto has_expired = [now](const auto& entry) { return entry.second <= now; };
  for (auto& [file_id, hints] : hints_) {
    if (std::erase_if(hints.rejected_until, has_expired) > 0) schedule_file(file_id);
    if (!hints.stalled_server_ids.empty() && hints.stall_expiry <= now) {
      hints.stalled_server_ids.clear();
      schedule_file(file_id);
    }
  }
}

}  // namespace leasefs::metadata
