// An exiting process closes its descriptors in an order that it has not chosen. The next holder of
// its locks must still read what it has written under them, to whichever file.
#pragma once

#include "fuse/requests/request.h"

namespace leasefs::fuse {

// Call it for a FLUSH, before the locks are released. If `handle` has any and the caller may be
// exiting, returns once the process's writes through other handles are committed or lost.
void commit_writes_of_lock_holder(const Request& request, FuseHandle& handle);

}  // namespace leasefs::fuse
