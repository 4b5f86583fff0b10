#include "data/extent_index.h"

#include <array>

#include "common/checksum.h"

namespace leasefs::data {

StoredExtent StoredExtent::get_slice(ByteRange range) const {
  const ByteRange overlap = get_range().intersect(range);
  StoredExtent slice = *this;
  slice.offset = overlap.offset;
  slice.length = overlap.end - overlap.offset;
  slice.payload_offset += overlap.offset - offset;
  return slice;
}

uint64_t get_total_length(const StoredExtents& extents) {
  uint64_t total_length = 0;
  for (const StoredExtent& extent : extents) total_length += extent.length;
  return total_length;
}

void ExtentIndex::insert(const StoredExtent& extent) {
  const ByteRange range = extent.get_range();
  const auto next =
      range.offset >= get_end_offset() ? extents_.end() : extents_.upper_bound(range.offset);
  if (next == extents_.end() || next->offset >= range.end) {
    extents_.insert(next, extent);
    visible_bytes_ += extent.length;
    return;
  }
  uint64_t offset = range.offset;
  for (const StoredExtent& existing : find_extents(range)) {
    if (existing.get_rank() < extent.get_rank()) continue;
    overwrite(extent, {offset, existing.offset});
    offset = existing.get_range().end;
  }
  overwrite(extent, {offset, range.end});
}

void ExtentIndex::insert_lost(const StoredExtent& extent) {
  const auto payload = std::make_shared<StoredPayload>(
      StoredPayload::kLostPosition, kChecksumChunkSize, std::vector<uint32_t>(1));
  for (uint64_t offset = extent.offset; offset < extent.get_range().end; offset += payload->size) {
    StoredExtent part = extent.get_slice({offset, offset + payload->size});
    part.payload = payload;
    part.payload_offset = 0;
    insert(part);
  }
}

void ExtentIndex::relocate(const StoredExtent& extent) {
  for (const StoredExtent& existing : find_extents(extent.get_range())) {
    if (existing.get_rank() == extent.get_rank()) overwrite(extent, existing.get_range());
  }
}

StoredExtents ExtentIndex::find_extents(ByteRange range, size_t max_count) const {
  StoredExtents found;
  if (range.is_empty()) return found;
  for (auto next = extents_.upper_bound(range.offset);
       next != extents_.end() && next->offset < range.end && found.size() < max_count; ++next) {
    found.push_back(next->get_slice(range));
  }
  return found;
}

void ExtentIndex::match_extent(const StoredExtent& extent, StoredExtents& present,
                               StoredExtents& missing) const {
  ByteRange remainder = extent.get_range();
  for (StoredExtent& existing : find_extents(remainder)) {
    if (existing.get_rank() != extent.get_rank()) continue;
    if (existing.offset > remainder.offset) {
      missing.push_back(extent.get_slice({remainder.offset, existing.offset}));
    }
    remainder.offset = existing.get_range().end;
    present.push_back(std::move(existing));
  }
  if (!remainder.is_empty()) missing.push_back(extent.get_slice(remainder));
}

void ExtentIndex::find_matching_parts(const StoredExtent& candidate, StoredExtents& matches) const {
  for (const StoredExtent& existing : find_extents(candidate.get_range())) {
    if (existing.get_rank() == candidate.get_rank()) {
      matches.push_back(candidate.get_slice(existing.get_range()));
    }
  }
}

uint64_t ExtentIndex::get_end_offset() const {
  return extents_.empty() ? 0 : extents_.rbegin()->get_range().end;
}

uint32_t ExtentIndex::compute_digest() const {
  uint32_t digest = 0;
  for (auto next = extents_.begin(); next != extents_.end();) {
    const auto rank = next->get_rank();
    ByteRange run = {next->offset, next->offset};
    for (; next != extents_.end() && next->offset == run.end && next->get_rank() == rank; ++next) {
      run.end += next->length;
    }
    const std::array fields = {run.offset, run.end, static_cast<uint64_t>(rank.first), rank.second};
    digest = compute_crc32c({reinterpret_cast<const char*>(fields.data()), sizeof(fields)}, digest);
  }
  return digest;
}

ExtentIndex::ExtentSet::iterator ExtentIndex::erase_range(ByteRange range) {
  auto next = extents_.upper_bound(range.offset);
  while (next != extents_.end() && next->offset < range.end) {
    const StoredExtent erased = *next;
    const ByteRange overlap = erased.get_range().intersect(range);
    visible_bytes_ -= overlap.end - overlap.offset;
    next = extents_.erase(next);
    if (erased.offset < range.offset) {
      next = std::next(extents_.insert(next, erased.get_slice({0, range.offset})));
    }
    if (erased.get_range().end > range.end) {
      next = extents_.insert(next, erased.get_slice({range.end, kMaxFileSize}));
    }
  }
  return next;
}

void ExtentIndex::overwrite(const StoredExtent& extent, ByteRange range) {
  if (range.is_empty()) return;
  extents_.insert(erase_range(range), extent.get_slice(range));
  visible_bytes_ += range.end - range.offset;
}

}  // namespace leasefs::data
