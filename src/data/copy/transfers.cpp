#include "data/copy/transfers.h"

namespace leasefs::data {

Task<> Pipeline::start_task(Task<Status> task) {
  while (scope_.get_task_count() >= max_task_count_) co_await task_finished_.wait();
  if (status_) scope_.spawn(run_task(std::move(task)));
}

Task<Status> Pipeline::finish() {
  while (scope_.get_task_count() > 0) co_await task_finished_.wait();
  co_return status_;
}

Task<> Pipeline::run_task(Task<Status> task) {
  Status status = co_await task;
  if (status_) status_ = std::move(status);
  task_finished_.notify_all();
}

}  // namespace leasefs::data
