// Finds the entry of the file system that `put` or `mv` creates or replaces.
#pragma once

#include "admin/blocking_session.h"

namespace leasefs::admin {

// Returns nothing if `path` does not exist.
Result<std::optional<pb::Attributes>> find_attributes(BlockingSession& session,
                                                      const ClusterPath& path);

// Returns the entry `source_name` of `target` if that is a directory, and otherwise `target`
// itself. Refuses a symbolic link that the server cannot follow, which may name a directory for a
// mount.
Result<ClusterPath> resolve_move_target(BlockingSession& session, const std::string& source_name,
                                        const ClusterPath& target);

struct FileDestination {
  ClusterPath path;  // One name in a directory that is given by its id.
  bool exists = false;
};

// Follows final symbolic links if the location of `path` does. Fails for a dangling or absolute
// link, and for an entry that is no regular file.
Result<FileDestination> resolve_file_destination(BlockingSession& session, ClusterPath path);
// Returns the entry `name` beside `destination`.
ClusterPath make_sibling_path(const FileDestination& destination, const std::string& name);

}  // namespace leasefs::admin
