// The staging buffers of one open file that callers fill through libleasefs_intercept.so.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <atomic>
#include <memory>
#include <vector>

namespace leasefs::client {
class StagingBuffer;
}  // namespace leasefs::client

namespace leasefs::fuse {

struct FuseHandle;

struct Region {
  FuseHandle* handle = nullptr;  // Its close ends the region.
  size_t lane_index = 0;
  std::weak_ptr<client::StagingBuffer> buffer;
  pid_t process_id = 0;
  bool may_extend = false;  // Beyond the kernel's cached size.
};

struct RegionTable {
  // These two are guarded by the client's runtime.
  absl::flat_hash_map<uint64_t, Region> regions;  // By id.
  std::vector<const Region*> new_regions;         // Those that wait for their buffers.

  // Set before the conditions of a new region are checked, so a thread that changes one of them and
  // then finds this false has nothing to end.
  std::atomic<bool> may_have_regions = false;
  // Set once the kernel's cached size may lack a staged write.
  std::atomic<bool> may_have_outdated_size = false;
  // Set while regions may extend the file. Each use of that size is then announced, so a read need
  // not update it.
  std::atomic<bool> is_size_use_announced = false;
  // Set by the first mmap() through the library. No region extends the file afterwards.
  std::atomic<bool> may_be_mapped = false;
  // Set from a SEEK_END until the next WRITE, which shows that it has released the inode lock.
  std::atomic<bool> may_be_seeking = false;
};

}  // namespace leasefs::fuse
