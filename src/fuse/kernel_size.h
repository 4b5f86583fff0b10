// Tracks the size that the kernel has cached for a file, at which it places appends. See
// journal/fuse-kernel-size.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "common/mutex.h"

namespace leasefs::fuse {

// Thread-safe.
class KernelSize {
 public:
  // The kernel may or may not cache `size`: it discards replies that race with a write.
  void add_candidate(uint64_t size);
  // The kernel caches `size`, from a reply to a request that holds the inode lock.
  void set_exact_size(uint64_t size);
  // The kernel extends its size to `end`.
  void extend_to(uint64_t end);
  // The kernel may have cached a size that the mount has not recorded.
  void mark_size_unknown();

  [[nodiscard]] bool may_equal(uint64_t size) const;
  [[nodiscard]] bool is_exactly(uint64_t size) const;
  [[nodiscard]] bool may_be_below(uint64_t size) const;

 private:
  void insert_candidate(uint64_t size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool has_candidate_below(uint64_t size) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  // The cached size is one of these, unless `is_unknown_`.
  absl::InlinedVector<uint64_t, 4> candidates_ ABSL_GUARDED_BY(mutex_);
  bool is_unknown_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace leasefs::fuse
