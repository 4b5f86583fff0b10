#include "client/write/commit_scheduler.h"

#include <algorithm>

namespace leasefs::client {
namespace {

constexpr Duration kMinIdleTime = 600ms;
constexpr Duration kShortIdleTime = 10ms;
constexpr Duration kMinWriteAge = 12s;
// A write may have been in a staging buffer for this long before record_write().
constexpr Duration kMaxStagingDelay = 100ms;

}  // namespace

Duration CommitScheduler::draw_duration(Duration minimum, Duration maximum) {
  return minimum + Duration(runtime_.generate_random() % (maximum - minimum).count());
}

void CommitScheduler::record_write() {
  last_busy_time_ = runtime_.get_time();
  if (deadline_) return;
  deadline_ = last_busy_time_ + draw_duration(kMinWriteAge, kMaxWriteAge - kMaxStagingDelay);
  idle_time_ = draw_duration(kMinIdleTime, kMaxIdleTime);
  if (scope_.get_task_count() == 0) scope_.spawn(run_commits());
}

void CommitScheduler::shorten_idle_time() {
  if (deadline_ && std::exchange(idle_time_, kShortIdleTime) != kShortIdleTime) {
    idle_time_changed_.notify_all();
  }
}

Task<> CommitScheduler::run_commit(Callback on_end) {
  co_await commit_();
  on_end();
}

Task<> CommitScheduler::run_commits() {
  while (deadline_) {
    const LocalTime now = runtime_.get_time();
    if (is_busy_()) last_busy_time_ = now;
    const LocalTime due_time = std::min(*deadline_, last_busy_time_ + idle_time_);
    if (now < due_time) {
      co_await idle_time_changed_.wait(due_time - now);
    } else {
      deadline_.reset();
      co_await commit_();
    }
  }
}

}  // namespace leasefs::client
