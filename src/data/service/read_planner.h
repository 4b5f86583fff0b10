// Selects the stored bytes with which a replica answers a READ.
#pragma once

#include "data/log/payload_reader.h"

namespace leasefs::data {

// For a shard, it also sets the fragment map of `reply`; see protocol/erasure/fragment_map.h. The
// ranges of `request` must be valid. Fails with kCorrupt if the bytes are stored under another
// scheme.
Result<DiskReadPlan> plan_read(Runtime& runtime, const ExtentIndex& index, RedundancyScheme scheme,
                               const pb::Read::Request& request, pb::Read::Reply& reply);

}  // namespace leasefs::data
