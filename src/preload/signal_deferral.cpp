#include "preload/signal_deferral.h"

#include <algorithm>
#include <mutex>

#include "common/combining_lock.h"

namespace leasefs::preload {
namespace {

constexpr Duration kPollInterval = 100ms;

// Reading every disposition would cost each call 60 system calls, so a thread does it for the
// signals that are pending. Never destroyed, because the program's threads may run during exit().
struct SignalMonitor {
  std::mutex mutex;
  std::list<const sigset_t*> program_masks;  // Of the threads that have a SignalDeferral.
  std::thread thread = start_background_thread("leasefs-signals", [this] {
    while (true) {
      std::this_thread::sleep_for(kPollInterval);
      apply_default_actions();
    }
  });

  // False if the program itself blocks the signal, for sigwait() for example.
  bool is_deferred(int number) {
    const std::scoped_lock lock(mutex);
    return std::ranges::any_of(
        program_masks, [number](const sigset_t* mask) { return sigismember(mask, number) == 0; });
  }

  void apply_default_actions() {
    sigset_t signals;
    sigpending(&signals);
    for (int number = 1; number < NSIG; ++number) {
      if (sigismember(&signals, number) != 1 || !is_deferred(number)) continue;
      struct sigaction action{};
      if (sigaction(number, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) continue;
      sigset_t signal;
      sigemptyset(&signal);
      sigaddset(&signal, number);
      pthread_sigmask(SIG_UNBLOCK, &signal, nullptr);
      pthread_sigmask(SIG_BLOCK, &signal, nullptr);
    }
  }
};

SignalMonitor& get_monitor() {
  static auto* monitor = new SignalMonitor;
  return *monitor;
}

}  // namespace

SignalDeferral::SignalDeferral() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int number : {SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP}) {
    sigdelset(&signals, number);
  }
  pthread_sigmask(SIG_BLOCK, &signals, &program_mask_);
  SignalMonitor& monitor = get_monitor();
  const std::scoped_lock lock(monitor.mutex);
  position_ = monitor.program_masks.insert(monitor.program_masks.end(), &program_mask_);
}

SignalDeferral::~SignalDeferral() {
  {
    SignalMonitor& monitor = get_monitor();
    const std::scoped_lock lock(monitor.mutex);
    monitor.program_masks.erase(position_);
  }
  pthread_sigmask(SIG_SETMASK, &program_mask_, nullptr);
}

}  // namespace leasefs::preload
