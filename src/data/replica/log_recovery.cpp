#include "data/replica/log_recovery.h"

#include <spdlog/spdlog.h>

#include "data/log/log_scanner.h"
#include "data/replica/state_codec.h"

namespace leasefs::data {
namespace {

struct ManifestSearch {
  bool is_found = false;
  bool has_missing_bytes = false;
  size_t skipped_count = 0;
  Status read_status;  // The error of a skipped manifest that was unreadable, not corrupt.
};

// Loads the last intact manifest of `log` into `replica`.
Task<> load_last_manifest(ManifestLoader& loader, const ScannedLog& log, RecoveredReplica& replica,
                          ManifestSearch& search) {
  search.skipped_count = 0;
  for (size_t group_index = log.groups.size(); group_index-- > 0;) {
    const Group& group = log.groups[group_index];
    for (int i = group.descriptor.entries_size(); i-- > 0;) {
      if (!group.descriptor.entries(i).has_manifest()) continue;
      Result<LoadedManifest> loaded = co_await loader.load_manifest(group, i);
      if (!loaded) {
        ++search.skipped_count;
        if (loaded.error().code != ErrorCode::kCorrupt) {
          search.read_status = tl::unexpected(loaded.error());
        }
        continue;
      }
      replica.state = std::move(loaded->image.state);
      replica.index = std::move(loaded->image.index);
      replica.manifest = std::move(loaded->manifest);
      search.is_found = true;
      search.has_missing_bytes = loaded->has_missing_bytes;
      co_return;
    }
  }
}

void replay_records(const pb::StripeRecords& message, RecoveredReplica& replica) {
  const auto records = decode_stripe_records(message);
  if (!records) return;
  uint64_t version = message.first_version();
  for (const StripeRecord& record : *records) {
    if (version == replica.state.get_version() + 1) {
      replica.state.apply_record(record, replica.index_changes);
    }
    if (version > replica.state.get_version()) replica.blocked_records[version] = record;
    ++version;
  }
}

void collect_extents(const pb::LogEntry& entry, LogLocation location, ExtentIndex& index) {
  pb::PayloadLocation message;
  message.set_position(location.position);
  message.set_size(entry.payload_size());
  *message.mutable_chunk_checksums() = entry.chunk_checksums();
  *message.mutable_blocks() = entry.blocks();
  const auto payload = decode_location(message, location.segment->get_end());
  auto extents = decode_extents(entry.extents());
  if (!payload || !extents || get_total_length(*extents) != (*payload)->get_original_size()) return;
  (*payload)->segment = std::move(location.segment);
  assign_payload(*payload, *extents);
  for (const StoredExtent& extent : *extents) index.insert(extent);
}

// Adds all batches before any record, because a batch that corruption destroyed may have been
// fetched again after its commit record.
void apply_groups(const std::vector<Group>& groups, RecoveredReplica& replica) {
  std::vector<const pb::StripeRecords*> record_entries;
  for (const Group& group : groups) {
    if (group.header.position < replica.manifest.replay_position) continue;
    const SegmentPointer& segment = find_segment(replica.log.segments, group.header.position);
    for (int i = 0; i < group.descriptor.entries_size(); ++i) {
      const pb::LogEntry& entry = group.descriptor.entries(i);
      ++replica.replayed_entry_count;
      if (entry.has_records()) {
        record_entries.push_back(&entry.records());
        replica.record_segments.insert(segment->id.start);
      }
      if (entry.has_extents()) {
        collect_extents(entry, {segment, group.payload_positions[i]}, replica.unreferenced_extents);
      }
      if (!entry.has_batch()) continue;
      auto batch = StoredBatch::decode(entry.batch(), {segment, group.payload_positions[i]},
                                       entry.payload_size());
      if (batch) replica.state.add_batch(std::move(*batch));
    }
  }
  for (const pb::StripeRecords* records : record_entries) replay_records(*records, replica);
  auto& blocked = replica.blocked_records;
  blocked.erase(blocked.begin(), blocked.upper_bound(replica.state.get_version()));
}

Task<> replay_groups(Storage& storage, std::vector<Group> groups, RecoveredReplica& replica) {
  uint64_t item_count = 0;
  for (const Group& group : groups) {
    for (const pb::LogEntry& entry : group.descriptor.entries()) {
      item_count += 1 + entry.batch().stamp_deltas_size() + entry.extents().lengths_size();
    }
  }
  const auto result = std::make_shared<RecoveredReplica>(std::move(replica));
  co_await storage.process_extents(item_count, [result, groups = std::move(groups)]() mutable {
    apply_groups(std::exchange(groups, {}), *result);
  });
  replica = std::move(*result);
}

// Sets the log's size to the start of the torn tail. Returns ScannedLog::has_torn_groups.
Task<Result<bool>> replay_log(Storage& storage, RecoveredReplica& replica) {
  LogHeader header = replica.log.header;
  LogScanner scanner(storage, replica.log);
  ManifestLoader loader(storage, replica.log.segments);
  ManifestSearch search;
  CO_ASSIGN_OR_RETURN(ScannedLog log, co_await scanner.scan_groups(header));
  co_await load_last_manifest(loader, log, replica, search);
  if (!search.is_found && header.replay_position != kFirstGroupPosition) {
    header.replay_position = kFirstGroupPosition;
    CO_ASSIGN_OR_RETURN(log, co_await scanner.scan_groups(header));
    co_await load_last_manifest(loader, log, replica, search);
  }
  replica.corrupt_region_count = log.count_corrupt_regions(replica.manifest.replay_position) +
                                 search.skipped_count + (search.has_missing_bytes ? 1 : 0);
  replica.has_missing_bytes = search.has_missing_bytes;
  co_await replay_groups(storage, std::move(log.groups), replica);
  // Only a manifest makes copied or relocated data visible, and its read error may be transient.
  const bool is_proved_complete = log.end_position == header.sealed_size &&
                                  replica.state.get_version() >= header.sealed_version &&
                                  !search.has_missing_bytes;
  if (!is_proved_complete) CO_RETURN_IF_ERROR(search.read_status);
  replica.log.size = log.end_position == kFirstGroupPosition ? 0 : log.end_position;
  co_return log.has_torn_groups;
}

Task<Status> sync_header(Storage& storage, const LogFile& log) {
  DiskFile& file = *log.get_first()->file;
  CO_RETURN_IF_ERROR(
      co_await storage.await_operation(file.write(0, {encode_log_header(log.header)})));
  storage.get_segment_pool().set_file_size(*log.get_first(),
                                           std::max(log.get_first()->file_size, kBlockSize));
  log.get_first()->size = std::max(log.get_first()->size, kBlockSize);
  co_return co_await storage.await_operation(file.sync());
}

Task<Result<RecoveredReplica>> recover_listed_segments(Storage& storage, ReplicaKey key) {
  CO_ASSIGN_OR_RETURN(OpenedLog opened, co_await open_log(storage, key));
  const bool is_sealed = opened.is_sealed();
  RecoveredReplica replica{.log = std::move(opened.log)};
  LogFile& log = replica.log;
  bool has_torn_groups = false;
  if (opened.has_identity) {
    CO_ASSIGN_OR_RETURN(has_torn_groups, co_await replay_log(storage, replica));
  } else {
    log.size = 0;
  }
  if (log.size == 0) {
    log.header = {.identity = log.header.identity};
  } else if (has_torn_groups) {
    // A torn group may hold the only proof that earlier ones were durable. Without this copy of the
    // proof, the next recovery would take a corrupt payload in them for the start of the torn tail.
    log.header.sealed_size = log.size;
    log.header.sealed_version = replica.state.get_version();
    log.header.max_reclaimable_bytes = log.size;
  }
  if (log.size > 0 && (has_torn_groups || !opened.is_header_intact)) {
    CO_RETURN_IF_ERROR(co_await sync_header(storage, log));
  }
  if (!is_sealed) CO_RETURN_IF_ERROR(co_await truncate_log(storage, log));
  if (replica.corrupt_region_count > 0) {
    spdlog::error("log {} has {} corrupt or missing regions; recovered version {}", log.get_name(),
                  replica.corrupt_region_count, replica.state.get_version());
  }
  co_return replica;
}

}  // namespace

Task<Result<RecoveredReplica>> recover_replica(Storage& storage, ReplicaKey key) {
  Result<RecoveredReplica> replica = co_await recover_listed_segments(storage, key);
  if (!has_error(replica, ErrorCode::kNotFound)) co_return replica;
  CO_RETURN_IF_ERROR(co_await storage.get_segment_pool().refresh_segments(key));
  co_return co_await recover_listed_segments(storage, key);
}

}  // namespace leasefs::data
