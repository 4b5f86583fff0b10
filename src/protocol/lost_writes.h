// Lost writes whose ranges are known exactly. The bytes that they overwrote must not be read.
#pragma once

#include <vector>

#include "protocol/range_set.h"

namespace leasefs {

// The checksums of ranges add up to that of a larger range if they cover each of its bytes once.
// That proves a rewrite in more pieces than a RangeSet may keep.
uint64_t compute_range_checksum(ByteRange range);

// Returns the first byte from `offset` on in a row of `write`, regardless of its range.
uint64_t find_next_row_byte(const pb::LostWrite& write, uint64_t offset);
// The number of bytes that `write` covers, to within one row.
uint64_t estimate_byte_count(const pb::LostWrite& write);

// Keeps kMaxLostRangeCount of `writes`: the nonredundant ones if they all fit, and the largest.
// A write is redundant if others with at least its stamp cover it.
void limit_lost_writes(std::vector<pb::LostWrite>& writes);

// Returns the parts of `writes` inside `ranges`, reduced by limit_lost_writes().
// A strided write is not split, and becomes the hull of its parts.
template <typename Writes>
std::vector<pb::LostWrite> clip_lost_writes(const Writes& writes, const RangeSet& ranges) {
  std::vector<pb::LostWrite> parts;
  for (const pb::LostWrite& write : writes) {
    const RangeSet overlap = ranges.intersect(decode_range(write.range()));
    if (write.stride() != 0 && !overlap.is_empty()) {
      *parts.emplace_back(write).mutable_range() =
          encode_range(overlap.get_ranges().front().get_hull(overlap.get_ranges().back()));
      continue;
    }
    for (const ByteRange range : overlap.get_ranges()) {
      *parts.emplace_back(write).mutable_range() = encode_range(range);
    }
  }
  limit_lost_writes(parts);
  return parts;
}

}  // namespace leasefs
