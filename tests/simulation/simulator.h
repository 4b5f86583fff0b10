// A single-threaded discrete-event simulator. A run is a function of its seed.
//
// Declare the Simulator first, then networks, disks and stores, then the objects that use them.
// LEASEFS_SIMULATION_LOG=debug (or another spdlog level) prints the log of every node.
#pragma once

#include <absl/container/btree_map.h>
#include <spdlog/fwd.h>

#include <deque>
#include <functional>
#include <map>
#include <stdexcept>

#include "common/async.h"
#include "simulation/random.h"

namespace leasefs::simulation {

class Node;

// The true time since the start of the run, which no node can read.
using SimulatedTime = Duration;

class Simulator {
 public:
  explicit Simulator(uint64_t seed);
  Simulator(const Simulator&) = delete;
  ~Simulator();

  // Adds a machine with a random clock offset and drift.
  Node& add_node(std::string name);

  [[nodiscard]] SimulatedTime get_time() const { return now_; }
  Random& get_random() { return random_; }
  // The node whose callback is running; null outside callbacks and in those of schedule_event().
  [[nodiscard]] const Node* get_current_node() const { return current_node_; }

  // The number of events so far that have run the work of Runtime::post_background().
  [[nodiscard]] uint64_t get_background_event_count() const { return background_event_count_; }

  // Runs `callback` after `delay`, regardless of pauses and crashes.
  void schedule_event(Duration delay, Callback callback);

  // Makes `runner` invoke the callback of each event, for example to time it. May be empty.
  void set_event_runner(std::function<void(Callback&)> runner) {
    event_runner_ = std::move(runner);
  }

  // Sets what Runtime::get_size_limit() returns for the limit `name`.
  void set_size_limit(std::string name, uint64_t value) { size_limits_[std::move(name)] = value; }
  // From its first use on, each other limit is close to its minimum with this probability.
  void set_shrink_probability(double probability) { shrink_probability_ = probability; }
  // `observer` runs inside Runtime::reach_fault_point(), so it may only schedule a fault.
  using FaultPointObserver = std::function<void(Node& node, std::string_view name)>;
  void set_fault_point_observer(FaultPointObserver observer) {
    fault_point_observer_ = std::move(observer);
  }

  void run_for(Duration duration);
  // Checks `predicate` after each event. Returns false if it is still false after `timeout`.
  bool run_until(const std::function<bool()>& predicate, Duration timeout = 600s);
  // Runs events until `awaitable` (a Task or Future) completes. Throws after `timeout`.
  template <typename Awaitable>
  auto run_task(Awaitable awaitable, Duration timeout = 600s) {
    using T = decltype(awaitable.await_resume());
    internal::ReturnSlot<T> result;
    TaskScope scope;
    scope.spawn(store_result<T>(awaitable, result));
    if (!run_until([&] { return scope.get_task_count() == 0; }, timeout)) {
      throw std::runtime_error(fmt::format("task did not complete in {} simulated seconds",
                                           convert_to_seconds(timeout)));
    }
    return result.take_value();
  }

  // A hash of the time and node of every event so far, and of the values of add_to_trace().
  [[nodiscard]] uint64_t get_trace_hash() const { return trace_hash_; }
  void add_to_trace(uint64_t value);

 private:
  friend class Node;
  using EventKey = std::pair<SimulatedTime, uint64_t>;
  struct Event {
    Node* node;
    Callback callback;
  };
  using EventQueue = absl::btree_map<EventKey, Event>;

  template <typename T, typename Awaitable>
  static Task<> store_result(Awaitable& awaitable, internal::ReturnSlot<T>& result) {
    if constexpr (std::is_void_v<T>) {
      co_await awaitable;
    } else {
      result.return_value(co_await awaitable);
    }
  }

  EventKey add_event(Node* node, Duration delay, Callback callback);
  // Returns false, with the time advanced to `deadline`, if no event is due by then.
  bool run_next_event(SimulatedTime deadline);

  Random random_;
  SimulatedTime now_{};
  EventQueue events_;
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t background_event_count_ = 0;
  uint64_t event_count_at_last_advance_ = 0;
  uint64_t trace_hash_ = 0;
  Node* current_node_ = nullptr;
  std::function<void(Callback&)> event_runner_;
  std::map<std::string, uint64_t, std::less<>> size_limits_;
  double shrink_probability_ = 0;
  FaultPointObserver fault_point_observer_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::shared_ptr<spdlog::logger> previous_logger_;
};

// One machine, and the Runtime of the process that runs on it.
class Node : public Runtime {
 public:
  Node(Simulator& simulator, uint32_t index, std::string name);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] uint32_t get_index() const { return index_; }
  Simulator& get_simulator() { return simulator_; }

  // As SIGSTOP and SIGCONT: the clock keeps running, and callbacks are deferred.
  void set_paused(bool is_paused);
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // The clock stands still for `duration` from now, and never catches up. Callbacks keep running.
  void stop_clock(Duration duration);
  void step_wall_clock(Duration step) { wall_clock_error_ += step; }
  void set_clock_trusted(bool is_trusted) { is_clock_trusted_ = is_trusted; }
  // Later processes cannot tell that they have the clock of earlier ones.
  void count_reboot() { ++reboot_count_; }
  // Each request of an active metadata server then occupies the processor for `cost`. As in a real
  // process, timers, the journal and the frames of servers do not wait for it.
  void set_request_cost(Duration cost) { request_cost_ = cost; }
  [[nodiscard]] bool has_request_cost() const { return request_cost_ > 0s; }
  // Like post(), but `callback` waits for the processor, behind the earlier ones.
  void post_input(Callback callback);
  // Drops every pending callback and ends a pause. Destroy the objects of the process first.
  void crash();

  [[nodiscard]] LocalTime get_time() const override;
  [[nodiscard]] bool is_clock_trusted() const override { return is_clock_trusted_; }
  [[nodiscard]] std::string get_clock_id() const override {
    return fmt::format("{} {}", name_, reboot_count_);
  }
  [[nodiscard]] int64_t get_wall_time_ns() const override;
  uint64_t generate_random() override;
  void post(Callback callback) override;
  void post_from_any_thread(Callback callback) override { post_input(std::move(callback)); }
  void post_parallel(Callback work, Callback on_done) override;
  void post_background(Callback work, Callback on_done) override;
  TimerId schedule_timer(Duration delay, Callback callback,
                         TimerPriority priority = TimerPriority::kNormal) override;
  void cancel_timer(TimerId id) override;
  uint64_t get_size_limit(const SizeLimit& limit) override;
  void reach_fault_point(std::string_view name) override;

 private:
  friend class Simulator;

  void run_next_input();

  Simulator& simulator_;
  uint32_t index_;
  std::string name_;
  Duration clock_offset_;
  int64_t drift_ppm_;
  Duration wall_clock_error_;
  SimulatedTime clock_restart_time_{};
  Duration stopped_duration_{};  // In total, up to clock_restart_time_.
  bool is_clock_trusted_ = false;
  uint64_t reboot_count_ = 0;
  bool is_paused_ = false;
  Simulator::EventQueue deferred_events_;
  Duration request_cost_{};
  SimulatedTime busy_end_time_{};
  std::deque<Callback> inputs_;
};

}  // namespace leasefs::simulation
