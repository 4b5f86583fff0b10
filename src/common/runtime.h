// Time, randomness and scheduling. Protocol logic reaches them only through Runtime, so the same
// code runs in a real process and in the seeded simulator.
#pragma once

#include <absl/functional/any_invocable.h>

#include <string_view>
#include <utility>

#include "common/units.h"

namespace leasefs {

using Callback = absl::AnyInvocable<void()>;

// A due timer with kHigh overtakes a backlog of due timers with kNormal.
enum class TimerPriority : uint8_t { kHigh, kNormal };

// A limit that only a large cluster reaches. The code must work with any value from `minimum` up.
struct SizeLimit {
  std::string_view name;
  uint64_t value = 0;
  uint64_t minimum = 1;
};

// Runs callbacks one at a time, so the objects of one Runtime need no mutex. Every method, and
// every method of such an object, must be called from a callback or task of this Runtime.
class Runtime {
 public:
  using TimerId = std::pair<LocalTime, uint64_t>;

  virtual ~Runtime() = default;

  [[nodiscard]] virtual LocalTime get_time() const = 0;
  // True if get_time() cannot stop, as it does in a paused virtual machine.
  [[nodiscard]] virtual bool is_clock_trusted() const = 0;
  // Processes with the same id, unless it is empty, get the same results from get_time().
  [[nodiscard]] virtual std::string get_clock_id() const = 0;
  // Nanoseconds since the Unix epoch. It can step, so no lease or stamp is derived from it.
  [[nodiscard]] virtual int64_t get_wall_time_ns() const = 0;
  // Not for keys or nonces.
  virtual uint64_t generate_random() = 0;

  // Runs `callback` after the current one, in FIFO order.
  virtual void post(Callback callback) = 0;
  // Like post(), in no particular order. The only method that any thread may call, inside or
  // outside a callback.
  virtual void post_from_any_thread(Callback callback) = 0;
  // Runs `work` in parallel with other callbacks, then posts `on_done`. See run_in_parallel().
  virtual void post_parallel(Callback work, Callback on_done) = 0;
  // Like post_parallel(), on a thread that serves no connection. See run_in_background().
  virtual void post_background(Callback work, Callback on_done) = 0;
  // Prefer Timer. Cancelling a timer that has fired has no effect.
  virtual TimerId schedule_timer(Duration delay, Callback callback,
                                 TimerPriority priority = TimerPriority::kNormal) = 0;
  virtual void cancel_timer(TimerId id) = 0;

  // The simulator may return a lower value, the same on all nodes and for the whole run.
  virtual uint64_t get_size_limit(const SizeLimit& limit) { return limit.value; }
  // Marks a short-lived state. The simulator may inject a fault after the current callback.
  virtual void reach_fault_point(std::string_view /*name*/) {}
};

// A one-shot callback that is cancelled when the Timer is destroyed or assigned to.
class Timer {
 public:
  Timer() = default;
  // A `delay` of kNoTimeout never fires.
  Timer(Runtime& runtime, Duration delay, Callback callback,
        TimerPriority priority = TimerPriority::kNormal) {
    if (delay == kNoTimeout) return;
    runtime_ = &runtime;
    id_ = runtime.schedule_timer(delay, std::move(callback), priority);
  }
  Timer(Timer&& other) noexcept
      : runtime_(std::exchange(other.runtime_, nullptr)), id_(std::move(other.id_)) {}
  Timer& operator=(Timer other) noexcept {
    std::swap(runtime_, other.runtime_);
    std::swap(id_, other.id_);
    return *this;
  }
  ~Timer() {
    if (runtime_ != nullptr) runtime_->cancel_timer(id_);
  }

 private:
  Runtime* runtime_ = nullptr;
  Runtime::TimerId id_;
};

}  // namespace leasefs
