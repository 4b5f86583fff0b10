// The access proofs of the inodes that the kernel references. With a per-user key, they keep open
// descriptors and working directories usable below a directory that the user can no longer search.
// With any other key, the metadata server sends none.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/mutex.h"
#include "protocol/namespace.pb.h"

namespace leasefs::fuse {

// Thread-safe.
class AccessProofs {
 public:
  // Call it before each reply that increases the kernel's lookup count of the inode.
  void add_reference(const pb::Attributes& attributes);
  void remove_references(uint64_t file_id, uint64_t lookup_count);
  void attach_proof(pb::Location& location);

 private:
  struct Entry {
    std::string proof;
    uint64_t lookup_count = 0;
  };

  Mutex mutex_;
  absl::flat_hash_map<uint64_t, Entry> entries_ ABSL_GUARDED_BY(mutex_);  // By file id.
};

}  // namespace leasefs::fuse
