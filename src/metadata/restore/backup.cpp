#include "metadata/restore/backup.h"

#include "metadata/state/snapshot.h"
#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

// A restore advances the cluster time by this for each step of the restore number.
constexpr Duration kRestoreTimeGap = std::chrono::years(2);
// Leaves 92 of the 292 representable years of cluster time for operation.
constexpr uint32_t kMaxRestoreNumber = 100;

Status remove_all_clients(State& state) {
  stored::Record record;
  record.set_format_version(kFormatVersion);
  for (ClientId client_id : state.get_sorted_client_ids()) {
    stored::EndLease& end_lease = *record.add_mutations()->mutable_end_lease();
    end_lease.set_client_id(client_id);
    // Writes that it never sent leave no trace on a replica, so its files get an unreported loss.
    end_lease.set_abort_time(state.settings.time_ceiling());
    end_lease.set_includes_writers_without_segments(true);
    record.add_mutations()->set_remove_client(client_id);
  }
  RETURN_IF_ERROR(apply_record(state, record));
  return {};
}

// Any entry may have been undeleted after the backup.
void extend_trash_retention(State& state, int64_t wall_time_ns) {
  const TrashTable::Entries entries = state.trash.get_entries();
  for (const auto& [entry_id, previous] : entries) {
    stored::TrashEntry entry = *previous;
    const int64_t retention_ns = std::max(entry.expiry_time_ns() - entry.delete_time_ns(),
                                          Duration(kMinRestoredRetention).count());
    const ClusterTime time = state.settings.time_ceiling();
    entry.set_expiry_time_ns(wall_time_ns + std::min(retention_ns, INT64_MAX - wall_time_ns));
    entry.set_expiry_cluster_time(time + std::min(retention_ns, INT64_MAX - time));
    state.trash.remove_entry(entry_id);
    state.trash.add_entry(entry);
  }
}

void add_open_file(const State& state, const File& file, stored::PendingRestore& pending) {
  const auto is_padded = [&](const auto& entry) {
    return std::ranges::any_of(list_pending_records(file, entry.value), is_padding);
  };
  if (std::ranges::none_of(file.stripes.get_entries(), is_padded)) {
    return pending.add_open_file_ids(file.id);
  }
  for (const LayoutId layout_id : file.layout_ids) {
    pb::BackupWriter& writer = *pending.add_writers();
    writer.set_file_id(file.id);  // Also its storage id: a migration leaves no padded stripe.
    writer.set_layout_id(layout_id);
    writer.set_last_transaction(state.layouts.at(layout_id).last_transaction);
  }
}

// The backup of an unfinished restore lacks the same changes as the backup before it.
void record_pending_restore(State& state, uint64_t restore_id, uint64_t epoch_gap) {
  stored::PendingRestore& pending = *state.settings.mutable_pending_restore();
  if (pending.first_lost_id() == 0) pending.set_first_lost_id(state.next_id);
  pending.set_first_restore_id(restore_id);
  pending.set_epoch_gap(pending.epoch_gap() + epoch_gap);
  for (const FileId file_id : state.writable_file_ids) {
    add_open_file(state, state.files.at(file_id), pending);
  }
  pending.mutable_unverifiable_file_ids()->Add(state.legacy.adopted_file_ids.begin(),
                                               state.legacy.adopted_file_ids.end());
  pending.clear_active_address();
}

}  // namespace

Result<stored::Settings> read_settings(const journal::Backup& backup) {
  stored::Settings settings;
  const auto read_record = [&](std::string_view bytes) -> Status {
    ASSIGN_OR_RETURN(const stored::Record record, parse_record(bytes));
    for (const stored::Mutation& mutation : record.mutations()) {
      if (mutation.has_set_settings()) settings = mutation.set_settings();
    }
    return {};
  };
  if (std::string_view snapshot = backup.state(); !snapshot.empty()) {
    ASSIGN_OR_RETURN(const std::string_view first_record, take_snapshot_record(snapshot));
    RETURN_IF_ERROR(read_record(first_record));
  }
  for (const std::string& record : backup.records()) RETURN_IF_ERROR(read_record(record));
  return settings;
}

Result<std::string> prepare_restored_state(const journal::Backup& backup,
                                           const pb::RestoreIdentity& restore,
                                           int64_t wall_time_ns) {
  State state;
  RETURN_IF_ERROR(restore_snapshot(backup.state(), state));
  for (const std::string& record : backup.records()) {
    RETURN_IF_ERROR(apply_serialized_record(state, record));
  }
  stored::Record upgrade;  // Converts the state of an earlier format.
  upgrade.set_format_version(kFormatVersion);
  RETURN_IF_ERROR(apply_record(state, upgrade));
  const uint32_t previous_number = state.settings.restore().number();
  if (restore.number() <= previous_number || restore.number() > kMaxRestoreNumber) {
    return make_error(ErrorCode::kInvalidArgument,
                      "restore number {} is outside the range {} to {} of this backup",
                      restore.number(), previous_number + 1, kMaxRestoreNumber);
  }
  const uint32_t gap_count = restore.number() - previous_number;
  record_pending_restore(state, restore.id(), gap_count * kRestoreEpochGap);
  RETURN_IF_ERROR(remove_all_clients(state));
  *state.settings.mutable_restore() = restore;
  state.settings.set_awaits_key_policies(true);
  state.next_id += gap_count * kRestoreIdGap;
  for (stored::Server& server : state.servers) {
    server.clear_legacy_inventory();
    server.set_boot_id(0);
    server.set_incarnation(state.next_id++);
  }
  for (FileId file_id = 0; (file_id = state.files.find_next(file_id)) != 0;) {
    File& file = state.files.at(file_id);
    file.placement.epoch += gap_count * kRestoreEpochGap;
    file.change_count = restore.number() * kRestoreIdGap;  // Above every view of a surviving mount.
    file.has_stale_batches |= !std::exchange(file.aborted_layout_ids, {}).empty();
  }
  state.replica_merges.clear();
  state.settings.set_time_ceiling(state.settings.time_ceiling() +
                                  gap_count * kRestoreTimeGap.count());
  extend_trash_retention(state, wall_time_ns);
  state.settings.clear_access_time_start_ns();  // The reads since the backup are unknown.
  return serialize_snapshot(state);
}

}  // namespace leasefs::metadata
