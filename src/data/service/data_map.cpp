#include "data/service/data_map.h"

#include <algorithm>

#include "common/buffer.h"
#include "protocol/range_set.h"

namespace leasefs::data {
namespace {

constexpr SizeLimit kRangesPerMap{"ranges_per_data_map", 512};
constexpr uint64_t kExtentsPerRange = 128;
constexpr SizeLimit kExtentsPerList{"extents_per_list", 2048};

}  // namespace

pb::DataMap build_data_map(Runtime& runtime, const ExtentIndex& index, uint64_t offset) {
  const uint64_t max_range_count = runtime.get_size_limit(kRangesPerMap);
  pb::DataMap map;
  map.set_end(kMaxFileSize);
  RangeSet ranges;
  uint64_t extent_count = 0;
  for (ExtentIndex::Iterator extent(index, offset - offset % kBlockSize);
       extent != ExtentIndex::end(); ++extent, ++extent_count) {
    const uint64_t start = extent->offset - extent->offset % kBlockSize;
    if (start > offset && (ranges.get_ranges().size() >= max_range_count ||
                           extent_count >= max_range_count * kExtentsPerRange)) {
      map.set_end(start);
      break;
    }
    ranges.add_range(
        {start, std::min(round_up(extent->get_range().end, kBlockSize), kMaxFileSize)});
  }
  ranges.encode_ranges(*map.mutable_ranges());
  return map;
}

pb::ExtentListing build_extent_list(Runtime& runtime, const ExtentIndex& index,
                                    const RecordSummary& summary, uint64_t offset) {
  const uint64_t max_count = runtime.get_size_limit(kExtentsPerList);
  pb::ExtentListing list;
  std::vector<LostWrite> extents;
  for (const StoredExtent& extent : index.find_extents({offset, kMaxFileSize}, max_count)) {
    extents.push_back({extent.get_range(), extent.stamp});
    list.add_layout_ids(extent.layout_id);
  }
  *list.mutable_extents() = encode_lost_writes(0, extents);
  list.set_end(extents.size() < max_count ? kMaxFileSize : extents.back().range.end);
  if (offset > 0) return list;
  if (summary.lost_extents) *list.mutable_lost_writes() = summary.lost_extents->encode();
  for (const auto& [layout_id, end] : summary.aborted_ends) {
    list.set_uncommitted_end(std::max(list.uncommitted_end(), end));
  }
  return list;
}

}  // namespace leasefs::data
