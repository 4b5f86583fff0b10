#include "metadata/placement/merge_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

namespace leasefs::metadata {
namespace {

// Below the timeout of CopyStallDetector, which would retire the targets of the merge.
constexpr Duration kMergeStallTimeout = 5s;
// Doubles with each rollback of a file's merges from one source.
constexpr Duration kMinMergeRetryDelay = 20s;
constexpr Duration kMaxMergeRetryDelay = 1min;

}  // namespace

MergeMonitor::MergeMonitor(Term& term, const DataServers& servers, ReplicaTracker& tracker)
    : term_(term), servers_(servers), tracker_(tracker) {
  const LocalTime now = term.runtime.get_time();
  for (const auto& [key, message] : term.state.replica_merges) {
    Merge& merge = merges_[key];
    merge.source_ids.insert(message.source_ids().begin(), message.source_ids().end());
    for (const stored::ReplicaMerge::Target& target : message.targets()) {
      merge.targets[target.server_id()] = {target.incarnation(), now};
    }
    merge.next_check_time = now + kMergeStallTimeout;
  }
}

bool MergeMonitor::is_merge_postponed(FileId file_id, ServerId source_id) const {
  const Backoff* backoff = find_value(backoffs_, std::pair(file_id, source_id));
  return backoff != nullptr && term_.runtime.get_time() < backoff->end_time;
}

void MergeMonitor::start_merges(const File& file, const Placement& placement) {
  const Placement& previous = file.placement;
  stored::Record record;
  stored::SetPlacement& change = *record.add_mutations()->mutable_set_placement();
  change.set_file_id(file.id);
  *change.mutable_placement() = term_.state.encode_stored_placement(placement);
  term_.add_epoch_fence(record, file);
  for (const auto& [index, stripe] : placement.stripes.get_explicit_stripes()) {
    if (stripe.changed_epoch <= previous.epoch) continue;
    const StripePlacement previous_stripe = previous.stripes[index];
    Merge& merge = merges_[{file.id, index}];
    for (const auto& [id, state, shard_index] : stripe.replicas) {
      if (state == pb::REPLICA_IN_SYNC) {
        merge.source_ids.insert(id);
        merge.targets.erase(id);
      } else if (find_replica(previous_stripe, id)->state == pb::REPLICA_IN_SYNC &&
                 !merge.source_ids.contains(id)) {
        merge.targets[id] = {term_.state.get_server(id).incarnation(), term_.runtime.get_time()};
      }
    }
    add_merge_change(record, file.id, index, merge);
  }
  term_.write_record(std::move(record));
}

void MergeMonitor::roll_back_stalled_merges(RollbackCallback on_rollback) {
  std::erase_if(backoffs_, [this](const auto& entry) {
    return !term_.state.written_file_ids.contains(entry.first.first);
  });
  stored::Record record;
  absl::btree_set<FileId> rolled_back_ids;
  const LocalTime now = term_.runtime.get_time();
  for (auto& [key, merge] : merges_) {
    const auto [file_id, index] = key;
    const File* file = term_.state.find_file(file_id);
    const StripePlacement stripe =
        file != nullptr ? file->placement.stripes[index] : StripePlacement();
    const bool is_check_due = now >= merge.next_check_time;
    const bool is_finished = is_check_due && has_finished(stripe, merge);
    if (is_finished) merge.targets.clear();
    if (update_targets(stripe, merge) || is_finished) {
      add_merge_change(record, file_id, index, merge);
    }
    if (!is_check_due || merge.targets.empty()) continue;
    const std::vector<ServerId> target_ids = select_rollback_targets(*file, index, merge);
    const auto is_complete = [&](ServerId id) {
      return tracker_.is_awaiting_merge(key.first, key.second, id);
    };
    if (!has_stalled(merge, target_ids) || std::ranges::all_of(target_ids, is_complete)) continue;
    Rollback rollback{.file_id = file_id, .stripe = index, .source_ids = merge.source_ids};
    for (const auto& [id, state, shard_index] : stripe.replicas) {
      if (std::ranges::count(target_ids, id) > 0) {
        add_state_change(record, file_id, index, id, pb::REPLICA_IN_SYNC);
        if (is_interrupted(merge, id)) rollback.interrupted_ids.push_back(id);
      } else if (state == pb::REPLICA_IN_SYNC) {
        add_state_change(record, file_id, index, id, pb::REPLICA_SYNCING);
        postpone_merges(file_id, id);
      }
    }
    on_rollback(rollback);
    rolled_back_ids.insert(file_id);
    merge.next_check_time = now + kMergeStallTimeout;
  }
  // The new epoch identifies the reports from before the rollback.
  for (const FileId file_id : rolled_back_ids) {
    record.add_mutations()->set_advance_epoch(file_id);
    term_.add_epoch_fence(record, term_.state.files.at(file_id));
  }
  std::erase_if(merges_, [](const auto& entry) { return entry.second.targets.empty(); });
  if (!record.mutations().empty()) term_.write_record(std::move(record));
}

void MergeMonitor::add_merge_change(stored::Record& record, FileId file_id, uint32_t stripe,
                                    const Merge& merge) {
  stored::ReplicaMerge& message = *record.add_mutations()->mutable_set_replica_merge();
  message.set_file_id(file_id);
  message.set_stripe(stripe);
  message.mutable_source_ids()->Add(merge.source_ids.begin(), merge.source_ids.end());
  for (const auto& [server_id, target] : merge.targets) {
    stored::ReplicaMerge::Target& stored_target = *message.add_targets();
    stored_target.set_server_id(server_id);
    stored_target.set_incarnation(target.incarnation);
  }
}

bool MergeMonitor::has_finished(const StripePlacement& stripe, const Merge& merge) {
  return std::ranges::any_of(stripe.replicas, [&](const ReplicaPlacement& replica) {
    return replica.state == pb::REPLICA_IN_SYNC && !merge.source_ids.contains(replica.server_id);
  });
}

bool MergeMonitor::update_targets(const StripePlacement& stripe, Merge& merge) const {
  bool has_changed = std::erase_if(merge.targets, [&](const auto& entry) {
                       return find_replica(stripe, entry.first) == nullptr;
                     }) > 0;
  for (auto& [id, target] : merge.targets) {
    const bool is_writable = find_replica(stripe, id)->is_writable();
    if (!is_writable) has_changed |= std::exchange(target.incarnation, 0) != 0;
    // A copy may be queued behind others of its server.
    const RegisteredServer& server = servers_.get_server(id);
    target.progress_time = is_writable && server.is_up()
                               ? std::max(target.progress_time, server.last_copy_time)
                               : term_.runtime.get_time();
  }
  return has_changed;
}

bool MergeMonitor::is_interrupted(const Merge& merge, ServerId id) const {
  return merge.targets.at(id).incarnation != term_.state.get_server(id).incarnation();
}

std::vector<ServerId> MergeMonitor::select_rollback_targets(const File& file, uint32_t index,
                                                            const Merge& merge) const {
  std::vector<ServerId> target_ids;
  for (const ServerId id : std::views::keys(merge.targets)) {
    if (!is_interrupted(merge, id)) target_ids.push_back(id);
  }
  const auto is_up = [this](ServerId id) { return servers_.get_server(id).is_up(); };
  if (std::ranges::any_of(target_ids, is_up)) return target_ids;
  const StripePlacement stripe = file.placement.stripes[index];
  for (const ServerId id : std::views::keys(merge.targets)) {
    const bool is_emptied =
        servers_.get_server(id).has_empty_disk && has_restarted_under_writer(term_.state, file, id);
    if (!is_up(id) || is_emptied || find_replica(stripe, id)->state != pb::REPLICA_SYNCING) {
      continue;
    }
    const ReplicaProgress& progress = tracker_.get_progress(file.id, index, id);
    if (!progress.has_failed && progress.durable_version >= file.stripes[index].version) {
      target_ids.push_back(id);
    }
  }
  return target_ids;
}

bool MergeMonitor::has_stalled(const Merge& merge, std::span<const ServerId> target_ids) const {
  return std::ranges::any_of(target_ids, [&](ServerId id) {
    return term_.runtime.get_time() - merge.targets.at(id).progress_time >= kMergeStallTimeout;
  });
}

void MergeMonitor::postpone_merges(FileId file_id, ServerId source_id) {
  if (is_merge_postponed(file_id, source_id)) return;
  Backoff& backoff = backoffs_[{file_id, source_id}];
  backoff.delay = std::clamp(2 * backoff.delay, kMinMergeRetryDelay, kMaxMergeRetryDelay);
  backoff.end_time = term_.runtime.get_time() + backoff.delay;
  spdlog::warn("the mirrors of file {} cannot copy from {}, which has returned", file_id,
               term_.state.get_server(source_id).name());
}

}  // namespace leasefs::metadata
