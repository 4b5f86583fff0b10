// Recognizes local paths on a leasefs mount, and translates them to paths in the file system.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "admin/blocking_session.h"

namespace leasefs::admin {

// Marks a path as one from the root of the file system, whatever is mounted.
inline constexpr std::string_view kClusterPathPrefix = "leasefs:";

// Whether a command acts on the target of a final symbolic link, or on the link.
enum class FinalSymlink { kFollow, kKeep };

struct MountedPath {
  std::filesystem::path mount_point;
  // Below mount_point. It ends with "/." if the argument names no entry there, as "." does.
  std::string relative_path;
  // The shortest prefix of an absolute argument that leads onto a mount. Empty for a relative one.
  std::filesystem::path entry_prefix;
};

// Returns nothing if `path` does not lead onto a mount.
Result<std::optional<MountedPath>> find_mounted_path(const std::string& path,
                                                     FinalSymlink final_symlink);
// Fails if the mount belongs to another cluster than `session`, or if the argument could also be a
// different path from the root of the file system.
Result<std::string> translate_mounted_path(BlockingSession& session, const MountedPath& path);
// Returns `path` without kClusterPathPrefix.
std::string strip_cluster_prefix(const std::string& path);

// Reads one of the attributes in protocol/system_attributes.h through a mount.
Result<std::string> read_mounted_attribute(const std::filesystem::path& path, const char* name);
Status read_mounted_message(const std::filesystem::path& path, const std::string& name,
                            google::protobuf::MessageLite& message);
// The canonical path from the root of the file system. Unlike translate_mounted_path(), needs no
// key.
Result<std::string> get_canonical_path(const MountedPath& path);

}  // namespace leasefs::admin
