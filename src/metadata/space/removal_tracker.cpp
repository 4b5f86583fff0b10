#include "metadata/space/removal_tracker.h"

#include <algorithm>

#include "common/arithmetic.h"

namespace leasefs::metadata {
namespace {

// Covers PendingDeletions::kTimeout and the deletion. After it, other writes have taken the space,
// or the file is in use.
constexpr Duration kRemovalTimeout = 5s;

}  // namespace

uint64_t RemovalTracker::count_new_bytes(uint64_t removed_bytes) const {
  const auto byte_count = static_cast<int64_t>(removed_bytes - removed_bytes_ + unlinked_bytes_);
  return std::min<uint64_t>(std::max<int64_t>(byte_count, 0), used_bytes_);
}

void RemovalTracker::record_heartbeat(uint64_t removed_bytes, uint64_t free_bytes,
                                      uint64_t used_bytes, ClusterTime now) {
  if (const uint64_t byte_count = count_new_bytes(removed_bytes)) {
    removals_.push_back({now + kRemovalTimeout.count(), byte_count});
    unreported_bytes_ += byte_count;
  }
  uint64_t freed_bytes = subtract_saturating(free_bytes, free_bytes_);
  for (; !removals_.empty(); removals_.pop_front()) {
    Removal& removal = removals_.front();
    if (now < removal.expiry && freed_bytes < removal.byte_count) {
      removal.byte_count -= freed_bytes;
      unreported_bytes_ -= freed_bytes;
      break;
    }
    freed_bytes = subtract_saturating(freed_bytes, removal.byte_count);
    unreported_bytes_ -= removal.byte_count;
  }
  unlinked_bytes_ = 0;
  removed_bytes_ = removed_bytes;
  free_bytes_ = free_bytes;
  used_bytes_ = used_bytes;
}

}  // namespace leasefs::metadata
