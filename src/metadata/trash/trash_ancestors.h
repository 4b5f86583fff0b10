// Relates a trash entry to the directories that were above it. See journal/trash.md.
#pragma once

#include "metadata/state/state.h"
#include "protocol/namespace.pb.h"

namespace leasefs::metadata {

// Identifies a directory across its deletions and restorations. `Directory` is stored::Attributes
// or stored::TrashAncestor.
template <typename Directory>
FileId get_original_id(const Directory& directory) {
  return directory.original_id() != 0 ? directory.original_id() : directory.file_id();
}

// Sets `ancestors` and `has_mixed_quotas` of a new entry that has its path and file id.
void record_ancestors(const State& state, const Inode& directory, stored::TrashEntry& entry);

// Compares the directories from `directory` upward with those above the entry, as far as their
// names are equal and their paths are longer than `chosen_prefix_length`; the others are the
// caller's choice. Fails with kNotPermitted if one is a different directory, and less private.
// An entry without `ancestors` allows no comparison, so it fails unless the caller has chosen.
Status check_restored_privacy(const State& state, const pb::Credentials& credentials,
                              const stored::TrashEntry& entry, const Inode& directory,
                              size_t chosen_prefix_length);

// True if a restoration as `path` in `directory` returns a name that was allowed to be under
// another directory quota than the file's other names.
bool may_mix_quotas(const stored::TrashEntry& entry, const Inode& directory, std::string_view path);

}  // namespace leasefs::metadata
