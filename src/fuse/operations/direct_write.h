// Performs the writes that bypass the page cache, and decides whether they append.
#pragma once

#include "fuse/requests/request.h"

namespace leasefs::fuse {

// One request of a write call.
struct DirectWrite {
  client::WritePiece piece;
  int flags = 0;        // The descriptor's current status flags.
  uint64_t caller = 0;  // Identifies the thread, or at least its process.
  bool may_append = false;
  LocalTime reply_time;  // The call must not return earlier.
};

Status write_directly(const Request& request, FuseHandle& handle, DirectWrite& write);

}  // namespace leasefs::fuse
