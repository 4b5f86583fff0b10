// Restores a backup that holds a checkpoint. It may exceed the memory and etcd, so the restored
// state is built in the data_dir of one metadata server.
#pragma once

#include "cli/metadata_store.h"
#include "metadata/disk/image.h"

namespace leasefs::cli {

class CheckpointRestore {
 public:
  explicit CheckpointRestore(const MetadataSettings& settings) : settings_(settings) {}
  CheckpointRestore(const CheckpointRestore&) = delete;
  // Removes an unfinished result.
  ~CheckpointRestore();

  // Takes the pages of the backup.
  Status write_page(std::string_view page);
  // As metadata::prepare_restored_state(). It changes neither etcd nor the server's checkpoint.
  Status prepare_state(const journal::Backup& backup, const pb::RestoreIdentity& restore,
                       int64_t wall_time_ns);
  // Returns the snapshot with which the journal starts at `position`: an image, or a marker after
  // the state has replaced the server's checkpoint.
  Result<std::string> install_state(const journal::LogPosition& position, uint64_t disk_id);
  [[nodiscard]] uint64_t get_namespace_bytes() const { return namespace_bytes_; }

 private:
  Status open_disk();
  [[nodiscard]] std::filesystem::path get_path() const {
    return settings_.data_directory / "restore";
  }

  const MetadataSettings& settings_;
  std::shared_ptr<metadata::KeyValueStore> disk_;
  metadata::State state_;
  uint64_t namespace_bytes_ = 0;
  std::optional<system::FileLock> directory_lock_;  // Held if the state is too large for an image.
};

}  // namespace leasefs::cli
