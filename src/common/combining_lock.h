// A mutex whose holder runs the critical sections of the threads that find it locked.
#pragma once

#include <pthread.h>
#include <semaphore.h>

#include <atomic>
#include <deque>
#include <thread>
#include <vector>

#include "common/mutex.h"
#include "common/runtime.h"

namespace leasefs {

// Sets the calling thread's hook, which announce_blocking() invokes; null removes it. An event loop
// that runs handlers inline uses the hook to start another thread before a handler blocks.
// ThreadSignal::wait() calls announce_blocking() itself.
void set_blocking_hook(Callback* hook);
void announce_blocking();

// A counting semaphore that may be destroyed as soon as wait() has returned.
class ThreadSignal {
 public:
  ThreadSignal() { sem_init(&semaphore_, 0, 0); }
  ThreadSignal(const ThreadSignal&) = delete;
  ~ThreadSignal() { sem_destroy(&semaphore_); }

  void notify() { sem_post(&semaphore_); }
  void wait();

 private:
  sem_t semaphore_{};
};

// The lock is never passed to a sleeping thread, so its throughput does not depend on the latency
// of a wakeup. Under sustained load a dedicated thread holds it, and the others only enqueue.
// See journal/combining-lock.md.
class CombiningLock {
 public:
  // `finish_section` runs under the lock after each critical section.
  explicit CombiningLock(Callback finish_section);
  ~CombiningLock() { stop(); }

  // Returns after `section` has run. It overtakes the sections that submit() has queued.
  void run_urgently(Callback section);
  // May return before `section` has run; blocks while the queue is full. Sections run in the order
  // of submission. With `should_spin`, first waits a few microseconds for the lock.
  void submit(Callback section, bool should_spin = false);
  // Like submit(), with a separate queue that is served several times as often.
  void submit_with_priority(Callback section);
  // Called under the lock. Runs `callback` soon, after the lock is released unless sections are
  // queued. For wakeups and other system calls.
  void defer(Callback callback) { deferred_.push_back(std::move(callback)); }
  // Runs the queued sections and joins the dedicated thread. The lock remains usable.
  void stop();
  // Destroys the deferred callbacks. Returns false if there were none.
  bool discard_deferred() { return !take_deferred().empty(); }
  // Returns the total time for which the lock has been held.
  [[nodiscard]] Duration get_busy_time();

 private:
  // Spins briefly before it sleeps.
  class ABSL_LOCKABLE AdaptiveMutex {
   public:
    void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { pthread_mutex_lock(&mutex_); }
    void unlock() ABSL_UNLOCK_FUNCTION() { pthread_mutex_unlock(&mutex_); }

   private:
    pthread_mutex_t mutex_ = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
  };

  enum class Priority : uint8_t { kNormal, kHigh, kUrgent };

  struct QueuedSection {
    Callback section;
    ThreadSignal* completion = nullptr;
  };

  std::vector<Callback> take_deferred() { return std::exchange(deferred_, {}); }
  void spin_while_locked() const;
  // Returns true if the caller has acquired the lock. Otherwise queues `section` and, if it is
  // urgent or the queue is full, waits until it has run.
  bool acquire_or_enqueue(Callback& section, Priority priority);
  void run_as_holder(Callback section);
  void run_section(QueuedSection queued);
  // Returns the sections to run before the next one of `batch_`.
  std::vector<QueuedSection> take_overtaking_sections() ABSL_EXCLUSIVE_LOCKS_REQUIRED(queue_mutex_);
  // Runs queued sections for one time slice. Returns true if it has released the lock.
  bool run_slice();
  void run_dedicated_thread();

  Callback finish_section_;

  // Guarded by the lock.
  std::deque<QueuedSection> batch_;  // Taken from `queue_`.
  std::vector<Callback> deferred_;
  bool is_stopped_ = false;

  alignas(64) AdaptiveMutex queue_mutex_;
  std::deque<QueuedSection> queue_ ABSL_GUARDED_BY(queue_mutex_);
  std::deque<QueuedSection> priority_queue_ ABSL_GUARDED_BY(queue_mutex_);
  std::vector<QueuedSection> urgent_queue_ ABSL_GUARDED_BY(queue_mutex_);
  std::chrono::steady_clock::time_point acquisition_time_ ABSL_GUARDED_BY(queue_mutex_);
  Duration busy_time_ ABSL_GUARDED_BY(queue_mutex_){};  // Up to the last release.
  // These two are written under `queue_mutex_`, and read without it.
  alignas(64) std::atomic<bool> is_locked_ = false;
  std::atomic<bool> has_overtaking_section_ = false;

  std::atomic<bool> is_handed_over_ = false;  // The load is sustained, so spinning is futile.
  ThreadSignal handover_;
  std::atomic<bool> should_exit_ = false;
  std::thread dedicated_thread_;
};

// Starts a thread that blocks all signals, which belong to the application's threads.
std::thread start_background_thread(const char* name, Callback function);

}  // namespace leasefs
