// Lets the ranks of a mount that each end their writes with fsync() share one commit.
//
// The kernel holds the inode lock during an FSYNC, so each rank that finishes stops all others for
// one commit, and no FSYNC can wait for them. Instead, the reply to a rank's last WRITE waits. The
// number of WRITEs before another rank's FSYNC predicts which one that is. See
// journal/write-waits.md.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <array>
#include <atomic>
#include <condition_variable>

#include "common/mutex.h"
#include "common/units.h"

namespace leasefs::fuse {

// Of one handle.
struct WriteProgress {
  std::atomic<uint64_t> write_count = 0;  // Of WRITEs since its last FSYNC.
  // When the reply to its last WRITE is due. LocalTime::max() while a WRITE runs, and
  // LocalTime::min() while it waits in a SyncGroup.
  std::atomic<LocalTime> reply_time{LocalTime::min()};
  std::atomic<pid_t> opening_thread_id = 0;  // The handles of one thread count as one rank.
};

// Of one inode. Thread-safe.
class SyncGroup {
 public:
  // After fewer WRITEs, an FSYNC is no evidence of a checkpoint.
  static constexpr uint64_t kMinWriteCount = 16;
  // No WRITE waits beyond this time after the last record_sync().
  static constexpr Duration kMaxDelay = 2s;

  // Returns the latest WriteProgress::reply_time of the ranks that have made fewer than
  // `write_count` WRITEs to the inode.
  using ReplyTimeFinder = absl::FunctionRef<LocalTime(uint64_t write_count)>;

  // For an FSYNC of `handle` that has followed `write_count` WRITEs, and blocked those of other
  // handles from `start_time` to `end_time`.
  void record_sync(const WriteProgress& handle, uint64_t write_count, LocalTime start_time,
                   LocalTime end_time);
  // True if `handle` has made as many WRITEs as another one before a recent record_sync().
  bool is_sync_expected(const WriteProgress& handle, LocalTime now);
  // Returns, together with all concurrent calls, when the ranks with fewer WRITEs have made
  // none for half the duration of the last FSYNC.
  void wait_for_other_ranks(WriteProgress& handle, ReplyTimeFinder find_reply_time);

  // When the inode's last FSYNC ended; LocalTime::max() while one runs.
  std::atomic<LocalTime> sync_end_time{LocalTime::min()};

 private:
  // The tiles of a decomposition have a few different heights.
  static constexpr size_t kMaxSyncCount = 8;

  struct Sync {
    std::atomic<uint64_t> write_count = 0;
    std::atomic<const WriteProgress*> handle = nullptr;  // Only compared.
  };

  std::array<Sync, kMaxSyncCount> syncs_;
  std::atomic<LocalTime> deadline_{LocalTime::min()};
  Mutex mutex_;
  size_t next_sync_index_ ABSL_GUARDED_BY(mutex_) = 0;
  Duration idle_timeout_ ABSL_GUARDED_BY(mutex_){};  // The longest since `deadline_` last passed.
  uint64_t max_write_count_ ABSL_GUARDED_BY(mutex_) = 0;  // Of the waiting handles; 0 if none.
  uint64_t release_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::condition_variable_any released_;
};

}  // namespace leasefs::fuse
