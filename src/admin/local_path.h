// Resolves a local path as the kernel does, to find out whether it leads onto a leasefs mount.
#pragma once

#include <optional>
#include <string>

#include "system/files.h"

namespace leasefs::admin {

// Whether a command acts on the target of a final symbolic link, or on the link. A trailing slash
// always selects the target.
enum class FinalSymlink { kFollow, kKeep, kFollowToDirectory };

struct MountedPath {
  std::string argument;
  system::FileDescriptor directory;  // On a mount; opened with O_PATH.
  // From `directory`, without symbolic links. It has several components only if the first is
  // missing or no directory. Empty if the argument names no entry, as "." and a mount point do.
  std::string relative_path;
  // The shortest prefix of an absolute argument that leads onto a mount. Empty for a relative one.
  std::string entry_prefix;
};

// Returns nothing if `path` does not lead onto a mount. Fails if it leaves the mount again, or if
// it may lead onto one but cannot be resolved.
Result<std::optional<MountedPath>> resolve_local_path(const std::string& path,
                                                      FinalSymlink final_symlink);
// Returns the directory at which the mount of `path` is attached.
Result<std::filesystem::path> find_mount_point(const MountedPath& path);

}  // namespace leasefs::admin
