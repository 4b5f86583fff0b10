// Turns a backup of the journal into a state that can replace a journal which had advanced further.
#pragma once

#include <chrono>

#include "common/result.h"
#include "journal/entry.pb.h"
#include "metadata/state/state.h"

namespace leasefs::metadata {

inline constexpr std::chrono::days kMinRestoredRetention{7};
// A restore advances every epoch by this for each step of the restore number.
inline constexpr uint64_t kRestoreEpochGap = uint64_t{1} << 32;

// Returns the settings at the end of `backup`, without building its state.
Result<stored::Settings> read_settings(const journal::Backup& backup);

// Drops every client of `backup`, and advances the id counter, the incarnations, the epochs and the
// cluster time beyond any value that the lost part of the journal can have used. The retention of
// trash entries starts again at `wall_time_ns`. Returns a snapshot with a stored::PendingRestore.
Result<std::string> prepare_restored_state(const journal::Backup& backup,
                                           const pb::RestoreIdentity& restore,
                                           int64_t wall_time_ns = 0);
// The same for `state`, which must be that of the snapshot or checkpoint in `backup`. It calls
// `count_change` between changes, with their approximate sizes.
Status advance_restored_state(State& state, const journal::Backup& backup,
                              const pb::RestoreIdentity& restore, int64_t wall_time_ns,
                              absl::FunctionRef<Status(size_t)> count_change);

}  // namespace leasefs::metadata
