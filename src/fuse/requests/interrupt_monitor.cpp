#include "fuse/requests/interrupt_monitor.h"

#include <linux/fuse.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "common/combining_lock.h"
#include "common/units.h"

namespace leasefs::fuse {
namespace {

constexpr Duration kCheckInterval = 100ms;
// A call that ends within this time gets its true result.
constexpr Duration kGraceDuration = 500ms;
// The handler of a lock wait answers a signal by itself after each reply of the metadata server,
// which comes every second, and then knows that the lock is not held.
constexpr Duration kLockWaitGraceDuration = 2s;
// A thread that closes files this soon after an interrupted call is cleaning up after the signal.
constexpr Duration kCleanupDuration = 5s;
// Slurm drains a node whose job outlives SIGKILL by 60 s.
constexpr Duration kMaxExitTimeout = 40s;
// Each of them has a thread.
constexpr size_t kMaxAnsweredReleaseCount = 8192;

}  // namespace

InterruptMonitor::InterruptMonitor(int device, Duration operation_timeout,
                                   std::function<uint64_t()> count_transfers)
    : device_(device),
      exit_timeout_(std::min(operation_timeout / 3, kMaxExitTimeout)),
      count_transfers_(std::move(count_transfers)),
      thread_(start_background_thread("leasefs-signals", [this] { run_monitor(); })) {}

InterruptMonitor::~InterruptMonitor() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  wakeup_.notify_one();
  thread_.join();
}

void InterruptMonitor::admit_request(const ActiveRequest& request) {
  if (request.opcode == FUSE_INTERRUPT) record_interrupt(request.interrupted_id);
  if (abandoned_count_ == 0) return;
  const auto is_predecessor = [&](const auto& pair) {
    const ActiveRequest& other = *pair.second.request;
    return other.id < request.id && other.is_abandoned() && request.must_wait_for(other);
  };
  MutexLock lock(mutex_);
  if (std::ranges::none_of(entries_, is_predecessor)) return;
  lock.unlock();
  announce_blocking();
  lock.lock();
  for (auto position = std::ranges::find_if(entries_, is_predecessor); position != entries_.end();
       position = std::ranges::find_if(entries_, is_predecessor)) {
    auto& shared_condition = position->second.ended;
    if (!shared_condition) shared_condition = std::make_shared<std::condition_variable_any>();
    const auto ended = shared_condition;
    ended->wait(lock);
  }
}

void InterruptMonitor::add_blocked_request(ActiveRequest& request) {
  // A RELEASE may wait for a server, and must not keep one of the kernel's background slots. The
  // kernel ignores the handler's later reply.
  if (request.opcode == FUSE_RELEASE && ++blocked_release_count_ <= kMaxAnsweredReleaseCount) {
    const fuse_out_header reply{.len = sizeof(reply), .unique = request.id};
    std::ignore = write(device_, &reply, sizeof(reply));
  }
  const MutexLock lock(mutex_);
  const Clock::time_point now = Clock::now();
  const bool is_due = now < kill_window_end_;
  entries_[request.id] = {.request = &request,
                          .due_time = now + (is_due ? 0s : kGraceDuration),
                          .is_interrupted = std::ranges::count(early_interrupts_, request.id) > 0};
  is_check_due_ = is_check_due_ || is_due;
  if (std::exchange(is_idle_, false) || is_due) wakeup_.notify_one();
}

void InterruptMonitor::remove_blocked_request(const ActiveRequest& request) {
  if (request.opcode == FUSE_RELEASE) --blocked_release_count_;
  const MutexLock lock(mutex_);
  const auto ended = std::move(entries_.extract(request.id).mapped().ended);
  if (request.is_abandoned()) --abandoned_count_;
  if (ended) ended->notify_all();
}

void InterruptMonitor::record_interrupt(uint64_t request_id) {
  const MutexLock lock(mutex_);
  if (const auto position = entries_.find(request_id); position != entries_.end()) {
    position->second.is_interrupted = true;
  } else {
    early_interrupts_[early_interrupt_count_++ % early_interrupts_.size()] = request_id;
  }
}

void InterruptMonitor::run_monitor() {
  MutexLock lock(mutex_);
  while (!is_stopping_) {
    is_idle_ = entries_.empty() && interrupted_threads_.empty() && overdue_threads_.empty();
    while (is_idle_ && !is_stopping_) wakeup_.wait(lock);
    const Duration hold_duration = std::exchange(hold_end_, {}) - Clock::now();
    if (!is_check_due_ && !is_stopping_) {
      wakeup_.wait_for(
          lock, hold_duration > 0s ? std::min(hold_duration, kCheckInterval) : kCheckInterval);
    }
    is_check_due_ = false;
    for (auto* threads : {&interrupted_threads_, &overdue_threads_}) {
      std::erase_if(*threads,
                    [](const auto& pair) { return pair.second + kCleanupDuration < Clock::now(); });
    }
    lock.unlock();
    check_requests();
    lock.lock();
  }
}

void InterruptMonitor::check_requests() {
  std::vector<std::pair<uint64_t, pid_t>> candidates;  // Request id and thread id.
  {
    const MutexLock lock(mutex_);
    const Clock::time_point now = Clock::now();
    for (const auto& [request_id, entry] : entries_) {
      const ActiveRequest& request = *entry.request;
      // No thread waits for a release. The kernel does not repeat a failed write-back.
      const bool is_background = request.opcode == FUSE_RELEASE ||
                                 request.opcode == FUSE_RELEASEDIR ||
                                 (request.is_for_page_cache && request.is_modifying);
      if (!is_background && !request.is_abandoned() &&
          (entry.is_interrupted || now >= entry.due_time)) {
        candidates.emplace_back(request_id, request.thread_id);
      }
    }
  }
  if (candidates.empty()) return;
  if (const uint64_t count = count_transfers_(); std::exchange(transfer_count_, count) != count) {
    progress_time_ = Clock::now();
  }
  for (const auto& [request_id, thread_id] : candidates) {
    const std::optional<SignalState> state = get_signal_state(thread_id);
    const MutexLock lock(mutex_);
    const auto position = entries_.find(request_id);
    if (position != entries_.end()) apply_signal_state(position->second, state);
  }
}

void InterruptMonitor::apply_signal_state(Entry& entry, std::optional<SignalState> state) {
  ActiveRequest& request = *entry.request;
  const Clock::time_point now = Clock::now();
  const bool is_cleanup =
      request.opcode == FUSE_FLUSH && interrupted_threads_.contains(request.thread_id);
  // An exit with status 0 waits until its writes are committed or marked as lost.
  if (state == SignalState::kKilled ||
      (state == SignalState::kFailing && (is_cleanup || is_exit_overdue(entry, now)))) {
    if (now < entry.due_time) return;
    kill_window_end_ = now + kGraceDuration;
    abandon_request(request);
    return;
  }
  // The signal of a thread that /proc does not show may be SIGKILL.
  const bool has_signal =
      entry.is_interrupted && (!state || state == SignalState::kTerminationRequest);
  if (!has_signal && !(is_cleanup && state == SignalState::kNone)) return;
  // The thread goes on. A failed page fault would raise SIGBUS, and the kernel would report the
  // failure of a later part of an append as a short count, after which the program repeats it.
  if (request.is_for_page_cache || (request.is_append && request.has_begun_effect())) return;
  if (!entry.signal_time) {
    entry.signal_time = has_signal ? now : entry.due_time - kGraceDuration;
    if (state && (request.opcode == FUSE_READ || request.opcode == FUSE_WRITE ||
                  request.opcode == FUSE_IOCTL)) {
      entry.is_rank = start_rank_check(request.thread_id);
    }
  }
  // Open MPI would ignore EINTR.
  if (entry.is_rank.valid() && entry.is_rank.wait_for(0s) == std::future_status::ready &&
      entry.is_rank.get()) {
    return;
  }
  // A program that saves its state on SIGTERM must not lose a write that is merely slow.
  const Clock::time_point stall_time =
      request.is_transfer() ? std::max(*entry.signal_time, progress_time_) : *entry.signal_time;
  const Duration grace = request.opcode == FUSE_SETLKW ? kLockWaitGraceDuration : kGraceDuration;
  if (now - stall_time < grace) return;
  interrupted_threads_[request.thread_id] = now;
  abandon_request(request);
}

// The kernel discards the signals of an exiting process, so the mount cannot see its SIGKILL. Its
// exit should follow its commits, so they get much longer than a failover takes.
bool InterruptMonitor::is_exit_overdue(const Entry& entry, Clock::time_point now) {
  const ActiveRequest& request = *entry.request;
  if (!overdue_threads_.contains(request.thread_id) &&
      now - std::max(entry.due_time, progress_time_) < exit_timeout_) {
    return false;
  }
  overdue_threads_[request.thread_id] = now;
  return true;
}

void InterruptMonitor::abandon_request(ActiveRequest& request) {
  const std::optional<int> error_number = request.abandon();
  if (!error_number) {
    hold_end_ = request.get_hold_end();
    return;
  }
  ++abandoned_count_;
  const fuse_out_header reply{.len = sizeof(reply), .error = -*error_number, .unique = request.id};
  // ENOENT means that the handler has just replied.
  if (write(device_, &reply, sizeof(reply)) < 0) return;
  spdlog::info("a signal has ended a blocked call of thread {}: opcode {}, node {}",
               request.thread_id, request.opcode, request.node_id);
}

}  // namespace leasefs::fuse
