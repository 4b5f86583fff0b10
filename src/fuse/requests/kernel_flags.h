// Kernel features that libfuse 3.14 cannot request. Its custom I/O hook adds their flags to the
// INIT, OPEN and CREATE replies on their way to the kernel.
#pragma once

#include <fuse_lowlevel.h>

#include "common/result.h"

namespace leasefs::fuse {

// Call it after fuse_session_mount(). Requests are then read by CrashWatchdog::read_request().
Status install_reply_hook(fuse_session* session);

// The calling thread's next reply answers INIT. Adds FUSE_DIRECT_IO_ALLOW_MMAP, which allows shared
// mappings of direct I/O handles, and FUSE_HANDLE_KILLPRIV_V2, with which the server clears
// set-user-ID bits and the kernel does not query them before each change.
void extend_next_init_reply();

// The calling thread's next reply is a successful OPEN or CREATE. Adds
// FOPEN_PARALLEL_DIRECT_WRITES, with which writes below the end of the file share the inode lock.
void extend_next_open_reply();

}  // namespace leasefs::fuse
