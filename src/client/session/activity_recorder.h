// Counts and times the calls of applications, for `leasefs top` and the metrics. The figures travel
// with the lease renewals. See journal/activity-reports.md.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "common/runtime.h"
#include "protocol/activity.h"
#include "protocol/namespace.pb.h"

namespace leasefs::client {

// Whose call it is.
struct ActivityLabel {
  std::optional<uint32_t> user_id;
  std::string job;

  auto operator<=>(const ActivityLabel&) const = default;
};

class ActivityRecorder {
 public:
  // Records one call when it is destroyed. `label` must outlive it.
  class Timer {
   public:
    Timer(ActivityRecorder& recorder, const ActivityLabel& label, pb::CallKind kind)
        : recorder_(recorder), label_(label), kind_(kind) {}
    Timer(const Timer&) = delete;
    Timer& operator=(const Timer&) = delete;
    ~Timer();

    void add_bytes(uint64_t byte_count) { byte_count_ += byte_count; }
    [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }

   private:
    ActivityRecorder& recorder_;
    const ActivityLabel& label_;
    pb::CallKind kind_;
    LocalTime start_time_ = recorder_.runtime_.get_time();
    uint64_t byte_count_ = 0;
  };

  // `default_label` is for requests whose context has no credentials.
  ActivityRecorder(const Runtime& runtime, ActivityLabel default_label)
      : runtime_(runtime), default_label_(std::move(default_label)) {}

  [[nodiscard]] const ActivityLabel& get_default_label() const { return default_label_; }
  // Also removes the job from `context`, because the server has no use for it there.
  ActivityLabel take_label(pb::RequestContext& context) const;
  // `duration` is that of the longest call, and the others count as instantaneous.
  void record_calls(const ActivityLabel& label, pb::CallKind kind, uint64_t call_count,
                    uint64_t byte_count, Duration duration);
  // Returns the calls since the previous report, or nothing if there was none.
  std::optional<pb::ActivityReport> take_report();

 private:
  const Runtime& runtime_;
  ActivityLabel default_label_;
  std::map<ActivityLabel, std::array<pb::CallTotals, kCallKindCount>> entries_;
  uint64_t report_count_ = 0;
  LocalTime report_time_ = runtime_.get_time();
};

}  // namespace leasefs::client
