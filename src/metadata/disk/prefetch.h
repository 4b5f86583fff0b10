// Brings parts of the state into memory on a background thread, so that the logic thread, which
// must renew the leader lease, does not wait for the disk. No function suspends without a miss.
#pragma once

#include <functional>
#include <span>

#include "common/async.h"
#include "metadata/state/checkpoint.h"

namespace leasefs::metadata {

// Calls `touch` until it finds all that it looks up. `touch` must tolerate any missing object.
Task<> prefetch_state(Runtime& runtime, const State& state, std::function<void()> touch);
// True if prefetch_state() would suspend. It saves the coroutine on a frequent path.
inline bool needs_prefetch(const State& state, absl::FunctionRef<void()> touch) {
  return state.pager != nullptr && !state.pager->probe_reads(touch).empty();
}
// For a pass over `sources`. If the lowest file above `last_id` is not in memory, it also
// prefetches some of the following ones.
Task<> prefetch_next_files(Runtime& runtime, const State& state,
                           std::span<const FileIdSource* const> sources, FileId last_id);

// The following look up what a request or a record will need.
// Returns the inode at `location`, or null.
const Inode* touch_location(const State& state, const pb::Location& location, bool may_change);
// Returns the subdirectories in the page.
std::vector<const Inode*> touch_directory_page(const State& state, FileId directory_id,
                                               std::string_view start_after, size_t entry_count);
void touch_trash_entry(const State& state, uint64_t entry_id);
void touch_record(const State& state, const stored::Record& record);

}  // namespace leasefs::metadata
