// Treats a failed write of ompio as a lost write, because the program gets no error for it. See
// journal/bugs/ompio-ignores-errors.md.
#pragma once

#include "fuse/operations/direct_write.h"

namespace leasefs::fuse {

// Call it with the `status` of each WRITE request but a write-back, before the reply. If a write of
// ompio has failed, it marks the file as incomplete from that request to the end of its call.
void record_write_result(const Request& request, FuseHandle& handle, const DirectWrite& write,
                         const Status& status);

// Call it before the reply to a WRITE request that is refused because of a lost lock or write. It
// sends SIGBUS if ompio may have made the call. A mark could make the next lock holder's file
// incomplete.
void signal_ignored_write_error(pid_t thread_id);

// For fsync(), after its commit. Fails once if `handle` has not repeated such a write and the file
// may still be incomplete.
Status report_failed_writes(const Request& request, FuseHandle& handle);

}  // namespace leasefs::fuse
