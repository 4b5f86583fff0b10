#include "data/service/lost_holes.h"

#include <algorithm>

#include "protocol/lost_writes.h"

namespace leasefs::data {
namespace {

// Returns kMaxFileSize if extents with at least the stamp of `write` cover its rows in `range`.
uint64_t find_first_hole(const ExtentIndex& index, ByteRange range, const pb::LostWrite& write) {
  range.offset = find_next_row_byte(write, range.offset);
  if (range.is_empty()) return kMaxFileSize;
  for (ExtentIndex::Iterator extent(index, range.offset);
       !range.is_empty() && extent != ExtentIndex::end() && extent->offset <= range.offset;
       ++extent) {
    if (extent->get_range().end <= range.offset) continue;
    if (extent->stamp < write.stamp()) break;
    range.offset = find_next_row_byte(write, extent->get_range().end);
  }
  return range.is_empty() ? kMaxFileSize : range.offset;
}

}  // namespace

uint64_t find_first_lost_offset(const ExtentIndex& index, const pb::Ticket& ticket,
                                const pb::Read::Request& request) {
  RangeSet lost_ranges = RangeSet::decode_ranges(request.lost_ranges());
  lost_ranges.fill_shortest_gaps(kMaxLostRangeCount);
  const std::vector<pb::LostWrite> lost_writes =
      clip_lost_writes(request.lost_writes(), lost_ranges);
  pb::LostWrite oldest_write;  // It outranks no extent.
  oldest_write.set_stamp(INT64_MIN);
  uint64_t first_offset = kMaxFileSize;
  for (int range_index = 0; range_index < request.offsets_size(); ++range_index) {
    const uint64_t offset = request.offsets(range_index);
    const ByteRange requested{offset, offset + request.lengths(range_index)};
    const RangeSet overlap = lost_ranges.intersect(requested);
    for (const ByteRange range : overlap.get_ranges()) {
      for (const pb::LostWrite& write : lost_writes) {
        const ByteRange part = range.intersect(decode_range(write.range()));
        first_offset = std::min(first_offset, find_first_hole(index, part, write));
      }
      first_offset = std::min(first_offset, ticket.hides_lost_ranges()
                                                ? range.offset
                                                : find_first_hole(index, range, oldest_write));
    }
  }
  return first_offset;
}

}  // namespace leasefs::data
