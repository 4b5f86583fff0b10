// The number of segments that one layout may have.
#pragma once

#include "common/runtime.h"
#include "protocol/limits.h"

namespace leasefs {

inline constexpr SizeLimit kSegmentCountLimit{"segment_count", kMaxSegmentCount, 1024};

}  // namespace leasefs
