// Small counts by index, such as a transaction's batches by stripe, in a few bits each.
#pragma once

#include <span>
#include <vector>

#include "common/result.h"
#include "protocol/types.pb.h"

namespace leasefs {

struct IndexedCount {
  uint32_t index = 0;
  uint32_t count = 0;

  bool operator==(const IndexedCount&) const = default;
};

// The indexes of `counts` must ascend. A count of 0 is the same as no entry.
pb::PackedCounts pack_counts(std::span<const IndexedCount> counts);
// Returns the counts above 0 by ascending index. Fails with kInvalidArgument unless each of their
// indexes is below `index_limit`.
Result<std::vector<IndexedCount>> unpack_counts(const pb::PackedCounts& message,
                                                size_t index_limit);

}  // namespace leasefs
