// Counts the waits of write calls by their reason. The totals travel with the activity reports.
#pragma once

#include <array>

#include "common/runtime.h"
#include "protocol/activity.pb.h"

namespace leasefs::client {

class WriteWaitRecorder {
 public:
  explicit WriteWaitRecorder(const Runtime& runtime) : runtime_(runtime) {}

  // `duration` is that of each wait. A wait without a duration does not count.
  void record_waits(pb::WriteWaitReason reason, Duration duration, int64_t wait_count = 1) {
    if (duration <= 0s) return;
    pb::WriteWaitTotals& totals = totals_[reason];
    totals.set_wait_count(totals.wait_count() + wait_count);
    totals.set_duration_ns(totals.duration_ns() + wait_count * duration.count());
  }
  void record_wait_since(pb::WriteWaitReason reason, LocalTime start_time) {
    record_waits(reason, runtime_.get_time() - start_time);
  }
  // Adds the waits since the previous call to `report`.
  void move_totals(pb::ActivityReport& report) {
    for (size_t reason = 0; reason < totals_.size(); ++reason) {
      if (totals_[reason].wait_count() == 0) continue;
      totals_[reason].set_reason(static_cast<pb::WriteWaitReason>(reason));
      *report.add_write_waits() = std::exchange(totals_[reason], {});
    }
  }

 private:
  const Runtime& runtime_;
  std::array<pb::WriteWaitTotals, pb::WriteWaitReason_ARRAYSIZE> totals_;
};

}  // namespace leasefs::client
