// Performs the writes that bypass the page cache, and decides whether they append.
#pragma once

#include <optional>

#include "fuse/requests/request.h"

namespace leasefs::fuse {

// One request of a write call.
struct DirectWrite {
  client::WritePiece piece;
  int flags = 0;        // The descriptor's current status flags.
  uint64_t caller = 0;  // Identifies the thread, or at least its process.
  bool may_append = false;
  LocalTime reply_time;  // The call must not return earlier.
  // Set when `piece` takes effect. Keep it until record_size_extension() has returned.
  std::optional<decltype(LocalEnd().begin_request(0))> extension;
};

Status write_directly(const Request& request, FuseHandle& handle, DirectWrite& write);

}  // namespace leasefs::fuse
