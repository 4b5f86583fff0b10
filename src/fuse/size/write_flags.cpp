#include "fuse/size/write_flags.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>

#include "fuse/process/aio_inspection.h"
#include "fuse/process/process_inspection.h"
#include "fuse/process/process_state.h"

namespace leasefs::fuse {
namespace {

// The value of RWF_NOAPPEND, which Linux has since 6.9.
constexpr uint64_t kNoAppendFlag = 0x20;

using FlagList = std::vector<uint64_t>;

// Returns the RWF_* flags of the writes in `call` to which the request may belong, or nothing if
// they are hidden. io_uring can write during the return from any other system call.
std::optional<FlagList> list_call_flags(pid_t thread_id, const SystemCall& call, FileId file_id) {
  switch (call.number) {
    case SYS_copy_file_range:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_sendfile:
    case SYS_splice:
    case SYS_write:
    case SYS_writev:
      return FlagList{0};
    case SYS_pwritev2:
      return FlagList{call.arguments[5]};
    case SYS_io_submit:
      return list_aio_write_flags(thread_id, call, file_id);
    default:
      return std::nullopt;
  }
}

// No MPI library passes RWF_APPEND, and Open MPI would ignore the refusal of an ambiguous write.
bool is_rank_writing(pid_t thread_id, FuseHandle& handle) {
  if (thread_id == 0) return false;
  if (handle.rank_thread_id == thread_id) return true;
  if (handle.other_thread_id == thread_id) return false;
  announce_blocking();
  const bool is_rank = is_mpi_rank(thread_id);
  (is_rank ? handle.rank_thread_id : handle.other_thread_id) = thread_id;
  return is_rank;
}

}  // namespace

Result<WriteKind> classify_write(const Request& request, FuseHandle& handle,
                                 const DirectWrite& write, bool is_at_kernel_size) {
  const bool has_append_flag = (write.flags & O_APPEND) != 0;
  if (!has_append_flag && !is_at_kernel_size) return WriteKind::kPositional;
  const pid_t thread_id = request.get_thread_id();
  const std::optional<SystemCall> call = read_system_call(thread_id);
  const auto call_flags = call ? list_call_flags(thread_id, *call, handle.file_id) : std::nullopt;
  if (!call_flags) {
    if (!is_at_kernel_size) {
      return make_error(ErrorCode::kNotSupported, "cannot confirm RWF_NOAPPEND for offset {}",
                        write.piece.offset);
    }
    if (has_append_flag) {
      return has_submitted_flag(thread_id, handle.file_id, kNoAppendFlag) ? WriteKind::kAmbiguous
                                                                          : WriteKind::kAppend;
    }
    return !call && is_rank_writing(thread_id, handle) ? WriteKind::kPositional
                                                       : WriteKind::kAmbiguous;
  }
  const size_t append_count = std::ranges::count_if(*call_flags, [&](uint64_t flags) {
    return (flags & RWF_APPEND) != 0 || (has_append_flag && (flags & kNoAppendFlag) == 0);
  });
  if (append_count == call_flags->size()) return WriteKind::kAppend;
  if (append_count == 0 || !is_at_kernel_size) return WriteKind::kPositional;
  return make_error(ErrorCode::kNotSupported,
                    "one io_submit() has appends and other writes to file {}, and the request for "
                    "offset {} may be either",
                    handle.file_id, write.piece.offset);
}

TruncateKind classify_truncate(const Request& request, const FuseHandle& handle, uint64_t size) {
  const std::optional<SystemCall> call = read_system_call(request.get_thread_id());
  if (call && call->number == SYS_ftruncate) return TruncateKind::kExplicit;
  if (call && call->number == SYS_io_submit) return TruncateKind::kRollback;
  return handle.inode->kernel_size.may_equal(size) &&
                 may_write_asynchronously(request.get_thread_id())
             ? TruncateKind::kAmbiguous
             : TruncateKind::kExplicit;
}

}  // namespace leasefs::fuse
