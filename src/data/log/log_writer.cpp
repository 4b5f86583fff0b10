#include "data/log/log_writer.h"

#include <spdlog/spdlog.h>

#include "common/arithmetic.h"
#include "common/yield.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kMaxGroupBytes = 8 * kMiB;
constexpr size_t kMaxGroupEntryCount = 1024;
// While a write or a sync is running, entries accumulate until they have this size.
constexpr uint64_t kMinConcurrentWriteBytes = kMiB;
constexpr size_t kMaxRunningWriteCount = 8;

// One preallocation takes at most this fraction of the free space that is not granted.
constexpr uint64_t kFreeBytesPerPreallocatedByte = 1024;
constexpr uint64_t kMinPreallocationBytes = 256 * kKiB;

// Long enough for a heartbeat to report the failure.
constexpr Duration kResetDelay = 2s;

}  // namespace

LogWriter::LogWriter(Storage& storage, LogFile log, std::function<void()> on_change)
    : storage_(storage),
      pool_(storage.get_segment_pool()),
      log_(std::move(log)),
      on_change_(std::move(on_change)),
      size_(log_.size),
      resize_mutex_(storage.get_runtime(), 1),
      operation_finished_(storage.get_runtime()) {
  count_released_bytes();
  LogSegment& last = *log_.get_last();
  last.size_limit = pool_.get_size_limit(last.id, get_stored_bytes() - last.size);
}

void LogWriter::count_released_bytes() {
  released_bytes_ = size_ - log_.sum_segment_sizes();
}

void LogWriter::append(EncodedEntry entry, DurableCallback on_durable) {
  if (!status_) return on_durable(tl::unexpected(status_.error()));
  queued_bytes_ += entry.payload_size();
  queue_.push_back({std::move(entry), std::move(on_durable)});
  if (!is_dispatching_) {
    scope_.spawn(dispatch_groups());
  } else if (can_start_write()) {
    operation_finished_.notify_all();
  }
  on_change_();
}

Task<Result<PayloadPointer>> LogWriter::append_payload(pb::LogEntry entry, Buffer bytes,
                                                       std::vector<uint32_t> chunk_checksums,
                                                       BlockTable blocks) {
  entry.mutable_chunk_checksums()->Add(chunk_checksums.begin(), chunk_checksums.end());
  blocks.store_in(entry);
  const uint32_t size = bytes.size();
  const Promise<Result<LogLocation>> promise(storage_.get_runtime());
  append({std::move(entry), std::move(bytes)},
         [promise](Result<LogLocation> location) { promise.set_value(std::move(location)); });
  CO_ASSIGN_OR_RETURN(LogLocation location, co_await promise.get_future());
  co_return std::make_shared<StoredPayload>(location.position, size, std::move(chunk_checksums),
                                            std::move(blocks), std::move(location.segment));
}

bool LogWriter::needs_new_segment() const {
  const LogSegment& last = *log_.get_last();
  // After the loss of a segment, the log can end beyond its last file.
  return last.get_end() != size_ || (last.size > 0 && last.size >= last.size_limit);
}

bool LogWriter::can_start_write() const {
  return (running_write_count_ == 0 && !is_syncing_) ||
         (running_write_count_ < kMaxRunningWriteCount &&
          queued_bytes_ >= kMinConcurrentWriteBytes);
}

Task<> LogWriter::dispatch_groups() {
  is_dispatching_ = true;
  // WRITEs that were released together form one group.
  co_await yield_to_ready_tasks(storage_.get_runtime());
  const auto permit = co_await resize_mutex_.acquire();
  while (!queue_.empty()) {
    Status status;
    if (!has_files()) {
      status = co_await create_first_segment();
    } else if (needs_new_segment()) {
      status = co_await create_next_segment();
    } else if (!last_file_) {
      status = co_await open_last_segment();
    } else if (!can_start_write()) {
      co_await operation_finished_.wait();
    } else {
      co_await start_write();
    }
    if (!status) handle_failure(status.error());
  }
  is_dispatching_ = false;
  operation_finished_.notify_all();
}

Task<Status> LogWriter::create_first_segment() {
  CO_ASSIGN_OR_RETURN(OpenedFile opened,
                      co_await storage_.open_file(get_name(), Disk::OpenMode::kCreateIfMissing));
  log_.get_first()->file = std::move(opened.file);
  if (opened.size == 0) co_return Status();
  // The remains of a log whose removal failed.
  co_return co_await truncate_log(storage_, log_);
}

Task<Status> LogWriter::create_next_segment() {
  const SegmentId id{log_.header.identity, size_};
  const auto segment =
      std::make_shared<LogSegment>(id, 0, 0, pool_.get_size_limit(id, size_ - released_bytes_));
  log_.segments.emplace(size_, segment);
  last_file_ = nullptr;
  return pool_.create_segment(segment);
}

Task<Status> LogWriter::open_last_segment() {
  CO_ASSIGN_OR_RETURN(last_file_, co_await pool_.open_segment(log_.get_last()));
  // Also for an existing file: the directory sync of its creator may have failed.
  needs_directory_sync_ = true;
  co_return Status();
}

Task<> LogWriter::start_write() {
  WriteThrottle& throttle = storage_.get_write_throttle();
  const uint64_t max_bytes = std::min(kMaxGroupBytes, throttle.get_max_write_bytes());
  // The group is formed after the wait, so that the throttle admits few large writes.
  Semaphore::Permit permit =
      co_await throttle.admit_write(std::max(max_bytes, queue_.front().entry.payload_size()));
  if (!status_ || needs_new_segment()) co_return;
  LogSegment& last = *log_.get_last();
  GroupWrite write = form_group(std::min(max_bytes, last.size_limit - last.size));
  permit.reduce_to(write.payload_bytes);
  if (last.size > last.file_size) co_await preallocate();
  if (status_) scope_.spawn(write_group(std::move(write), std::move(permit)));
}

LogWriter::GroupWrite LogWriter::form_group(uint64_t max_bytes) {
  const SegmentPointer& segment = log_.get_last();
  GroupWrite write{.file_offset = segment->size};
  const GroupHeader header{.identity = log_.header.identity,
                           .position = std::max(size_, kFirstGroupPosition),
                           .durable_size = log_.size};
  UnsyncedGroup& unsynced = groups_.emplace_back(segment, last_file_);
  if (std::exchange(needs_directory_sync_, false)) {
    unsynced.directory_sync = storage_.sync_directory();
  }
  const size_t max_entry_count = std::min(queue_.size(), kMaxGroupEntryCount);
  std::vector<EncodedEntry> entries;
  entries.reserve(max_entry_count);
  unsynced.callbacks.reserve(max_entry_count);
  while (entries.size() < max_entry_count) {
    QueuedEntry& queued = queue_.front();
    if (!entries.empty() && write.payload_bytes + queued.entry.payload_size() > max_bytes) break;
    write.payload_bytes += queued.entry.payload_size();
    entries.push_back(std::move(queued.entry));
    unsynced.callbacks.push_back(std::move(queued.on_durable));
    queue_.pop_front();
  }
  queued_bytes_ -= write.payload_bytes;
  EncodedGroup group = encode_group(header, entries);
  write.blocks = std::move(group.buffers);
  const bool is_first_group = size_ == 0;
  size_ = header.position + get_total_size(write.blocks);
  if (is_first_group) write.blocks.insert(write.blocks.begin(), encode_log_header(log_.header));
  segment->size = size_ - segment->id.start;
  unsynced.end_position = write.end_position = size_;
  unsynced.payload_positions = std::move(group.payload_positions);
  return write;
}

// File systems serialize direct writes that extend a file, but not those into allocated space.
Task<> LogWriter::preallocate() {
  LogSegment& last = *log_.get_last();
  const uint64_t free_bytes =
      subtract_saturating(storage_.get_disk_free_bytes(), storage_.get_granted_bytes());
  const uint64_t excess = round_up(std::min(subtract_saturating(last.size_limit, last.size),
                                            free_bytes / kFreeBytesPerPreallocatedByte),
                                   kBlockSize);
  const uint64_t start = last.file_size;
  // A small replica costs no extra disk operation.
  const bool is_skipped =
      last.id.is_first() || excess < kMinPreallocationBytes || !storage_.may_keep_unused_blocks();
  pool_.set_file_size(last, last.size + (is_skipped ? 0 : excess));
  if (is_skipped) co_return;
  // A failure is harmless: the write allocates its own space or reports the error.
  std::ignore =
      co_await storage_.await_operation(last_file_->allocate(start, last.file_size - start));
}

Task<> LogWriter::write_group(GroupWrite write, Semaphore::Permit /*permit*/) {
  ++running_write_count_;
  const Status status = co_await storage_.await_operation(
      last_file_->write(write.file_offset, std::move(write.blocks)));
  --running_write_count_;
  operation_finished_.notify_all();
  if (!status) handle_failure(status.error());
  if (!status_) co_return;
  std::ranges::find(groups_, write.end_position, &UnsyncedGroup::end_position)->is_written = true;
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
    const Status status = co_await sync_files(written_size);
    if (!status) handle_failure(status.error());
    if (status_) complete_groups(written_size);
  }
  is_syncing_ = false;
  operation_finished_.notify_all();
}

Task<Status> LogWriter::sync_files(uint64_t end_position) {
  std::vector<Future<Status>> syncs;
  const DiskFile* last_synced_file = nullptr;
  for (UnsyncedGroup& group : groups_) {
    if (group.end_position > end_position) break;
    if (std::exchange(last_synced_file, group.file.get()) != group.file.get()) {
      syncs.push_back(group.file->sync());
    }
    if (group.directory_sync) syncs.push_back(std::move(*group.directory_sync));
  }
  Status status;
  for (Future<Status>& sync : syncs) {
    const Status outcome = co_await storage_.await_operation(std::move(sync));
    if (status) status = outcome;
  }
  co_return status;
}

void LogWriter::complete_groups(uint64_t durable_size) {
  log_.size = durable_size;
  while (!groups_.empty() && groups_.front().end_position <= durable_size) {
    UnsyncedGroup group = std::move(groups_.front());
    groups_.pop_front();
    for (size_t i = 0; i < group.callbacks.size(); ++i) {
      group.callbacks[i](LogLocation{group.segment, group.payload_positions[i]});
    }
  }
  operation_finished_.notify_all();
  on_change_();
}

Task<Status> LogWriter::finish_segment() {
  LogSegment& last = *log_.get_last();
  if (last.size > 0) last.size_limit = 0;
  const uint64_t end_position = size_;
  while (status_ && log_.size < std::min(end_position, size_)) co_await operation_finished_.wait();
  co_return status_;
}

Task<uint64_t> LogWriter::release_segments(std::function<bool(const LogSegment&)> is_unneeded) {
  if (is_closed_) co_return 0;
  std::vector<SegmentPointer> released;
  SegmentPointer first;
  uint64_t byte_count = 0;
  // A failure can make the segment with the last durable group the last one again.
  const uint64_t end_start =
      find_segment(log_.segments, std::max<uint64_t>(log_.size, 1) - 1)->id.start;
  for (auto next = log_.segments.begin(); next->first < end_start;) {
    LogSegment& segment = *next->second;
    if (next->second.use_count() > 1 || segment.get_end() <= kFirstGroupPosition ||
        !is_unneeded(segment)) {
      ++next;
    } else if (segment.id.is_first()) {
      byte_count += std::exchange(segment.size, kFirstGroupPosition) - kFirstGroupPosition;
      first = (next++)->second;
    } else {
      byte_count += segment.size;
      released.push_back(std::move(next->second));
      next = log_.segments.erase(next);
    }
  }
  if (byte_count == 0) co_return 0;
  released_bytes_ += byte_count;
  LogSegment& last = *log_.get_last();
  last.size_limit = std::min(last.size_limit, pool_.get_size_limit(last.id, get_stored_bytes()));
  on_change_();
  Future<Status> release = pool_.release_segments(std::move(released));
  if (first && first->file_size > first->size) std::ignore = co_await pool_.trim_segment(first);
  std::ignore = co_await release;
  co_return byte_count;
}

LogHeader LogWriter::make_header(SealedState state) const {
  return {.identity = log_.header.identity,
          .sealed_size = log_.size,
          .sealed_version = state.version,
          .replay_position = state.replay_position,
          .segment_count = log_.segments.size(),
          .max_reclaimable_bytes = state.max_reclaimable_bytes,
          .stored_bytes = subtract_saturating(log_.size, released_bytes_),
          .has_damage = state.has_damage,
          .has_lost_bytes = state.has_lost_bytes};
}

Task<Status> LogWriter::write_header(LogHeader header) {
  CO_RETURN_IF_ERROR(co_await storage_.await_operation(
      log_.get_first()->file->write(0, {encode_log_header(header)})));
  log_.header = header;
  co_return Status();
}

Task<> LogWriter::seal(SealedState state) {
  const LogHeader header = make_header(state);
  if (header.sealed_size == 0) co_return;
  const auto permit = co_await resize_mutex_.acquire();
  for (uint64_t start = 0; start != UINT64_MAX && is_idle();
       start = find_next_start(log_.segments, start)) {
    const SegmentPointer segment = log_.segments.at(start);
    if (segment->file_size > segment->size) std::ignore = co_await pool_.trim_segment(segment);
  }
  if (status_ && header != log_.header) std::ignore = co_await write_header(header);
}

Task<Status> LogWriter::sync_header(SealedState state) {
  const LogHeader header = make_header(state);
  const auto permit = co_await resize_mutex_.acquire();
  if (is_closed_) co_return status_;
  CO_RETURN_IF_ERROR(co_await write_header(header));
  Status status = co_await storage_.await_operation(log_.get_first()->file->sync());
  // The error may concern a group, whose own sync would then not report it.
  if (!status) handle_failure(status.error());
  co_return status;
}

Task<Status> LogWriter::restore_header(SealedState state) {
  const LogHeader header = make_header(state);
  const auto permit = co_await resize_mutex_.acquire();
  CO_RETURN_IF_ERROR(status_);
  // The open file of a removed first segment stays in use, since its bytes are still readable.
  CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                      co_await storage_.open_file(get_name(), Disk::OpenMode::kCreateIfMissing));
  CO_RETURN_IF_ERROR(
      co_await storage_.await_operation(opened.file->write(0, {encode_log_header(header)})));
  log_.header = header;
  if (Status status = co_await storage_.await_operation(opened.file->sync()); !status) {
    handle_failure(status.error());
    co_return status;
  }
  co_return co_await storage_.sync_directory();
}

void LogWriter::close() {
  is_closed_ = true;
  on_change_ = [] {};
  fail_appends({ErrorCode::kNotReady, fmt::format("log {} was closed", get_name())});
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
  const std::string message = fmt::format("cannot append to log {}: {}", get_name(), error.message);
  if (!is_disk_full || !storage_.is_out_of_blocks()) spdlog::error("{}", message);
  if (is_disk_full) storage_.record_disk_full();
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
    if (const auto permit = co_await resize_mutex_.acquire(); !is_closed_) {
      last_file_ = nullptr;
      status = co_await truncate_log(storage_, log_);
    }
    co_await sleep_for(storage_.get_runtime(), std::exchange(delay, kResetDelay));
    if (!status || is_closed_) continue;
    size_ = log_.size;
    count_released_bytes();
    status_ = {};
    on_change_();
    co_return;
  }
}

}  // namespace leasefs::data
