#include "client/session/activity_recorder.h"

#include <algorithm>
#include <utility>

namespace leasefs::client {

ActivityRecorder::Timer::~Timer() {
  recorder_.record_calls(label_, kind_, 1, byte_count_,
                         recorder_.runtime_.get_time() - start_time_);
}

void ActivityRecorder::record_calls(const ActivityLabel& label, pb::CallKind kind,
                                    uint64_t call_count, uint64_t byte_count, Duration duration) {
  const bool is_over_limit = entries_.size() >= kMaxActivityEntryCount && !entries_.contains(label);
  pb::CallTotals& totals = (is_over_limit ? entries_[{}] : entries_[label])[kind];
  const uint64_t duration_ns = duration.count();
  totals.set_call_count(totals.call_count() + call_count);
  totals.set_byte_count(totals.byte_count() + byte_count);
  totals.set_duration_ns(totals.duration_ns() + duration_ns);
  totals.set_max_duration_ns(std::max(totals.max_duration_ns(), duration_ns));
}

ActivityLabel ActivityRecorder::take_label(pb::RequestContext& context) const {
  ActivityLabel label = context.has_credentials()
                            ? ActivityLabel{context.credentials().user_id(), context.job()}
                            : default_label_;
  context.clear_job();
  if (label.job.size() > kMaxJobNameLength) label.job.resize(kMaxJobNameLength);
  return label;
}

std::optional<pb::ActivityReport> ActivityRecorder::take_report() {
  const LocalTime start_time = std::exchange(report_time_, runtime_.get_time());
  if (entries_.empty()) return std::nullopt;
  pb::ActivityReport report;
  report.set_sequence(++report_count_);
  report.set_interval_ns((report_time_ - start_time).count());
  for (const auto& [label, calls] : std::exchange(entries_, {})) {
    pb::ActivityReport::Entry& entry = *report.add_entries();
    if (label.user_id) entry.set_user_id(*label.user_id);
    entry.set_job(label.job);
    entry.mutable_calls()->Add(calls.begin(), calls.end());
  }
  return report;
}

}  // namespace leasefs::client
