// A query whose concurrent callers share one execution that has started after their calls.
#pragma once

#include <functional>

#include "common/async.h"

namespace leasefs {

// At most one execution runs at a time.
template <typename T>
class SharedQuery {
 public:
  SharedQuery(Runtime& runtime, std::function<Task<T>()> execute)
      : runtime_(runtime), execute_(std::move(execute)) {}

  // Returns the result of the next execution to start.
  Future<T> request_result() {
    Future<T> future = promises_.emplace_back(runtime_).get_future();
    if (scope_.get_task_count() == 0) scope_.spawn(run_executions());
    return future;
  }
  // No execution starts before `time`.
  void delay_until(LocalTime time) { next_start_time_ = time; }

 private:
  Task<> run_executions() {
    while (!promises_.empty()) {
      if (const LocalTime now = runtime_.get_time(); now < next_start_time_) {
        co_await sleep_for(runtime_, next_start_time_ - now);
      }
      const std::vector<Promise<T>> promises = std::exchange(promises_, {});
      const T result = co_await execute_();
      for (const Promise<T>& promise : promises) promise.set_value(result);
    }
  }

  Runtime& runtime_;
  std::function<Task<T>()> execute_;
  std::vector<Promise<T>> promises_;
  LocalTime next_start_time_ = LocalTime::min();
  TaskScope scope_;
};

}  // namespace leasefs
