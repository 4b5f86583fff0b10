#include "common/async.h"

#include <absl/cleanup/cleanup.h>

#include "common/task_group.h"

namespace leasefs {

internal::WaitAwaiter Condition::wait(Duration timeout) {
  if (waiters_.size() >= prune_threshold_) {
    waiters_.remove_if([](const auto& waiter) { return waiter.use_count() == 1; });
    prune_threshold_ = 2 * waiters_.size() + 8;
  }
  return {*runtime_, waiters_.emplace_back(std::make_shared<internal::Waiter>()), timeout};
}

void Condition::notify_all() {
  while (!waiters_.empty()) notify_one();
}

void Condition::notify_one() {
  while (!waiters_.empty()) {
    auto waiter = std::move(waiters_.front());
    waiters_.pop_front();
    if (waiter.use_count() == 1) continue;  // Timed out or cancelled.
    internal::notify_waiter(*runtime_, std::move(waiter));
    return;
  }
}

Task<Semaphore::Permit> Semaphore::acquire(uint64_t count, uint64_t group) {
  if (can_acquire(count)) {
    used_count_ += count;
    co_return Permit(*this, count);
  }
  auto waiter = std::make_shared<internal::Waiter>();
  const uint64_t sequence = next_sequence_++;
  const bool starts_group = group != 0 && group_sequences_.try_emplace(group, sequence).second;
  const absl::Cleanup end_group = [&] {
    if (starts_group) group_sequences_.erase(group);
  };
  const auto position =
      queue_.emplace(group == 0 ? sequence : group_sequences_.at(group), Request{count, waiter});
  absl::Cleanup on_cancel = [&] {
    if (!waiter->is_notified) queue_.erase(position);
    release(waiter->is_notified ? count : 0);
  };
  co_await internal::WaitAwaiter(runtime_, waiter, kNoTimeout);
  std::move(on_cancel).Cancel();
  co_return Permit(*this, count);
}

void Semaphore::set_capacity(uint64_t capacity) {
  capacity_ = capacity;
  release(0);
}

void Semaphore::release(uint64_t count) {
  ++release_count_;
  used_count_ -= count;
  while (!queue_.empty() && has_room(queue_.begin()->second.count)) {
    Request request = std::move(queue_.extract(queue_.begin()).mapped());
    used_count_ += request.count;
    internal::notify_waiter(runtime_, std::move(request.waiter));
  }
}

Task<> run_in_parallel(Runtime& runtime, Callback work) {
  Promise<bool> done(runtime);
  runtime.post_parallel(std::move(work), [done] { done.set_value(true); });
  co_await done.get_future();
}

Task<Status> wait_for_all(Runtime& runtime, std::vector<Task<Status>> tasks) {
  if (tasks.size() == 1) co_return co_await tasks.front();
  TaskGroup group(runtime);
  for (auto& task : tasks) group.spawn_task(std::move(task));
  co_return co_await group.finish();
}

}  // namespace leasefs
