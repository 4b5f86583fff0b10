#include "cli/checkpoint_restore.h"

#include "key_value/rocksdb_store.h"
#include "metadata/disk/checkpoint_transfer.h"
#include "metadata/restore/backup.h"
#include "system/files.h"

namespace leasefs::cli {

CheckpointRestore::~CheckpointRestore() {
  if (!disk_) return;
  state_ = metadata::State();
  disk_.reset();
  std::error_code error;
  std::filesystem::remove_all(get_path(), error);
}

Status CheckpointRestore::open_disk() {
  if (disk_) return {};
  if (settings_.data_directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this backup is of metadata servers with a data_dir; set one, and run "
                      "the restore on that machine as the server's user");
  }
  RETURN_IF_ERROR(system::create_private_directory(settings_.data_directory));
  ASSIGN_OR_RETURN(disk_, key_value::open_rocksdb(get_path(), settings_.get_block_cache_bytes()));
  return disk_->erase_all();
}

Status CheckpointRestore::write_page(std::string_view page) {
  RETURN_IF_ERROR(open_disk());
  return disk_->write_batch(page, /*should_sync=*/false);
}

Status CheckpointRestore::prepare_state(const journal::Backup& backup,
                                        const pb::RestoreIdentity& restore, int64_t wall_time_ns) {
  RETURN_IF_ERROR(open_disk());
  RETURN_IF_ERROR(metadata::write_image(backup.state(), *disk_));
  RETURN_IF_ERROR(metadata::open_checkpoint(state_, disk_));
  metadata::StateWriter writer(state_, *disk_);
  RETURN_IF_ERROR(metadata::advance_restored_state(
      state_, backup, restore, wall_time_ns,
      [&](size_t byte_count) { return writer.count_change(byte_count); }));
  namespace_bytes_ = state_.namespace_bytes;
  if (namespace_bytes_ <= settings_.options.max_image_bytes) return {};
  ASSIGN_OR_RETURN(auto lock, settings_.lock_data_directory());
  directory_lock_.emplace(std::move(lock));
  return {};
}

Result<std::string> CheckpointRestore::install_state(const journal::LogPosition& position,
                                                     uint64_t disk_id) {
  metadata::stored::CheckpointHeader header = metadata::make_header(position, disk_id);
  *header.mutable_settings() = state_.settings;
  RETURN_IF_ERROR(metadata::StateWriter(state_, *disk_).write_checkpoint(header));
  if (!directory_lock_) return metadata::encode_image(*disk_);

  const std::filesystem::path target = settings_.get_checkpoint_path();
  state_ = metadata::State();
  disk_.reset();
  std::filesystem::remove_all(target);
  RETURN_IF_ERROR(rename_durably(get_path(), target));
  return metadata::encode_marker(header);
}

}  // namespace leasefs::cli
