// Rewrites a log without its overwritten, truncated and aborted data, in offset order.
#pragma once

#include "data/server_context.h"

namespace leasefs::data {

enum class CompactionMode {
  kIdle,      // Yields to client writes, and is abandoned with kRetryLater if the replica changes.
  kBusy,      // Runs at full speed, copies later changes too, and pauses writes for the last ones.
  kShortage,  // Like kBusy, for less garbage.
};

// Compacts the replica if enough of its log is garbage. A crash leaves either the old or the new
// log.
Task<Status> compact_replica(ServerContext& server, Replica& replica, StorePointer store,
                             CompactionMode mode);

}  // namespace leasefs::data
