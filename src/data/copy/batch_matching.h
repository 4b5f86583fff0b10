// Finds the bytes of extents in uncommitted batches.
#pragma once

#include "data/disk/storage.h"
#include "data/replica/replica_state.h"

namespace leasefs::data {

// Moves the parts of `missing` that `batches` hold to `present`. A replica that has missed a commit
// record may have the only intact copy of its bytes.
Task<> match_batches(Storage& storage, std::vector<BatchPointer> batches, StoredExtents& present,
                     StoredExtents& missing);

}  // namespace leasefs::data
