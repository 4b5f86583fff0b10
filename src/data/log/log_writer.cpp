#include "data/log/log_writer.h"

#include <spdlog/spdlog.h>

#include "common/arithmetic.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kMaxGroupBytes = 8 * kMiB;
constexpr size_t kMaxGroupEntryCount = 1024;
// While a write or a sync is running, entries accumulate until they have this size.
constexpr uint64_t kMinConcurrentWriteBytes = kMiB;
constexpr size_t kMaxRunningWriteCount = 8;

// Smaller logs are not preallocated, so a small file costs no extra disk operation.
constexpr uint64_t kMinPreallocatedLogSize = 256 * kKiB;
// A log doubles up to this step, and then grows by a quarter, which bounds the unused space.
constexpr uint64_t kMaxDoublingBytes = 4 * kMiB;
constexpr uint64_t kMaxPreallocationBytes = 128 * kMiB;
// One preallocation takes at most this fraction of the free space that is not granted.
constexpr uint64_t kFreeBytesPerPreallocatedByte = 1024;
// A log in a spare keeps the spare's unused blocks for at least this long after an append.
constexpr Duration kMinIdleTime = 100ms;
// A truncation blocks the reads and appends of its log until the freed blocks are discarded.
constexpr uint64_t kMaxTruncationBytes = 16 * kMiB;
// A log moves to a spare only while copying it costs less than freeing the spare would.
constexpr uint64_t kMinSpareBytesPerCopiedByte = 8;

// Long enough for a heartbeat to report the failure.
constexpr Duration kResetDelay = 2s;

// Durably overwrites the start of the file `target_name` with the bytes of `log`.
Task<Status> copy_log(Storage& storage, LogFile log, std::string target_name) {
  CO_ASSIGN_OR_RETURN(const OpenedFile target,
                      co_await storage.await_operation(storage.get_disk().open_file(
                          std::move(target_name), Disk::OpenMode::kExisting)));
  for (uint64_t position = 0; position < log.size; position += kMaxGroupBytes) {
    const uint64_t length = std::min(kMaxGroupBytes, log.size - position);
    CO_ASSIGN_OR_RETURN(const Buffer bytes,
                        co_await storage.await_operation(log.file->read(position, length)));
    if (bytes.size() < length) {
      co_return make_error(ErrorCode::kCorrupt, "log {} has fewer than {} bytes", log.name,
                           log.size);
    }
    CO_RETURN_IF_ERROR(co_await storage.await_operation(target.file->write(position, {bytes})));
  }
  co_return co_await storage.await_operation(target.file->sync());
}

}  // namespace

LogFile LogFile::make_empty(Runtime& runtime, ReplicaKey key) {
  return {.name = key.get_log_name(), .header = {.identity = {key, runtime.generate_random()}}};
}

LogWriter::LogWriter(Storage& storage, LogFile log, std::function<void()> on_change)
    : storage_(storage),
      log_(std::move(log)),
      on_change_(std::move(on_change)),
      size_(log_.size),
      allocated_size_(log_.size),
      resize_mutex_(storage.get_runtime(), 1),
      operation_finished_(storage.get_runtime()) {}

void LogWriter::append(pb::LogEntry entry, Buffer payload, DurableCallback on_durable) {
  if (!status_) return on_durable(tl::unexpected(status_.error()));
  last_append_time_ = storage_.get_runtime().get_time();
  queued_bytes_ += payload.size();
  queue_.push_back({std::move(entry), std::move(payload), std::move(on_durable)});
  if (!is_dispatching_) {
    scope_.spawn(dispatch_groups());
  } else if (can_start_write()) {
    operation_finished_.notify_all();
  }
  on_change_();
}

bool LogWriter::can_start_write() const {
  return (running_write_count_ == 0 && !is_syncing_) ||
         (running_write_count_ < kMaxRunningWriteCount &&
          queued_bytes_ >= kMinConcurrentWriteBytes);
}

Task<> LogWriter::dispatch_groups() {
  is_dispatching_ = true;
  const auto permit = co_await resize_mutex_.acquire();
  while (!queue_.empty()) {
    Status status;
    if (!log_.file) {
      status = co_await create_file();
    } else if (needs_reopen_) {
      status = co_await open_file(Disk::OpenMode::kExisting);
    } else if (should_move_to_spare()) {
      co_await claim_spare();
    } else if (!can_start_write()) {
      co_await operation_finished_.wait();
    } else {
      // Also for an existing file, which a compaction may have renamed without a successful sync.
      if (!is_name_durable_ && !directory_sync_) directory_sync_ = storage_.sync_directory();
      co_await start_write();
    }
    if (!status) handle_failure(status.error());
  }
  is_dispatching_ = false;
  operation_finished_.notify_all();
}

Task<Status> LogWriter::create_file() {
  co_await claim_spare();
  CO_RETURN_IF_ERROR(co_await open_file(Disk::OpenMode::kCreateIfMissing));
  if (is_recycled_ || allocated_size_ == 0) co_return Status();
  // The remains of a log whose removal failed.
  CO_RETURN_IF_ERROR(co_await storage_.await_operation(log_.file->truncate(0)));
  allocated_size_ = 0;
  co_return co_await storage_.await_operation(log_.file->sync());
}

Task<Status> LogWriter::open_file(Disk::OpenMode mode) {
  CO_ASSIGN_OR_RETURN(OpenedFile opened, co_await storage_.await_operation(
                                             storage_.get_disk().open_file(log_.name, mode)));
  log_.file = std::move(opened.file);
  allocated_size_ = opened.size;
  needs_reopen_ = is_name_durable_ = false;
  directory_sync_.reset();
  if (is_recycled_) scope_.spawn(release_excess_on_request());
  co_return Status();
}

bool LogWriter::should_move_to_spare() const {
  return !is_recycled_ && storage_.get_recycler().find_spare_size(size_estimate_) >
                              size_ * kMinSpareBytesPerCopiedByte;
}

Task<> LogWriter::claim_spare() {
  is_recycled_ = co_await storage_.get_recycler().claim_spare(
      size_estimate_, std::bind_front(&LogWriter::move_to_spare, this));
}

Task<Status> LogWriter::move_to_spare(std::string spare_name) {
  while (!groups_.empty()) co_await operation_finished_.wait();
  if (log_.size > 0) CO_RETURN_IF_ERROR(co_await copy_log(storage_, log_, spare_name));
  CO_RETURN_IF_ERROR(status_);
  // A rename that reports an error may have taken effect.
  needs_reopen_ = true;
  co_return co_await storage_.await_operation(
      storage_.get_disk().rename_file(std::move(spare_name), log_.name));
}

Task<> LogWriter::start_write() {
  WriteThrottle& throttle = storage_.get_write_throttle();
  const uint64_t max_bytes = std::min(kMaxGroupBytes, throttle.get_max_write_bytes());
  // The group is formed after the wait, so that the throttle admits few large writes.
  Semaphore::Permit permit =
      co_await throttle.admit_write(std::max(max_bytes, queue_.front().payload.size()));
  if (!status_) co_return;
  GroupWrite write = form_group(max_bytes);
  permit.reduce_to(write.payload_bytes);
  if (size_ > allocated_size_) co_await preallocate();
  if (status_) scope_.spawn(write_group(std::move(write), std::move(permit)));
}

LogWriter::GroupWrite LogWriter::form_group(uint64_t max_bytes) {
  GroupWrite write{.position = size_};
  Group group{.header = {.identity = log_.header.identity,
                         .position = std::max(size_, kFirstGroupPosition),
                         .durable_size = log_.size}};
  UnsyncedGroup& unsynced = groups_.emplace_back();
  while (!queue_.empty() && write.payloads.size() < kMaxGroupEntryCount) {
    QueuedEntry& queued = queue_.front();
    if (!write.payloads.empty() && write.payload_bytes + queued.payload.size() > max_bytes) break;
    write.payload_bytes += queued.payload.size();
    *group.descriptor.add_entries() = std::move(queued.entry);
    write.payloads.push_back(std::move(queued.payload));
    unsynced.callbacks.push_back(std::move(queued.on_durable));
    queue_.pop_front();
  }
  queued_bytes_ -= write.payload_bytes;
  write.blocks = encode_group(group, write.payloads);
  if (size_ == 0) write.blocks.insert(write.blocks.begin(), encode_log_header(log_.header));
  size_ = group.header.position + group.header.size;
  unsynced.end_position = size_;
  unsynced.payload_positions = std::move(group.payload_positions);
  return write;
}

// File systems serialize direct writes that extend a file, but not those into allocated space.
Task<> LogWriter::preallocate() {
  const uint64_t free_bytes =
      subtract_saturating(storage_.get_disk_free_bytes(), storage_.get_granted_bytes());
  const uint64_t excess =
      std::min({size_, std::max(kMaxDoublingBytes, size_ / 4), kMaxPreallocationBytes,
                free_bytes / kFreeBytesPerPreallocatedByte});
  const uint64_t start = std::exchange(allocated_size_, size_);
  if (excess < kMinPreallocatedLogSize) co_return;
  allocated_size_ += round_up(excess, kBlockSize);
  if (!is_recycled_) {
    storage_.get_recycler().record_allocation(allocated_size_ - start, size_estimate_);
  }
  // A failure is harmless: the write allocates its own space or reports the error.
  std::ignore =
      co_await storage_.await_operation(log_.file->allocate(start, allocated_size_ - start));
}

Task<> LogWriter::release_excess() {
  while (is_idle() && allocated_size_ > size_) {
    const uint64_t size = allocated_size_ - std::min(allocated_size_ - size_, kMaxTruncationBytes);
    // The truncation may queue behind a large removal, which is no stall.
    if (!co_await log_.file->truncate(size)) break;
    allocated_size_ = size;
  }
}

Task<> LogWriter::release_excess_on_request() {
  do {
    co_await storage_.get_recycler().wait_for_release_request();
    if (allocated_size_ <= size_) co_return;
  } while (!is_idle() || storage_.get_runtime().get_time() - last_append_time_ < kMinIdleTime);
  const auto permit = co_await resize_mutex_.acquire();
  co_await release_excess();
}

Task<> LogWriter::write_group(GroupWrite write, Semaphore::Permit /*permit*/) {
  const uint64_t end_position = write.position + get_total_size(write.blocks);
  ++running_write_count_;
  const Status status =
      co_await storage_.await_operation(log_.file->write(write.position, std::move(write.blocks)));
  --running_write_count_;
  operation_finished_.notify_all();
  if (!status) handle_failure(status.error());
  if (!status_) co_return;
  std::ranges::find(groups_, end_position, &UnsyncedGroup::end_position)->is_written = true;
  if (!is_syncing_) scope_.spawn(sync_groups());
}

uint64_t LogWriter::get_written_size() const {
  const auto unwritten = std::ranges::find(groups_, false, &UnsyncedGroup::is_written);
  return unwritten == groups_.begin() ? log_.size : std::prev(unwritten)->end_position;
}

Task<> LogWriter::sync_groups() {
  is_syncing_ = true;
  while (get_written_size() > log_.size) {
    const uint64_t written_size = get_written_size();
    Status status = co_await storage_.await_operation(log_.file->sync());
    if (status && directory_sync_) {
      status = co_await *directory_sync_;
      is_name_durable_ = status.has_value();
      directory_sync_.reset();
    }
    if (!status) handle_failure(status.error());
    if (status_) complete_groups(written_size);
  }
  is_syncing_ = false;
  operation_finished_.notify_all();
}

void LogWriter::complete_groups(uint64_t durable_size) {
  log_.size = durable_size;
  while (!groups_.empty() && groups_.front().end_position <= durable_size) {
    UnsyncedGroup group = std::move(groups_.front());
    groups_.pop_front();
    for (size_t i = 0; i < group.callbacks.size(); ++i) {
      group.callbacks[i](group.payload_positions[i]);
    }
  }
  on_change_();
}

Task<> LogWriter::seal(uint64_t version, uint64_t replay_position) {
  const LogHeader header{.identity = log_.header.identity,
                         .sealed_size = log_.size,
                         .sealed_version = version,
                         .replay_position = replay_position};
  if (header.sealed_size == 0) co_return;
  const auto permit = co_await resize_mutex_.acquire();
  // Neither step needs a sync or can lose data, so a failure only leaves it for the next call.
  co_await release_excess();
  if (status_ && header != log_.header &&
      co_await storage_.await_operation(log_.file->write(0, {encode_log_header(header)}))) {
    log_.header = header;
  }
}

void LogWriter::close() {
  is_closed_ = true;
  on_change_ = [] {};
  fail_appends({ErrorCode::kNotReady, fmt::format("log {} was closed", log_.name)});
}

Task<> LogWriter::wait_until_stopped() {
  while (is_dispatching_ || is_syncing_ || running_write_count_ > 0) {
    co_await operation_finished_.wait();
  }
  const auto permit = co_await resize_mutex_.acquire();
}

void LogWriter::fail_appends(const Error& error) {
  status_ = tl::unexpected(error);
  queued_bytes_ = 0;
  for (UnsyncedGroup& group : std::exchange(groups_, {})) {
    for (DurableCallback& callback : group.callbacks) callback(tl::unexpected(error));
  }
  for (QueuedEntry& queued : std::exchange(queue_, {})) queued.on_durable(tl::unexpected(error));
  operation_finished_.notify_all();
}

void LogWriter::handle_failure(const Error& error) {
  if (!status_) return;
  const bool is_disk_full = error.code == ErrorCode::kNoSpace;
  if (is_disk_full) storage_.record_disk_full();
  const std::string message = fmt::format("cannot append to log {}: {}", log_.name, error.message);
  spdlog::error("{}", message);
  fail_appends({is_disk_full ? ErrorCode::kNoSpace : ErrorCode::kIo, message});
  on_change_();
  scope_.spawn(reset_to_durable_size());
}

// After a failed sync the page cache may hold blocks that the disk lacks, so nothing beyond the
// durable size can be kept.
Task<> LogWriter::reset_to_durable_size() {
  co_await wait_until_stopped();
  Duration delay = has_error(status_, ErrorCode::kNoSpace) ? 0s : kResetDelay;
  while (!is_closed_) {
    Status status;
    if (log_.file) {
      const auto permit = co_await resize_mutex_.acquire();
      status = co_await storage_.await_operation(log_.file->truncate(log_.size));
      if (status) status = co_await storage_.await_operation(log_.file->sync());
    }
    co_await sleep_for(storage_.get_runtime(), std::exchange(delay, kResetDelay));
    if (!status || is_closed_) continue;
    size_ = allocated_size_ = log_.size;
    status_ = {};
    on_change_();
    co_return;
  }
}

}  // namespace leasefs::data
