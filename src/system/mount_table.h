// The mounts that this process sees.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <string_view>

namespace leasefs::system {

inline constexpr std::string_view kLeasefsMountType = "fuse.leasefs";

// The type of the topmost mount at each mount point.
using MountTable = std::map<std::filesystem::path, std::string>;

// Empty without /proc.
MountTable read_mount_table();

// The type of each mounted file system, by its st_dev.
using DeviceTypeTable = std::map<dev_t, std::string>;

// Empty without /proc.
DeviceTypeTable read_device_types();

}  // namespace leasefs::system
