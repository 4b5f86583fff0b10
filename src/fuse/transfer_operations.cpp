// Requests that read and write file data. read() and write() bypass the page cache; only mappings
// and splice use it.
#include <linux/falloc.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "fuse/operations.h"

namespace leasefs::fuse {
namespace {

// Beyond every valid write. The offset of its last byte is odd and so never starts a page, which
// the kernel would take for valid content.
constexpr uint64_t kRaisedKernelSize = kMaxFileSize + kMaxFileSize / 3 / 2 * 2;
static_assert((kRaisedKernelSize - 1) % 2 == 1);

// Copying this much takes longer than handing the next request to another thread.
constexpr size_t kMinParallelTransferSize = 256 * kKiB;

constexpr size_t kCopyStepSize = 4 * kMiB;
// The kernel locks the target for a whole request, and a signal does not end it.
constexpr size_t kMaxCopySize = 64 * kMiB;

// Lets a read-only handle see the data that a stat() has announced. The protocol already guarantees
// that for a writable handle.
Status refresh_stale_view(const Request& request, Handle& handle) {
  if (handle.is_writable) return {};
  const uint64_t change_count = handle.inode->reported_change_count;
  if (change_count <= handle.change_count) return {};
  RETURN_IF_ERROR(request.run_task(handle.file->sync()));
  handle.change_count = change_count;
  return {};
}

Status read_file(const Request& request, fuse_ino_t /*inode*/, size_t size, off_t offset,
                 fuse_file_info* info) {
  Handle& handle = get_handle(info);
  OpenInode& inode = *handle.inode;
  if (size >= kMinParallelTransferSize) announce_blocking();
  const bool fills_page_cache = info->lock_owner == 0;  // Direct reads name their caller.
  if (fills_page_cache) {
    inode.has_cached_pages = true;
    inode.require_exact_kernel_size();
  }
  RETURN_IF_ERROR(refresh_stale_view(request, handle));
  const Buffer buffer = Buffer::allocate(size);
  const client::ReadPiece piece{static_cast<uint64_t>(offset), {buffer.data(), size}};
  ASSIGN_OR_RETURN(const uint64_t byte_count, request.run_task(handle.file->read({&piece, 1})));
  if (fills_page_cache && inode.needs_page_baseline) {
    std::memset(buffer.data() + byte_count, 0, size - byte_count);
    RETURN_IF_ERROR(inode.page_baseline.store_pages(offset, buffer.get_view()));
  }
  fuse_reply_buf(request.get_raw(), buffer.data(), byte_count);
  return {};
}

// Commits at once: the kernel picks any writable handle, and no close() follows a munmap().
Status write_back_pages(const Request& request, Handle& handle, client::WritePiece pages) {
  PageBaseline& baseline = handle.inode->page_baseline;
  ASSIGN_OR_RETURN(const auto changes, baseline.find_changes(pages.offset, pages.bytes));
  if (changes.empty()) return {};
  RETURN_IF_ERROR(request.run_task(handle.file->write(changes)));
  RETURN_IF_ERROR(request.run_task(handle.file->flush()));
  return baseline.store_pages(pages.offset, pages.bytes);
}

// Raises the size that the kernel has cached to kRaisedKernelSize, by storing one byte in the
// page cache. No program sees that size: stat() and SEEK_END fetch the true one first. Call it only
// for requests that hold the inode lock, which excludes SEEK_END. See journal/fuse-kernel-size.md.
void raise_kernel_size(const Request& request, const Handle& handle) {
  OpenInode& inode = *handle.inode;
  if (inode.needs_exact_kernel_size) return;
  inode.kernel_size = kRaisedKernelSize;
  announce_blocking();  // The store waits for the lock of its page.
  char byte = 0;
  fuse_bufvec bytes = {.count = 1, .buf = {{.size = 1, .mem = &byte}}};
  fuse_lowlevel_notify_store(request.get_file_system().kernel_session, handle.file_id,
                             kRaisedKernelSize - 1, &bytes, {});
}

// No flag of a request shows RWF_APPEND, but the kernel places such a write at its cached size.
bool is_append(uint64_t offset, int flags) {
  return (flags & O_APPEND) != 0 ||
         (offset >= kRaisedKernelSize && offset - kRaisedKernelSize < 1024 * kGiB);
}

// Fails with kInterrupted, and writes nothing, if `piece` would not follow the earlier bytes of its
// call. The kernel then returns the count of those bytes, or EINTR if there are none.
Status append_bytes(const Request& request, Handle& handle, client::WritePiece piece) {
  handle.inode->require_exact_kernel_size();  // Unless the file was opened with O_APPEND.
  AppendTracker& tracker = handle.inode->append_tracker;
  const client::AppendOptions options =
      tracker.begin_request(request.get_thread_id(), piece.offset, piece.bytes.size());
  ASSIGN_OR_RETURN(const uint64_t offset,
                   request.run_task(handle.file->append(piece.bytes, options)));
  if (options.required_offset && offset != *options.required_offset) {
    spdlog::warn(
        "short append by thread {}: the end of file {} moved from {} to {} during the call",
        request.get_thread_id(), handle.file_id, *options.required_offset, offset);
    return make_error(ErrorCode::kInterrupted, "another client changed the size");
  }
  tracker.finish_request(offset + piece.bytes.size());
  return {};
}

// `flags` are the descriptor's current status flags. The write must not return before `reply_time`.
Status write_directly(const Request& request, Handle& handle, client::WritePiece piece, int flags,
                      LocalTime& reply_time) {
  handle.inode->may_be_resized = true;
  if (is_append(piece.offset, flags)) {
    RETURN_IF_ERROR(append_bytes(request, handle, piece));
  } else {
    RETURN_IF_ERROR(request.run_task(handle.file->write({&piece, 1}, &reply_time)));
    // The kernel locks the inode exclusively for a write that passes its cached size, so the
    // processes of one machine would extend a file one write at a time.
    const uint64_t end = piece.offset + piece.bytes.size();
    if (end > handle.inode->kernel_size && handle.inode->writer_count > 1) {
      raise_kernel_size(request, handle);
    }
  }
  const bool must_commit = handle.has_set_id_bits.exchange(false) || (flags & O_DSYNC) != 0;
  if (must_commit) RETURN_IF_ERROR(request.run_task(handle.file->flush()));
  return {};
}

Status write_file(const Request& request, fuse_ino_t /*inode*/, const char* data, size_t size,
                  off_t offset, fuse_file_info* info) {
  Handle& handle = get_handle(info);
  const client::WritePiece piece{static_cast<uint64_t>(offset), {data, size}};
  if (size >= kMinParallelTransferSize) announce_blocking();
  LocalTime reply_time;
  Status status = info->writepage != 0
                      ? write_back_pages(request, handle, piece)
                      : write_directly(request, handle, piece, info->flags, reply_time);
  if (!status) {
    handle.has_failed_write = true;
    return status;
  }
  request.get_file_system().request_loop->reply_write_at(request.get_raw(), size, reply_time);
  return {};
}

// Without this handler the kernel copies through the page cache, 64 KiB per request.
Status copy_range(const Request& request, fuse_ino_t /*source_inode*/, off_t source_offset,
                  fuse_file_info* source_info, fuse_ino_t /*target_inode*/, off_t target_offset,
                  fuse_file_info* target_info, size_t length, int /*flags*/) {
  announce_blocking();
  Handle& source = get_handle(source_info);
  Handle& target = get_handle(target_info);
  RETURN_IF_ERROR(refresh_stale_view(request, source));
  length = std::min(length, kMaxCopySize);
  const Buffer buffer = Buffer::allocate(std::min(length, kCopyStepSize));
  LocalTime reply_time;
  const auto copy_step = [&](uint64_t start) -> Result<uint64_t> {
    const client::ReadPiece piece{source_offset + start,
                                  {buffer.data(), std::min(buffer.size(), length - start)}};
    ASSIGN_OR_RETURN(const uint64_t byte_count, request.run_task(source.file->read({&piece, 1})));
    RETURN_IF_ERROR(write_directly(request, target,
                                   {target_offset + start, {buffer.data(), byte_count}},
                                   target.is_synchronous ? O_DSYNC : 0, reply_time));
    return byte_count;
  };
  uint64_t copied_count = 0;
  while (copied_count < length) {
    const Result<uint64_t> byte_count = copy_step(copied_count);
    if (!byte_count && copied_count == 0) return tl::unexpected(byte_count.error());
    if (byte_count.value_or(0) == 0) break;
    copied_count += *byte_count;
  }
  request.get_file_system().request_loop->reply_write_at(request.get_raw(), copied_count,
                                                         reply_time);
  return {};
}

// Data servers append to logs, so no space can be reserved for an offset; only the size changes.
Status allocate_range(const Request& request, fuse_ino_t /*inode*/, int mode, off_t offset,
                      off_t length, fuse_file_info* info) {
  Handle& handle = get_handle(info);
  if (mode == FALLOC_FL_KEEP_SIZE) return request.reply_status();
  if (mode != 0) return make_error(ErrorCode::kNotSupported, "unsupported fallocate mode {}", mode);
  handle.inode->may_be_resized = true;
  return request.reply_status(
      request.run_task(handle.file->truncate(offset + length, /*grow_only=*/true)));
}

}  // namespace

void add_transfer_operations(fuse_lowlevel_ops& operations) {
  operations.read = dispatch_request<read_file>;
  operations.write = dispatch_request<write_file>;
  operations.copy_file_range = dispatch_request<copy_range>;
  operations.fallocate = dispatch_request<allocate_range>;
}

}  // namespace leasefs::fuse
