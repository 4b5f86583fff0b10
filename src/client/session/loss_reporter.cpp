#include "client/session/loss_reporter.h"

#include <spdlog/spdlog.h>

namespace leasefs::client {
namespace {

LossReport describe_uncommitted_writes(const Writer& writer) {
  LossReport report{.writes = writer.list_uncommitted_writes()};
  *report.request.mutable_lost_range() = encode_range(writer.get_uncommitted_range());
  report.request.set_last_stamp(writer.get_last_stamp().time);
  return report;
}

}  // namespace

void LossReporter::report_loss(const Layout& layout, const Writer& writer) {
  LossReport report = describe_uncommitted_writes(writer);
  if (report.writes.empty()) return;
  report.request.set_is_incomplete(true);
  start_report(layout, std::move(report));
}

void LossReporter::report_possible_loss(const Layout& layout, const Writer& writer) {
  start_report(layout, describe_uncommitted_writes(writer));
}

void LossReporter::report_unwritten_ranges(const Layout& layout, const RangeSet& ranges,
                                           LossEffect effect, Duration age,
                                           const PageStamps* pages) {
  LossReport report;
  report.request.set_age_ns((age - get_max_drift(age)).count());
  ByteRange hull;
  for (const ByteRange range : ranges.get_ranges()) {
    hull = hull.get_hull(range);
    if (effect != LossEffect::kHidesOlderBytes) continue;
    if (pages != nullptr) {
      pages->append_lost_stores(range, report.writes);
    } else {
      report.writes.push_back({range, INT64_MAX});
    }
  }
  *report.request.mutable_lost_range() = encode_range(hull);
  report.request.set_is_incomplete(effect != LossEffect::kMayBeIncomplete);
  start_report(layout, std::move(report));
}

void LossReporter::report_no_loss(const Layout& layout) {
  if (const auto entry = reopen_callbacks_.extract(layout.get_id())) {
    entry.mapped()(true);
  } else {
    start_report(layout, {});
  }
}

void LossReporter::request_reopen(const Layout& layout) {
  if (const auto entry = reopen_callbacks_.extract(layout.get_id())) entry.mapped()(false);
}

void LossReporter::finish_reopen() {
  ++finished_reopen_count_;
  finished_.notify_all();
}

Task<> LossReporter::wait_until_reopened() {
  const LocalTime deadline = runtime_.get_time() + options_.operation_timeout;
  while (finished_reopen_count_ < started_reopen_count_ && runtime_.get_time() < deadline) {
    co_await finished_.wait(deadline - runtime_.get_time());
  }
}

void LossReporter::start_report(const Layout& layout, LossReport report) {
  report.file_id = layout.get_file_id();
  report.request.set_ticket(layout.get_ticket());
  if (!report.writes.empty()) report.request.set_report_id(runtime_.generate_random() | 1);
  if (report.request.has_lost_range()) last_loss_time_ = runtime_.get_time();
  ++pending_count_;
  scope_.spawn(send_report(layout.get_lease(), std::move(report)));
}

Task<> LossReporter::send_report(std::shared_ptr<Lease> lease, LossReport report) {
  co_await sleep_for(runtime_, 0s);  // A Session that is destroyed with its Files sends nothing.
  const pb::Range& range = report.request.lost_range();
  if (report.request.is_incomplete()) {
    spdlog::error(
        "file {} is incomplete: writes between offsets {} and {} were lost or refused. Write all "
        "of it again, truncate it to 0, or run `leasefs accept-loss PATH` as its owner",
        report.file_id, range.offset(), range.end());
  }
  Result<pb::MarkIncomplete::Reply> reply;
  do {
    reply = co_await lease->call<pb::MarkIncomplete>(report.request);
  } while (has_error(reply, ErrorCode::kTimeout));
  if (reply) {
    on_reply_(std::move(report), *reply);
  } else if (report.request.has_lost_range()) {
    spdlog::error("cannot report the loss in file {}: {}", report.file_id, reply.error().message);
  }
  --pending_count_;
  finished_.notify_all();
}

Task<Status> LossReporter::wait_for_reports(LocalTime start_time) {
  LocalTime deadline = start_time + options_.operation_timeout;
  while (has_pending_reports()) {
    if (options_.waits_through_outages) deadline = runtime_.get_time() + options_.operation_timeout;
    if (runtime_.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "no metadata server has answered {} reports of lost writes",
                           pending_count_);
    }
    co_await finished_.wait(deadline - runtime_.get_time());
  }
  co_return Status();
}

}  // namespace leasefs::client
