#include "client/session/loss_reporter.h"

#include <spdlog/spdlog.h>

#include "protocol/lost_writes.h"

namespace leasefs::client {
namespace {

// Beyond it, the file of the oldest loss needs a complete rewrite.
constexpr size_t kMaxRetainedLossCount = 4096;

}  // namespace

void LossReporter::report_loss(const Layout& layout, const Writer& writer) {
  report_ranges(layout, writer.get_uncommitted_ranges(), writer.get_last_stamp(),
                writer.list_uncommitted_writes());
}

void LossReporter::report_ranges(const Layout& layout, RangeSet lost_ranges, Stamp last_stamp,
                                 std::span<const pb::LostWrite> lost_writes) {
  if (lost_ranges.is_empty()) return;
  lost_ranges.fill_shortest_gaps(kMaxLostRangeCount);
  pb::MarkIncomplete::Request request;
  request.set_last_stamp(last_stamp.time);
  lost_ranges.encode_ranges(*request.mutable_lost_ranges());
  const std::vector<pb::LostWrite> writes = clip_lost_writes(lost_writes, lost_ranges);
  request.mutable_lost_writes()->Add(writes.begin(), writes.end());
  last_loss_time_ = runtime_.get_time();
  start_report(layout, std::move(request));
}

void LossReporter::report_no_loss(const Layout& layout) {
  if (const auto entry = reopen_callbacks_.extract(layout.get_id())) {
    entry.mapped()();
  } else {
    start_report(layout, {});
  }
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

void LossReporter::retain_loss(const Layout& layout, Writer& writer) {
  const RangeSet ranges = writer.get_uncommitted_ranges();
  if (ranges.is_empty()) return;
  if (retained_losses_.size() == kMaxRetainedLossCount) retained_losses_.pop_front();
  retained_losses_.push_back(std::make_shared<LostTransaction>(
      LostTransaction{layout.get_file_id(),
                      layout.get_ticket(),
                      ranges,
                      {ranges, writer.get_uncommitted_checksum(),
                       writer.get_repeated_writes().get_uncommitted_ranges()}}));
}

void LossReporter::track_repeated_writes(const Layout& layout, Writer& writer) {
  if (!layout.get_lease()->get_options().marks_lost_writes) {
    writer.get_repeated_writes().enable_range_log();
  }
  for (const auto& loss : retained_losses_) {
    if (loss->file_id != layout.get_file_id()) continue;
    writer.get_repeated_writes().add_loss(loss, [this, loss, lease = layout.get_lease()] {
      std::erase(retained_losses_, loss);
      pb::MarkIncomplete::Request request;
      request.set_ticket(loss->ticket);
      ++pending_count_;
      scope_.spawn(send_report(lease, loss->file_id, std::move(request)));
    });
  }
}

void LossReporter::start_report(const Layout& layout, pb::MarkIncomplete::Request request) {
  request.set_ticket(layout.get_ticket());
  ++pending_count_;
  scope_.spawn(send_report(layout.get_lease(), layout.get_file_id(), std::move(request)));
}

Task<> LossReporter::send_report(std::shared_ptr<Lease> lease, FileId file_id,
                                 pb::MarkIncomplete::Request request) {
  co_await sleep_for(runtime_, 0s);  // A Session that is destroyed with its Files sends nothing.
  const bool has_loss = !request.lost_ranges().empty();
  if (has_loss) {
    spdlog::error(
        "writes to bytes {} of file {} were lost; marking the file as incomplete. To clear the "
        "mark, overwrite those bytes, truncate the file to 0, or run `leasefs accept-loss PATH` as "
        "its owner",
        RangeSet::decode_ranges(request.lost_ranges()).format_ranges(), file_id);
  }
  Result<pb::MarkIncomplete::Reply> reply;
  do {
    reply = co_await lease->call<pb::MarkIncomplete>(request);
  } while (has_error(reply, ErrorCode::kTimeout));
  if (reply) {
    on_reply_(file_id, *reply);
  } else if (has_loss) {
    spdlog::error("cannot mark file {} as incomplete: {}", file_id, reply.error().message);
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
