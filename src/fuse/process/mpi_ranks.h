// Callers that may be MPI ranks. Open MPI returns MPI_SUCCESS after a failed read or write, so an
// error alone does not stop them. See journal/two-loss-states.md.
#pragma once

#include <sys/types.h>

#include <future>

#include "protocol/segments.h"

namespace leasefs::fuse {

// True if is_mpi_rank() holds, or if the thread's environment is hidden. May block.
bool may_be_mpi_rank(pid_t thread_id);

// Runs may_be_mpi_rank() on a new thread. The result is invalid if none can be started.
std::shared_future<bool> start_rank_check(pid_t thread_id);

// Extends `request_range`, of the WRITE request for which the thread waits, to the end of its
// pwrite() or pwritev(). Returns it unchanged if that call is unknown.
ByteRange extend_to_call_end(pid_t thread_id, ByteRange request_range);

}  // namespace leasefs::fuse
