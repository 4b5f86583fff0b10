// What a path argument names in the file system.
#pragma once

#include <string>
#include <string_view>

#include "protocol/namespace.pb.h"

namespace leasefs::admin {

struct ClusterPath {
  std::string text;  // Only for results and messages: a rename can give it another meaning.
  pb::Location location;
};

// `path` starts at the root of the file system.
ClusterPath make_cluster_path(const std::string& path, bool follow_symlink = true);
// Names the entry `name` of the directory with `attributes`, wherever that directory moves. Does
// not follow a symbolic link.
ClusterPath make_entry_path(std::string_view directory_text, const pb::Attributes& attributes,
                            const std::string& name);

// Returns "`directory`/`name`" with a single slash between them.
std::string join_path(std::string_view directory, std::string_view name);
// Keeps the slash of "/".
std::string strip_trailing_slashes(std::string path);
// Ignores trailing slashes. Empty for "/".
std::string get_last_component(const std::string& path);

}  // namespace leasefs::admin
