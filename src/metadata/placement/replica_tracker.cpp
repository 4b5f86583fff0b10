#include "metadata/placement/replica_tracker.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/placement/file_scan.h"
#include "metadata/placement/merge_monitor.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kTrimInterval = 250ms;

bool is_fully_replicated(const File& file) {
  return count_syncing_replicas(file) == 0 &&
         std::ranges::all_of(file.stripes.get_entries(),
                             [](const auto& entry) { return entry.value.records.empty(); });
}

bool has_restarted_server(const State& state, const File& file, const StripePlacement& stripe) {
  return std::ranges::any_of(stripe.replicas, [&](const ReplicaPlacement& replica) {
    return has_restarted_under_writer(state, file, replica.server_id);
  });
}

// Mirrors acknowledge each batch as a full set, so only a restart can make a copy miss one. A shard
// may have been retired without a replacement, and then be a source that lacks later batches.
bool may_copy_miss_batches(const State& state, const File& file, const StripePlacement& stripe) {
  return file.placement.scheme.is_erasure_coded() ? !file.writer_ids.empty()
                                                  : has_restarted_server(state, file, stripe);
}

// Leaves `source_id` as the only complete source in `epoch`. The replicas that were in sync come
// first, so that they need no other source if it fails.
void restart_copies(StripePlacement& stripe, ServerId source_id, uint64_t epoch) {
  std::ranges::sort(stripe.replicas, {}, [](const ReplicaPlacement& replica) {
    return std::pair(replica.state, replica.server_id);
  });
  for (ReplicaPlacement& replica : stripe.replicas) {
    if (!replica.is_writable()) continue;
    replica.state = replica.server_id == source_id ? pb::REPLICA_IN_SYNC : pb::REPLICA_SYNCING;
  }
  stripe.changed_epoch = epoch;
}

}  // namespace

bool has_restarted_under_writer(const State& state, const File& file, ServerId server_id) {
  return !file.writer_ids.empty() &&
         state.get_server(server_id).incarnation() > *file.writer_ids.begin();
}

const ReplicaPlacement* find_replica(const StripePlacement& stripe, ServerId server_id) {
  const auto* replica = std::ranges::find(stripe.replicas, server_id, &ReplicaPlacement::server_id);
  return replica == stripe.replicas.end() ? nullptr : replica;
}

void add_state_change(stored::Record& record, FileId file_id, uint32_t stripe, ServerId server_id,
                      pb::ReplicaState state) {
  stored::SetReplicaState& change = *record.add_mutations()->mutable_set_replica_state();
  change.set_file_id(file_id);
  change.set_stripe(stripe);
  change.set_server_id(server_id);
  change.set_state(state);
}

size_t count_syncing_replicas(const StripePlacement& stripe) {
  return std::ranges::count(stripe.replicas, pb::REPLICA_SYNCING, &ReplicaPlacement::state);
}

size_t count_syncing_replicas(const File& file) {
  size_t count = 0;
  for (const auto& entry : file.placement.stripes.get_explicit_stripes()) {
    count += count_syncing_replicas(entry.value);
  }
  return count;
}

ReplicaTracker::ReplicaTracker(Term& term, const DataServers& servers)
    : term_(term), servers_(servers) {
  const State& state = term.state;
  state.file_ids_with_records.visit_ids([&](FileId file_id) { files_.try_emplace(file_id); });
  state.replicas.get_irregular_file_ids().visit_ids([&](FileId file_id) {
    const File& file = state.files.at(file_id);
    if (!is_fully_replicated(file)) files_.try_emplace(file_id);
    // The outages of earlier terms are unknown.
    for (const auto& [index, stripe] : file.placement.stripes.get_explicit_stripes()) {
      if (is_stripe_regular(file, stripe) || !may_copy_miss_batches(state, file, stripe) ||
          (stripe.changed_epoch == 1 && !has_restarted_server(state, file, stripe))) {
        continue;
      }
      StripeRecovery& recovery = recoveries_[file_id][index];
      recovery.last_writer_id = *file.writer_ids.rbegin();
      for (const ReplicaPlacement& replica : stripe.replicas) {
        if (replica.state != pb::REPLICA_IN_SYNC) {
          recovery.unmerged_server_ids.insert(replica.server_id);
        }
      }
    }
  });
  term.add_observer([this](const Effects& effects) { handle_effects(effects); });
  scope_.spawn(trim_records());
}

void ReplicaTracker::process_reports(
    ServerId server_id, const google::protobuf::RepeatedPtrField<pb::ReplicaReport>& reports) {
  stored::Record record;
  absl::flat_hash_set<std::pair<FileId, uint32_t>> changed_keys;
  const auto write_changes = [&] {
    if (std::exchange(changed_keys, {}).empty()) return;
    term_.write_record(std::exchange(record, {}));
    term_.runtime.reach_fault_point("replica_state_changed");
  };
  for (const pb::ReplicaReport& report : reports) {
    const std::pair key(report.file_id(), report.stripe());
    // A second report of a replica must see the effect of the first.
    if (changed_keys.contains(key)) write_changes();
    if (const auto state = process_report(server_id, report)) {
      add_state_change(record, report.file_id(), report.stripe(), server_id, *state);
      changed_keys.insert(key);
      if (*state == pb::REPLICA_IN_SYNC) {
        mark_unmerged_replicas(term_.state.files.at(report.file_id()), report.stripe(), record);
      }
    }
  }
  write_changes();
}

std::optional<pb::ReplicaState> ReplicaTracker::process_report(ServerId server_id,
                                                               const pb::ReplicaReport& report) {
  const File* file = term_.state.find_file(report.file_id());
  if (file == nullptr || report.stripe() >= file->stripes.size()) return std::nullopt;
  const StripePlacement& stripe = file->placement.stripes[report.stripe()];
  const ReplicaPlacement* replica = find_replica(stripe, server_id);
  if (replica == nullptr || !replica->is_writable() ||
      replica->shard_index != report.shard_index()) {
    return std::nullopt;
  }
  if (report.durable_version() > file->stripes[report.stripe()].version)
    adopt_version(report, server_id);
  const bool is_complete = !report.is_incomplete() && !report.has_failed();
  if (is_complete && !files_.contains(file->id)) return std::nullopt;

  ReplicaProgress& progress = get_progress(file->id, report.stripe(), server_id);
  progressed_file_ids_.insert(file->id);
  if (report.report_number() < progress.report_number) return std::nullopt;
  progress.report_number = report.report_number();
  progress.durable_version = report.durable_version();
  progress.has_failed = report.has_failed();
  const bool was_complete = std::exchange(progress.complete_epoch, 0) != 0;
  if (replica->state == pb::REPLICA_IN_SYNC) {
    // A target of a merge is incomplete until it learns of the rollback, and then reports again.
    const bool is_outdated =
        !report.has_failed() &&
        report.epoch() < get_recovery(file->id, report.stripe()).rollback_epoch;
    if (!is_complete && !is_outdated) return pb::REPLICA_SYNCING;
  } else if (is_complete && report.epoch() >= stripe.changed_epoch && progress.sync_version &&
             report.durable_version() >= *progress.sync_version) {
    if (!was_complete) completing_file_ids_.insert(file->id);
    if (!file->placement.scheme.is_erasure_coded() &&
        may_have_missed_batches(*file, report.stripe()) &&
        get_recovery(file->id, report.stripe()).unmerged_server_ids.contains(server_id)) {
      progress.complete_epoch = report.epoch();
      return std::nullopt;
    }
    record_sync(*file, report.stripe(), server_id);
    return pb::REPLICA_IN_SYNC;
  }
  return std::nullopt;
}

ReplicaProgress& ReplicaTracker::get_progress(FileId file_id, uint32_t stripe, ServerId server_id) {
  ReplicaProgress& progress = files_[file_id][{stripe, server_id}];
  const uint64_t incarnation = term_.state.get_server(server_id).incarnation();
  if (progress.incarnation != incarnation) {
    progress = {.incarnation = incarnation};
    if (incarnation >= first_incarnation_) progress.sync_start_time = term_.runtime.get_time();
  }
  return progress;
}

bool ReplicaTracker::has_failed(FileId file_id, uint32_t stripe, ServerId server_id) const {
  const FileProgress* file = find_value(files_, file_id);
  if (file == nullptr) return false;
  const ReplicaProgress* progress = find_value(*file, std::pair(stripe, server_id));
  return progress != nullptr && progress->has_failed &&
         progress->incarnation == term_.state.get_server(server_id).incarnation();
}

bool ReplicaTracker::is_awaiting_merge(FileId file_id, uint32_t stripe, ServerId server_id) const {
  const FileProgress* file = find_value(files_, file_id);
  if (file == nullptr) return false;
  const ReplicaProgress* progress = find_value(*file, std::pair(stripe, server_id));
  return progress != nullptr && progress->complete_epoch != 0;
}

const ReplicaTracker::StripeRecovery& ReplicaTracker::get_recovery(FileId file_id,
                                                                   uint32_t stripe) const {
  static const StripeRecovery kNoRecovery;
  const auto* stripes = find_value(recoveries_, file_id);
  const StripeRecovery* recovery = stripes != nullptr ? find_value(*stripes, stripe) : nullptr;
  return recovery != nullptr ? *recovery : kNoRecovery;
}

bool ReplicaTracker::may_have_missed_batches(const File& file, uint32_t stripe) const {
  const StripeRecovery& recovery = get_recovery(file.id, stripe);
  if (file.writer_ids.empty() || *file.writer_ids.begin() > recovery.last_writer_id) return false;
  return std::ranges::any_of(file.placement.stripes[stripe].replicas,
                             [&](const ReplicaPlacement& replica) {
                               return recovery.unmerged_server_ids.contains(replica.server_id);
                             });
}

bool ReplicaTracker::is_refilled(FileId file_id, uint32_t stripe, ServerId server_id) const {
  return term_.state.get_server(server_id).incarnation() < first_incarnation_ ||
         has_synced(file_id, stripe, server_id);
}

bool ReplicaTracker::has_synced(FileId file_id, uint32_t stripe, ServerId server_id) const {
  return get_recovery(file_id, stripe)
      .synced_incarnations.contains(term_.state.get_server(server_id).incarnation());
}

bool ReplicaTracker::is_available(const ReplicaPlacement& replica) const {
  return replica.state == pb::REPLICA_IN_SYNC && servers_.get_server(replica.server_id).is_up();
}

void ReplicaTracker::record_sync(const File& file, uint32_t stripe, ServerId server_id) {
  const State& state = term_.state;
  const StripePlacement placement = file.placement.stripes[stripe];
  if (!may_copy_miss_batches(state, file, placement)) return;
  const RedundancyScheme scheme = file.placement.scheme;
  const auto has_all_batches = [&](const ReplicaPlacement& peer) {
    if (!is_available(peer)) return false;
    if (!state.get_server(peer.server_id).may_lack_batches()) return true;
    return !scheme.is_erasure_coded() &&
           (!has_restarted_under_writer(state, file, peer.server_id) ||
            has_synced(file.id, stripe, peer.server_id));
  };
  const bool has_source = has_enough_sources(scheme, placement.replicas, has_all_batches);
  // A copy round skips the peers that are down at its start, even if they are up at its report.
  const LocalTime start_time = get_progress(file.id, stripe, server_id).sync_start_time;
  const auto may_be_skipped = [&](const ReplicaPlacement& peer) {
    const RegisteredServer& source = servers_.get_server(peer.server_id);
    return std::max(source.health_change_time, source.unusable_source_until) > start_time;
  };
  const bool has_copied_from_source = has_enough_sources(
      scheme, placement.replicas,
      [&](const ReplicaPlacement& peer) { return has_all_batches(peer) && !may_be_skipped(peer); });
  const stored::Server& server = state.get_server(server_id);
  // An ordinary restart needs no entry, which would cost one for each stripe of a wide file.
  if (has_restarted_under_writer(state, file, server_id) &&
      (server.boot_id() == server.first_boot_id() || !has_copied_from_source ||
       may_have_missed_batches(file, stripe))) {
    recoveries_[file.id][stripe].synced_incarnations.insert(server.incarnation());
  }
  if (has_copied_from_source) return;
  StripeRecovery& recovery = recoveries_[file.id][stripe];
  recovery.last_writer_id = *file.writer_ids.rbegin();
  for (const ReplicaPlacement& peer : placement.replicas) {
    // The copy of a shard lists every peer that is up, in any state.
    const bool is_listed = scheme.is_erasure_coded() ? servers_.get_server(peer.server_id).is_up()
                                                     : is_available(peer);
    if (peer.server_id != server_id && (is_listed ? may_be_skipped(peer) : !has_source)) {
      recovery.unmerged_server_ids.insert(peer.server_id);
    }
  }
}

void ReplicaTracker::mark_unmerged_replicas(const File& file, uint32_t stripe,
                                            stored::Record& record) const {
  if (file.placement.scheme.is_erasure_coded() || !may_have_missed_batches(file, stripe)) return;
  for (const auto& [id, state, shard_index] : file.placement.stripes[stripe].replicas) {
    if (state == pb::REPLICA_IN_SYNC &&
        get_recovery(file.id, stripe).unmerged_server_ids.contains(id)) {
      add_state_change(record, file.id, stripe, id, pb::REPLICA_SYNCING);
    }
  }
}

void ReplicaTracker::resync_shards(const File& file) {
  for (auto& [index, recovery] : recoveries_.at(file.id)) {
    const StripePlacement stripe = file.placement.stripes[index];
    if (may_have_missed_batches(file, index)) {
      // A running copy may skip an unmerged shard too, and would start this again.
      const auto is_awaited = [&](const ReplicaPlacement& replica) {
        return servers_.get_server(replica.server_id).is_up()
                   ? replica.state == pb::REPLICA_SYNCING
                   : recovery.unmerged_server_ids.contains(replica.server_id);
      };
      if (std::ranges::any_of(stripe.replicas, is_awaited)) continue;
      for (const ReplicaPlacement& replica : stripe.replicas) {
        if (replica.is_in_sync()) request_resync_(replica.server_id, file.id);
      }
    }
    recovery.unmerged_server_ids.clear();
  }
}

std::optional<Placement> ReplicaTracker::plan_merges(const File& file,
                                                     const MergeMonitor& merge_monitor) {
  auto* recoveries = find_value(recoveries_, file.id);
  if (recoveries == nullptr) return std::nullopt;
  std::optional<Placement> placement;
  const uint64_t epoch = file.placement.epoch + 1;
  for (auto& [index, recovery] : *recoveries) {
    if (!may_have_missed_batches(file, index)) {
      recovery.unmerged_server_ids.clear();
      continue;
    }
    StripePlacement stripe = file.placement.stripes[index];
    ServerId source_id = 0;
    for (const auto& [id, state, shard_index] : stripe.replicas) {
      if (!recovery.unmerged_server_ids.contains(id)) continue;
      const RegisteredServer& server = servers_.get_server(id);
      if (state == pb::REPLICA_SYNCING && server.is_up() &&
          !merge_monitor.is_merge_postponed(file.id, id) &&
          get_progress(file.id, index, id).complete_epoch >= stripe.changed_epoch) {
        source_id = id;
      } else if (state == pb::REPLICA_RETIRED && server.is_up() && server.has_empty_disk &&
                 !has_synced(file.id, index, id) &&
                 has_restarted_under_writer(term_.state, file, id)) {
        recovery.unmerged_server_ids.erase(id);
      }
    }
    if (recovery.unmerged_server_ids.erase(source_id) > 0) {
      // A last replica in sync may have restarted after the copy of the source ended without it.
      for (const auto& [id, state, shard_index] : stripe.replicas) {
        if (state == pb::REPLICA_IN_SYNC && term_.state.get_server(id).may_lack_batches() &&
            has_restarted_under_writer(term_.state, file, id) && !has_synced(file.id, index, id)) {
          recovery.unmerged_server_ids.insert(id);
        }
      }
      record_sync(file, index, source_id);
      // Otherwise the first copy from it would mark the other targets as unmerged again.
      recovery.synced_incarnations.insert(term_.state.get_server(source_id).incarnation());
      restart_copies(stripe, source_id, epoch);
    }
    if (stripe == file.placement.stripes[index]) continue;
    if (!placement) placement = file.placement;
    placement->stripes.set_stripe(index, stripe);
  }
  if (placement) placement->epoch = epoch;
  return placement;
}

void ReplicaTracker::handle_effects(const Effects& effects) {
  for (const FileId file_id : effects.migrated_file_ids) {
    files_.erase(file_id);
    recoveries_.erase(file_id);
  }
  for (FileId file_id : effects.files_with_new_records) {
    if (files_.try_emplace(file_id).second) progressed_file_ids_.insert(file_id);
  }
  for (const Effects::ChangedStripe& change : effects.changed_stripes) reset_new_replicas(change);
  for (const File& file : effects.deleted_files) files_.erase(file.id);
}

void ReplicaTracker::reset_new_replicas(const Effects::ChangedStripe& change) {
  progressed_file_ids_.insert(change.file_id);
  const File& file = term_.state.files.at(change.file_id);
  const StripePlacement stripe = file.placement.stripes[change.stripe];
  const bool has_new_epoch = stripe.changed_epoch > change.previous.changed_epoch;
  for (const ReplicaPlacement& replica : stripe.replicas) {
    const ReplicaPlacement* previous = find_replica(change.previous, replica.server_id);
    const bool is_new = previous == nullptr || *previous != replica;
    if (replica.state != pb::REPLICA_SYNCING || !(is_new || has_new_epoch)) continue;
    ReplicaProgress& progress = get_progress(file.id, change.stripe, replica.server_id);
    progress.sync_start_time = term_.runtime.get_time();
    if (!is_new) continue;
    progress.stream_id = 0;
    progress.sync_version.reset();
    progress.durable_version = 0;
  }
}

// A replica is ahead only if the journal has lost records without a restore. It would
// ignore new records with versions that it has already applied.
void ReplicaTracker::adopt_version(const pb::ReplicaReport& report, ServerId server_id) {
  spdlog::warn("file {} stripe {} is at version {} on {}, ahead of the metadata", report.file_id(),
               report.stripe(), report.durable_version(), term_.state.get_server(server_id).name());
  stored::Record record;
  stored::TrimRecords& change = *record.add_mutations()->mutable_trim_records();
  change.set_file_id(report.file_id());
  change.add_stripes(report.stripe());
  change.add_versions(report.durable_version());
  term_.write_record(std::move(record));
}

void ReplicaTracker::trim_file(const File& file) {
  stored::Record record;
  stored::TrimRecords& change = *record.add_mutations()->mutable_trim_records();
  change.set_file_id(file.id);
  for (const auto& [index, stripe] : file.stripes.get_entries()) {
    if (stripe.records.empty()) continue;
    uint64_t version = stripe.version;
    uint32_t writable_count = 0;
    for (const ReplicaPlacement& replica : file.placement.stripes[index].replicas) {
      if (!replica.is_writable()) continue;
      ++writable_count;
      version = std::min(version, get_progress(file.id, index, replica.server_id).durable_version);
    }
    // With too few copies of the records, one lost disk would make the version unreachable.
    if (writable_count < file.placement.scheme.get_commit_count() ||
        version <= stripe.get_trimmed_version())
      continue;
    change.add_stripes(index);
    change.add_versions(version);
  }
  if (!change.stripes().empty()) term_.write_record(std::move(record));
}

Task<> ReplicaTracker::trim_records() {
  MergeMonitor merge_monitor(term_, servers_, *this);
  while (true) {
    co_await sleep_for(term_.runtime, kTrimInterval);
    std::erase_if(recoveries_, [this](const auto& entry) {
      return !term_.state.written_file_ids.contains(entry.first);
    });
    merge_monitor.roll_back_stalled_merges([this](const MergeMonitor::Rollback& rollback) {
      const File& file = term_.state.files.at(rollback.file_id);
      if (file.writer_ids.empty()) return;
      for (const ServerId id : rollback.interrupted_ids) request_resync_(id, file.id);
      StripeRecovery& recovery = recoveries_[file.id][rollback.stripe];
      recovery.unmerged_server_ids.insert(rollback.source_ids.begin(), rollback.source_ids.end());
      recovery.rollback_epoch = file.placement.epoch + 1;
      // The sources may have accepted batches that an interrupted target has missed.
      if (!rollback.interrupted_ids.empty()) recovery.last_writer_id = *file.writer_ids.rbegin();
    });
    // A new epoch restarts every copy of the file, so its stripes are merged together.
    for (const auto& [file_id, stripes] : recoveries_) {
      if (completing_file_ids_.contains(file_id) || servers_.is_in_outage()) continue;
      const File& file = term_.state.files.at(file_id);
      if (file.placement.scheme.is_erasure_coded()) {
        resync_shards(file);
      } else if (const auto placement = plan_merges(file, merge_monitor)) {
        merge_monitor.start_merges(file, *placement);
      }
    }
    completing_file_ids_.clear();
    ScanPacer pacer(term_.runtime);
    for (FileId file_id : std::exchange(progressed_file_ids_, {})) {
      if (!files_.contains(file_id)) continue;
      const File& file = term_.state.files.at(file_id);
      trim_file(file);
      if (is_fully_replicated(file)) files_.erase(file_id);
      if (pacer.count_file(file)) co_await pacer.pause_scan();
    }
  }
}

}  // namespace leasefs::metadata
