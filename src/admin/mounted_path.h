// Translates path arguments, which may be on a leasefs mount, to entries of the file system.
#pragma once

#include "admin/blocking_session.h"
#include "admin/local_path.h"

namespace leasefs::admin {

// Marks a path as one from the root of the file system, whatever is mounted.
inline constexpr std::string_view kClusterPathPrefix = "leasefs:";

// Returns nothing for a path from the root of the file system. Fails for an empty one, so that an
// unset shell variable does not select the root.
Result<std::optional<MountedPath>> find_mounted_path(const std::string& path,
                                                     FinalSymlink final_symlink);
// Fails if the mount belongs to another cluster than `session`, or if the argument could also be a
// different path from the root of the file system.
Status check_mounted_path(BlockingSession& session, const MountedPath& path);
// The location of the result starts at the id of the directory of `path`.
Result<ClusterPath> translate_mounted_path(const MountedPath& path);
// Returns `path` without kClusterPathPrefix.
std::string strip_cluster_prefix(const std::string& path);

// Reads one of the attributes in protocol/system_attributes.h through a mount.
Result<std::string> read_mounted_attribute(const std::filesystem::path& path, const char* name);
// Reads it from the directory of `path`.
Result<std::string> read_directory_attribute(const MountedPath& path, const char* name);
Status read_mounted_message(const std::filesystem::path& path, const std::string& name,
                            google::protobuf::MessageLite& message);
// The current canonical path from the root of the file system.
Result<std::string> get_canonical_path(const MountedPath& path);

}  // namespace leasefs::admin
