// Tells the other servers about this one's checkpoint, and trims the journal in etcd.
//
// An entry leaves etcd only if etcd has an image that includes it, or two disks have. An image is
// used while the metadata is small, and while it fits and fewer than two disks keep up.
#pragma once

#include "metadata/metadata_server.h"
#include "metadata/state/checkpoint.h"

namespace leasefs::metadata {

class JournalTrimmer {
 public:
  JournalTrimmer(Runtime& runtime, journal::Store& store, const State& state,
                 const MetadataServerOptions& options);

  // `header` describes the disk's checkpoint, or with `is_complete` false, the one that it awaits.
  // The journal has grown by `added_bytes` since the last call.
  void record_checkpoint(const stored::CheckpointHeader& header, bool is_complete,
                         uint64_t added_bytes = 0);
  [[nodiscard]] uint64_t get_disk_limit() const { return disk_limit_bytes_; }

 private:
  Task<> run_rounds();
  Task<Status> run_round();
  // Returns the report up to which two disks permit a trim, or null.
  const stored::CheckpointReport* select_trim_target(
      const std::vector<stored::CheckpointReport>& reports, uint64_t snapshot_index);
  Task<Status> save_image();

  Runtime& runtime_;
  journal::Store& store_;
  std::shared_ptr<KeyValueStore> disk_;
  const State& state_;
  const uint64_t max_image_bytes_;
  stored::CheckpointReport report_;
  uint64_t previous_index_ = 0;  // Of the checkpoint before that of `report_`.
  uint64_t snapshot_index_ = 0;
  uint64_t bytes_since_snapshot_ = 0;
  uint64_t disk_limit_bytes_ = 0;
  bool has_report_ = false;
  bool has_new_report_ = false;
  Condition report_changed_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
