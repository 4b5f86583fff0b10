// Tells the close of a killed process from one that the program made itself.
#pragma once

#include <sys/types.h>

namespace leasefs::fuse {

// True if a signal is ending the thread, which waits for the reply to a FLUSH request.
bool is_thread_killed(pid_t thread_id);

}  // namespace leasefs::fuse
