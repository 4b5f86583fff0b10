// The mutations of migrations. See docs/design/migration.md.
#include "metadata/state/record_applier.h"

namespace leasefs::metadata {

const File* State::find_stored_file(FileId storage_id) const {
  const FileId* file_id = find_value(file_ids_by_storage_id, storage_id);
  const File* file = find_file(file_id != nullptr ? *file_id : storage_id);
  return file != nullptr && file->get_storage_id() == storage_id ? file : nullptr;
}

FileId State::get_storage_id(FileId file_id) const {
  const File* file = file_ids_by_storage_id.empty() ? nullptr : find_file(file_id);
  return file != nullptr ? file->get_storage_id() : file_id;
}

Status RecordApplier::put_migration(const stored::Migration& migration) {
  RETURN_IF_ERROR(get_file(migration.target_id()));
  state_.migrations[migration.target_id()] = migration;
  return {};
}

void RecordApplier::outdate_migrations(FileId source_id) {
  for (auto& [target_id, migration] : state_.migrations) {
    if (migration.source_id() == source_id) migration.set_is_outdated(true);
  }
}

void RecordApplier::swap_storage(File& source, File& target) {
  remove_stripes(source);
  remove_stripes(target);
  const FileId previous_storage_id = source.get_storage_id();
  source.foreign_storage_id = target.get_storage_id();
  target.foreign_storage_id = previous_storage_id;
  std::swap(source.placement, target.placement);
  std::swap(source.stripes, target.stripes);
  std::swap(source.record_table, target.record_table);
  std::swap(source.restore_numbers, target.restore_numbers);
  std::swap(source.has_stale_batches, target.has_stale_batches);
  std::swap(source.stale_stripes, target.stale_stripes);
  // A target's commits count the bytes twice that a later pass has copied again.
  const Allocation previous_allocation = source.allocation;
  source.allocation.saved_bytes =
      std::min(target.allocation.saved_bytes,
               source.size - std::min(source.size, source.allocation.hole_bytes));
  target.allocation = previous_allocation;
  target.size = source.size;
  for (const File* file : {&source, &target}) {
    state_.file_ids_by_storage_id[file->foreign_storage_id] = file->id;
    state_.file_ids_with_records.set_membership(file->id, has_records(*file));
    add_stripes(*file);
  }
}

Status RecordApplier::finish_migration(const stored::FinishMigration& change) {
  ASSIGN_OR_RETURN(const stored::Migration* migration,
                   get_object(state_.migrations, change.target_id(), "migration"));
  ASSIGN_OR_RETURN(File * source, get_file(migration->source_id()));
  ASSIGN_OR_RETURN(File * target, get_file(change.target_id()));
  if (!source->writer_ids.empty() || !target->layout_ids.empty()) {
    return make_error(ErrorCode::kCorrupt, "file {} has a writer, or its target {} has a layout",
                      source->id, target->id);
  }
  const uint64_t epoch = std::max(source->placement.epoch, target->placement.epoch) + 1;
  {
    const UsageUpdate source_update(state_, source->id);
    const UsageUpdate target_update(state_, target->id);
    swap_storage(*source, *target);
  }
  source->placement.epoch = epoch;
  source->change_count = std::max(source->change_count, target->change_count) + 1;
  source->released.add_ranges(target->released);
  source->released.add_ranges(target->fenced);
  source->released_expiry = std::max(source->released_expiry, target->released_expiry);
  for (const LayoutId layout_id : source->layout_ids) {
    state_.layouts.at(layout_id).is_superseded = true;
  }
  // A writer that is still open may have crashed before the copy began.
  if (source->losses ||
      (source->open_transaction_count > 0 && record_.format_version() >= kWriteTimeFormatVersion)) {
    change_losses(*source, [&](LossState& losses) {
      // The copied extents have the target's layout ids, which must not count as a rewrite.
      losses.first_later_layout_id = state_.next_id;
      losses.excluded_layout_ids.clear();
      // The batches of aborted layouts are not copied, and a rewrite must still reach their end.
      if (!losses.unreported_layout_ids.empty() &&
          (change.uncommitted_end() > source->size ||
           record_.format_version() >= kWriteTimeFormatVersion)) {
        losses.lost_end = std::max(losses.lost_end, change.uncommitted_end());
      }
    });
  }
  outdate_migrations(source->id);
  effects_.migrated_file_ids.push_back(source->id);
  effects_.files_with_new_records.push_back(source->id);
  effects_.new_epochs.push_back({source->id, /*affects_readers=*/true});
  deletion_candidates_.push_back(target->id);
  return {};
}

}  // namespace leasefs::metadata
