#include "common/real_runtime.h"

#include <absl/container/btree_map.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <bit>
#include <random>
#include <thread>

namespace leasefs {
namespace {

constexpr Duration kMinCoalescedDelay = 20ms;
constexpr Duration kMaxTimerSlack = 10ms;
// Due timers run for at most this long at a time, so that frames are sent and received in between.
constexpr Duration kMaxTimerSectionDuration = 10ms;
constexpr size_t kBackgroundThreadCount = 4;

using TimerQueue = absl::btree_map<Runtime::TimerId, Callback>;

LocalTime get_first_expiry_time(const TimerQueue& queue) {
  return queue.empty() ? LocalTime::max() : queue.begin()->first.first;
}

struct ParallelJob {
  Callback work;
  Callback on_done;
};

// An application thread inside run_task(). While it waits, it serves as a worker for parallel jobs.
struct BlockedThread {
  ThreadSignal
      wakeup;  // Notified once per sleep: with `job` set, or else because the task is done.
  std::optional<ParallelJob> job;
  std::optional<std::list<BlockedThread*>::iterator> sleep_position;
  bool is_done = false;
};

// Delays a long timer by at most 1/16, so that the timers of many clients share one wakeup.
LocalTime compute_expiry_time(Duration delay) {
  const LocalTime time = read_machine_clock() + std::min<Duration>(delay, 24h * 365);
  if (delay < kMinCoalescedDelay) return time;
  const Duration step(std::bit_floor<uint64_t>(std::min(delay / 16, kMaxTimerSlack).count()));
  return time + (step - time.time_since_epoch() % step);
}

}  // namespace

class RealRuntime::Implementation {
 public:
  // Not part of the constructor, so that the destructor runs after an exception.
  void start_threads(size_t io_thread_count) {
    LEASEFS_CHECK(io_thread_count > 0);
    timer_descriptor_ = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC);
    if (timer_descriptor_ < 0) throw std::system_error(errno, std::system_category(), "timerfd");
    for (size_t index = 0; index < io_thread_count; ++index) {
      start_io_thread(add_io_context(io_contexts_));
    }
    threads_.push_back(start_background_thread("leasefs-timer", [this] { run_timer_thread(); }));
  }

  ~Implementation() {
    stop();
    // Destroying a callback may cancel a timer or post another callback.
    while (lock_.discard_deferred() || get_next_expiry_time() != LocalTime::max() ||
           !ready_.empty()) {
      const auto timers = std::exchange(timers_, {});
      const auto ready = std::exchange(ready_, {});
    }
    if (timer_descriptor_ >= 0) close(timer_descriptor_);
  }

  void stop() {
    if (threads_.empty()) return lock_.stop();
    lock_.run_urgently([this] {
      is_stopping_ = true;
      set_timer_descriptor(0ns);
    });
    for (asio::io_context& context : io_contexts_) context.stop();
    for (asio::io_context& context : reserved_io_contexts_) context.stop();
    background_context_.stop();
    for (std::thread& thread : threads_) thread.join();
    threads_.clear();
    lock_.stop();
  }

  uint64_t generate_random() { return random_(); }
  void post(Callback callback) { ready_.push_back(std::move(callback)); }
  void post_parallel(ParallelJob job) { jobs_.push_back(std::move(job)); }

  // The threads start with the first job. While none can start, an I/O thread runs the job.
  void post_background(ParallelJob job) {
    if (is_stopping_) return;
    while (background_thread_count_ < kBackgroundThreadCount && try_start_worker_thread()) {
      ++background_thread_count_;
    }
    run_job(background_thread_count_ > 0 ? background_context_ : select_io_context(),
            std::move(job));
  }

  TimerId schedule_timer(Duration delay, Callback callback, TimerPriority priority) {
    const TimerId id{compute_expiry_time(delay), next_timer_number_++};
    timers_[static_cast<size_t>(priority)].emplace(id, std::move(callback));
    return id;
  }
  void cancel_timer(TimerId id) {
    for (TimerQueue& queue : timers_) {
      if (const auto destroyed_after_removal = queue.extract(id)) return;
    }
  }

  CombiningLock& get_lock() { return lock_; }

  void block_on(Task<> task) {
    BlockedThread self;
    Callback step = [&] { blocked_tasks_.spawn(run_blocked_task(std::move(task), self)); };
    while (true) {
      lock_.submit(
          [this, &self, &step] {
            self.sleep_position = sleepers_.insert(sleepers_.end(), &self);
            std::exchange(step, nullptr)();
            if (self.is_done) wake_thread(self);
          },
          /*should_spin=*/true);
      self.wakeup.wait();
      if (!self.job) return;
      std::exchange(self.job->work, nullptr)();
      step = std::move(self.job->on_done);
      self.job.reset();
    }
  }

  asio::io_context& select_io_context() {
    return io_contexts_[next_context_index_.fetch_add(1, std::memory_order_relaxed) %
                        io_contexts_.size()];
  }

  asio::io_context& start_reserved_io_thread() {
    LEASEFS_CHECK(!is_stopping_);
    start_io_thread(add_io_context(reserved_io_contexts_));
    return reserved_io_contexts_.back();
  }

 private:
  // Asio would open the descriptors of a context at its first socket, where nobody can handle an
  // exception.
  static asio::io_context& add_io_context(std::deque<asio::io_context>& contexts) {
    const asio::steady_timer timer(contexts.emplace_back(1));
    return contexts.back();
  }

  void start_io_thread(asio::io_context& context, const char* name = "leasefs-io") {
    threads_.push_back(start_background_thread(name, [&context] {
      const auto work_guard = asio::make_work_guard(context);
      context.run();
    }));
  }

  bool try_start_worker_thread() {
    try {
      start_io_thread(background_context_, "leasefs-worker");
      return true;
    } catch (const std::system_error&) {  // At a limit on threads or memory.
      return false;
    }
  }

  void finish_section() {
    while (!ready_.empty()) {
      Callback next = std::move(ready_.front());
      ready_.pop_front();
      next();
    }
    arm_timer();
    for (ParallelJob& job : jobs_) start_job(std::move(job));
    jobs_.clear();
  }

  // Prefers application threads, which would otherwise be idle, to I/O threads. The last sleeper is
  // usually the thread whose task has posted the job.
  void start_job(ParallelJob job) {
    if (!sleepers_.empty()) {
      sleepers_.back()->job = std::move(job);
      return wake_thread(*sleepers_.back());
    }
    lock_.defer(
        [this, job = std::move(job)]() mutable { run_job(select_io_context(), std::move(job)); });
  }

  void run_job(asio::io_context& context, ParallelJob job) {
    asio::post(context, [this, job = std::move(job)]() mutable {
      std::exchange(job.work, nullptr)();
      lock_.submit(std::move(job.on_done));
    });
  }

  void wake_thread(BlockedThread& thread) {
    if (!thread.sleep_position) return;
    sleepers_.erase(*std::exchange(thread.sleep_position, std::nullopt));
    lock_.defer([&thread] { thread.wakeup.notify(); });
  }

  Task<> run_blocked_task(Task<> task, BlockedThread& thread) {
    {
      // The task's arguments are destroyed before its thread continues.
      Task<> owned_task = std::move(task);
      co_await owned_task;
    }
    thread.is_done = true;
    wake_thread(thread);
  }

  void set_timer_descriptor(Duration delay) const {
    delay = std::max(delay, 1ns);  // Zero would disarm the timer.
    const itimerspec setting{.it_value = {.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()}};
    timerfd_settime(timer_descriptor_, 0, &setting, nullptr);
  }

  [[nodiscard]] LocalTime get_next_expiry_time() const {
    return std::min(get_first_expiry_time(timers_[0]), get_first_expiry_time(timers_[1]));
  }

  void arm_timer() {
    if (is_stopping_ || get_next_expiry_time() >= armed_time_) return;
    armed_time_ = get_next_expiry_time();
    set_timer_descriptor(armed_time_ - read_machine_clock());
  }

  void run_due_timers() {
    const LocalTime now = read_machine_clock();
    for (TimerQueue& queue : timers_) {
      while (get_first_expiry_time(queue) <= now) {
        queue.extract(queue.begin()).mapped()();
        if (read_machine_clock() - now >= kMaxTimerSectionDuration) return;
      }
    }
  }

  void run_timer_thread() {
    for (bool is_running = true; is_running;) {
      uint64_t expiration_count = 0;
      LEASEFS_CHECK(read(timer_descriptor_, &expiration_count, sizeof(expiration_count)) > 0 ||
                    errno == EINTR);
      lock_.run_urgently([&] {
        is_running = !is_stopping_;
        armed_time_ = LocalTime::max();
        if (is_running) run_due_timers();
      });
    }
  }

  // Guarded by `lock_`, up to `blocked_tasks_`.
  std::deque<Callback> ready_;
  std::vector<ParallelJob> jobs_;
  std::array<TimerQueue, 2> timers_;  // By TimerPriority.
  uint64_t next_timer_number_ = 0;
  LocalTime armed_time_ = LocalTime::max();
  bool is_stopping_ = false;
  size_t background_thread_count_ = 0;
  std::mt19937_64 random_{uint64_t{std::random_device()()} << 32 | std::random_device()()};
  std::list<BlockedThread*> sleepers_;
  TaskScope blocked_tasks_;
  CombiningLock lock_{[this] { finish_section(); }};

  int timer_descriptor_ = -1;
  std::deque<asio::io_context> io_contexts_;
  std::deque<asio::io_context> reserved_io_contexts_;
  asio::io_context background_context_;
  std::atomic<size_t> next_context_index_ = 0;
  std::vector<std::thread> threads_;
};

RealRuntime::RealRuntime(size_t io_thread_count, ClockTrust clock_trust)
    : is_clock_trusted_(resolve_clock_trust(clock_trust)),
      implementation_(std::make_unique<Implementation>()) {
  implementation_->start_threads(io_thread_count);
}

RealRuntime::~RealRuntime() = default;

LocalTime RealRuntime::get_time() const {
  return read_machine_clock();
}

int64_t RealRuntime::get_wall_time_ns() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

uint64_t RealRuntime::generate_random() {
  return implementation_->generate_random();
}

void RealRuntime::post(Callback callback) {
  implementation_->post(std::move(callback));
}

void RealRuntime::post_from_any_thread(Callback callback) {
  asio::post(select_io_context(), [this, callback = std::move(callback)]() mutable {
    submit_callback(std::move(callback));
  });
}

void RealRuntime::post_parallel(Callback work, Callback on_done) {
  implementation_->post_parallel({std::move(work), std::move(on_done)});
}

void RealRuntime::post_background(Callback work, Callback on_done) {
  implementation_->post_background({std::move(work), std::move(on_done)});
}

Runtime::TimerId RealRuntime::schedule_timer(Duration delay, Callback callback,
                                             TimerPriority priority) {
  return implementation_->schedule_timer(delay, std::move(callback), priority);
}

void RealRuntime::cancel_timer(TimerId id) {
  implementation_->cancel_timer(id);
}

void RealRuntime::run_locked(Callback callback) {
  implementation_->get_lock().run_urgently(std::move(callback));
}

Duration RealRuntime::get_busy_time() const {
  return implementation_->get_lock().get_busy_time();
}

void RealRuntime::submit_callback(Callback callback) {
  implementation_->get_lock().submit(std::move(callback));
}

void RealRuntime::submit_priority_callback(Callback callback) {
  implementation_->get_lock().submit_with_priority(std::move(callback));
}

asio::io_context& RealRuntime::start_reserved_io_thread() {
  return implementation_->start_reserved_io_thread();
}

void RealRuntime::defer_wakeup(Callback callback) {
  implementation_->get_lock().defer(std::move(callback));
}

void RealRuntime::block_on(Task<> task) {
  implementation_->block_on(std::move(task));
}

void RealRuntime::stop() {
  implementation_->stop();
}

asio::io_context& RealRuntime::select_io_context() {
  return implementation_->select_io_context();
}

}  // namespace leasefs
