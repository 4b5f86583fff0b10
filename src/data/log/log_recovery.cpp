#include "data/log/log_recovery.h"

#include <spdlog/spdlog.h>

#include "data/log/log_scanner.h"
#include "data/log/snapshot.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kMinSnapshotBytesPerExtent = 6;

Task<Result<OpenedFile>> open_log(Storage& storage, ReplicaKey key) {
  return storage.await_operation(
      storage.get_disk().open_file(key.get_log_name(), Disk::OpenMode::kCreateIfMissing));
}

// Loads the last intact snapshot into `replica`. Returns false if there is none. Sets `read_status`
// if it skips an unreadable one.
Task<bool> load_snapshot(Storage& storage, LogScanner& scanner, const ScannedLog& log,
                         RecoveredReplica& replica, Status& read_status) {
  for (size_t group_index = log.groups.size(); group_index-- > 0;) {
    const Group& group = log.groups[group_index];
    for (int i = group.descriptor.entries_size(); i-- > 0;) {
      const pb::LogEntry& entry = group.descriptor.entries(i);
      if (!entry.has_snapshot()) continue;
      const Result<Buffer> bytes = co_await scanner.read_payload(group, i);
      if (!bytes && bytes.error().code != ErrorCode::kCorrupt) {
        read_status = tl::unexpected(bytes.error());
      }
      auto image = std::make_shared<Result<ReplicaImage>>();
      co_await storage.process_extents(entry.payload_size() / kMinSnapshotBytesPerExtent,
                                       [image, bytes, end_position = group.header.position] {
                                         *image = bytes.and_then([&](const Buffer& payload) {
                                           return decode_snapshot(payload.get_view(), end_position);
                                         });
                                       });
      if (!*image) {
        ++replica.corrupt_region_count;
        continue;
      }
      replica.state = std::move((*image)->state);
      replica.index = std::move((*image)->index);
      replica.replay_cost = {entry.snapshot().replay_position(), entry.payload_size()};
      co_return true;
    }
  }
  co_return false;
}

void replay_records(const pb::StripeRecords& message, RecoveredReplica& replica) {
  const auto records = decode_stripe_records(message);
  if (!records) return;
  uint64_t version = message.first_version();
  for (const StripeRecord& record : *records) {
    if (version++ == replica.state.get_version() + 1) {
      replica.state.apply_record(record, replica.index_changes);
    }
  }
}

// Adds all batches before any record, because a batch that corruption destroyed may have been
// fetched again after its commit record.
void apply_groups(const std::vector<Group>& groups, RecoveredReplica& replica) {
  std::vector<const pb::StripeRecords*> record_entries;
  for (const Group& group : groups) {
    if (group.header.position < replica.replay_cost.position) continue;
    for (int i = 0; i < group.descriptor.entries_size(); ++i) {
      const pb::LogEntry& entry = group.descriptor.entries(i);
      ++replica.replay_cost.entry_count;
      if (entry.has_records()) record_entries.push_back(&entry.records());
      if (!entry.has_batch()) continue;
      auto batch =
          StoredBatch::decode(entry.batch(), group.payload_positions[i], entry.payload_size());
      if (batch) replica.state.add_batch(std::move(*batch));
    }
  }
  for (const pb::StripeRecords* records : record_entries) replay_records(*records, replica);
}

Task<> replay_groups(Storage& storage, std::vector<Group> groups, RecoveredReplica& replica) {
  uint64_t item_count = 0;
  for (const Group& group : groups) {
    for (const pb::LogEntry& entry : group.descriptor.entries()) {
      item_count += 1 + entry.batch().lengths_size();
    }
  }
  // The open log stays on this thread.
  const auto result = std::make_shared<RecoveredReplica>(
      RecoveredReplica{.state = std::move(replica.state), .replay_cost = replica.replay_cost});
  co_await storage.process_extents(item_count, [result, groups = std::move(groups)]() mutable {
    apply_groups(std::exchange(groups, {}), *result);
  });
  replica.state = std::move(result->state);
  replica.index_changes = std::move(result->index_changes);
  replica.replay_cost = result->replay_cost;
}

// Returns ScannedLog::has_torn_groups.
Task<Result<bool>> replay_log(Storage& storage, LogScanner& scanner, RecoveredReplica& replica) {
  LogHeader header = replica.log.header;
  Status snapshot_read_status;
  while (true) {
    CO_ASSIGN_OR_RETURN(ScannedLog log, co_await scanner.scan_groups(header));
    replica.corrupt_region_count = log.corrupt_region_count;
    const bool has_snapshot =
        co_await load_snapshot(storage, scanner, log, replica, snapshot_read_status);
    if (has_snapshot || header.replay_position == kFirstGroupPosition) {
      co_await replay_groups(storage, std::move(log.groups), replica);
      // Only a snapshot makes copied data visible, and its read error may be transient.
      const bool is_proved_complete = log.end_position == header.sealed_size &&
                                      replica.state.get_version() >= header.sealed_version;
      if (!is_proved_complete) CO_RETURN_IF_ERROR(snapshot_read_status);
      replica.log.size = log.end_position == kFirstGroupPosition ? 0 : log.end_position;
      co_return log.has_torn_groups;
    }
    header.replay_position = kFirstGroupPosition;
  }
}

// A torn group may hold the only proof that earlier ones were durable. Without this copy of the
// proof, the next recovery would take a corrupt payload in them for the start of the torn tail.
Task<Status> seal_before_truncation(Storage& storage, LogFile& log, uint64_t version) {
  CO_RETURN_IF_ERROR(co_await storage.await_operation(log.file->sync()));
  log.header.sealed_size = log.size;
  log.header.sealed_version = version;
  CO_RETURN_IF_ERROR(
      co_await storage.await_operation(log.file->write(0, {encode_log_header(log.header)})));
  co_return co_await storage.await_operation(log.file->sync());
}

// The truncation is durable before any append, so no stale group can follow a new one.
Task<Status> make_log_durable(Storage& storage, const LogFile& log, uint64_t file_size,
                              bool is_header_intact) {
  if (!is_header_intact && log.size > 0) {
    CO_RETURN_IF_ERROR(
        co_await storage.await_operation(log.file->write(0, {encode_log_header(log.header)})));
  }
  if (file_size != log.size) CO_RETURN_IF_ERROR(co_await log.file->truncate(log.size));
  co_return co_await storage.await_operation(log.file->sync());
}

}  // namespace

Task<Result<RecoveredReplica>> recover_replica(Storage& storage, ReplicaKey key) {
  CO_ASSIGN_OR_RETURN(const OpenedFile opened, co_await open_log(storage, key));
  RecoveredReplica replica{.log = LogFile::make_empty(storage.get_runtime(), key)};
  LogFile& log = replica.log;
  log.file = opened.file;
  LogScanner scanner(storage, opened);
  CO_ASSIGN_OR_RETURN(const auto header, co_await scanner.read_header(key));
  if (header) {
    log.header = *header;
    CO_ASSIGN_OR_RETURN(const bool has_torn_groups, co_await replay_log(storage, scanner, replica));
    if (has_torn_groups && log.size > 0) {
      CO_RETURN_IF_ERROR(
          co_await seal_before_truncation(storage, log, replica.state.get_version()));
    }
  }
  if (log.size == 0) log.header = {.identity = log.header.identity};
  if (!scanner.is_header_intact() || log.header.sealed_size != opened.size) {
    CO_RETURN_IF_ERROR(
        co_await make_log_durable(storage, log, opened.size, scanner.is_header_intact()));
  }
  if (replica.corrupt_region_count > 0) {
    spdlog::error("log {} has {} corrupt regions; recovered version {}", log.name,
                  replica.corrupt_region_count, replica.state.get_version());
  }
  co_return replica;
}

Task<Result<std::optional<uint64_t>>> read_sealed_version(Storage& storage, ReplicaKey key) {
  CO_ASSIGN_OR_RETURN(const OpenedFile opened, co_await open_log(storage, key));
  LogScanner scanner(storage, opened);
  CO_ASSIGN_OR_RETURN(const auto header, co_await scanner.read_header(key));
  if (!header || header->sealed_size != opened.size) co_return std::nullopt;
  co_return header->sealed_version;
}

}  // namespace leasefs::data
