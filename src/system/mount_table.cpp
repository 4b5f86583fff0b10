#include "system/mount_table.h"

#include <mntent.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <sstream>

namespace leasefs::system {

MountTable read_mount_table() {
  MountTable mounts;
  FILE* table = setmntent("/proc/self/mounts", "re");
  if (table == nullptr) return mounts;
  while (const mntent* entry = getmntent(table)) mounts[entry->mnt_dir] = entry->mnt_type;
  endmntent(table);
  return mounts;
}

DeviceTypeTable read_device_types() {
  DeviceTypeTable types;
  std::ifstream table("/proc/self/mountinfo");
  // A line is "ID PARENT MAJOR:MINOR ... - TYPE ...", and its paths have no plain spaces.
  for (std::string line; std::getline(table, line);) {
    std::istringstream fields(line);
    std::string field;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    char colon = 0;
    fields >> field >> field >> major_number >> colon >> minor_number;
    while (fields >> field && field != "-") {
    }
    if (fields >> field) types[makedev(major_number, minor_number)] = field;
  }
  return types;
}

}  // namespace leasefs::system
