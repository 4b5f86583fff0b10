#include "client/session/retry.h"

namespace leasefs::client {
namespace {

// A single checksum error is repeated on the same server.
constexpr Duration kMaxCorruptionDuration = 2s;

}  // namespace

Task<Status> prepare_retry(Layout& layout, ServerId server_id, Error error, std::string ticket,
                           Backoff& backoff) {
  if (!layout.get_status()) co_return layout.get_status();
  if (error.is_progressing) backoff.restart_timeout();
  const std::string subject = "data server " + layout.get_pool().get_link(server_id).get_name();
  const bool has_timed_out = !layout.may_keep_waiting(backoff, subject, error.message);
  if (has_timed_out || error.code == ErrorCode::kInvalidArgument ||
      error.code == ErrorCode::kLimitExceeded) {
    co_return make_error(has_timed_out ? ErrorCode::kTimeout : ErrorCode::kIo, "{}: {}", subject,
                         error.message);
  }
  const Duration delay = backoff.get_next_delay();
  if (error.code == ErrorCode::kFenced || error.code == ErrorCode::kBadTicket) {
    if (ticket != layout.get_ticket()) co_return Status();
    layout.request_refresh();
  } else if (is_transport_error(error)) {
    layout.get_lease()->request_server_map();
  }
  // A refresh that brings only a later expiry does not end the delay: the cause may persist.
  const LayoutVersion version = layout.get_version();
  const LocalTime deadline = layout.get_runtime().get_time() + delay;
  while (layout.get_status() && layout.get_version() == version &&
         layout.get_runtime().get_time() < deadline) {
    co_await layout.wait_for_change(deadline - layout.get_runtime().get_time());
  }
  co_return layout.get_status();
}

Task<Status> prepare_write_retry(Layout& layout, ServerId server_id, Error error,
                                 std::string ticket, Backoff& backoff) {
  if (error.is_progressing) layout.get_progress_reporter().record_progress();
  const DataServerLink& link = layout.get_pool().get_link(server_id);
  const LinkMonitor& monitor = layout.get_pool().get_link_monitor();
  const bool is_late = is_transport_error(error) || error.code == ErrorCode::kFenced;
  const bool has_corrupting_link =
      error.code == ErrorCode::kCorrupt && backoff.get_elapsed_time() >= kMaxCorruptionDuration;
  if (error.code == ErrorCode::kNoSpace) {
    Status status =
        co_await layout.get_fault_reporter().report_server(server_id, ServerFault::kFull);
    // The write has returned, and the program that took its space may free it again.
    if (has_error(status, ErrorCode::kNoSpace) &&
        (!layout.get_fault_reporter().extend_space_wait() ||
         !layout.may_keep_waiting(backoff, "space", status.error().message))) {
      co_return status;
    }
  } else if (error.code == ErrorCode::kIo || has_corrupting_link ||
             (link.is_unreachable() && !monitor.is_congested()) ||
             (is_late && monitor.is_slow_at_server(link))) {
    layout.get_fault_reporter().report_failed_server(server_id, ServerFault::kFailed);
  }
  co_return co_await prepare_retry(layout, server_id, std::move(error), std::move(ticket), backoff);
}

}  // namespace leasefs::client
