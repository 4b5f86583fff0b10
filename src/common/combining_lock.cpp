#include "common/combining_lock.h"

#include <absl/cleanup/cleanup.h>

#include <csignal>
#include <cstdlib>
#include <optional>

#include "common/memory_reserve.h"
#include "common/result.h"

namespace leasefs {
namespace {

// Bounds both the delay of deferred callbacks and the time that a caller works for other threads.
constexpr Duration kSliceDuration = 200us;
// Further input stays in the socket buffers.
constexpr size_t kMaxQueueLength = 256;
// Bounded, so that these sections delay neither urgent nor normal ones for long.
constexpr size_t kMaxPrioritySectionsInRow = 8;
constexpr int kSpinCount = 200;

void pause_processor() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#else
  asm volatile("yield");
#endif
}

thread_local constinit Callback* blocking_hook = nullptr;

}  // namespace

void set_blocking_hook(Callback* hook) {
  blocking_hook = hook;
}

void announce_blocking() {
  if (blocking_hook != nullptr) (*blocking_hook)();
}

void ThreadSignal::wait() {
  if (sem_trywait(&semaphore_) == 0) return;
  announce_blocking();
  while (sem_wait(&semaphore_) != 0) LEASEFS_CHECK(errno == EINTR);
}

std::thread start_background_thread(const char* name, Callback function) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const absl::Cleanup restore = [&] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); };
  std::thread thread([function = std::move(function)]() mutable {
    const MemoryReserveScope reserve_scope;
    // A thread that has no malloc arena when the address space ends cannot use the free heap.
    void* volatile allocation = std::malloc(1);
    std::free(allocation);
    function();
  });
  pthread_setname_np(thread.native_handle(), name);
  return thread;
}

CombiningLock::CombiningLock(Callback finish_section)
    : finish_section_(std::move(finish_section)),
      dedicated_thread_(
          start_background_thread("leasefs-logic", [this] { run_dedicated_thread(); })) {}

void CombiningLock::run_urgently(Callback section) {
  spin_while_locked();
  if (acquire_or_enqueue(section, Priority::kUrgent)) run_as_holder(std::move(section));
}

void CombiningLock::submit(Callback section, bool should_spin) {
  if (should_spin) spin_while_locked();
  if (acquire_or_enqueue(section, Priority::kNormal)) run_as_holder(std::move(section));
}

void CombiningLock::submit_with_priority(Callback section) {
  if (acquire_or_enqueue(section, Priority::kHigh)) run_as_holder(std::move(section));
}

void CombiningLock::stop() {
  if (!dedicated_thread_.joinable()) return;
  ThreadSignal stopped;
  submit([&] {
    is_stopped_ = true;
    defer([&stopped] { stopped.notify(); });
  });
  stopped.wait();
  should_exit_ = true;
  handover_.notify();
  dedicated_thread_.join();
}

Duration CombiningLock::get_busy_time() {
  const MutexLock guard(queue_mutex_);
  if (!is_locked_.load(std::memory_order_relaxed)) return busy_time_;
  return busy_time_ + (std::chrono::steady_clock::now() - acquisition_time_);
}

void CombiningLock::spin_while_locked() const {
  if (is_handed_over_.load(std::memory_order_relaxed)) return;
  for (int count = 0; count < kSpinCount && is_locked_.load(std::memory_order_relaxed); ++count) {
    pause_processor();
  }
}

bool CombiningLock::acquire_or_enqueue(Callback& section, Priority priority) {
  MutexLock guard(queue_mutex_);
  if (!is_locked_.load(std::memory_order_relaxed)) {
    is_locked_.store(true, std::memory_order_relaxed);
    acquisition_time_ = std::chrono::steady_clock::now();
    return true;
  }
  if (priority != Priority::kNormal) has_overtaking_section_.store(true, std::memory_order_relaxed);
  std::deque<QueuedSection>& queue = priority == Priority::kHigh ? priority_queue_ : queue_;
  if (priority != Priority::kUrgent && queue.size() < kMaxQueueLength) {
    queue.push_back({std::move(section)});
    return false;
  }
  ThreadSignal completion;
  if (priority == Priority::kUrgent) {
    urgent_queue_.push_back({std::move(section), &completion});
  } else {
    queue.push_back({std::move(section), &completion});
  }
  guard.unlock();
  completion.wait();
  return false;
}

void CombiningLock::run_as_holder(Callback section) {
  run_section({std::move(section)});
  while (!run_slice()) {
    if (is_stopped_) continue;
    is_handed_over_.store(true, std::memory_order_relaxed);
    return handover_.notify();
  }
}

void CombiningLock::run_section(QueuedSection queued) {
  std::exchange(queued.section, nullptr)();
  finish_section_();
  if (queued.completion != nullptr) defer([signal = queued.completion] { signal->notify(); });
}

std::vector<CombiningLock::QueuedSection> CombiningLock::take_overtaking_sections() {
  std::vector<QueuedSection> sections = std::exchange(urgent_queue_, {});
  for (size_t count = 0; count < kMaxPrioritySectionsInRow && !priority_queue_.empty(); ++count) {
    sections.push_back(std::move(priority_queue_.front()));
    priority_queue_.pop_front();
  }
  has_overtaking_section_.store(!priority_queue_.empty(), std::memory_order_relaxed);
  return sections;
}

bool CombiningLock::run_slice() {
  std::optional<std::chrono::steady_clock::time_point> deadline;
  std::vector<Callback> deferred;
  bool is_released = false;
  while (true) {
    std::vector<QueuedSection> overtaking_sections;
    if (batch_.empty() || has_overtaking_section_.load(std::memory_order_relaxed)) {
      const MutexLock guard(queue_mutex_);
      overtaking_sections = take_overtaking_sections();
      if (batch_.empty()) batch_.swap(queue_);
      is_released = batch_.empty() && overtaking_sections.empty();
      if (is_released) {
        deferred = take_deferred();
        busy_time_ += std::chrono::steady_clock::now() - acquisition_time_;
        is_handed_over_.store(false, std::memory_order_relaxed);
        is_locked_.store(false, std::memory_order_relaxed);
        break;
      }
    }
    if (!deadline) deadline = std::chrono::steady_clock::now() + kSliceDuration;
    for (QueuedSection& queued : overtaking_sections) run_section(std::move(queued));
    if (!batch_.empty()) {
      run_section(std::move(batch_.front()));
      batch_.pop_front();
    }
    if (std::chrono::steady_clock::now() >= *deadline) {
      deferred = take_deferred();
      break;
    }
  }
  for (Callback& callback : deferred) std::exchange(callback, nullptr)();
  return is_released;
}

void CombiningLock::run_dedicated_thread() {
  while (true) {
    handover_.wait();
    if (should_exit_) return;
    while (!run_slice()) {
    }
  }
}

}  // namespace leasefs
