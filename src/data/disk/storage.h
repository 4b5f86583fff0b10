// The disk as all replicas share it: space accounting, stall detection and directory syncs.
#pragma once

#include <absl/cleanup/cleanup.h>

#include "common/arithmetic.h"
#include "common/disk.h"
#include "data/disk/segment_pool.h"
#include "data/disk/write_throttle.h"

namespace leasefs::data {

class Storage {
 public:
  // `capacity_bytes` limits the total size of the logs; 0 leaves only the disk's own limit.
  Storage(Runtime& runtime, Disk& disk, uint64_t capacity_bytes);

  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] Disk& get_disk() const { return disk_; }
  [[nodiscard]] SegmentPool& get_segment_pool() { return segment_pool_; }
  [[nodiscard]] WriteThrottle& get_write_throttle() { return write_throttle_; }
  // In bytes, for the buffers of running disk reads. They can far exceed the replies that they
  // serve.
  [[nodiscard]] Semaphore& get_read_buffer_budget() { return read_buffer_budget_; }

  // Reads from the page cache complete while the writes hang, so writes have their own progress.
  enum class Access : uint8_t { kRead, kWrite };
  // Awaits a disk operation and counts it for get_stall_duration(). By default, one without a
  // result is a write.
  template <typename T>
  Task<T> await_operation(Future<T> operation, Access access = std::is_same_v<T, Status>
                                                                   ? Access::kWrite
                                                                   : Access::kRead) {
    const RunningOperation any_operation(runtime_, operations_);
    std::optional<RunningOperation> write;
    if (access == Access::kWrite) write.emplace(runtime_, writes_);
    T result = co_await operation;
    operations_.last_time = runtime_.get_time();
    if (write) writes_.last_time = operations_.last_time;
    if (has_error(result, ErrorCode::kIo)) ++error_count_;
    co_return result;
  }
  // Like await_operation(). While the process has no free descriptor, it repeats the call for a
  // limited time, in which the logs of all disks are unloaded.
  Task<Result<OpenedFile>> open_file(std::string name, Disk::OpenMode mode);
  // True while such a call waits.
  [[nodiscard]] bool is_short_of_descriptors() const { return descriptor_waiter_count_ > 0; }
  // How long operations have been running with none completing, or writes with no write completing.
  [[nodiscard]] Duration get_stall_duration() const;
  // The operations that have failed with kIo.
  [[nodiscard]] uint64_t get_error_count() const { return error_count_; }

  // Makes earlier directory changes durable. Concurrent callers share one sync.
  Future<Status> sync_directory();
  // Succeeds if the file does not exist.
  Task<Status> remove_file(std::string name);
  // Runs `work` inline if `byte_count` is too small to repay a thread switch, in the background if
  // it exceeds a transfer, and else in parallel. `work` must own everything that it uses.
  Task<> run_computation(uint64_t byte_count, Callback work);
  // Like run_computation(), for `work` that indexes, encodes or visits `extent_count` extents.
  Task<> process_extents(uint64_t extent_count, Callback work);
  // Drops a reference to `object`, in the background if freeing its extents may take long.
  void release_extents(uint64_t extent_count, std::shared_ptr<const void> object);

  // Reads the disk's free space. Between calls it is estimated from record_resize().
  Task<> refresh_space();
  void record_resize(uint64_t old_size, uint64_t new_size);
  // Records a change of the part of a log that is appended but not durable.
  void record_pending_bytes(uint64_t old_bytes, uint64_t new_bytes) {
    pending_bytes_ += new_bytes - old_bytes;
  }
  // The appends that were pending during the last refresh_space(), which may have missed them.
  [[nodiscard]] uint64_t get_unsampled_bytes() const { return unsampled_bytes_; }
  // Records that the disk failed a write with kNoSpace.
  void record_disk_full();
  // True from record_disk_full() until refresh_space() finds room for some stripe records.
  [[nodiscard]] bool is_out_of_blocks() const { return is_out_of_blocks_; }
  // For a copy: fails with kNoSpace unless `byte_count` bytes leave the granted space free.
  Status check_copy_space(uint64_t byte_count);
  // For a WRITE: fails with kNoSpace unless `byte_count` bytes fit. It may use half of the reserve,
  // because the application's write call has already returned.
  Status check_space(uint64_t byte_count);
  // Replaces `capacity_bytes` as the limit for new data. The capacity and the reserve stay the
  // same.
  void set_max_used_bytes(uint64_t byte_count) { max_used_bytes_ = byte_count; }
  // What the metadata server has granted to clients.
  void set_granted_bytes(uint64_t byte_count) { granted_bytes_ = byte_count; }

  [[nodiscard]] uint64_t get_granted_bytes() const { return granted_bytes_; }
  // Returns true if check_copy_space() has failed since the last call, only because of grants.
  bool take_blocked_copy() { return std::exchange(is_copy_blocked_, false); }

  // Returns the space that is reserved for stripe records on a disk of `capacity_bytes`.
  static uint64_t get_reserve_bytes(uint64_t capacity_bytes);
  [[nodiscard]] uint64_t get_capacity_bytes() const;
  [[nodiscard]] uint64_t get_used_bytes() const { return used_bytes_; }
  // The space for file data, without the reserve. It is 0 without a free inode.
  [[nodiscard]] uint64_t get_free_bytes() const {
    return get_free_inode_count() == 0 ? 0 : get_unreserved_bytes(1);
  }
  // Without a reserve for copies and compaction; nullopt if the file system has no limit.
  [[nodiscard]] std::optional<uint64_t> get_free_inode_count() const;
  // Preallocated blocks and spare segments do not count as used, so they would exceed a
  // `capacity_bytes` below the size of the disk.
  [[nodiscard]] bool may_keep_unused_blocks() const {
    return capacity_limit_ >= disk_space_.capacity_bytes;
  }
  // The free space of the disk itself, regardless of `capacity_bytes`.
  [[nodiscard]] uint64_t get_disk_free_bytes() const { return disk_space_.free_bytes; }
  // The same without the reserve.
  [[nodiscard]] uint64_t get_file_system_free_bytes() const {
    return subtract_saturating(disk_space_.free_bytes,
                               get_reserve_bytes(disk_space_.capacity_bytes));
  }
  [[nodiscard]] const DiskSpace& get_disk_space() const { return disk_space_; }
  // True while the last write that check_space() refused would still be refused.
  [[nodiscard]] bool is_full() const { return get_free_bytes() < refused_bytes_; }

 private:
  struct Progress {
    size_t running_count = 0;
    LocalTime last_time;
  };
  struct RunningOperation {
    RunningOperation(Runtime& runtime, Progress& counted) : progress(counted) {
      if (progress.running_count++ == 0) progress.last_time = runtime.get_time();
    }
    RunningOperation(const RunningOperation&) = delete;
    ~RunningOperation() { --progress.running_count; }

    Progress& progress;
  };

  Task<> run_directory_syncs();
  // Leaves out the reserve divided by `reserve_divisor`.
  [[nodiscard]] uint64_t get_unreserved_bytes(uint64_t reserve_divisor) const;
  Status check_limit(uint64_t byte_count, uint64_t max_bytes);

  Runtime& runtime_;
  Disk& disk_;
  uint64_t capacity_limit_;
  uint64_t max_used_bytes_ = capacity_limit_;
  DiskSpace disk_space_;
  uint64_t used_bytes_ = 0;
  uint64_t total_appended_bytes_ = 0;
  uint64_t pending_bytes_ = 0;
  uint64_t unsampled_bytes_ = 0;
  uint64_t refused_bytes_ = 1;
  uint64_t granted_bytes_ = 0;
  bool is_copy_blocked_ = false;
  bool is_out_of_blocks_ = false;
  Progress operations_;
  Progress writes_;
  size_t descriptor_waiter_count_ = 0;
  uint64_t error_count_ = 0;
  std::vector<Promise<Status>> directory_sync_requests_;
  TaskScope directory_sync_scope_;
  Semaphore read_buffer_budget_{runtime_, 64 * kMiB};
  WriteThrottle write_throttle_{runtime_};
  SegmentPool segment_pool_{*this};
};

}  // namespace leasefs::data
