// Finds the files of some sets that have a name below a directory.
#pragma once

#include <span>

#include "metadata/state/state.h"

namespace leasefs::metadata {

// Returns the members of `file_sets` that are `root`, or have a name at any depth below it. The
// time grows with the smaller of the tree and the sets.
absl::btree_set<FileId> find_files_in_tree(
    const State& state, const Inode& root,
    std::span<const absl::btree_set<FileId>* const> file_sets);

// Returns a path of the file below the directory `root`, or an empty string.
std::string find_path_in_tree(const State& state, const Inode& root, FileId file_id);

}  // namespace leasefs::metadata
