// The lost writes of a replica. They hide the older bytes without replacing them, so those can be
// read again once the owner has accepted the loss.
#pragma once

#include <absl/container/btree_map.h>

#include "data/index/extent_index.h"
#include "protocol/lost_write_list.h"

namespace leasefs::data {

class LostExtents {
 public:
  // Keeps the encoded form well below the size of a frame. Beyond it, the extents become their
  // hull.
  static constexpr size_t kMaxExtentCount = size_t{1} << 19;

  explicit LostExtents(uint64_t loss_id) : loss_id_(loss_id) {}

  // Each byte keeps the highest stamp of the writes that cover it.
  void add_writes(std::span<const LostWrite> writes);
  // Returns the first byte of `range` that one of the extents covers with a stamp above `stamp`, or
  // kMaxFileSize.
  [[nodiscard]] uint64_t find_first_later_byte(ByteRange range, ClusterTime stamp) const;

  [[nodiscard]] uint64_t get_loss_id() const { return loss_id_; }
  [[nodiscard]] pb::LostWrites encode() const;

 private:
  void add_write(const LostWrite& write);
  // Makes `offset` the boundary of two extents if it lies inside one.
  void split_extent(uint64_t offset);

  uint64_t loss_id_;
  absl::btree_map<uint64_t, LostWrite> extents_;  // Disjoint, by the end of their range.
};

// Returns the first byte of `range` that is a hole of `index`, or that `unrecorded` or `lost`
// covers with a later write than the stored one; or kMaxFileSize. `lost` may be null.
uint64_t find_first_lost_byte(const ExtentIndex& index, ByteRange range,
                              const LostWrite& unrecorded, const LostExtents* lost);

}  // namespace leasefs::data
