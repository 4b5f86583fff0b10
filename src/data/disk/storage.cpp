#include "data/disk/storage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/arithmetic.h"
#include "common/background.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kMinParallelBytes = 128 * kKiB;
constexpr uint64_t kMinBackgroundBytes = 16 * kMiB;
// Indexing or encoding one extent takes about as long as a checksum over this many bytes.
constexpr uint64_t kWorkBytesPerExtent = 512;
constexpr uint64_t kMinBackgroundReleaseExtentCount = 1'000'000;
constexpr uint64_t kMaxReserveBytes = 256 * kMiB;
constexpr uint64_t kCapacityPerReserveByte = 32;
constexpr uint64_t kInodesPerReservedInode = 32;
constexpr uint64_t kMinReservedInodeCount = 8;
constexpr uint64_t kMaxReservedInodeCount = 16'384;
constexpr uint64_t kMinFreeBytesForRecords = 64 * kKiB;
constexpr Duration kDescriptorRetryDelay = 20ms;
constexpr Duration kDescriptorTimeout = 10s;

}  // namespace

Storage::Storage(Runtime& runtime, Disk& disk, uint64_t capacity_bytes)
    : runtime_(runtime),
      disk_(disk),
      capacity_limit_(capacity_bytes == 0 ? UINT64_MAX : capacity_bytes) {}

Duration Storage::get_stall_duration() const {
  const auto get_duration = [now = runtime_.get_time()](const Progress& progress) {
    return progress.running_count == 0 ? 0s : now - progress.last_time;
  };
  return std::max(get_duration(operations_), get_duration(writes_));
}

Task<Result<OpenedFile>> Storage::open_file(std::string name, Disk::OpenMode mode) {
  const Access access = mode == Disk::OpenMode::kCreateIfMissing ? Access::kWrite : Access::kRead;
  Result<OpenedFile> opened = co_await await_operation(disk_.open_file(name, mode), access);
  if (!has_error(opened, ErrorCode::kRetryLater)) co_return opened;
  ++descriptor_waiter_count_;
  const absl::Cleanup on_exit = [this] { --descriptor_waiter_count_; };
  const LocalTime deadline = runtime_.get_time() + kDescriptorTimeout;
  while (has_error(opened, ErrorCode::kRetryLater) && runtime_.get_time() < deadline) {
    co_await sleep_for(runtime_, kDescriptorRetryDelay);
    opened = co_await await_operation(disk_.open_file(name, mode), access);
  }
  co_return opened;
}

Future<Status> Storage::sync_directory() {
  Future<Status> future = directory_sync_requests_.emplace_back(runtime_).get_future();
  if (directory_sync_scope_.get_task_count() == 0) {
    directory_sync_scope_.spawn(run_directory_syncs());
  }
  return future;
}

Task<> Storage::run_directory_syncs() {
  while (!directory_sync_requests_.empty()) {
    const auto requests = std::exchange(directory_sync_requests_, {});
    const Status status = co_await await_operation(disk_.sync_directory());
    for (const Promise<Status>& request : requests) request.set_value(status);
  }
}

Task<Status> Storage::remove_file(std::string name) {
  // Not counted as an operation: unlinking a large file can take seconds on a healthy disk.
  Status status = co_await disk_.remove_file(std::move(name));
  co_return has_error(status, ErrorCode::kNotFound) ? Status() : status;
}

Task<> Storage::run_computation(uint64_t byte_count, Callback work) {
  if (byte_count < kMinParallelBytes) {
    work();
  } else if (byte_count < kMinBackgroundBytes) {
    co_await run_in_parallel(runtime_, std::move(work));
  } else {
    co_await run_in_background(runtime_, std::move(work));
  }
}

Task<> Storage::process_extents(uint64_t extent_count, Callback work) {
  return run_computation(extent_count * kWorkBytesPerExtent, std::move(work));
}

void Storage::release_extents(uint64_t extent_count, std::shared_ptr<const void> object) {
  if (extent_count < kMinBackgroundReleaseExtentCount) return;
  runtime_.post_background([object = std::move(object)]() mutable { object = nullptr; }, [] {});
}

Task<> Storage::refresh_space() {
  const uint64_t durable_bytes = total_appended_bytes_ - pending_bytes_;
  const Result<DiskSpace> space = co_await disk_.get_space();
  if (!space) {
    spdlog::warn("cannot read the free disk space: {}", space.error().message);
    co_return;
  }
  disk_space_ = *space;
  is_out_of_blocks_ &= space->free_bytes < kMinFreeBytesForRecords;
  unsampled_bytes_ = total_appended_bytes_ - durable_bytes;
  if (!is_full()) refused_bytes_ = 1;
}

void Storage::record_resize(uint64_t old_size, uint64_t new_size) {
  used_bytes_ += new_size - old_size;
  const uint64_t appended_bytes = subtract_saturating(new_size, old_size);
  total_appended_bytes_ += appended_bytes;
  disk_space_.free_bytes = subtract_saturating(disk_space_.free_bytes, appended_bytes);
}

void Storage::record_disk_full() {
  disk_space_.free_bytes = 0;
  is_out_of_blocks_ = true;
}

Status Storage::check_copy_space(uint64_t byte_count) {
  Status status = check_limit(byte_count, subtract_saturating(get_free_bytes(), granted_bytes_));
  is_copy_blocked_ |= !status && byte_count <= get_free_bytes();
  return status;
}

Status Storage::check_space(uint64_t byte_count) {
  return check_limit(byte_count, get_unreserved_bytes(2));
}

Status Storage::check_limit(uint64_t byte_count, uint64_t max_bytes) {
  if (byte_count <= max_bytes) return {};
  refused_bytes_ = byte_count;
  return make_error(ErrorCode::kNoSpace, "the data server is full: {} needed, {} free",
                    format_size(byte_count), format_size(max_bytes));
}

uint64_t Storage::get_reserve_bytes(uint64_t capacity_bytes) {
  return std::min(capacity_bytes / kCapacityPerReserveByte, kMaxReserveBytes);
}

std::optional<uint64_t> Storage::get_free_inode_count() const {
  if (disk_space_.inode_count == 0) return std::nullopt;
  return subtract_saturating(disk_space_.free_inode_count,
                             std::clamp(disk_space_.inode_count / kInodesPerReservedInode,
                                        kMinReservedInodeCount, kMaxReservedInodeCount));
}

uint64_t Storage::get_capacity_bytes() const {
  return std::min(capacity_limit_, disk_space_.capacity_bytes);
}

uint64_t Storage::get_unreserved_bytes(uint64_t reserve_divisor) const {
  const auto subtract_reserve = [=](uint64_t free_bytes, uint64_t capacity_bytes) {
    return subtract_saturating(free_bytes, get_reserve_bytes(capacity_bytes) / reserve_divisor);
  };
  return std::min(
      subtract_reserve(disk_space_.free_bytes, disk_space_.capacity_bytes),
      subtract_reserve(subtract_saturating(max_used_bytes_, used_bytes_), capacity_limit_));
}

}  // namespace leasefs::data
