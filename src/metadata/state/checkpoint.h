// Moves a State to and from a key-value store. A *checkpoint* is the content of such a store: the
// state after one journal entry. See journal/metadata-on-disk.md.
#pragma once

#include "metadata/state/checkpoint.pb.h"
#include "metadata/state/state.h"

namespace leasefs::metadata {

// Makes `state` the initial state, with the empty `store` as its disk.
void attach_empty_store(State& state, std::shared_ptr<KeyValueReader> store);
// Makes `state` that of the checkpoint in `store`, with its pinned files in memory. It blocks.
Status open_checkpoint(State& state, std::shared_ptr<KeyValueReader> store);
// Moves `source`, which has a Pager, to `target`.
void move_paged_state(State& source, State& target);

// Returns nothing if `store` has no checkpoint. It blocks.
Result<std::optional<stored::CheckpointHeader>> read_checkpoint_header(KeyValueReader& store);
Result<stored::CheckpointHeader> parse_checkpoint_header(std::string_view bytes);
stored::ResidentState encode_resident_totals(const State& state);
// The following two return batches for KeyValueStore::write_batch(), and read no disk.
std::string encode_checkpoint_header(const stored::CheckpointHeader& header);
// Without `includes_resident_state`, the result is only a step towards a checkpoint.
std::string encode_state_changes(const State& state, bool includes_resident_state = true);
// Call the first with the state that was encoded, and the second once that batch is written.
void start_saving_changes(State& state);
void finish_saving_changes(State& state);

// Loads the files that evict_cached_objects() keeps.
void load_pinned_files(const State& state);
// Loads the inode, its file and the directories above it.
void touch_inode(const State& state, FileId file_id);
// Visits up to `visit_count` objects of each table that has more than `max_count` in memory. No
// reference into the state survives it. A file with `is_open`, or that is not at rest, stays.
void evict_cached_objects(State& state, size_t max_count, size_t visit_count,
                          absl::FunctionRef<bool(FileId)> is_open);

}  // namespace leasefs::metadata
