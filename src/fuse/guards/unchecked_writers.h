// Records refused writes in the state of their file, because the program may ignore the error.
#pragma once

#include "fuse/operations/direct_write.h"

namespace leasefs::fuse {

// Call it before the reply to each direct write that has failed with `error`. The file becomes
// incomplete if the caller may be an MPI rank, and otherwise may be incomplete. An O_APPEND write
// changes nothing.
void record_refused_write(const Request& request, FuseHandle& handle, const DirectWrite& write,
                          const Error& error);

// For fsync(), after its commit. Fails once after a refused write of a rank, unless the file is
// complete again.
Status report_refused_writes(const Request& request, FuseHandle& handle);

}  // namespace leasefs::fuse
