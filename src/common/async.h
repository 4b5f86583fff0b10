// Awaitable primitives. A notification never resumes a task inline: the resumption is posted.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "common/runtime.h"
#include "common/task.h"

namespace leasefs {

namespace internal {

// The link between one suspended coroutine and the events that can resume it.
struct Waiter {
  std::coroutine_handle<> handle;  // Null once resumed or cancelled.
  bool is_notified = false;

  void resume() {
    if (handle) std::exchange(handle, {}).resume();
  }
};

// Suspends until notify_waiter() or the timeout. Returns false on timeout.
class [[nodiscard]] WaitAwaiter {
 public:
  WaitAwaiter(Runtime& runtime, std::shared_ptr<Waiter> waiter, Duration timeout,
              TimerPriority priority = TimerPriority::kNormal)
      : runtime_(runtime), waiter_(std::move(waiter)), timeout_(timeout), priority_(priority) {}
  WaitAwaiter(const WaitAwaiter&) = delete;
  ~WaitAwaiter() { waiter_->handle = {}; }

  [[nodiscard]] bool await_ready() const { return waiter_->is_notified; }
  void await_suspend(std::coroutine_handle<> handle) {
    waiter_->handle = handle;
    timer_ = Timer(runtime_, timeout_, [waiter = waiter_] { waiter->resume(); }, priority_);
  }
  bool await_resume() { return waiter_->is_notified; }

 private:
  Runtime& runtime_;
  std::shared_ptr<Waiter> waiter_;
  Duration timeout_;
  TimerPriority priority_;
  Timer timer_;
};

inline void notify_waiter(Runtime& runtime, std::shared_ptr<Waiter> waiter) {
  waiter->is_notified = true;
  if (waiter->handle) runtime.post([waiter = std::move(waiter)] { waiter->resume(); });
}

template <typename T>
struct FutureState : Waiter {
  std::optional<T> value;
};

}  // namespace internal

inline internal::WaitAwaiter sleep_for(Runtime& runtime, Duration delay,
                                       TimerPriority priority = TimerPriority::kNormal) {
  return {runtime, std::make_shared<internal::Waiter>(), delay, priority};
}

// The result of an operation that is already running. Await it at most once. Dropping it does not
// stop the operation.
template <typename T>
class [[nodiscard]] Future {
 public:
  explicit Future(std::shared_ptr<internal::FutureState<T>> state) : state_(std::move(state)) {}
  Future(Future&&) noexcept = default;
  Future& operator=(Future&& other) noexcept {
    std::swap(state_, other.state_);
    return *this;
  }
  ~Future() {
    if (state_) state_->handle = {};
  }

  [[nodiscard]] bool is_ready() const { return state_->is_notified; }
  // Returns false on timeout. Does not consume the value, so it may be repeated.
  internal::WaitAwaiter wait_until_ready(Runtime& runtime, Duration timeout) {
    return {runtime, state_, timeout};
  }

  [[nodiscard]] bool await_ready() const { return is_ready(); }
  void await_suspend(std::coroutine_handle<> handle) { state_->handle = handle; }
  T await_resume() { return std::move(*state_->value); }

 private:
  std::shared_ptr<internal::FutureState<T>> state_;
};

// The producer of a Future. Copies share the state; the first set_value() wins.
template <typename T>
class Promise {
 public:
  explicit Promise(Runtime& runtime)
      : runtime_(&runtime), state_(std::make_shared<internal::FutureState<T>>()) {}

  Future<T> get_future() const { return Future<T>(state_); }
  void set_value(T value) const {
    if (state_->is_notified) return;
    state_->value.emplace(std::move(value));
    internal::notify_waiter(*runtime_, state_);
  }

 private:
  Runtime* runtime_;
  std::shared_ptr<internal::FutureState<T>> state_;
};

// A condition variable. Waiters resume in FIFO order and must check their predicate again.
// Destroying it leaves its waiters suspended until their timeouts.
class Condition {
 public:
  explicit Condition(Runtime& runtime) : runtime_(&runtime) {}

  // Returns false on timeout.
  internal::WaitAwaiter wait(Duration timeout = kNoTimeout);
  void notify_all();
  void notify_one();

 private:
  Runtime* runtime_;
  std::list<std::shared_ptr<internal::Waiter>> waiters_;
  size_t prune_threshold_ = 8;
};

// A counting semaphore with FIFO order; with a capacity of 1, a mutex that is held across co_await.
// It must outlive its permits.
class Semaphore {
 public:
  // Returns its units when destroyed.
  class [[nodiscard]] Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept
        : semaphore_(std::exchange(other.semaphore_, nullptr)), count_(other.count_) {}
    Permit& operator=(Permit other) noexcept {
      std::swap(semaphore_, other.semaphore_);
      std::swap(count_, other.count_);
      return *this;
    }
    ~Permit() {
      if (semaphore_ != nullptr) semaphore_->release(count_);
    }

    // Returns the units above `max_count`.
    void reduce_to(uint64_t max_count) {
      if (count_ > max_count) semaphore_->release(std::exchange(count_, max_count) - max_count);
    }

   private:
    friend class Semaphore;
    Permit(Semaphore& semaphore, uint64_t count) : semaphore_(&semaphore), count_(count) {}

    Semaphore* semaphore_ = nullptr;
    uint64_t count_ = 0;
  };

  Semaphore(Runtime& runtime, uint64_t capacity) : runtime_(runtime), capacity_(capacity) {}

  // A `count` above the capacity is granted when no other permit is held. A request with a
  // nonzero `group` queues behind the others of that group, as long as the first of them waits.
  Task<Permit> acquire(uint64_t count = 1, uint64_t group = 0);
  [[nodiscard]] bool can_acquire(uint64_t count) const { return queue_.empty() && has_room(count); }
  [[nodiscard]] uint64_t get_used_count() const { return used_count_; }
  [[nodiscard]] uint64_t get_release_count() const { return release_count_; }
  [[nodiscard]] size_t get_waiter_count() const { return queue_.size(); }
  [[nodiscard]] uint64_t get_capacity() const { return capacity_; }
  void set_capacity(uint64_t capacity);

 private:
  struct Request {
    uint64_t count;
    std::shared_ptr<internal::Waiter> waiter;
  };

  [[nodiscard]] bool has_room(uint64_t count) const {
    return used_count_ == 0 || used_count_ + count <= capacity_;
  }
  void release(uint64_t count);

  Runtime& runtime_;
  uint64_t capacity_;
  uint64_t used_count_ = 0;
  uint64_t release_count_ = 0;
  uint64_t next_sequence_ = 0;
  std::multimap<uint64_t, Request> queue_;  // By sequence number, which a group shares.
  std::map<uint64_t, uint64_t> group_sequences_;
};

// Runs `work` (a large copy or checksum) without blocking the Runtime's other callbacks. `work`
// may touch only data that no other task touches meanwhile. On a real runtime, the awaiting task
// must not be cancelled unless `work` owns everything it uses.
Task<> run_in_parallel(Runtime& runtime, Callback work);

// Runs `tasks` concurrently, waits for all of them and returns the first error.
Task<Status> wait_for_all(Runtime& runtime, std::vector<Task<Status>> tasks);

}  // namespace leasefs
