#include "data/index/lost_extents.h"

#include <algorithm>

namespace leasefs::data {

void LostExtents::add_writes(std::span<const LostWrite> writes) {
  for (const LostWrite& write : writes) add_write(write);
  if (extents_.size() <= kMaxExtentCount) return;
  LostWrite hull;
  for (const auto& [end, extent] : extents_) hull.include_write(extent);
  extents_ = {{hull.range.end, hull}};
}

void LostExtents::add_write(const LostWrite& write) {
  split_extent(write.range.offset);
  split_extent(write.range.end);
  for (uint64_t offset = write.range.offset; offset < write.range.end;) {
    const auto next = extents_.upper_bound(offset);
    if (next != extents_.end() && next->second.range.offset == offset) {
      next->second.stamp = std::max(next->second.stamp, write.stamp);
      offset = next->first;
      continue;
    }
    const uint64_t gap_end = std::min(
        write.range.end, next == extents_.end() ? kMaxFileSize : next->second.range.offset);
    extents_.emplace(gap_end, LostWrite{{offset, gap_end}, write.stamp});
    offset = gap_end;
  }
}

void LostExtents::split_extent(uint64_t offset) {
  const auto next = extents_.upper_bound(offset);
  if (next == extents_.end() || next->second.range.offset >= offset) return;
  const LostWrite head{{std::exchange(next->second.range.offset, offset), offset},
                       next->second.stamp};
  extents_.emplace(offset, head);
}

uint64_t LostExtents::find_first_later_byte(ByteRange range, ClusterTime stamp) const {
  for (auto next = extents_.upper_bound(range.offset);
       next != extents_.end() && next->second.range.offset < range.end; ++next) {
    if (next->second.stamp > stamp) return std::max(range.offset, next->second.range.offset);
  }
  return kMaxFileSize;
}

pb::LostWrites LostExtents::encode() const {
  std::vector<LostWrite> writes;
  writes.reserve(extents_.size());
  for (const auto& [end, extent] : extents_) writes.push_back(extent);
  return encode_lost_writes(loss_id_, writes);
}

uint64_t find_first_lost_byte(const ExtentIndex& index, ByteRange range,
                              const LostWrite& unrecorded, const LostExtents* lost) {
  for (ExtentIndex::Iterator extent(index, range.offset);
       !range.is_empty() && extent != ExtentIndex::end() && extent->offset <= range.offset;
       ++extent) {
    const ByteRange part = extent->get_range().intersect(range);
    uint64_t offset =
        lost == nullptr ? kMaxFileSize : lost->find_first_later_byte(part, extent->stamp);
    if (unrecorded.stamp > extent->stamp && unrecorded.range.overlaps(part)) {
      offset = std::min(offset, std::max(part.offset, unrecorded.range.offset));
    }
    if (offset != kMaxFileSize) return offset;
    range.offset = part.end;
  }
  return range.is_empty() ? kMaxFileSize : range.offset;
}

}  // namespace leasefs::data
