// The rules by which a data server selects the disk of a new replica, as far as the metadata server
// relies on them to predict what fits.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <span>

namespace leasefs {

// A disk gets new replicas while no other has this many times its free space.
inline constexpr uint64_t kMaxFreeSpaceRatio = 4;
// A disk gets a further replica of a file only while it lacks this many of its share, which is in
// proportion to its free space.
inline constexpr double kMinMissingReplicaCount = 0.1;

// Returns the least space that one of a new file's `replica_count` replicas has on its disk.
inline uint64_t compute_min_replica_share(std::span<const uint64_t> disk_sizes,
                                          uint32_t replica_count) {
  const uint64_t min_size =
      std::max<uint64_t>(std::ranges::max(disk_sizes) / kMaxFreeSpaceRatio, 1);
  double total_size = 0;
  for (const uint64_t size : disk_sizes) total_size += size >= min_size ? size : 0;
  uint64_t min_share = total_size > 0 ? UINT64_MAX : 0;
  for (const uint64_t size : disk_sizes) {
    if (size < min_size) continue;
    const double count = std::ceil(replica_count * (size / total_size) - kMinMissingReplicaCount);
    min_share = std::min(min_share, static_cast<uint64_t>(size / std::max(count, 1.0)));
  }
  return min_share;
}

}  // namespace leasefs
