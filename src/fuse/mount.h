// A FUSE mount: one client whose handles belong to the processes of this machine.
#pragma once

#include <filesystem>
#include <functional>

#include "common/result.h"

namespace leasefs::fuse {

struct MountOptions {
  std::filesystem::path config_path;
  std::filesystem::path mount_point;
  bool allow_other_users = false;
};

// Mounts, calls `on_mounted`, and serves requests until the file system is unmounted or the process
// receives SIGINT, SIGTERM or SIGHUP. Then commits the open files and unmounts.
Status run_mount(const MountOptions& options, const std::function<void()>& on_mounted);

}  // namespace leasefs::fuse
