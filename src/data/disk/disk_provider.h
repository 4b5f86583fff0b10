// Opens the data directories of a server, at its start and after a disk has been replaced.
#pragma once

#include <map>

#include "common/disk.h"

namespace leasefs::data {

struct DirectoryLocation {
  std::string canonical_path;
  // The number of leading components of that path which name the mount point of its file system.
  uint32_t mount_depth = 0;
  bool has_identity = false;
  uint32_t configured_mount_depth = 0;  // As `mount_depth`, according to /etc/fstab.
};

// The id of the topmost mount at each mount point.
using MountIds = std::map<std::string, uint64_t>;

class DiskProvider {
 public:
  virtual ~DiskProvider() = default;

  // Completes even while a disk hangs.
  virtual Future<MountIds> read_mount_ids() = 0;
  // Changes nothing, and succeeds for a directory that does not exist.
  virtual Future<Result<DirectoryLocation>> locate_directory(std::string path) = 0;
  // Creates the directory if it is missing. Fails with kExists while another Disk has it, which
  // lasts until that Disk has been released and its operations have completed.
  virtual Future<Result<std::shared_ptr<Disk>>> open_disk(std::string path) = 0;
};

}  // namespace leasefs::data
