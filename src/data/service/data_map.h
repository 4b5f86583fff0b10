// Tells a reader where a stripe has data, for SEEK_DATA and SEEK_HOLE.
#pragma once

#include "common/runtime.h"
#include "data/index/extent_index.h"
#include "protocol/data.pb.h"

namespace leasefs::data {

// Takes bounded time, so the map may end before the stripe does.
pb::DataMap build_data_map(Runtime& runtime, const ExtentIndex& index, uint64_t offset);

}  // namespace leasefs::data
