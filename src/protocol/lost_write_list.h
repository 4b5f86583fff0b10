// Writes that were lost or refused, and their encoded form.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "common/cluster_clock.h"
#include "common/result.h"
#include "protocol/losses.pb.h"
#include "protocol/segments.h"

namespace leasefs {

// It outranks the stored bytes of `range` that have a lower stamp.
struct LostWrite {
  ByteRange range;
  ClusterTime stamp = 0;

  // Grows to a write that outranks every byte that `other` does.
  void include_write(const LostWrite& other) {
    range = range.get_hull(other.range);
    stamp = std::max(stamp, other.stamp);
  }
  bool operator==(const LostWrite&) const = default;
};

pb::LostWrites encode_lost_writes(uint64_t loss_id, std::span<const LostWrite> writes);
// Fails with kInvalidArgument unless each write is a range of at least one byte of a file.
Result<std::vector<LostWrite>> decode_lost_writes(const pb::LostWrites& message);

}  // namespace leasefs
