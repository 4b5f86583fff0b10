// The settings of a mount, and the syntax that `mount -o` and fstab use for them.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/units.h"

namespace leasefs::fuse {

struct MountOptions {
  std::string config_path;
  std::filesystem::path mount_point;
  std::string source_name = "leasefs";  // The first column of /proc/mounts.
  std::string subdirectory;             // Empty for the root directory.
  std::string log_path = "/dev/null";   // Of a detached daemon.
  // A failed connection attempt is repeated until this much time has passed.
  Duration wait_duration{};
  bool allow_other_users = false;
  std::vector<std::string> kernel_flags;  // Such as "ro". Later ones override earlier ones.
};

// Applies the comma-separated options in `text` from left to right.
Status apply_option_list(std::string_view text, MountOptions& options);

}  // namespace leasefs::fuse
