#include "client/session/fault_reporter.h"

#include "client/session/layout.h"

namespace leasefs::client {
namespace {

constexpr Duration kMinReportInterval = 500ms;
// A longer pause between two refusals means that the first write has been stored.
constexpr Duration kMaxRefusalInterval = 10s;

}  // namespace

void FaultReporter::report_failed_server(ServerId server_id, ServerFault fault) {
  if (recent_reports_.emplace(server_id, fault).second) {
    scope_.spawn(report_in_background(server_id, fault));
  }
}

Task<> FaultReporter::report_in_background(ServerId server_id, ServerFault fault) {
  // If the server keeps failing, it is reported again.
  std::ignore = co_await report_server(server_id, fault);
  co_await sleep_for(layout_.get_runtime(), kMinReportInterval);
  recent_reports_.erase({server_id, fault});
}

Task<Status> FaultReporter::report_server(ServerId server_id, ServerFault fault) {
  pb::LayoutError::Request request;
  request.set_server_id(server_id);
  request.set_is_full(fault == ServerFault::kFull);
  request.set_is_suspicion(fault == ServerFault::kSuspected);
  if (!layout_.waits_through_outages()) {
    request.set_operation_timeout_ns(layout_.get_operation_timeout().count());
  }
  if (fault != ServerFault::kFull) {
    const LinkMonitor::FailureScope scope =
        co_await layout_.get_pool().get_link_monitor().find_failure_scope(server_id);
    request.set_is_client_isolated(scope == LinkMonitor::FailureScope::kCluster);
    request.set_is_domain_unreachable(scope == LinkMonitor::FailureScope::kDomain);
  }
  CO_RETURN_IF_ERROR(co_await layout_.call<pb::LayoutError>(std::move(request)));
  // Most suspicions under load are ignored, and a new placement is announced anyway.
  if (fault != ServerFault::kSuspected) layout_.request_refresh();
  co_return Status();
}

bool FaultReporter::extend_space_wait() {
  const LocalTime now = layout_.get_runtime().get_time();
  if (!last_refusal_time_ || now - *last_refusal_time_ > kMaxRefusalInterval) {
    space_wait_start_time_ = now;
  }
  last_refusal_time_ = now;
  return now - space_wait_start_time_ < layout_.get_operation_timeout() / 2;
}

}  // namespace leasefs::client
