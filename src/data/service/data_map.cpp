#include "data/service/data_map.h"

#include <algorithm>

#include "common/buffer.h"
#include "protocol/range_set.h"

namespace leasefs::data {
namespace {

constexpr SizeLimit kRangesPerMap{"ranges_per_data_map", 512};
constexpr uint64_t kExtentsPerRange = 128;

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

}  // namespace leasefs::data
