// Keeps the identity file of one disk current, and finds out whether the disk still works.
#pragma once

#include "data/disk/storage.h"
#include "data/disk/storage.pb.h"

namespace leasefs::data {

class DiskProbe {
 public:
  explicit DiskProbe(Storage& storage) : storage_(storage), mutex_(storage.get_runtime(), 1) {}

  void set_stored_identity(pb::DiskIdentity identity) { stored_identity_ = std::move(identity); }
  [[nodiscard]] const pb::DiskIdentity& get_stored_identity() const { return stored_identity_; }
  // Stores the value that `identity` has once earlier calls have finished.
  Task<Status> store_identity(const pb::DiskIdentity& identity);

  // Probes the disk each second, and stores `identity` whenever it has changed.
  void start_probes(const pb::DiskIdentity& identity) { scope_.spawn(run_probes(identity)); }
  // Fails with kNotFound if the configured path no longer leads to the directory.
  Task<Status> check_directory();
  // Reads the identity from the device. Fails with kNotFound if it is gone.
  Task<Status> check_device();
  // True from a failed probe until the next successful one.
  [[nodiscard]] bool is_failing() const { return !status_ || consecutive_error_count_ > 0; }
  // An error once the disk has failed for good.
  [[nodiscard]] const Status& get_status() const { return status_; }
  // How long the present probe has been running.
  [[nodiscard]] Duration get_running_time() const;

 private:
  Task<> run_probes(const pb::DiskIdentity& identity);
  // Runs beside a probe, which may be blocked on a device that has been unmounted.
  Task<> run_directory_checks();
  // Fails with kNotFound if the directory or its identity is gone.
  Task<Status> probe_disk(const pb::DiskIdentity& identity);

  Storage& storage_;
  pb::DiskIdentity stored_identity_;
  Semaphore mutex_;
  uint64_t checked_error_count_ = 0;  // Of the storage, before the last successful write.
  bool is_identity_damaged_ = false;
  size_t consecutive_error_count_ = 0;
  std::optional<LocalTime> start_time_;
  Status status_;
  TaskScope scope_;
};

}  // namespace leasefs::data
