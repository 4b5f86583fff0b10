// Moves removed names to the trash.
#pragma once

#include "metadata/namespace/path_resolution.h"
#include "metadata/term.h"

namespace leasefs::metadata {

// The deepest directory with a retention setting from `directory_id` upward; 0 for none.
FileId find_retention_directory(const State& state, FileId directory_id);

// Adds a trash entry for the name `path`, which `record` removes, if it is in or has a trash.
// Fails with kNoSpace if the metadata has no room for it.
Status add_trash_entry(stored::Record& record, const Term& term, const pb::Credentials& credentials,
                       const ResolvedPath& path);

// True if only the trash keeps `inode`, which to clients then no longer exists.
bool is_only_in_trash(const State& state, const Inode& inode);

// Returns `directory_path`/`name`.
std::string append_name(std::string directory_path, std::string_view name);

}  // namespace leasefs::metadata
