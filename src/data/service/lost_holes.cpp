#include "data/service/lost_holes.h"

#include <algorithm>

#include "protocol/range_set.h"

namespace leasefs::data {
namespace {

// Returns kMaxFileSize if extents cover all of `range`.
uint64_t find_first_hole(const ExtentIndex& index, ByteRange range) {
  for (ExtentIndex::Iterator extent(index, range.offset);
       !range.is_empty() && extent != ExtentIndex::end() && extent->offset <= range.offset;
       ++extent) {
    range.offset = extent->get_range().end;
  }
  return range.is_empty() ? kMaxFileSize : range.offset;
}

}  // namespace

uint64_t find_first_lost_offset(const ExtentIndex& index, const pb::Ticket& ticket,
                                const pb::Read::Request& request) {
  RangeSet lost_ranges = RangeSet::decode_ranges(request.lost_ranges());
  lost_ranges.fill_shortest_gaps(kMaxLostRangeCount);
  uint64_t first_offset = kMaxFileSize;
  for (int range_index = 0; range_index < request.offsets_size(); ++range_index) {
    const uint64_t offset = request.offsets(range_index);
    const RangeSet overlap = lost_ranges.intersect({offset, offset + request.lengths(range_index)});
    for (const ByteRange range : overlap.get_ranges()) {
      first_offset = std::min(
          first_offset, ticket.hides_lost_ranges() ? range.offset : find_first_hole(index, range));
    }
  }
  return first_offset;
}

}  // namespace leasefs::data
