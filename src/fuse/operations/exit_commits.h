// An exiting process closes its descriptors in an order that it has not chosen. The next holder of
// its locks must still read what it has written under them, to whichever file.
#pragma once

#include "fuse/requests/request.h"

namespace leasefs::fuse {

// Call it for a FLUSH, before the locks are released. If it may release any, returns once the
// process's writes through other handles are committed or lost. An execve() is not detectable, so
// this applies to every close.
void commit_writes_of_lock_holder(const Request& request, FuseHandle& handle);

}  // namespace leasefs::fuse
