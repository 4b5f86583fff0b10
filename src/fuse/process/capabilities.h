// The Linux capabilities of a mount's callers, which FUSE requests do not carry.
#pragma once

#include <sys/types.h>

namespace leasefs::fuse {

// True if the thread has CAP_DAC_READ_SEARCH or CAP_DAC_OVERRIDE in the mount's user namespace.
bool may_read_all_files(pid_t thread_id);

}  // namespace leasefs::fuse
