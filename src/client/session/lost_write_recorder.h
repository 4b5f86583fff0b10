// Stores the exact ranges of lost writes on the file's data servers. Until it has, the metadata
// server counts every older byte between the first and the last of them as lost.
#pragma once

#include <set>

#include "client/session/loss_reporter.h"

namespace leasefs::client {

class SessionState;

class LostWriteRecorder {
 public:
  LostWriteRecorder(Runtime& runtime, SessionState& session);

  // Commits the writes of `report` in the background, through a layout of its own.
  void start_recording(LossReport report, const pb::MarkIncomplete::Reply& reply);
  // Returns when no recording is running, or the oldest has run for kRecordingWaitTimeout.
  Task<> wait_until_recorded();

 private:
  static constexpr Duration kRecordingWaitTimeout = 5s;

  Task<> run_recording(LossReport report, uint64_t loss_id);
  Task<Status> commit_report(const LossReport& report, uint64_t loss_id);

  Runtime& runtime_;
  SessionState& session_;
  std::multiset<LocalTime> start_times_;  // Of the running recordings.
  Semaphore permits_;
  Condition finished_;
  TaskScope scope_;
};

}  // namespace leasefs::client
