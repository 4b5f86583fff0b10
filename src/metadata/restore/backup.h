// Turns a backup of the journal into a state that can replace a journal which had advanced further.
#pragma once

#include <chrono>
#include <span>
#include <string>

#include "common/result.h"
#include "protocol/control.pb.h"

namespace leasefs::metadata {

inline constexpr std::chrono::days kMinRestoredRetention{7};

// Applies `records` to `snapshot`, drops every client, and advances the id counter, the
// incarnations, the epochs and the cluster time beyond any value that the lost part of the journal
// can have used. A `restore` with number 0 gets the one after the backup's. The retention of
// trash entries starts again at `wall_time_ns`. Returns the new snapshot.
Result<std::string> prepare_restored_state(std::string_view snapshot,
                                           std::span<const std::string> records,
                                           pb::RestoreIdentity restore, int64_t wall_time_ns = 0);

}  // namespace leasefs::metadata
