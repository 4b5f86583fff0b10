#include "data/replica/segment_usage.h"

#include <algorithm>

namespace leasefs::data {
namespace {

// Upper bounds for the descriptors and the padding of groups.
constexpr uint64_t kOverheadBytesPerSegment = 2 * kBlockSize;
constexpr uint64_t kOverheadBytesPerEntry = 2 * kBlockSize;
constexpr uint64_t kOverheadBytesPerExtent = 64;
constexpr uint64_t kDataBytesPerOverheadByte = 128;

}  // namespace

std::vector<SegmentUsage> measure_segment_usage(const SegmentMap& segments,
                                                const ExtentIndex& index, const ReplicaState& state,
                                                const Manifest& manifest) {
  std::vector<SegmentUsage> usages;
  usages.reserve(segments.size());
  for (const auto& [start, segment] : segments) {
    const SegmentUse use = index.get_segment_use(start);
    usages.push_back({.start = start,
                      .size = subtract_saturating(segment->size, start == 0 ? kBlockSize : 0),
                      .data_bytes = use.stored_bytes,
                      .live_bytes = use.extent_count * kOverheadBytesPerExtent,
                      .is_retired = !manifest.needs_segment(*segment)});
  }
  const auto find_usage = [&usages](uint64_t position) -> SegmentUsage& {
    return *std::prev(std::ranges::upper_bound(usages, position, {}, &SegmentUsage::start));
  };
  for (const auto& [id, batch] : state.get_uncommitted_batches()) {
    SegmentUsage& usage = find_usage(batch->payload->position);
    usage.data_bytes += batch->payload->size;
    usage.live_bytes += kOverheadBytesPerEntry + batch->extents.size() * kOverheadBytesPerExtent;
  }
  for (const auto& [start, segment_index] : manifest.segments) {
    if (const PayloadPointer& payload = segment_index.payload) {
      find_usage(payload->position).live_bytes += kOverheadBytesPerEntry + payload->size;
    }
  }
  if (manifest.get_size() > 0) {
    find_usage(manifest.log_range.offset).live_bytes +=
        kOverheadBytesPerEntry + manifest.get_size();
  }
  for (SegmentUsage& usage : usages) {
    if (usage.data_bytes > 0) {
      usage.live_bytes += kOverheadBytesPerSegment + usage.data_bytes +
                          usage.data_bytes / kDataBytesPerOverheadByte;
    }
    usage.is_retired &= usage.live_bytes == 0;
  }
  return usages;
}

}  // namespace leasefs::data
