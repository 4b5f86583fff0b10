#include "metadata/restore/restored_times.h"

#include <algorithm>

namespace leasefs::metadata {
namespace {

// Stamps 10 us apart keep their order, and the step of the cluster time at a failover is 60 ms.
constexpr int64_t kTimeDivisor = 10'000;
// Covers the lead of the time ceiling, and transactions that were open during the backup.
constexpr Duration kStampMargin = 1h;

}  // namespace

stored::StampMapping create_stamp_mapping(const State& state, uint32_t gap_count,
                                          int64_t wall_time_ns) {
  int64_t last_change_time_ns = 0;
  for (const auto& [file_id, inode] : state.inodes) {
    last_change_time_ns = std::max(last_change_time_ns, inode.attributes.change_time_ns());
  }
  last_change_time_ns = std::min(last_change_time_ns, wall_time_ns);
  stored::StampMapping mapping;
  mapping.set_first_stamp(state.settings.time_ceiling() - kStampMargin.count());
  mapping.set_interval_ns((wall_time_ns - last_change_time_ns + 2 * kStampMargin.count()) /
                          kTimeDivisor);
  mapping.set_first_wall_time_ns(
      std::max(last_change_time_ns + 1, wall_time_ns - gap_count * mapping.interval_ns()));
  return mapping;
}

int64_t convert_stamp_to_wall_time(const stored::StampMapping& mapping, ClusterTime stamp) {
  // Unsigned, because a replica may report any stamp.
  const uint64_t elapsed_ns = static_cast<uint64_t>(std::max(stamp, mapping.first_stamp())) -
                              static_cast<uint64_t>(mapping.first_stamp());
  const auto history_index = static_cast<int64_t>(elapsed_ns / kRestoreTimeGap.count());
  const auto offset_ns = static_cast<int64_t>(elapsed_ns % kRestoreTimeGap.count());
  return mapping.first_wall_time_ns() + history_index * mapping.interval_ns() +
         offset_ns / kTimeDivisor;
}

}  // namespace leasefs::metadata
