#include "fuse/process/mpi_ranks.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <vector>

#include "common/combining_lock.h"
#include "fuse/process/process_inspection.h"
#include "fuse/process/process_state.h"

namespace leasefs::fuse {
namespace {

// Returns the total length of the thread's `count` buffers at `address`, or 0 if they are hidden.
uint64_t sum_buffer_lengths(pid_t thread_id, uintptr_t address, uint64_t count) {
  std::vector<iovec> buffers(std::min<uint64_t>(count, IOV_MAX));
  const iovec local{buffers.data(), buffers.size() * sizeof(iovec)};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec remote{reinterpret_cast<void*>(address), local.iov_len};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) <= 0) return 0;
  uint64_t length = 0;
  for (const iovec& buffer : buffers) length += buffer.iov_len;
  return length;
}

}  // namespace

bool may_be_mpi_rank(pid_t thread_id) {
  return !can_inspect_process(thread_id) || is_mpi_rank(thread_id);
}

std::shared_future<bool> start_rank_check(pid_t thread_id) {
  const auto check = std::make_shared<std::packaged_task<bool()>>(
      [thread_id] { return may_be_mpi_rank(thread_id); });
  auto result = check->get_future().share();
  try {
    start_background_thread("leasefs-rank", [check] { (*check)(); }).detach();
  } catch (const std::system_error&) {
    return {};
  }
  return result;
}

ByteRange extend_to_call_end(pid_t thread_id, ByteRange request_range) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || (call->number != SYS_pwrite64 && call->number != SYS_pwritev)) return request_range;
  const uint64_t call_offset = call->arguments[3];
  if (call_offset > request_range.offset) return request_range;
  const uint64_t length =
      call->number == SYS_pwrite64
          ? call->arguments[2]
          : sum_buffer_lengths(thread_id, call->arguments[1], call->arguments[2]);
  return {request_range.offset, std::max(request_range.end, call_offset + length)};
}

}  // namespace leasefs::fuse
