// Mount points, including those that hold the dead mount of a crashed daemon.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace leasefs::fuse {

// Returns the canonical path. Fails unless it is a directory or a dead leasefs mount.
Result<std::filesystem::path> resolve_mount_point(const std::filesystem::path& path);

// Detaches the leasefs mounts without a daemon from the canonical path `mount_point`.
Status detach_dead_mounts(const std::filesystem::path& mount_point);

}  // namespace leasefs::fuse
