// Rewrites a log without its overwritten, truncated and aborted data, in offset order.
#pragma once

#include "data/server_context.h"

namespace leasefs::data {

// Compacts the replica if enough of its log is garbage. Any change of the replica abandons the
// compaction with kRetryLater. A crash leaves either the old or the new log. `mutex` is held
// while the new log exists, so that only one at a time needs extra space.
Task<Status> compact_replica(ServerContext& server, Replica& replica, StorePointer store,
                             Semaphore& mutex);

}  // namespace leasefs::data
