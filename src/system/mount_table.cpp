#include "system/mount_table.h"

#include <mntent.h>

namespace leasefs::system {

MountTable read_mount_table() {
  MountTable mounts;
  FILE* table = setmntent("/proc/self/mounts", "re");
  if (table == nullptr) return mounts;
  while (const mntent* entry = getmntent(table)) mounts[entry->mnt_dir] = entry->mnt_type;
  endmntent(table);
  return mounts;
}

}  // namespace leasefs::system
