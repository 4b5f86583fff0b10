#include "metadata/space/space_waiters.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kWaiterNotificationInterval = 5ms;
// The delay of a single layout doubles up to this. Several with one reason ask this often in all.
constexpr Duration kMaxWaiterRetryDelay = 100ms;
constexpr int kNotificationsPerOutcome = 2;

}  // namespace

SpaceWaiters::SpaceWaiters(Term& term, Sessions& sessions) : term_(term), sessions_(sessions) {
  term.add_observer([this](const Effects& effects) {
    for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
      if (const auto node = waiters_.extract(removed.layout_id)) leave_queue(node.mapped());
    }
  });
}

void SpaceWaiters::record_reply(const Caller& caller, LayoutId layout_id,
                                const Result<pb::GetSpace::Reply>& reply) {
  if (!reply || reply->has_grant()) {
    const auto node = waiters_.extract(layout_id);
    if (!node) return;
    leave_queue(node.mapped());
    for (int count = 0; count < kNotificationsPerOutcome; ++count) {
      notify_first_waiter(node.mapped().reason);
    }
    return;
  }
  const LocalTime now = term_.runtime.get_time();
  Waiter& waiter = waiters_.try_emplace(layout_id, Waiter{caller.client_id, now}).first->second;
  leave_queue(waiter);
  waiter.retry_time = now + std::min(now - waiter.start_time, kMaxWaiterRetryDelay);
  waiter.reason = reply->delay_reason();
  waiter.sequence = ++last_sequence_;
  queues_[waiter.reason].layout_ids.emplace(waiter.sequence, layout_id);
  if (scope_.get_task_count() == 0) scope_.spawn(notify_waiters());
}

void SpaceWaiters::leave_queue(const Waiter& waiter) {
  const auto position = queues_.find(waiter.reason);
  if (position == queues_.end()) return;
  position->second.layout_ids.erase(waiter.sequence);
  if (position->second.layout_ids.empty()) queues_.erase(position);
}

// A layout that misses the notification asks again after a quarter of a lease.
void SpaceWaiters::notify_first_waiter(const std::string& reason) {
  const Queue* queue = find_value(queues_, reason);
  if (queue == nullptr) return;
  const LayoutId layout_id = queue->layout_ids.begin()->second;
  const Waiter& waiter = waiters_.at(layout_id);
  leave_queue(waiter);
  pb::SpaceRecall::Request request;
  request.add_layout_ids(layout_id);
  request.set_needs_no_answer(true);
  if (const rpc::ChannelPointer channel = sessions_.find_channel(waiter.client_id)) {
    channel->send_notification<pb::SpaceRecall>(request);
  }
}

Task<> SpaceWaiters::notify_waiters() {
  std::string reason;
  while (!queues_.empty()) {
    co_await sleep_for(term_.runtime, kWaiterNotificationInterval);
    if (queues_.empty()) break;
    auto position = queues_.upper_bound(reason);
    if (position == queues_.end()) position = queues_.begin();
    reason = position->first;
    Queue& queue = position->second;
    const LocalTime now = term_.runtime.get_time();
    const Waiter& waiter = waiters_.at(queue.layout_ids.begin()->second);
    if (now < std::max(queue.retry_time, waiter.retry_time)) continue;
    queue.retry_time = now + kMaxWaiterRetryDelay;
    notify_first_waiter(reason);
  }
}

}  // namespace leasefs::metadata
