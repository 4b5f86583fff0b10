// Recognizes the reads and writes of ompio, the default MPI-IO component of Open MPI 4,
// which returns MPI_SUCCESS after they fail. See journal/bugs/ompio-ignores-errors.md.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <future>

#include "protocol/segments.h"

namespace leasefs::fuse {

enum class CallOrigin : uint8_t {
  kOther,
  // The process has loaded ompio, and the thread serves POSIX aio or cannot be traced.
  kPossiblyOmpio,
  kOmpio,
};

// May block.
bool has_ompio_library(pid_t thread_id);

// The thread must be waiting for the reply to a READ or WRITE request. May block.
CallOrigin find_call_origin(pid_t thread_id);

// Extends `request_range`, of the WRITE request for which the thread waits, to the end of its
// pwrite() or pwritev(). Returns it unchanged if that call is unknown.
ByteRange extend_to_call_end(pid_t thread_id, ByteRange request_range);

// Runs find_call_origin() on a new thread. The result is invalid if none can be started.
std::shared_future<CallOrigin> start_origin_search(pid_t thread_id);

}  // namespace leasefs::fuse
