// Replies to LOOKUP and GETATTR that the kernel may cache for one or two of its clock ticks. That
// is enough for the directories on the paths of a busy program, and short enough for a revocation
// to wait for it, so nothing is ever invalidated. See journal/cache-leases.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <array>
#include <atomic>
#include <memory>

#include "common/async.h"
#include "common/mutex.h"
#include "protocol/limits.h"

namespace leasefs::fuse {

// The kernel starts a timeout only when the calling thread runs again. So a revocation first waits
// until each such thread has done so. Thread-safe.
class TimedReplies {
 public:
  // A reply gets no timeout later than this before its lease expires. If the mount answers no
  // revocation, a caller must run within that time of being woken.
  static constexpr Duration kLeaseMargin = 400ms;
  // The same assumption, where nothing else bounds it.
  static constexpr Duration kApplicationTimeout = 1s;

  // The right to send one timed reply. Revocations wait for its destruction.
  class Permit {
   public:
    Permit(TimedReplies& replies, pid_t thread_id, Duration deadline);
    Permit(const Permit&) = delete;
    ~Permit();

    // These two return as fuse_reply_buf(). An `entry` without a node is an absent name.
    // With `may_allocate`, the kernel may wait for memory before it starts the name's timeout.
    int reply_entry(fuse_req_t request, const fuse_entry_param& entry, bool may_allocate);
    int reply_attributes(fuse_req_t request, const fuse_entry_param& entry) const;

   private:
    TimedReplies& replies_;
    pid_t thread_id_;
    Duration deadline_;  // On CLOCK_BOOTTIME.
    uint64_t number_;
    bool may_allocate_ = false;
  };

  TimedReplies();

  // Call it under the runtime's lock, with the lookup whose lease lasts until `expiry`. Returns
  // null if the thread gets no timeout.
  std::unique_ptr<Permit> acquire_permit(const Runtime& runtime, pid_t thread_id, LocalTime expiry);
  // Returns once the kernel no longer uses the reply of any earlier Permit.
  Task<> wait_for_timeouts(Runtime& runtime);

  // Call it before a timed reply with the attributes of `file_id`.
  void record_inode(FileId file_id) { get_reply_time(file_id) = Clock::now(); }
  // False if every system call since `time` has had to ask for the attributes of `file_id`.
  bool may_have_cached(FileId file_id, LocalTime time) {
    return get_reply_time(file_id).load() > time - kApplicationTimeout;
  }
  // A thread that changes names tends to change what it has just looked up, as `rm -r` does, and
  // would wait for its own timeouts.
  void record_change(pid_t thread_id) { get_change_time(thread_id) = Clock::now(); }
  bool is_changing_names(pid_t thread_id) {
    return get_change_time(thread_id).load() > Clock::now() - 1s;
  }

 private:
  using Clock = std::chrono::steady_clock;

  // A thread's latest Permit. The thread has applied the replies of the earlier ones.
  struct Reply {
    uint64_t number = 0;
    std::optional<LocalTime> send_time;
    bool may_allocate = false;
  };
  struct AwaitedReply {
    pid_t thread_id = 0;
    uint64_t number = 0;
    std::optional<Duration> processor_time;  // Of the thread, at some time after the reply.
  };

  bool is_applied(AwaitedReply& awaited);
  std::atomic<LocalTime>& get_reply_time(FileId file_id) {
    return reply_times_[file_id % reply_times_.size()];
  }
  std::atomic<LocalTime>& get_change_time(pid_t thread_id) {
    return change_times_[static_cast<size_t>(thread_id) % change_times_.size()];
  }

  Duration tick_duration_{};
  Duration timeout_{};
  std::vector<std::atomic<LocalTime>> reply_times_;   // By file id modulo the size.
  std::vector<std::atomic<LocalTime>> change_times_;  // By thread id modulo the size.
  Mutex mutex_;
  absl::flat_hash_map<pid_t, Reply> replies_ ABSL_GUARDED_BY(mutex_);
  uint64_t reply_count_ ABSL_GUARDED_BY(mutex_) = 0;
  LocalTime next_removal_time_ ABSL_GUARDED_BY(mutex_);
  // On the kernel's tick clock, the end of the timeouts of the replies that have left `replies_`.
  Duration timeout_end_ ABSL_GUARDED_BY(mutex_){};
};

}  // namespace leasefs::fuse
