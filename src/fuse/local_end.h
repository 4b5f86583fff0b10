// The offset up to which calls of this machine may be raising the kernel's cached size. A
// write-back that the kernel has ended below it lacks no valid store, because the call had not
// returned.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "common/mutex.h"
#include "common/units.h"

namespace leasefs::fuse {

// Thread-safe.
class LocalEnd {
 public:
  // Counts `end` until the result is destroyed.
  [[nodiscard]] auto begin_request(uint64_t end) {
    const MutexLock lock(mutex_);
    request_ends_.push_back(end);
    return absl::Cleanup([this, end] { finish_request(end); });
  }
  // For a reply that the kernel is certain to get, but may use much later.
  void extend_to(uint64_t end) {
    const MutexLock lock(mutex_);
    if (end < reply_end_) return;
    reply_end_ = end;
    reply_time_ = std::chrono::steady_clock::now();
  }
  // The file had `size` at some time after `fetch_time`, so a truncate may have undone those calls.
  void limit_to(uint64_t size, LocalTime fetch_time = LocalTime::max()) {
    const MutexLock lock(mutex_);
    if (fetch_time > reply_time_) reply_end_ = std::min(reply_end_, size);
  }

  [[nodiscard]] bool is_below(uint64_t end) const {
    const MutexLock lock(mutex_);
    return reply_end_ < end &&
           std::ranges::all_of(request_ends_, [end](uint64_t other) { return other < end; });
  }

 private:
  void finish_request(uint64_t end) {
    const MutexLock lock(mutex_);
    request_ends_.erase(std::ranges::find(request_ends_, end));
  }

  mutable Mutex mutex_;
  absl::InlinedVector<uint64_t, 4> request_ends_ ABSL_GUARDED_BY(mutex_);
  uint64_t reply_end_ ABSL_GUARDED_BY(mutex_) = 0;
  LocalTime reply_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::fuse
