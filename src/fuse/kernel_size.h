// Tracks the size that the kernel has cached for a file. The kernel runs writes that pass this size
// one at a time, so the mount raises it while several threads are extending the file, and restores
// it when they pause. See journal/fuse-kernel-size.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <chrono>
#include <cstdint>
#include <optional>

#include "common/mutex.h"
#include "common/units.h"
#include "protocol/limits.h"

namespace leasefs::fuse {

// A size beyond every valid write. The offset of its last byte is odd, so that byte never starts a
// page; the kernel would treat such a page as valid content.
inline constexpr uint64_t kRaisedKernelSize = kMaxFileSize + kMaxFileSize / 3 / 2 * 2;
static_assert((kRaisedKernelSize - 1) % 2 == 1);

// Thread-safe.
class KernelSize {
 public:
  using Clock = std::chrono::steady_clock;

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
  [[nodiscard]] bool may_be_raised() const;

  enum class Action {
    kNone,
    kRaise,
    // Also start a thread that calls wait_until_idle() and then restores the size.
    kRaiseAndWatch,
  };
  // Call both for each write request. `caller` identifies the thread, and `may_raise` says that
  // writes would gain from running in parallel. The write returns after `reply_delay`.
  void begin_write(uint64_t caller);
  Action finish_write(uint64_t end, bool may_raise, Duration reply_delay);
  // Returns true, at intervals, if the caller should look for threads that wait for the inode lock
  // and call record_contention() if it finds one. The requests alone do not show contention,
  // because one thread can take that lock many times before a waiting one gets it.
  bool must_probe_contention(uint64_t end);
  void record_contention();
  // For O_APPEND and the page cache. Ends wait_until_idle(), and prevents further raises.
  void require_true_size();
  void wait_until_idle();

 private:
  // Keeps bursts of writes parallel: a raise that soon follows a restoration doubles the timeout.
  static constexpr Duration kMinIdleTimeout = 20ms;
  static constexpr Duration kMaxIdleTimeout = 1280ms;

  void insert_candidate(uint64_t size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool has_candidate_below(uint64_t size) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  // The cached size is one of these, unless `is_unknown_`.
  absl::InlinedVector<uint64_t, 4> candidates_ ABSL_GUARDED_BY(mutex_);
  bool is_unknown_ ABSL_GUARDED_BY(mutex_) = false;
  bool may_be_raised_ ABSL_GUARDED_BY(mutex_) = false;
  bool needs_true_size_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_watched_ ABSL_GUARDED_BY(mutex_) = false;

  size_t running_write_count_ ABSL_GUARDED_BY(mutex_) = 0;
  Clock::time_point last_reply_time_ ABSL_GUARDED_BY(mutex_);
  Clock::time_point restore_time_ ABSL_GUARDED_BY(mutex_);
  Clock::time_point probe_time_ ABSL_GUARDED_BY(mutex_);
  uint64_t last_caller_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t caller_change_count_ ABSL_GUARDED_BY(mutex_) = 0;  // Since the writes last paused.
  Duration idle_timeout_ ABSL_GUARDED_BY(mutex_) = kMinIdleTimeout;
};

}  // namespace leasefs::fuse
