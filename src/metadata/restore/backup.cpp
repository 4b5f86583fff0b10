#include "metadata/restore/backup.h"

#include <absl/container/flat_hash_set.h>

#include "metadata/restore/restoration.h"
#include "metadata/restore/restored_times.h"
#include "metadata/state/snapshot.h"
#include "metadata/state/state.h"
#include "metadata/state/unreported_losses.h"

namespace leasefs::metadata {
namespace {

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

// An aborted writer may have marked its file after the backup, and cannot report again. One from
// before the previous restore had been stopped by then. Returns the marked files.
absl::flat_hash_set<FileId> mark_files_with_unreported_losses(State& state) {
  absl::flat_hash_set<FileId> file_ids;
  for (auto& [file_id, file] : state.files) {
    if (!may_be_incomplete(file, get_restore_id_boundary(state))) continue;
    file.lost_ranges.add_range({0, std::max<uint64_t>(file.size, 1)});
    file.hides_lost_ranges = true;
    file_ids.insert(file_id);
  }
  return file_ids;
}

// By file, for those that have a layout.
absl::flat_hash_map<FileId, LayoutId> find_first_layouts(const State& state) {
  absl::flat_hash_map<FileId, LayoutId> layout_ids;
  for (const auto& [file_id, file] : state.files) {
    if (!file.layout_ids.empty()) layout_ids[file_id] = *file.layout_ids.begin();
  }
  return layout_ids;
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

}  // namespace

Result<std::string> prepare_restored_state(std::string_view snapshot,
                                           std::span<const std::string> records,
                                           pb::RestoreIdentity restore, int64_t wall_time_ns) {
  State state;
  RETURN_IF_ERROR(restore_snapshot(snapshot, state));
  for (const std::string& record : records) RETURN_IF_ERROR(apply_serialized_record(state, record));
  const absl::flat_hash_map<FileId, LayoutId> first_layout_ids = find_first_layouts(state);
  const uint64_t first_lost_id = state.next_id;
  const bool is_old_format = state.format_version <= 2;
  const absl::flat_hash_set<FileId> marked_file_ids = mark_files_with_unreported_losses(state);
  RETURN_IF_ERROR(remove_all_clients(state));
  const uint32_t previous_number = state.settings.restore().number();
  if (restore.number() == 0) restore.set_number(previous_number + 1);
  if (restore.number() <= previous_number || restore.number() > kMaxRestoreNumber) {
    return make_error(ErrorCode::kInvalidArgument,
                      "restore number {} is outside the range {} to {} of this backup",
                      restore.number(), previous_number + 1, kMaxRestoreNumber);
  }
  *state.settings.mutable_restore() = restore;
  state.settings.set_awaits_key_policies(true);
  const uint32_t gap_count = restore.number() - previous_number;
  *state.settings.mutable_stamp_mapping() = create_stamp_mapping(state, gap_count, wall_time_ns);
  // A backup that still awaits inventories lacks the same history as the previous one.
  if (std::ranges::count(state.servers, stored::INVENTORY_AWAITED, &stored::Server::inventory) ==
      0) {
    state.settings.set_first_lost_id(first_lost_id);
  }
  state.next_id += gap_count * kRestoreIdGap;
  for (stored::Server& server : state.servers) {
    // A drained server may have been undrained after the backup.
    server.set_inventory(server.is_removed() ? stored::INVENTORY_COMPLETE
                                             : stored::INVENTORY_AWAITED);
    server.set_boot_id(0);
    server.set_incarnation(state.next_id++);
  }
  for (auto& [file_id, file] : state.files) {
    const LayoutId* layout_id = find_value(first_layout_ids, file_id);
    start_restoration(file, layout_id != nullptr ? *layout_id : first_lost_id, state.next_id,
                      gap_count * kRestoreEpochGap);
    file.restorations.back().set_drops_open_writes(is_old_format && layout_id != nullptr);
    if (marked_file_ids.contains(file_id)) file.restorations.back().set_has_unreported_loss(true);
    // An abort record would take a version that one mirror may have given to a later commit.
    file.aborted_layout_ids.clear();
  }
  state.settings.set_time_ceiling(state.settings.time_ceiling() +
                                  gap_count * kRestoreTimeGap.count());
  extend_trash_retention(state, wall_time_ns);
  return serialize_snapshot(state);
}

}  // namespace leasefs::metadata
