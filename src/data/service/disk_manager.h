// Opens the configured directories, takes a failed disk out of use, and puts its replacement into
// use. docs/design/data-server.md has the states of a disk.
#pragma once

#include <deque>
#include <functional>

#include "data/disk/disk_provider.h"
#include "data/service/disk_router.h"

namespace leasefs::data {

class DiskManager {
 public:
  DiskManager(SharedContext& shared, DiskProvider& provider, DiskRouter& router);

  // Fails if no directory can be used, or if one is configured wrongly.
  Task<Status> open_disks();
  // `observer` is invoked as soon as stored replicas have left or entered the router.
  void set_change_observer(std::function<void()> observer) { observer_ = std::move(observer); }

  // Its cluster_id is 0 until every disk has stored that.
  [[nodiscard]] const pb::DiskIdentity& get_identity() const { return durable_identity_; }
  // While a restore is pending, disks that have missed an earlier one are used too.
  void set_restoring(bool is_restoring) { is_restoring_ = is_restoring; }
  // Durably overwrites the fields of the identity that are not zero in `changes`.
  Task<Status> update_identity(pb::DiskIdentity changes);
  // The next probe of each disk stores it, so a full or stalled disk does not delay a registration.
  void set_last_boot_id(uint64_t boot_id);

  // Returns true if every disk that is in use is in its place and readable now.
  Task<bool> verify_disks();

  void encode_directories(pb::Register::Request& request) const;
  // Sets the fields of `request` on space and disks.
  void encode_disks(pb::Heartbeat::Request& request) const;

 private:
  struct Slot {
    std::string path;
    std::string canonical_path;
    DiskPointer disk;  // Null unless it is in the router.
    Status failure;    // Why the last disk was taken out of use.
    Status open_status = make_error(ErrorCode::kIo, "it is being opened");
    bool is_identity_read = false;  // The first attempt knows the identity, or that there is none.
    bool is_attempted = false;
    bool is_hung = false;    // It counts in `hung_disk_count`.
    Timer hang_timer;        // Resets `is_hung`.
    Duration reuse_delay{};  // Doubles with each failure, until the disk is replaced.
    LocalTime failure_time;
    Duration probe_duration{};  // Of the running probe, without pauses of the process.
    pb::DirectoryMount mount;   // As `disk` was found.
  };

  Task<> run_slot(Slot& slot);
  void begin_hang(Slot& slot);
  void end_hang(Slot& slot);
  // Repeats attach_disk() if the path gets another mount meanwhile, since the old disk may hang.
  Task<Status> attach_mounted_disk(Slot& slot);
  Task<Status> attach_disk(Slot& slot);
  Task<Result<DirectoryLocation>> locate_directory(Slot& slot);
  [[nodiscard]] Status check_mount_point(const Slot& slot, const DirectoryLocation& location) const;
  // Fails if `disk` has missed a restore that another disk of the server has joined.
  [[nodiscard]] Status check_restore(DiskStore& disk) const;
  Status merge_identity(const pb::DiskIdentity& stored);
  void record_mount_depth(uint32_t path_checksum, uint32_t mount_depth);
  void advance_generation();
  // Converts between a boot id and its stored form, which is valid only for the same directory on
  // the same running kernel. There its lock proves that the previous process has ended.
  [[nodiscard]] uint64_t mask_boot_id(uint64_t boot_id) const;
  void publish_identity();
  // Returns the failure of the slot's disk.
  Task<Status> monitor_disk(Slot& slot);
  void detach_disk(Slot& slot, Status failure);
  Task<> release_disk(DiskPointer disk);
  // Returns once `is_done` holds for every slot, or after `disk_timeout` if it holds for some.
  Task<> wait_for_slots(bool Slot::* is_done);

  SharedContext& shared_;
  DiskProvider& provider_;
  DiskRouter& router_;
  std::deque<Slot> slots_;
  pb::DiskIdentity identity_;  // What each disk should store.
  pb::DiskIdentity durable_identity_;
  bool is_started_ = false;
  bool is_restoring_ = false;
  std::function<void()> observer_ = [] {};
  Condition slot_changed_;
  TaskScope scope_;
};

}  // namespace leasefs::data
