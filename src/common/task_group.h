// Runs tasks concurrently, up to a limit, and keeps the first error.
#pragma once

#include <limits>

#include "common/async.h"

namespace leasefs {

// Destroying the group cancels its running tasks.
class TaskGroup {
 public:
  explicit TaskGroup(Runtime& runtime, size_t max_task_count = std::numeric_limits<size_t>::max())
      : max_task_count_(max_task_count), task_finished_(runtime) {}

  // Waits until fewer than `max_task_count` tasks run, then starts `task` unless one has failed.
  Task<> start_task(Task<Status> task);
  // Starts `task` at once, whatever the limit and the earlier results.
  void spawn_task(Task<Status> task) { scope_.spawn(run_task(std::move(task))); }

  [[nodiscard]] bool has_failed() const { return !status_; }
  [[nodiscard]] bool is_running() const { return scope_.get_task_count() > 0; }
  [[nodiscard]] const Status& get_status() const { return status_; }
  // Returns when a task has finished, or after `timeout`.
  internal::WaitAwaiter wait_for_task(Duration timeout) { return task_finished_.wait(timeout); }
  // Waits for the running tasks, also after an error.
  Task<Status> finish();

 private:
  Task<> run_task(Task<Status> task);

  size_t max_task_count_;
  Status status_;
  Condition task_finished_;
  TaskScope scope_;
};

}  // namespace leasefs
