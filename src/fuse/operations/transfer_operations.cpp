// Requests that read and write file data. read() and write() bypass the page cache; only mappings
// and splice use it.
#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>
#include <linux/falloc.h>

#include "common/machine_clock.h"
#include "fuse/guards/unchecked_readers.h"
#include "fuse/guards/unchecked_writers.h"
#include "fuse/mapping/mapped_buffers.h"
#include "fuse/operations/direct_write.h"
#include "fuse/operations/operations.h"
#include "fuse/requests/request_buffer.h"
#include "fuse/size/size_update.h"

namespace leasefs::fuse {
namespace {

Status run_direct_write(const Request& request, FuseHandle& handle, DirectWrite& write) {
  ++handle.inode->direct_write_count;
  const absl::Cleanup on_exit = [&handle] { --handle.inode->direct_write_count; };
  return write_directly(request, handle, write);
}

// Copying this much takes longer than handing the next request to another thread.
constexpr size_t kMinParallelTransferSize = 256 * kKiB;

constexpr size_t kCopyStepSize = 4 * kMiB;
// The kernel locks the target for a whole request, and a signal does not end it.
constexpr size_t kMaxCopySize = 64 * kMiB;

// Lets a read-only handle see the data that a stat() has announced. The protocol already guarantees
// that for a writable handle.
Status refresh_stale_view(const Request& request, FuseHandle& handle) {
  if (handle.is_writable) return {};
  const uint64_t change_count = handle.inode->reported_change_count;
  if (change_count <= handle.change_count) return {};
  RETURN_IF_ERROR(request.run_task(handle.file->sync()));
  handle.change_count = change_count;
  return {};
}

void reply_buffers(const Request& request, BufferList buffers) {
  // With small stripe units, a read may have more parts than writev() accepts.
  if (buffers.size() >= IOV_MAX) buffers = {concatenate_buffers(buffers)};
  absl::InlinedVector<iovec, 2> vectors;
  for (const Buffer& buffer : buffers) vectors.push_back({buffer.data(), buffer.size()});
  fuse_reply_iov(request.get_raw(), vectors.data(), static_cast<int>(vectors.size()));
}

Status serve_read(const Request& request, size_t size, off_t offset, fuse_file_info* info) {
  FuseHandle& handle = get_handle(info);
  if (size >= kMinParallelTransferSize) announce_blocking();
  RETURN_IF_ERROR(refresh_stale_view(request, handle));
  const bool fills_page_cache = info->lock_owner == 0;  // Direct reads name their caller.
  // An incomplete file has no prefetched bytes, so they need no check_direct_read().
  std::optional<BufferList> buffers =
      fills_page_cache ? std::nullopt : handle.file->try_read(offset, size);
  if (!buffers) {
    Buffer buffer = Buffer::allocate(size);
    const client::ReadPiece piece{
        static_cast<uint64_t>(offset), {buffer.data(), size}, /*may_stop_at_lost_byte=*/true};
    const Result<uint64_t> byte_count =
        fills_page_cache ? read_pages(request, handle, piece.offset, piece.destination)
                         : request.run_task(handle.file->read({&piece, 1}));
    if (!fills_page_cache) RETURN_IF_ERROR(check_direct_read(request, handle, size, byte_count));
    if (!byte_count) return tl::unexpected(byte_count.error());
    buffer.resize(*byte_count);
    buffers = {std::move(buffer)};
  }
  // The program may go on to store into the bytes that it has read.
  const size_t byte_count = get_total_size(*buffers);
  if (!fills_page_cache && byte_count > 0 && handle.inode->may_allow_stores() &&
      !handle.inode->region_table.is_size_use_announced &&
      handle.inode->kernel_size.may_be_below(offset + byte_count)) {
    RETURN_IF_ERROR(update_kernel_size(request, handle, InodeLock::kUnknown));
  }
  if (!fills_page_cache)
    RETURN_IF_ERROR(store_into_mapped_buffers(request, handle.file_id, offset, *buffers));
  reply_buffers(request, std::move(*buffers));
  return {};
}

Status read_file(const Request& request, fuse_ino_t /*inode*/, size_t size, off_t offset,
                 fuse_file_info* info) {
  const Status status = serve_read(request, size, offset, info);
  if (!status && info->lock_owner != 0) signal_ignored_read_error(request);
  return status;
}

// See SyncGroup::ReplyTimeFinder. Such a rank may still be writing an earlier file.
LocalTime find_reply_time(OpenFiles& open_files, const OpenInode& inode, uint64_t write_count) {
  const HandleList handles = open_files.list_all_handles();
  absl::flat_hash_set<pid_t> thread_ids;
  for (const auto& handle : handles) {
    if (handle->is_writable && handle->inode.get() == &inode &&
        handle->write_progress.write_count < write_count) {
      thread_ids.insert(handle->write_progress.opening_thread_id);
    }
  }
  LocalTime time = LocalTime::min();
  for (const auto& handle : handles) {
    if (!thread_ids.contains(handle->write_progress.opening_thread_id)) continue;
    time = std::max(time, handle->write_progress.reply_time.load());
    if (handle->inode.get() != &inode) {
      time = std::max(time, handle->inode->sync_group.sync_end_time.load());
    }
  }
  return time;
}

// Returns true if the reply should wait for the inode's SyncGroup. Call it before the kernel's size
// includes the write: an extending one holds the inode lock exclusively.
bool record_write_progress(FuseHandle& handle, const DirectWrite& write) {
  const LocalTime now = read_machine_clock();
  WriteProgress& progress = handle.write_progress;
  progress.reply_time.store(std::max(now, write.reply_time), std::memory_order_relaxed);
  ++progress.write_count;
  return handle.inode->sync_group.is_sync_expected(progress, now) && !handle.is_append &&
         !handle.inode->kernel_size.may_be_below(write.piece.offset + write.piece.bytes.size());
}

Status write_file(const Request& request, fuse_ino_t /*inode*/, const char* /*data*/, size_t size,
                  off_t offset, fuse_file_info* info) {
  FuseHandle& handle = get_handle(info);
  const RequestBuffer& buffer = RequestBuffer::get_current();
  DirectWrite write{.piece = {static_cast<uint64_t>(offset), buffer.get_payload()},
                    .flags = info->flags,
                    .caller = absl::HashOf(request.get_thread_id(), info->lock_owner),
                    .may_append = true};
  if (size >= kMinParallelTransferSize) announce_blocking();
  if (info->writepage != 0) {
    RETURN_IF_ERROR(write_back_pages(request, handle, write.piece));
  } else {
    write.piece.owner = buffer.get_payload_owner();
    if (auto& may_be_seeking = handle.inode->region_table.may_be_seeking) may_be_seeking = false;
    Status status = request.get_file_system().lost_locks.check_thread(request.get_thread_id());
    handle.write_progress.reply_time.store(LocalTime::max(), std::memory_order_relaxed);
    if (status) status = run_direct_write(request, handle, write);
    const bool waits_for_ranks = record_write_progress(handle, write);
    if (!status) record_refused_write(request, handle, write, status.error());
    RETURN_IF_ERROR(status);
    if (!record_size_extension(request, handle, offset + size)) return {};
    if (waits_for_ranks) {
      announce_blocking();
      handle.inode->sync_group.wait_for_other_ranks(handle.write_progress, [&](uint64_t count) {
        return find_reply_time(request.get_file_system().open_files, *handle.inode, count);
      });
    }
  }
  request.get_file_system().request_loop->reply_write_at(request.get_raw(), size, write.reply_time);
  return {};
}

// After a copy the kernel discards the target's cached pages, with any stores into the parts that
// the copy has not written. This error makes it copy with write requests instead.
Status check_copy_target(const Request& request, const FuseHandle& source, const FuseHandle& target,
                         ByteRange range) {
  if (!target.inode->needs_page_digests ||
      (range.offset % get_page_size() == 0 && range.end % get_page_size() == 0)) {
    return {};
  }
  // Some kernels then read the source through the page cache.
  RETURN_IF_ERROR(invalidate_pages(request, source));
  return make_error(ErrorCode::kNotSupported, "bytes {} to {} of file {} may share a mapped page",
                    range.offset, range.end, target.file_id);
}

// Without this handler the kernel copies through the page cache, 64 KiB per request.
Status copy_range(const Request& request, fuse_ino_t /*source_inode*/, off_t source_offset,
                  fuse_file_info* source_info, fuse_ino_t /*target_inode*/, off_t target_offset,
                  fuse_file_info* target_info, size_t length, int /*flags*/) {
  announce_blocking();
  FuseHandle& source = get_handle(source_info);
  FuseHandle& target = get_handle(target_info);
  RETURN_IF_ERROR(refresh_stale_view(request, source));
  length = std::min(length, kMaxCopySize);
  const auto target_start = static_cast<uint64_t>(target_offset);
  RETURN_IF_ERROR(
      check_copy_target(request, source, target, {target_start, target_start + length}));
  RETURN_IF_ERROR(check_copy_end(request, source, source_offset + length));
  const Buffer buffer = Buffer::allocate(std::min(length, kCopyStepSize));
  DirectWrite write{.flags = target.is_synchronous ? O_DSYNC : 0};
  const auto copy_step = [&](uint64_t start) -> Result<uint64_t> {
    const client::ReadPiece piece{source_offset + start,
                                  {buffer.data(), std::min(buffer.size(), length - start)},
                                  /*may_stop_at_lost_byte=*/true};
    ASSIGN_OR_RETURN(const uint64_t byte_count, request.run_task(source.file->read({&piece, 1})));
    if (byte_count == 0) return 0;
    write.piece = {target_offset + start, {buffer.data(), byte_count}};
    const Status status = run_direct_write(request, target, write);
    if (!status) record_refused_write(request, target, write, status.error());
    RETURN_IF_ERROR(status);
    return byte_count;
  };
  uint64_t copied_count = 0;
  while (copied_count < length) {
    const Result<uint64_t> byte_count = copy_step(copied_count);
    if (!byte_count && copied_count == 0) return tl::unexpected(byte_count.error());
    if (byte_count.value_or(0) == 0) break;
    copied_count += *byte_count;
  }
  if (copied_count > 0) {
    // The copy may have been short, and the target may have been mapped meanwhile.
    const ByteRange range{target_start, target_start + copied_count};
    RETURN_IF_ERROR(check_copy_target(request, source, target, range));
    if (!record_size_extension(request, target, range.end)) return {};
  }
  request.get_file_system().request_loop->reply_write_at(request.get_raw(), copied_count,
                                                         write.reply_time);
  return {};
}

// Data servers append to logs, so no space can be reserved for an offset. The range must fit now.
Status allocate_range(const Request& request, fuse_ino_t /*inode*/, int mode, off_t offset,
                      off_t length, fuse_file_info* info) {
  FuseHandle& handle = get_handle(info);
  const ByteRange range{static_cast<uint64_t>(offset), static_cast<uint64_t>(offset + length)};
  if (mode == FALLOC_FL_KEEP_SIZE) {
    return request.reply_status(
        request.run_task(handle.file->allocate_range(range, /*keeps_size=*/true)));
  }
  if (mode != 0) return make_error(ErrorCode::kNotSupported, "unsupported fallocate mode {}", mode);
  handle.inode->may_be_modified = true;
  handle.confirm_open();
  handle.inode->append_tracker.end_call();
  handle.inode->kernel_size.end_any_call();
  ResizeTracker& resize_tracker = request.get_file_system().resize_tracker;
  resize_tracker.begin_resize(handle.file_id);
  const auto grow = [&] {
    return request.run_task(handle.file->allocate_range(range, /*keeps_size=*/false));
  };
  const Status status = resize_pages(request, handle.file_id,
                                     {.size = range.end,
                                      .grow_only = true,
                                      .allocation_offset = range.offset,
                                      .handle = &handle,
                                      .run = grow});
  resize_tracker.finish_resize(handle.file_id);
  if (status && !record_size_extension(request, handle, offset + length)) return {};
  return request.reply_status(status);
}

}  // namespace

void add_transfer_operations(fuse_lowlevel_ops& operations) {
  operations.read = dispatch_request<read_file>;
  operations.write = dispatch_request<write_file>;
  operations.copy_file_range = dispatch_request<copy_range>;
  operations.fallocate = dispatch_request<allocate_range>;
}

}  // namespace leasefs::fuse
