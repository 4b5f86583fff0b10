// Repairs a replica from bytes that the same server holds.
#pragma once

#include "data/replica/replica_store.h"

namespace leasefs::data {

// Replaces the `corrupt` visible extents of `target` as far as `source` has them intact. Fails with
// kIo if a read error has left some. `source` may be `target`, whose open files and cached pages
// can hold what its device has lost.
Task<Status> repair_locally(ReplicaStore& target, StoredExtents corrupt, ReplicaStore& source);

}  // namespace leasefs::data
