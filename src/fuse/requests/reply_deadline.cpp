#include "fuse/requests/reply_deadline.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <ctime>

namespace leasefs::fuse {
namespace {

thread_local std::array<std::atomic<uint32_t*>, 2> guarded_timeouts;

void clear_timeouts(int /*signal*/) {
  for (const std::atomic<uint32_t*>& timeout : guarded_timeouts) {
    if (volatile uint32_t* address = timeout) *address = 0;
  }
}

class ThreadTimer {
 public:
  ThreadTimer() {
    struct sigaction action{};
    action.sa_handler = clear_timeouts;
    action.sa_flags = SA_RESTART;
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGRTMIN);
    sigevent event{.sigev_signo = SIGRTMIN, .sigev_notify = SIGEV_THREAD_ID};
    event._sigev_un._tid = gettid();  // glibc has no public name for this field.
    exists_ = sigaction(SIGRTMIN, &action, nullptr) == 0 &&
              pthread_sigmask(SIG_UNBLOCK, &signals, nullptr) == 0 &&
              timer_create(CLOCK_BOOTTIME, &event, &timer_) == 0;
  }
  ThreadTimer(const ThreadTimer&) = delete;
  ~ThreadTimer() {
    if (exists_) timer_delete(timer_);
  }

  // A `time` of 0 stops the timer. Returns false after a failure.
  bool set_expiry(Duration time) {
    const itimerspec value{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
    return exists_ && timer_settime(timer_, TIMER_ABSTIME, &value, nullptr) == 0;
  }

 private:
  timer_t timer_{};
  bool exists_ = false;
};

ThreadTimer& get_thread_timer() {
  thread_local ThreadTimer timer;
  return timer;
}

bool has_passed(Duration deadline) {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec) >= deadline;
}

}  // namespace

// A timer that is set to a past time sends its signal only after an interrupt.
ReplyDeadline::ReplyDeadline(Duration deadline, std::array<uint32_t*, 2> timeouts) {
  guarded_timeouts[0] = timeouts[0];
  guarded_timeouts[1] = timeouts[1];
  if (!get_thread_timer().set_expiry(deadline) || has_passed(deadline)) clear_timeouts(0);
}

ReplyDeadline::~ReplyDeadline() {
  get_thread_timer().set_expiry(0s);
  for (std::atomic<uint32_t*>& timeout : guarded_timeouts) timeout = nullptr;
}

}  // namespace leasefs::fuse
