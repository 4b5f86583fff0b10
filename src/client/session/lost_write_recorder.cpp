#include "client/session/lost_write_recorder.h"

#include <spdlog/spdlog.h>

#include "client/session/session_state.h"

namespace leasefs::client {
namespace {

constexpr size_t kMaxOpenRecordingCount = 16;
// A program may go on to ignore the errors of any number of writes while no recording succeeds.
constexpr size_t kMaxQueuedRecordingCount = 65536;
constexpr int kMaxRecordingAttemptCount = 3;

}  // namespace

LostWriteRecorder::LostWriteRecorder(Runtime& runtime, SessionState& session)
    : runtime_(runtime),
      session_(session),
      permits_(runtime, kMaxOpenRecordingCount),
      finished_(runtime) {}

void LostWriteRecorder::start_recording(LossReport report, const pb::MarkIncomplete::Reply& reply) {
  if (!reply.has_max_stamp() || start_times_.size() >= kMaxQueuedRecordingCount) return;
  for (LostWrite& write : report.writes) write.stamp = std::min(write.stamp, reply.max_stamp());
  scope_.spawn(run_recording(std::move(report), reply.view().loss().loss_id()));
}

Task<> LostWriteRecorder::wait_until_recorded() {
  while (!start_times_.empty()) {
    const Duration timeout = *start_times_.begin() + kRecordingWaitTimeout - runtime_.get_time();
    if (timeout <= 0s) break;
    co_await finished_.wait(timeout);
  }
}

Task<> LostWriteRecorder::run_recording(LossReport report, uint64_t loss_id) {
  const auto position = start_times_.insert(runtime_.get_time());
  const auto permit = co_await permits_.acquire();
  Status status;
  for (int attempt_count = 0; attempt_count < kMaxRecordingAttemptCount; ++attempt_count) {
    status = co_await commit_report(report, loss_id);
    if (status || has_error(status, ErrorCode::kNotFound)) break;
  }
  if (!status && !has_error(status, ErrorCode::kNotFound)) {
    spdlog::error(
        "all older bytes of file {} between offsets {} and {} count as lost, because its lost "
        "writes cannot be recorded: {}",
        report.file_id, report.request.lost_range().offset(), report.request.lost_range().end(),
        status.error().message);
  }
  start_times_.erase(position);
  finished_.notify_all();
}

Task<Status> LostWriteRecorder::commit_report(const LossReport& report, uint64_t loss_id) {
  pb::Open::Request request;
  request.mutable_location()->set_base_id(report.file_id);
  request.set_write(true);
  request.set_iomode(pb::IOMODE_WRITE);
  request.set_previous_ticket(report.request.ticket());
  request.set_append(true);  // A crash during the recording loses nothing more.
  CO_ASSIGN_OR_RETURN(const OpenedHandle opened, co_await session_.open_handle(request, {}));
  CO_RETURN_IF_ERROR(opened.handle->get_layout().get_status());
  co_return co_await opened.handle->get_writer().commit_lost_writes(report.writes, loss_id,
                                                                    report.request.report_id());
}

}  // namespace leasefs::client
