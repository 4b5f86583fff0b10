#include "metadata/request_queue.h"

namespace leasefs::metadata {
namespace {

// A shorter backlog delays no renewal noticeably, and is cheaper to serve in order.
constexpr Duration kMinBacklogDelay = 50ms;
// The requests between two passes over the frames that have arrived.
constexpr size_t kReleasedRequestCount = 64;
// Beyond it, each received request releases one, so that further ones stay in the sockets.
constexpr size_t kMaxQueuedRequestCount = 100'000;

}  // namespace

bool RequestQueue::try_admit(const rpc::Channel& channel, bool has_priority) {
  const LocalTime arrival_time = channel.get_last_arrival_time();
  const Duration delay = channel.get_last_receive_time() - arrival_time;
  max_delay_ = std::max(max_delay_, delay);
  if (has_priority || (arrival_times_.empty() && delay < kMinBacklogDelay)) return true;
  if (arrival_times_.size() >= kMaxQueuedRequestCount) release_request();
  arrival_times_.push_back(arrival_time);
  if (scope_.get_task_count() == 0) scope_.spawn(release_requests());
  return false;
}

Duration RequestQueue::take_max_delay() {
  const Duration oldest_delay =
      arrival_times_.empty() ? Duration() : runtime_.get_time() - arrival_times_.front();
  return std::max(std::exchange(max_delay_, {}), oldest_delay);
}

void RequestQueue::release_request() {
  max_delay_ = std::max(max_delay_, runtime_.get_time() - arrival_times_.front());
  arrival_times_.pop_front();
  turn_.notify_one();
}

Task<> RequestQueue::release_requests() {
  while (!arrival_times_.empty()) {
    // Unlike a timer or post(), this callback follows the frames that wait for the runtime.
    const Promise<bool> promise(runtime_);
    runtime_.post_from_any_thread([promise] { promise.set_value(true); });
    co_await promise.get_future();
    for (size_t count = 0; count < kReleasedRequestCount && !arrival_times_.empty(); ++count) {
      release_request();
    }
  }
}

}  // namespace leasefs::metadata
