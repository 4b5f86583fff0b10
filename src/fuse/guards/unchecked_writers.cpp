#include "fuse/guards/unchecked_writers.h"

#include "fuse/operations/operations.h"
#include "fuse/process/mpi_ranks.h"

namespace leasefs::fuse {

void record_refused_write(const Request& request, FuseHandle& handle, const DirectWrite& write,
                          const Error& error) {
  const ActiveRequest& active_request = ActiveRequest::get_current();
  // EINTR asks for a repetition. The thread of an abandoned request has left its call.
  if ((write.flags & O_APPEND) != 0 || error.code == ErrorCode::kInterrupted ||
      request.must_restart() || active_request.is_abandoned()) {
    return;
  }
  announce_blocking();
  const bool is_rank = may_be_mpi_rank(request.get_thread_id());
  // The kernel sends no further request of the call.
  const ByteRange range = extend_to_call_end(
      request.get_thread_id(), {write.piece.offset, write.piece.offset + write.piece.bytes.size()});
  if (active_request.is_abandoned()) return;
  if (is_rank) handle.has_refused_rank_write = true;
  request.get_file_system().context.run_task(
      handle.file->report_refused_write(range, is_rank, error.code == ErrorCode::kDataLost));
}

Status report_refused_writes(const Request& request, FuseHandle& handle) {
  if (!handle.has_refused_rank_write) return {};
  ASSIGN_OR_RETURN(const auto attributes, fetch_attributes(request, make_location(handle.file_id)));
  handle.has_refused_rank_write = false;
  if (!attributes.is_incomplete()) return {};
  return make_error(ErrorCode::kDataLost, "file {} is incomplete, because a write was refused",
                    handle.file_id);
}

}  // namespace leasefs::fuse
