// Mount points, including those that hold the dead mount of a crashed daemon.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>

#include "common/result.h"
#include "system/files.h"

namespace leasefs::fuse {

// Returns the canonical path. Fails unless it is a directory or a dead leasefs mount.
Result<std::filesystem::path> resolve_mount_point(const std::filesystem::path& path);

// Returns a detached copy of the mount at `path`. The descriptor is negative after an error.
system::FileDescriptor clone_mount(const std::filesystem::path& path);

// Mounts at a resolved path, in place of the dead mount of a crashed daemon if there is one. With
// CAP_SYS_ADMIN on Linux 6.5 or later, the local directory below is never visible meanwhile.
class MountAttachment {
 public:
  explicit MountAttachment(std::filesystem::path mount_point)
      : mount_point_(std::move(mount_point)) {}

  // `mount_at` mounts the file system on the directory that it receives.
  Status attach_mount(const std::function<Status(const std::filesystem::path&)>& mount_at);
  // Unmounts the file system if it has moved from where `mount_at` has put it.
  void detach_moved_mount();

 private:
  Status move_beneath_dead_mount(const std::filesystem::path& source);

  std::filesystem::path mount_point_;
  std::optional<dev_t> moved_device_;
};

}  // namespace leasefs::fuse
