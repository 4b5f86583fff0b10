#include "fuse/direct_write.h"

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "fuse/aio_inspection.h"
#include "fuse/operations.h"
#include "fuse/process_state.h"

namespace leasefs::fuse {
namespace {

// The value of RWF_NOAPPEND, which Linux has since 6.9.
constexpr uint64_t kNoAppendFlag = 0x20;
// The least that a request holds if the kernel has split a call with a single buffer.
constexpr size_t kMinFullRequestSize = 255 * (4 * kKiB) + 1;

// Raises the size that the kernel has cached to kRaisedKernelSize, by storing one byte in the page
// cache. Call it only for requests that hold the inode lock, which excludes SEEK_END.
void raise_kernel_size(const Request& request, const FuseHandle& handle, bool must_watch) {
  FileSystem& file_system = request.get_file_system();
  announce_blocking();  // The store waits for the lock of its page.
  // Makes the kernel discard the attributes in flight, which would lower the size unnoticed.
  fuse_lowlevel_notify_inval_inode(file_system.kernel_session, handle.file_id, -1, 0);
  char byte = 0;
  fuse_bufvec bytes = {.count = 1, .buf = {{.size = 1, .mem = &byte}}};
  fuse_lowlevel_notify_store(file_system.kernel_session, handle.file_id, kRaisedKernelSize - 1,
                             &bytes, {});
  if (!must_watch) return;
  file_system.inode_barrier.start_barrier(handle.file_id, [inode = handle.inode] {
    inode->kernel_size.wait_until_idle();
    return inode->handle_count > 0;
  });
}

// Writes unless the file could end elsewhere than at the offset of `write`, and says if it did.
Task<Result<bool>> write_at_end(client::File& file, DirectWrite& write) {
  if (!file.is_only_writer() || file.get_attributes().size() != write.piece.offset) co_return false;
  CO_RETURN_IF_ERROR(co_await file.write({&write.piece, 1}, &write.reply_time));
  co_return true;
}

// Returns the RWF_* flags of the calls to which the request may belong, or nothing if they are
// hidden from the mount.
std::optional<std::vector<uint64_t>> list_call_flags(pid_t thread_id, FileId file_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || call->number == SYS_io_uring_enter) return std::nullopt;
  if (call->number == SYS_io_submit) return list_aio_write_flags(thread_id, *call, file_id);
  return std::vector<uint64_t>{call->number == SYS_pwritev2 ? call->arguments[5] : 0};
}

// The kernel places an append at its cached size, and a request carries O_APPEND but not the flags
// of pwritev2() or aio, which override it.
Result<bool> is_append(const Request& request, const FuseHandle& handle, const DirectWrite& write,
                       bool is_at_kernel_size) {
  const bool has_append_flag = (write.flags & O_APPEND) != 0;
  if (!has_append_flag && !is_at_kernel_size) return false;
  const auto call_flags = list_call_flags(request.get_thread_id(), handle.file_id);
  if (!call_flags) {
    if (is_at_kernel_size) return has_append_flag;
    return make_error(ErrorCode::kNotSupported, "cannot confirm RWF_NOAPPEND for offset {}",
                      write.piece.offset);
  }
  const size_t append_count = std::ranges::count_if(*call_flags, [&](uint64_t flags) {
    return (flags & RWF_APPEND) != 0 || (has_append_flag && (flags & kNoAppendFlag) == 0);
  });
  if (append_count == 0 || append_count == call_flags->size()) return append_count > 0;
  if (!is_at_kernel_size) return false;
  return make_error(ErrorCode::kNotSupported,
                    "one io_submit() has appends and other writes to file {}, and the request for "
                    "offset {} may be either",
                    handle.file_id, write.piece.offset);
}

// Fails with kInterrupted, and writes nothing, if the bytes would not follow the earlier ones of
// their call. The kernel then returns the count of those, or EINTR if there are none.
Status append_bytes(const Request& request, FuseHandle& handle, const DirectWrite& write) {
  OpenInode& inode = *handle.inode;
  const client::WritePiece& piece = write.piece;
  inode.kernel_size.require_true_size();
  const client::AppendOptions options = inode.append_tracker.begin_request(
      absl::HashOf(write.caller, &handle), {piece.offset, piece.offset + piece.bytes.size()},
      [barrier = request.get_file_system().inode_barrier, file_id = handle.file_id] {
        barrier.start_barrier(file_id);
      });
  ASSIGN_OR_RETURN(const uint64_t offset,
                   request.run_task(handle.file->append(piece.bytes, options)));
  if (options.required_offset && offset != *options.required_offset) {
    spdlog::warn(
        "short append by thread {}: the end of file {} moved from {} to {} during the call",
        request.get_thread_id(), handle.file_id, *options.required_offset, offset);
    return make_error(ErrorCode::kInterrupted, "another client changed the size");
  }
  inode.append_tracker.finish_request(offset + piece.bytes.size());
  inode.page_digests.record_direct_write({offset, offset + piece.bytes.size()});
  return {};
}

// Looks at the threads that have opened a few of the file's other writable handles.
bool is_other_writer_blocked(const Request& request, FileId file_id) {
  constexpr size_t kMaxProbeCount = 3;
  size_t probe_count = 0;
  for (const auto& handle : request.get_file_system().open_files.list_handles(file_id)) {
    if (!handle->is_writable || handle->opening_thread_id == request.get_thread_id()) continue;
    if (is_thread_blocked(handle->opening_thread_id)) return true;
    if (++probe_count == kMaxProbeCount) break;
  }
  return false;
}

Status write_in_place(const Request& request, FuseHandle& handle, DirectWrite& write) {
  FileSystem& file_system = request.get_file_system();
  OpenInode& inode = *handle.inode;
  inode.append_tracker.end_call();
  inode.kernel_size.begin_write(write.caller);
  Status status = request.run_task(handle.file->write({&write.piece, 1}, &write.reply_time));
  // An abandoned request no longer holds the inode lock.
  const bool may_raise = !ActiveRequest::get_current().is_abandoned() && status &&
                         inode.writer_count > 1 && file_system.inode_barrier.is_available();
  const uint64_t end = write.piece.offset + write.piece.bytes.size();
  if (may_raise && inode.kernel_size.must_probe_contention(end) &&
      is_other_writer_blocked(request, handle.file_id)) {
    inode.kernel_size.record_contention();
  }
  const Duration reply_delay =
      std::max(write.reply_time - file_system.context.get_runtime().get_time(), Duration(0));
  const KernelSize::Action action = inode.kernel_size.finish_write(end, may_raise, reply_delay);
  if (action != KernelSize::Action::kNone) {
    raise_kernel_size(request, handle, action == KernelSize::Action::kRaiseAndWatch);
  }
  return status;
}

Status place_write(const Request& request, FuseHandle& handle, DirectWrite& write) {
  if (!write.may_append) return write_in_place(request, handle, write);
  KernelSize& kernel_size = handle.inode->kernel_size;
  if (write.piece.offset == kRaisedKernelSize) {
    // An append would move the descriptor's offset there. The size is true again in a moment.
    kernel_size.require_true_size();
    return make_error(request.get_file_system().inode_barrier.is_available()
                          ? ErrorCode::kInterrupted
                          : ErrorCode::kIo,
                      "an append to file {} began during parallel writes", handle.file_id);
  }
  const bool is_at_kernel_size = kernel_size.may_equal(write.piece.offset);
  // For the only writer, a short write at the end and an append are the same.
  if (is_at_kernel_size && (write.flags & O_APPEND) == 0 && handle.inode->writer_count == 1 &&
      write.piece.bytes.size() < kMinFullRequestSize &&
      !handle.inode->append_tracker.may_continue_call()) {
    ASSIGN_OR_RETURN(const bool is_written, request.run_task(write_at_end(*handle.file, write)));
    if (is_written) return {};
  }
  ASSIGN_OR_RETURN(const bool must_append, is_append(request, handle, write, is_at_kernel_size));
  return must_append ? append_bytes(request, handle, write)
                     : write_in_place(request, handle, write);
}

}  // namespace

Status write_directly(const Request& request, FuseHandle& handle, DirectWrite& write) {
  RETURN_IF_ERROR(check_stores(handle));
  OpenInode& inode = *handle.inode;
  inode.may_be_modified = true;
  const ByteRange range{write.piece.offset, write.piece.offset + write.piece.bytes.size()};
  if (inode.has_cached_pages) inode.page_digests.record_direct_write(range);
  RETURN_IF_ERROR(place_write(request, handle, write));
  if (inode.has_cached_pages) inode.page_digests.record_direct_write(range);
  const bool must_commit = handle.has_set_id_bits.exchange(false) || (write.flags & O_DSYNC) != 0;
  if (must_commit) RETURN_IF_ERROR(request.run_task(handle.file->flush()));
  inode.kernel_size.extend_to(range.end);
  return {};
}

}  // namespace leasefs::fuse
