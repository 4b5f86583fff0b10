// Recognizes the reads and writes of ompio, the default MPI-IO component of Open MPI 4,
// which returns MPI_SUCCESS after they fail. See journal/bug-ompio-ignores-errors.md.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <future>

namespace leasefs::fuse {

enum class CallOrigin : uint8_t {
  kOther,
  // The process has loaded ompio, and the thread serves POSIX aio or cannot be traced.
  kPossiblyOmpio,
  kOmpio,
};

// The thread must be waiting for the reply to a READ or WRITE request. May block.
CallOrigin find_call_origin(pid_t thread_id);

// Runs find_call_origin() on a new thread. The result is invalid if none can be started.
std::shared_future<CallOrigin> start_origin_search(pid_t thread_id);

}  // namespace leasefs::fuse
