#include "common/task_group.h"

namespace leasefs {

Task<> TaskGroup::start_task(Task<Status> task) {
  while (scope_.get_task_count() >= max_task_count_) co_await task_finished_.wait();
  if (status_) spawn_task(std::move(task));
}

Task<Status> TaskGroup::finish() {
  while (is_running()) co_await task_finished_.wait();
  co_return status_;
}

Task<> TaskGroup::run_task(Task<Status> task) {
  Status status = co_await task;
  if (status_) status_ = std::move(status);
  task_finished_.notify_all();
}

}  // namespace leasefs
