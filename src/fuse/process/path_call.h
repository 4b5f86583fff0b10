// The path argument of the system call in which a thread waits for the mount.
#pragma once

#include <fcntl.h>

#include <string>

#include "fuse/process/process_state.h"

namespace leasefs::fuse {

struct PathCall {
  SystemCall call;
  std::string path;            // The first one, if the call has two.
  bool changes_entry = false;  // The call may create or remove the last component.
  bool opens_for_reading = false;
  std::optional<int> writing_open_flags;  // Of an open for writing that keeps an existing file.
  int directory_descriptor = AT_FDCWD;    // Where a relative path starts.
};

// Returns nothing if the call has no path, or the mount may not trace the thread. It can wait for a
// page fault in the thread's memory.
std::optional<PathCall> read_path_call(pid_t thread_id);

}  // namespace leasefs::fuse
