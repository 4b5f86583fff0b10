// Maps file offsets to the log positions of the visible bytes.
#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <vector>

#include "common/cluster_clock.h"
#include "protocol/segments.h"

namespace leasefs::data {

// The file data of one log entry.
struct StoredPayload {
  // Stands for bytes that were corrupt at the source of a copy. Reading them fails with kCorrupt.
  static constexpr uint64_t kLostPosition = 0;

  uint64_t position = 0;  // In the log.
  uint32_t size = 0;
  std::vector<uint32_t> chunk_checksums;
};
using PayloadPointer = std::shared_ptr<const StoredPayload>;

// Bytes of one write. The offset, stamp and layout id identify a byte's value on every replica.
struct StoredExtent {
  uint64_t offset = 0;  // In the file.
  uint32_t length = 0;
  uint32_t payload_offset = 0;
  ClusterTime stamp = 0;
  LayoutId layout_id = 0;
  PayloadPointer payload;  // Null for an extent that is only described, such as a peer's.

  [[nodiscard]] ByteRange get_range() const { return {offset, offset + length}; }
  [[nodiscard]] std::pair<ClusterTime, LayoutId> get_rank() const { return {stamp, layout_id}; }
  [[nodiscard]] bool is_lost() const { return payload->position == StoredPayload::kLostPosition; }
  // Returns the part inside `range`, which must overlap the extent.
  [[nodiscard]] StoredExtent get_slice(ByteRange range) const;
};
using StoredExtents = std::vector<StoredExtent>;

uint64_t get_total_length(const StoredExtents& extents);

// A set of disjoint extents. Iteration is in offset order.
class ExtentIndex {
 public:
  // Makes `extent` visible wherever no extent of the same or a higher rank is.
  void insert(const StoredExtent& extent);
  // As insert(), for an extent whose bytes are not stored.
  void insert_lost(const StoredExtent& extent);
  // Points the visible bytes that have the rank of `extent` at its payload.
  void relocate(const StoredExtent& extent);
  // Removes the bytes at or beyond `size`.
  void truncate(uint64_t size) { erase_range({size, kMaxFileSize}); }

  // Returns the first `max_count` extents that overlap `range`, clipped to it.
  [[nodiscard]] StoredExtents find_extents(ByteRange range, size_t max_count = SIZE_MAX) const;
  // Appends the visible extents that hold bytes of `extent` to `present`, and the remaining parts
  // of `extent` to `missing`.
  void match_extent(const StoredExtent& extent, StoredExtents& present,
                    StoredExtents& missing) const;

  // Appends to `matches` the parts of `candidate` that hold the same bytes as a visible extent.
  void find_matching_parts(const StoredExtent& candidate, StoredExtents& matches) const;

  [[nodiscard]] auto begin() const { return extents_.begin(); }
  [[nodiscard]] auto end() const { return extents_.end(); }
  [[nodiscard]] size_t get_extent_count() const { return extents_.size(); }
  [[nodiscard]] uint64_t get_visible_bytes() const { return visible_bytes_; }
  // One past the last visible byte.
  [[nodiscard]] uint64_t get_end_offset() const;
  // Depends only on the rank of each visible byte, not on how the bytes are divided or stored.
  [[nodiscard]] uint32_t compute_digest() const;

 private:
  // Orders by end offset, so that upper_bound(offset) is the first extent that ends after it.
  struct EndOrder {
    using is_transparent = void;
    static uint64_t get_key(uint64_t offset) { return offset; }
    static uint64_t get_key(const StoredExtent& extent) { return extent.get_range().end; }
    bool operator()(const auto& left, const auto& right) const {
      return get_key(left) < get_key(right);
    }
  };
  using ExtentSet = absl::btree_set<StoredExtent, EndOrder>;

  // Returns the position of the first extent after `range`.
  ExtentSet::iterator erase_range(ByteRange range);
  void overwrite(const StoredExtent& extent, ByteRange range);

  ExtentSet extents_;
  uint64_t visible_bytes_ = 0;
};

}  // namespace leasefs::data
