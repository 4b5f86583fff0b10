// The modification times of files that were written after the backup. Replicas store no wall time,
// so the stamps of their writes are mapped, in order, to a short interval at the time of the
// restore.
#pragma once

#include "metadata/state/state.h"

namespace leasefs::metadata {

// A restore advances the cluster time by this for each step of the restore number.
constexpr Duration kRestoreTimeGap = std::chrono::years(2);

// `state` is that of the backup, and `gap_count` the number of steps of the restore number.
stored::StampMapping create_stamp_mapping(const State& state, uint32_t gap_count,
                                          int64_t wall_time_ns);
int64_t convert_stamp_to_wall_time(const stored::StampMapping& mapping, ClusterTime stamp);

}  // namespace leasefs::metadata
