// The quota arithmetic on which clients and the metadata server agree.
#pragma once

#include <algorithm>

#include "common/arithmetic.h"
#include "protocol/segments.h"

namespace leasefs {

// The most by which a write of `byte_count` bytes within `range` can raise a file's usage.
inline uint64_t compute_quota_requirement(ByteRange range, uint64_t byte_count,
                                          uint64_t allocated_end) {
  return std::min(byte_count,
                  subtract_saturating(range.end, std::max(range.offset, allocated_end)));
}

}  // namespace leasefs
