// Coroutines. Destroying a suspended Task or its TaskScope cancels it: destructors run and it is
// never resumed. Every awaitable of this project is safe to cancel, except run_in_parallel().
#pragma once

#include <coroutine>
#include <exception>
#include <list>
#include <optional>
#include <utility>

namespace leasefs {

class Precondition;

namespace internal {

template <typename T>
struct ReturnSlot {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }
};

template <>
struct ReturnSlot<void> {
  void return_void() {}
  void take_value() {}
};

}  // namespace internal

// A coroutine that starts when it is awaited. Arguments passed by reference must outlive it, and
// a lambda with captures must not be a coroutine.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::ReturnSlot<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().continuation;
      }
    };
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation;
    Precondition* precondition = nullptr;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  // The tasks that this one awaits inherit `precondition`; those that it spawns do not.
  void set_precondition(Precondition* precondition) {
    handle_.promise().precondition = precondition;
  }

  [[nodiscard]] bool await_ready() const noexcept { return false; }
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> continuation) noexcept {
    handle_.promise().continuation = continuation;
    if constexpr (requires { continuation.promise().precondition; }) {
      if (handle_.promise().precondition == nullptr) {
        handle_.promise().precondition = continuation.promise().precondition;
      }
    }
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Owns background tasks. Declare it as the last member, so that the tasks are cancelled before the
// state they use is destroyed. A task must not destroy or cancel its own scope.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs `task` up to its first suspension before returning.
  void spawn(Task<> task) { run_root(*this, std::move(task)); }
  void cancel_all() {
    while (!roots_.empty()) roots_.back().destroy();
  }
  [[nodiscard]] size_t get_task_count() const { return roots_.size(); }

 private:
  struct Root {
    struct promise_type {
      promise_type(TaskScope& owner, Task<>& /*task*/)
          : scope(owner),
            position(owner.roots_.insert(
                owner.roots_.end(), std::coroutine_handle<promise_type>::from_promise(*this))) {}
      ~promise_type() { scope.roots_.erase(position); }
      Root get_return_object() { return {}; }
      std::suspend_never initial_suspend() noexcept { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }

      TaskScope& scope;
      std::list<std::coroutine_handle<>>::iterator position;
    };
  };

  static Root run_root(TaskScope& /*scope*/, Task<> task) {
    Task<> owned_task = std::move(task);
    co_await owned_task;
  }

  std::list<std::coroutine_handle<>> roots_;
};

}  // namespace leasefs
