#include "fuse/operations/direct_write.h"

#include <absl/hash/hash.h>
#include <spdlog/spdlog.h>
#include <sys/uio.h>

#include <string>

#include "fuse/operations/operations.h"
#include "fuse/process/aio_inspection.h"
#include "fuse/size/size_update.h"
#include "fuse/size/write_flags.h"

namespace leasefs::fuse {
namespace {

client::AppendOptions begin_append(const Request& request, FuseHandle& handle,
                                   const DirectWrite& write) {
  const client::WritePiece& piece = write.piece;
  return handle.inode->append_tracker.begin_request(
      absl::HashOf(write.caller, handle.number), {piece.offset, piece.offset + piece.bytes.size()},
      request.get_file_system().kernel_limits.request_page_count,
      [barrier = request.get_file_system().inode_barrier, file_id = handle.file_id] {
        barrier.start_barrier(file_id);
      });
}

// Fails with kInterrupted, and writes nothing, if the bytes would not follow the earlier ones of
// their call. The kernel then returns the count of those, or EINTR if there are none.
Status append_bytes(const Request& request, FuseHandle& handle, DirectWrite& write) {
  OpenInode& inode = *handle.inode;
  const client::WritePiece& piece = write.piece;
  const client::AppendOptions options = begin_append(request, handle, write);
  ASSIGN_OR_RETURN(const uint64_t offset,
                   request.run_task(handle.file->append(piece.bytes, options)));
  if (options.required_offset && offset != *options.required_offset) {
    spdlog::warn(
        "short append by thread {}: the end of file {} moved from {} to {} during the call",
        request.get_thread_id(), handle.file_id, *options.required_offset, offset);
    return make_error(ErrorCode::kInterrupted, "another client changed the size");
  }
  if (offset == piece.offset) inode.kernel_size.record_write({offset, offset + piece.bytes.size()});
  inode.append_tracker.finish_request(offset + piece.bytes.size());
  inode.page_digests.record_direct_write({offset, offset + piece.bytes.size()});
  return {};
}

Status write_in_place(const Request& request, FuseHandle& handle, DirectWrite& write) {
  handle.inode->append_tracker.end_call();
  const client::WritePiece& piece = write.piece;
  client::Context& context = request.get_file_system().context;
  client::StagingLanes::Call call(*handle.file, write.caller, piece);
  const bool is_prepared = call.prepare_record();
  if (is_prepared) RETURN_IF_ERROR(ActiveRequest::get_current().begin_effect());
  if (!is_prepared || !context.publish_record(call)) {
    RETURN_IF_ERROR(request.run_task(call.write_piece()));
  }
  write.reply_time = call.get_return_time();
  handle.inode->kernel_size.record_write({piece.offset, piece.offset + piece.bytes.size()});
  return {};
}

// Reads through a handle of its own, because the writer's may be write-only.
Task<Result<bool>> has_only_zeros(client::Session& session, pb::Open::Request message,
                                  client::WritePiece range) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await session.open(std::move(message)));
  std::string content(range.bytes.size(), '\0');
  const client::ReadPiece piece{range.offset, content};
  const Result<uint64_t> byte_count = co_await file->read({&piece, 1});
  std::ignore = co_await file->close();
  CO_RETURN_IF_ERROR(byte_count);
  co_return content.find_first_not_of('\0') == std::string::npos;
}

// For a request that may be an append or a positional write. Both have the same effect at the end
// of the file. Before the end, it may fill a hole, as the first write of each rank to a shared file
// does, unless its process is seen to append. Otherwise it fails with kInterrupted, until the
// kernel's cached size is current.
Status write_ambiguous_request(const Request& request, FuseHandle& handle, DirectWrite& write) {
  FileSystem& file_system = request.get_file_system();
  const client::WritePiece& piece = write.piece;
  client::AppendOptions options = begin_append(request, handle, write);
  options.required_offset = piece.offset;
  ASSIGN_OR_RETURN(const uint64_t size,
                   request.run_task(handle.file->append(piece.bytes, options)));
  if (size == piece.offset) {
    handle.inode->kernel_size.record_write({size, size + piece.bytes.size()});
    handle.inode->append_tracker.finish_request(size + piece.bytes.size());
    return {};
  }
  handle.inode->append_tracker.end_call();
  start_size_barrier(request, handle.file_id);
  pb::Open::Request message;
  *message.mutable_location() = make_location(handle.file_id);
  message.set_read(true);
  request.authorize_message(message);
  if (size > piece.offset && (write.flags & O_APPEND) == 0 &&
      !has_submitted_flag(request.get_thread_id(), handle.file_id, RWF_APPEND) &&
      request.run_task(has_only_zeros(file_system.session, std::move(message), piece))
          .value_or(false)) {
    return write_in_place(request, handle, write);
  }
  return make_error(
      file_system.inode_barrier.is_available() ? ErrorCode::kInterrupted : ErrorCode::kIo,
      "the write at offset {} of file {} may be an append, and the file ends at {}", piece.offset,
      handle.file_id, size);
}

Status place_write(const Request& request, FuseHandle& handle, DirectWrite& write) {
  if (!write.may_append) return write_in_place(request, handle, write);
  const bool is_at_kernel_size = handle.inode->kernel_size.may_equal(write.piece.offset);
  ASSIGN_OR_RETURN(const WriteKind kind, classify_write(request, handle, write, is_at_kernel_size));
  if (kind == WriteKind::kAmbiguous) return write_ambiguous_request(request, handle, write);
  return kind == WriteKind::kAppend ? append_bytes(request, handle, write)
                                    : write_in_place(request, handle, write);
}

}  // namespace

Status write_directly(const Request& request, FuseHandle& handle, DirectWrite& write) {
  handle.confirm_open();
  handle.is_flushed = false;
  RETURN_IF_ERROR(check_stores(handle));
  OpenInode& inode = *handle.inode;
  if (!inode.may_be_modified) inode.may_be_modified = true;  // All ranks read its cache line.
  const ByteRange range{write.piece.offset, write.piece.offset + write.piece.bytes.size()};
  if (inode.has_cached_pages) {
    inode.size_replies.end_earlier_locked_call();
    // A probe with the present size could erase these bytes from the next read of their page.
    inode.size_replies.wait_for_probes();
    inode.page_digests.record_direct_write(range);
  }
  RETURN_IF_ERROR(place_write(request, handle, write));
  if (inode.has_cached_pages) inode.page_digests.record_direct_write(range);
  const bool must_commit = handle.has_set_id_bits.exchange(false) || (write.flags & O_DSYNC) != 0;
  Status status = must_commit ? request.run_task(handle.file->flush()) : Status();
  if (!status) inode.kernel_size.record_write({});
  return status;
}

}  // namespace leasefs::fuse
