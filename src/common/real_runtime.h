// The Runtime of a real process: one mutex, and I/O threads that make system calls outside it.
#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "common/async.h"
#include "common/combining_lock.h"
#include "common/machine_clock.h"

namespace asio {
class io_context;
}

namespace leasefs {

// Callbacks run on whichever thread holds the mutex, so neither a received frame nor a call from an
// application thread needs a context switch.
//
// Destroy the objects that use a RealRuntime inside run_locked(), or after stop().
class RealRuntime final : public Runtime {
 public:
  explicit RealRuntime(size_t io_thread_count, ClockTrust clock_trust = ClockTrust::kAuto);
  ~RealRuntime() override;

  [[nodiscard]] LocalTime get_time() const override;  // Thread-safe.
  [[nodiscard]] bool is_clock_trusted() const override { return is_clock_trusted_; }
  [[nodiscard]] std::string get_clock_id() const override { return read_machine_clock_id(); }
  [[nodiscard]] int64_t get_wall_time_ns() const override;
  uint64_t generate_random() override;
  void post(Callback callback) override;
  void post_from_any_thread(Callback callback) override;
  void post_parallel(Callback work, Callback on_done) override;
  void post_background(Callback work, Callback on_done) override;
  TimerId schedule_timer(Duration delay, Callback callback, TimerPriority priority) override;
  void cancel_timer(TimerId id) override;
  // Runs `callback` soon, if possible after the mutex is released. It must not use the runtime.
  void defer_wakeup(Callback callback);
  // Starts an I/O thread that select_io_context() never returns.
  asio::io_context& start_reserved_io_thread();

  // The following methods are thread-safe and must not be called from a callback or task.

  // Returns after `callback` and everything that it posts have run, possibly on another thread.
  // It overtakes callbacks from submit_callback(), so that timers and journal appends keep their
  // pace under a flood of requests.
  void run_locked(Callback callback);
  // Returns at once if another thread holds the mutex and its queue has room. Callbacks run in the
  // order of submission.
  void submit_callback(Callback callback);
  // Like submit_callback(), with a separate queue that is served several times as often.
  void submit_priority_callback(Callback callback);

  // Runs `task` and blocks until it completes.
  template <typename T>
  T run_task(Task<T> task) {
    internal::ReturnSlot<T> slot;
    block_on(store_result(std::move(task), slot));
    return slot.take_value();
  }

  // Returns the total time for which the mutex has been held.
  [[nodiscard]] Duration get_busy_time() const;

  // Joins the I/O threads. No timer or network callback runs afterwards.
  void stop();

  // Returns the I/O threads' contexts in rotation. May be called from any thread or callback.
  asio::io_context& select_io_context();

 private:
  template <typename T>
  static Task<> store_result(Task<T> task, internal::ReturnSlot<T>& slot) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
    } else {
      slot.return_value(co_await task);
    }
  }
  void block_on(Task<> task);

  class Implementation;
  const bool is_clock_trusted_;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace leasefs
