#include "fuse/requests/request_loop.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <csignal>

#include "common/host.h"
#include "fuse/requests/kernel_connection.h"
#include "fuse/requests/request.h"

namespace leasefs::fuse {
namespace {

// Ending a thread and starting another costs as much as 50 requests, and all ranks may block at
// once.
constexpr size_t kMaxParkedThreadCount = 256;
// A reader that has found requests waiting for this long gets help.
constexpr Duration kBacklogDuration = 200us;
// Sleeping for less than this costs more CPU time than it saves.
constexpr Duration kMinSleepDuration = 30us;
// After a request that did not block, its caller often sends the next one within this time, and
// then need not wake the reader.
constexpr Duration kBusyPollDuration = 100us;
// A yield that takes this long shows that other threads need the processor. Polling would then only
// add a context switch to each request, so it is suspended for a while.
constexpr Duration kContendedYieldDuration = 500us;
constexpr Duration kContentionMemory = 50ms;
constexpr Duration kStallTimeout = 5s;

}  // namespace

RequestLoop::RequestLoop(FileSystem& file_system, const Runtime& runtime,
                         InterruptMonitor& interrupt_monitor)
    : file_system_(file_system),
      session_(file_system.kernel_session),
      runtime_(runtime),
      interrupt_monitor_(interrupt_monitor),
      stop_event_(eventfd(0, EFD_CLOEXEC)),
      max_reader_count_(std::max<size_t>(get_usable_core_count(), 2)) {}

Status RequestLoop::run(const std::function<void()>& on_stall) {
  if (stop_event_.get_number() < 0 || fcntl(fuse_session_fd(session_), F_SETFL, O_NONBLOCK) != 0) {
    return make_system_error(errno, "prepare to poll /dev/fuse");
  }
  MutexLock lock(mutex_);
  add_reader();
  if (thread_count_ == 0) return make_system_error(EAGAIN, "start a thread");
  lock.unlock();

  // Signals arrive only within ppoll(), so none is missed after the check.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  pollfd event{.fd = stop_event_.get_number(), .events = POLLIN};
  while (fuse_session_exited(session_) == 0) ppoll(&event, 1, nullptr, &previous_signals);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  stop({});

  lock.lock();
  if (thread_count_ > 0) thread_exited_.wait_for(lock, kStallTimeout);
  if (thread_count_ > 0) on_stall();
  while (thread_count_ > 0) thread_exited_.wait(lock);
  for (const auto& [time, reply] : deferred_replies_) {
    while (runtime_.get_time() < time) std::this_thread::sleep_for(time - runtime_.get_time());
    fuse_reply_write(reply.request, reply.byte_count);
  }
  return result_.value_or(Status());
}

void RequestLoop::reply_write_at(fuse_req_t request, size_t byte_count, LocalTime time) {
  if (time <= runtime_.get_time()) {
    fuse_reply_write(request, byte_count);
    return;
  }
  // The caller becomes a reader when its handler returns, and then sees this entry.
  const MutexLock lock(mutex_);
  deferred_replies_.emplace(time, WriteReply{request, byte_count});
  next_reply_time_ = deferred_replies_.begin()->first;
}

bool RequestLoop::start_job(std::function<void()> job) {
  const MutexLock lock(mutex_);
  if (result_) return false;
  try {
    start_background_thread("leasefs-fuse", [this, job = std::move(job)] {
      job();
      record_thread_exit();
    }).detach();
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread for a job: {}", error.what());
    return false;
  }
  ++thread_count_;
  return true;
}

void RequestLoop::run_worker() {
  prctl(PR_SET_TIMERSLACK, 1);  // The default of 50 us is as long as most deferrals.
  RequestBuffer buffer(large_write_time_);
  std::optional<LocalTime> busy_since;
  LocalTime busy_poll_end;
  LocalTime contention_end;
  while (true) {
    const LocalTime now = runtime_.get_time();
    send_due_replies(now);
    const auto message = receive_request(file_system_, buffer, now);
    if (!message && (message.error() == EAGAIN || message.error() == EINTR)) {
      busy_since.reset();
      if (now < busy_poll_end && now >= contention_end) {
        std::this_thread::yield();
        const LocalTime resume_time = runtime_.get_time();
        if (resume_time - now > kContendedYieldDuration) {
          contention_end = resume_time + kContentionMemory;
        }
        continue;
      }
      buffer.release_unused_memory();
      if (wait_for_work()) continue;
      break;
    }
    if (!message || message->empty()) {
      stop(message ? Status() : make_system_error(message.error(), "read from /dev/fuse"));
      break;
    }
    if (!busy_since) {
      busy_since = now;
    } else if (now - *busy_since >= kBacklogDuration) {
      busy_since = now;
      const MutexLock lock(mutex_);
      if (polling_count_ == 0 && reader_count_ < max_reader_count_) add_reader();
    }
    if (!serve_request(*message)) {
      busy_poll_end = now + kBusyPollDuration;
    } else {
      busy_since.reset();
      if (!resume_reading(buffer)) break;
    }
  }
  record_thread_exit();
}

void RequestLoop::record_thread_exit() {
  const MutexLock lock(mutex_);
  if (--thread_count_ == 0) thread_exited_.notify_one();
}

bool RequestLoop::serve_request(std::span<char> message) {
  ActiveRequest request(message);
  bool has_blocked = false;
  Callback on_blocking = [&] {
    if (std::exchange(has_blocked, true)) return;
    release_reader_role();
    RequestBuffer::get_current().release_unused_memory();
    interrupt_monitor_.add_blocked_request(request);
  };
  set_blocking_hook(&on_blocking);
  interrupt_monitor_.admit_request(request);
  process_request(file_system_, message);
  set_blocking_hook(nullptr);
  if (has_blocked) interrupt_monitor_.remove_blocked_request(request);
  return has_blocked;
}

void RequestLoop::send_due_replies(LocalTime now) {
  while (next_reply_time_.load(std::memory_order_relaxed) <= now) {
    MutexLock lock(mutex_);
    if (deferred_replies_.empty() || deferred_replies_.begin()->first > now) return;
    const WriteReply reply = deferred_replies_.extract(deferred_replies_.begin()).mapped();
    next_reply_time_ =
        deferred_replies_.empty() ? LocalTime::max() : deferred_replies_.begin()->first;
    lock.unlock();
    fuse_reply_write(reply.request, reply.byte_count);
  }
}

bool RequestLoop::wait_for_work() {
  MutexLock lock(mutex_);
  if (result_) return false;
  // A reader that is already polling may not know of the earliest deferred reply.
  if (reader_count_ > 1 && (deferred_replies_.empty() || reader_count_ - polling_count_ > 1)) {
    --reader_count_;
    return park_thread(lock);
  }
  std::optional<timespec> timeout;
  if (!deferred_replies_.empty()) {
    const Duration delay = deferred_replies_.begin()->first - runtime_.get_time();
    if (delay < kMinSleepDuration) return true;
    timeout = {.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()};
  }
  ++polling_count_;
  lock.unlock();
  std::array events = {pollfd{.fd = fuse_session_fd(session_), .events = POLLIN},
                       pollfd{.fd = stop_event_.get_number(), .events = POLLIN}};
  ppoll(events.data(), events.size(), timeout ? &*timeout : nullptr, nullptr);
  lock.lock();
  --polling_count_;
  return true;
}

bool RequestLoop::resume_reading(RequestBuffer& buffer) {
  MutexLock lock(mutex_);
  // A reader that is polling may not know of this thread's deferred reply.
  if (reader_count_ < max_reader_count_ || polling_count_ > 0 || result_) {
    ++reader_count_;
    return true;
  }
  buffer.finish_request();
  buffer.release_unused_memory();
  return park_thread(lock);
}

bool RequestLoop::park_thread(MutexLock<Mutex>& lock) {
  if (parked_threads_.size() >= kMaxParkedThreadCount) return false;
  ThreadSignal wakeup;
  parked_threads_.push_back(&wakeup);
  lock.unlock();
  wakeup.wait();
  return true;
}

void RequestLoop::release_reader_role() {
  const MutexLock lock(mutex_);
  --reader_count_;
  if (reader_count_ == 0 || (!deferred_replies_.empty() && reader_count_ == polling_count_)) {
    add_reader();
  }
}

void RequestLoop::add_reader() {
  if (result_) return;
  if (!parked_threads_.empty()) {
    // The thread that parked last has the warmest stack and buffer.
    parked_threads_.back()->notify();
    parked_threads_.pop_back();
    ++reader_count_;
    return;
  }
  try {
    start_background_thread("leasefs-fuse", [this] { run_worker(); }).detach();
    ++thread_count_;
    ++reader_count_;
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start a thread; requests wait for {} others: {}", thread_count_,
                 error.what());
  }
}

void RequestLoop::stop(Status status) {
  const MutexLock lock(mutex_);
  if (result_) return;
  result_ = std::move(status);
  fuse_session_exit(session_);
  eventfd_write(stop_event_.get_number(), 1);
  for (ThreadSignal* thread : std::exchange(parked_threads_, {})) thread->notify();
}

}  // namespace leasefs::fuse
