// Ends blocked system calls whose thread has received a signal. See journal/fuse-signals.md.
//
// The kernel waits for the reply to a request that the mount has read, even after SIGKILL. It
// reports only the first signal of a call, and not which one, so the monitor reads /proc. It
// answers in place of the handler, which runs on, so that commits complete and handles are
// released.
#pragma once

#include <array>
#include <condition_variable>
#include <functional>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "common/mutex.h"
#include "common/units.h"
#include "fuse/process/mpi_ranks.h"
#include "fuse/process/process_inspection.h"
#include "fuse/requests/active_request.h"

namespace leasefs::fuse {

// Thread-safe.
class InterruptMonitor {
 public:
  // `device` is the descriptor of /dev/fuse. The result of `count_transfers` changes while data
  // servers make progress.
  InterruptMonitor(int device, Duration operation_timeout,
                   std::function<uint64_t()> count_transfers);
  ~InterruptMonitor();

  // Call it before the handler. May block until abandoned requests have ended.
  void admit_request(const ActiveRequest& request);
  // Call them when the handler first blocks, and if it has, when it returns.
  void add_blocked_request(ActiveRequest& request);
  void remove_blocked_request(const ActiveRequest& request);

 private:
  using Clock = ActiveRequest::Clock;

  struct Entry {
    ActiveRequest* request;
    Clock::time_point due_time;  // Until then, no signal ends the call.
    bool is_interrupted = false;
    // When the thread was first seen with a termination request.
    std::optional<Clock::time_point> signal_time;
    std::shared_future<bool> is_rank;  // For a read or write; checked from `signal_time` on.
    std::shared_ptr<std::condition_variable_any> ended;  // Set once a later request waits for it.
  };

  void record_interrupt(uint64_t request_id);
  void run_monitor();
  void check_requests();
  void apply_signal_state(Entry& entry, std::optional<SignalState> state)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool is_exit_overdue(const Entry& entry, Clock::time_point now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void abandon_request(ActiveRequest& request) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  int device_;
  Duration exit_timeout_;
  std::function<uint64_t()> count_transfers_;
  // Used only by `thread_`.
  uint64_t transfer_count_ = 0;
  Clock::time_point progress_time_;
  Clock::time_point hold_end_;  // Of the last request whose hold has refused its abandonment.

  Mutex mutex_;
  std::map<uint64_t, Entry> entries_ ABSL_GUARDED_BY(mutex_);  // By request id.
  // An INTERRUPT can arrive before its request blocks.
  std::array<uint64_t, 64> early_interrupts_ ABSL_GUARDED_BY(mutex_) = {};
  size_t early_interrupt_count_ ABSL_GUARDED_BY(mutex_) = 0;
  // Until this time, the calls of killed threads are abandoned without the usual delay. The delays
  // would otherwise add up, because a process closes its files in sequence, and the ranks of a job
  // get the kernel's lock of an inode in sequence.
  Clock::time_point kill_window_end_ ABSL_GUARDED_BY(mutex_);
  // The threads whose call a caught signal has ended, and when.
  std::map<pid_t, Clock::time_point> interrupted_threads_ ABSL_GUARDED_BY(mutex_);
  // The exiting threads whose close has outlasted `exit_timeout_`, and when it last did.
  std::map<pid_t, Clock::time_point> overdue_threads_ ABSL_GUARDED_BY(mutex_);
  bool is_idle_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_check_due_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::atomic<size_t> abandoned_count_ = 0;  // Among `entries_`.
  std::condition_variable_any wakeup_;
  std::atomic<size_t> blocked_release_count_ = 0;
  std::thread thread_;
};

}  // namespace leasefs::fuse
