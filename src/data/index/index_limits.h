// Refuses client requests that would let the extent indexes exhaust the server's memory.
#pragma once

#include "data/server_context.h"

namespace leasefs::data {

// Fails with kLimitExceeded if `store` may take no further extents.
Status check_index_size(const DiskContext& server, const ReplicaStore& store);

// Fails with kRetryLater if the request would enlarge or load the index of `replica` while the
// loaded indexes exceed the limit. A refusal has the least recently used indexes unloaded, whatever
// their age. Until then, their replicas refuse reads too.
Status check_total_index_memory(DiskContext& server, const Replica& replica, bool is_write);

}  // namespace leasefs::data
