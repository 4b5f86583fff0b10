// Tells a reader where a stripe has data, for SEEK_DATA and SEEK_HOLE.
#pragma once

#include "common/runtime.h"
#include "data/replica/replica_state.h"
#include "protocol/data.pb.h"

namespace leasefs::data {

// Takes bounded time, so the map may end before the stripe does.
pb::DataMap build_data_map(Runtime& runtime, const ExtentIndex& index, uint64_t offset);

// Lists the first extents from `offset` on.
pb::ExtentListing build_extent_list(Runtime& runtime, const ExtentIndex& index,
                                    const RecordSummary& summary, uint64_t offset);

}  // namespace leasefs::data
