// Lets concurrent calls with identical requests share one request. See journal/shared-writer.md.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "common/async.h"

namespace leasefs::client {

// A call shares only a request that is sent after the call has begun, so its result is never older
// than the call. While a request with some key is in flight, the later calls with that key collect
// for the next one. The slower the server answers, the more calls share each request. A request
// that had to wait also waits for the end of the burst of calls, so that fast answers do not split
// it.
template <typename T>
class RequestSharer {
 public:
  using SharingPredicate = bool (*)(const T& result);

  // A request waits for at most `max_delay` for its predecessor. A result for which `may_share`
  // returns false goes only to the call that has sent the request, and the others try again.
  RequestSharer(Runtime& runtime, Duration max_delay, SharingPredicate may_share = nullptr)
      : runtime_(runtime), max_delay_(max_delay), may_share_(may_share) {}

  // Returns the result of `send`, or that of another call's with the same `key`.
  Task<T> run_request(std::string key, absl::FunctionRef<Task<T>()> send) {
    while (const std::shared_ptr<Round> round = queues_[key].next) {
      round->last_call_time = runtime_.get_time();
      while (!round->is_finished) co_await round->finished.wait();
      if (round->result) co_return *round->result;
    }
    const auto round = queues_[key].next = std::make_shared<Round>(runtime_);
    const absl::Cleanup on_exit = [&] { finish_round(key, round); };
    if (const std::shared_ptr<Round> previous = queues_[key].running) {
      if (co_await previous->finished.wait(max_delay_)) {
        co_await wait_for_burst(*round, runtime_.get_time() - previous->send_time);
      }
    }
    queues_[key] = {.running = round};
    round->send_time = runtime_.get_time();
    T result = co_await send();
    if (may_share_ == nullptr || may_share_(result)) round->result = result;
    co_return result;
  }

 private:
  static constexpr Duration kMaxCallInterval = 1ms;  // Within a burst.
  static constexpr Duration kMaxBurstDuration = 20ms;

  struct Round {
    explicit Round(Runtime& runtime) : last_call_time(runtime.get_time()), finished(runtime) {}

    LocalTime last_call_time;
    LocalTime send_time;
    bool is_finished = false;
    std::optional<T> result;
    Condition finished;
  };
  struct Queue {
    std::shared_ptr<Round> running;
    std::shared_ptr<Round> next;  // Its request has not been sent.
  };

  // The wait after the last call is at most two round trips, so threads that repeat a call in a
  // loop lose little.
  Task<> wait_for_burst(const Round& round, Duration round_trip) {
    const Duration max_interval = std::min(2 * round_trip, kMaxCallInterval);
    const LocalTime deadline = runtime_.get_time() + kMaxBurstDuration;
    while (true) {
      const LocalTime end_time = std::min(round.last_call_time + max_interval, deadline);
      const LocalTime now = runtime_.get_time();
      if (end_time <= now) co_return;
      co_await sleep_for(runtime_, end_time - now);
    }
  }

  void finish_round(const std::string& key, const std::shared_ptr<Round>& round) {
    round->is_finished = true;
    round->finished.notify_all();
    Queue& queue = queues_[key];
    if (queue.running == round) queue.running = nullptr;
    if (queue.next == round) queue.next = nullptr;
    if (!queue.running && !queue.next) queues_.erase(key);
  }

  Runtime& runtime_;
  Duration max_delay_;
  SharingPredicate may_share_;
  absl::flat_hash_map<std::string, Queue> queues_;
};

}  // namespace leasefs::client
