// Lost writes whose ranges are known exactly. The bytes that they overwrote must not be read.
#pragma once

#include <algorithm>
#include <tuple>

#include "protocol/range_set.h"

namespace leasefs {

// The checksums of ranges add up to that of a larger range if they cover each of its bytes once.
// That proves a rewrite in more pieces than a RangeSet may keep.
uint64_t compute_range_checksum(ByteRange range);

// Returns the parts of `writes` inside `ranges`; the longest kMaxLostRangeCount if there are more.
template <typename Writes>
std::vector<pb::LostWrite> clip_lost_writes(const Writes& writes, const RangeSet& ranges) {
  std::vector<pb::LostWrite> parts;
  for (const pb::LostWrite& write : writes) {
    const RangeSet overlap = ranges.intersect(decode_range(write.range()));
    for (const ByteRange range : overlap.get_ranges()) {
      *parts.emplace_back(write).mutable_range() = encode_range(range);
    }
  }
  if (parts.size() <= kMaxLostRangeCount) return parts;
  std::ranges::sort(parts, std::greater(), [](const pb::LostWrite& part) {
    const pb::Range& range = part.range();
    return std::tuple(range.end() - range.offset(), range.offset(), part.stamp());
  });
  parts.resize(kMaxLostRangeCount);
  return parts;
}

}  // namespace leasefs
