// How much of each segment of a log is still needed.
#pragma once

#include "common/arithmetic.h"
#include "data/replica/manifest.h"

namespace leasefs::data {

// A segment is never reclaimed for less garbage than its size divided by this.
inline constexpr uint64_t kMinGarbageDivisor = 16;

struct SegmentUsage {
  uint64_t start = 0;
  uint64_t size = 0;        // Without the log's header.
  uint64_t data_bytes = 0;  // Of visible extents and uncommitted batches.
  // Exceeds what the live entries take after a relocation, so that they never appear as garbage.
  uint64_t live_bytes = 0;
  // The last manifest does not need the segment, so it is freed when no read or copy refers to it.
  bool is_retired = false;

  [[nodiscard]] ByteRange get_log_range() const {
    const uint64_t position = std::max(start, kFirstGroupPosition);
    return {position, position + size};
  }
  [[nodiscard]] uint64_t get_garbage_bytes() const { return subtract_saturating(size, live_bytes); }
  [[nodiscard]] bool has_garbage_fraction(uint64_t divisor) const {
    return size > 0 && get_garbage_bytes() * divisor >= size;
  }
};

// Returns one element per segment, in ascending order.
std::vector<SegmentUsage> measure_segment_usage(const SegmentMap& segments,
                                                const ExtentIndex& index, const ReplicaState& state,
                                                const Manifest& manifest);

}  // namespace leasefs::data
