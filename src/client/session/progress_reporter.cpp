#include "client/session/progress_reporter.h"

#include "client/session/layout.h"

namespace leasefs::client {
namespace {

constexpr int kReportsPerLease = 4;
// Well above the 15 s after which the file leaves a data server that this client cannot reach.
constexpr Duration kMaxStallDuration = 1min;

}  // namespace

void ProgressReporter::start_reports() {
  record_progress();
  scope_.emplace().spawn(send_reports());
}

void ProgressReporter::record_progress() {
  progress_time_ = layout_.get_runtime().get_time();
}

Task<> ProgressReporter::send_reports() {
  while (layout_.get_status()) {
    co_await sleep_for(layout_.get_runtime(),
                       layout_.get_lease()->get_duration() / kReportsPerLease);
    if (!co_await may_commit_succeed()) continue;
    pb::LayoutGet::Request request;
    request.set_known_epoch(layout_.get_epoch());
    request.set_is_commit_pending(true);
    // The reply has a ticket that is valid until the new deadline. A failed report is repeated.
    std::ignore = co_await layout_.call<pb::LayoutGet>(std::move(request));
  }
}

// A stall ends when the file leaves the server that causes it, which an isolated client cannot
// bring about. The limit leaves the requester half of its own operation timeout.
Task<bool> ProgressReporter::may_commit_succeed() {
  if (layout_.get_pool().is_throttled()) record_progress();
  const Duration stall_duration = layout_.get_runtime().get_time() - progress_time_;
  if (stall_duration < layout_.get_lease()->get_duration() / kReportsPerLease) co_return true;
  if (stall_duration >= std::min(kMaxStallDuration, layout_.get_operation_timeout() / 2)) {
    co_return false;
  }
  LinkMonitor& monitor = layout_.get_pool().get_link_monitor();
  if (monitor.is_congested()) co_return true;
  co_return !co_await monitor.detect_isolation();
}

}  // namespace leasefs::client
