#include "client/read/extent_cache.h"

#include <algorithm>

namespace leasefs::client {
namespace {

// Below the size from which malloc() maps new pages for each allocation.
constexpr uint64_t kMaxExtentSize = 64 * kKiB;
// The approximate size of an extent's map and list nodes.
constexpr uint64_t kExtentOverhead = 192;

}  // namespace

// `entry` must not end at or before the start of `range`.
bool ExtentCache::is_overlapping(Extents::const_iterator entry, Key key, ByteRange range) const {
  return entry != extents_.end() && entry->first.first == key && entry->second.offset < range.end;
}

bool ExtentCache::covers(Key key, ByteRange range) const {
  for (auto entry = extents_.upper_bound({key, range.offset}); !range.is_empty(); ++entry) {
    if (!is_overlapping(entry, key, {range.offset, range.offset + 1})) return false;
    range.offset = entry->first.second;
  }
  return true;
}

void ExtentCache::copy_bytes(Key key, ReadPiece piece) {
  const ByteRange range{piece.offset, piece.offset + piece.destination.size()};
  for (auto entry = extents_.upper_bound({key, range.offset}); is_overlapping(entry, key, range);
       ++entry) {
    const Extent& extent = entry->second;
    const uint64_t offset = std::max(extent.offset, range.offset);
    extent.bytes.copy(piece.destination.data() + (offset - range.offset), range.end - offset,
                      offset - extent.offset);
    mark_used(extent);
  }
}

void ExtentCache::store_bytes(Key key, WritePiece piece) {
  auto& [offset, bytes, owner] = piece;
  for (auto entry = extents_.upper_bound({key, offset}); !bytes.empty();) {
    size_t length = 0;
    if (is_overlapping(entry, key, {offset, offset + 1})) {
      Extent& extent = (entry++)->second;
      const size_t start = offset - extent.offset;
      length = bytes.copy(extent.bytes.data() + start, extent.bytes.size() - start);
      mark_used(extent);
    } else {
      length = std::min(bytes.size(), kMaxExtentSize);
      if (is_overlapping(entry, key, {offset, offset + length})) {
        length = entry->second.offset - offset;
      }
      const Position position(key, offset + length);
      extents_.emplace_hint(entry, position,
                            Extent{offset, std::string(bytes.substr(0, length)),
                                   use_order_.insert(use_order_.end(), position)});
      used_bytes_ += length + kExtentOverhead;
    }
    offset += length;
    bytes.remove_prefix(length);
  }
  while (used_bytes_ > capacity_) erase_extent(extents_.find(use_order_.front()));
}

void ExtentCache::erase_extents(Key key, ByteRange range) {
  auto entry = extents_.upper_bound({key, range.offset});
  while (is_overlapping(entry, key, range)) entry = erase_extent(entry);
}

void ExtentCache::mark_used(const Extent& extent) {
  use_order_.splice(use_order_.end(), use_order_, extent.use_position);
}

ExtentCache::Extents::iterator ExtentCache::erase_extent(Extents::iterator entry) {
  used_bytes_ -= entry->second.bytes.size() + kExtentOverhead;
  use_order_.erase(entry->second.use_position);
  return extents_.erase(entry);
}

}  // namespace leasefs::client
