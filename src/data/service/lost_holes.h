// Tells the reader of an incomplete file where a READ returns a hole or outranked bytes.
#pragma once

#include "data/index/lost_extents.h"
#include "protocol/data.pb.h"

namespace leasefs::data {

// Returns pb::Read::Reply::first_lost_offset. `lost` may be null.
uint64_t find_first_lost_offset(const ExtentIndex& index, const LostExtents* lost,
                                const pb::Read::Request& request);

}  // namespace leasefs::data
