// The rule for the path of a command that changes a whole tree.
#pragma once

#include "cli/cluster_connection.h"

namespace leasefs::cli {

// What a final symbolic link is to a command.
enum class FinalLinkUse {
  kError,
  kEntry,  // The entry to change; an error with a trailing slash.
  kAny,    // For a command that removes and converts nothing.
};

// Fails if `path` may select another tree than the user meant: if it is not on a mount, but is
// relative, is a local link to a mount or leads into an unused mount point; or if it would follow a
// final symbolic link that `link_use` excludes.
Status check_tree_path(ClusterConnection& cluster, const std::string& path, FinalLinkUse link_use);

}  // namespace leasefs::cli
