// The part of Writer that commits transactions. writer.cpp admits and buffers the write calls.
#include "client/write/commit.h"
#include "client/write/writer.h"

namespace leasefs::client {

// A handle whose writes wait for flow control is not idle. Neither is one whose program waits in a
// write to another file.
bool Writer::is_busy() const {
  return admitted_call_count_ > 0 || pause_count_ > 0 || open_->unacknowledged_count > 0 ||
         !buffer_.has_room();
}

Task<> Writer::commit_in_background() {
  // A failure means that the layout has ended, which the next call on the handle reports.
  std::ignore = co_await commit(CommitMode::kBackground);
}

void Writer::expect_close() {
  stager_.drain_if_possible();
  if (scheduler_) scheduler_->shorten_idle_time();
}

// Without a scheduler, the application decides where a transaction ends.
void Writer::commit_for_space(Callback on_end) {
  if (!scheduler_) return on_end();
  scheduler_->start_commit(std::move(on_end));
}

// A failure would lose writes, so only a caller that has waited for space may cause one.
bool Writer::may_wait_for_space() const {
  const Duration timeout = layout_.get_lease()->get_options().operation_timeout;
  return scheduler_ && layout_.get_status() &&
         (foreground_commit_count_ == 0 ||
          layout_.get_runtime().get_time() - foreground_start_time_ < timeout);
}

Task<> Writer::wait_for_last_stamp() {
  take_staged_writes();
  return layout_.get_lease()->get_clock().wait_until_passed(last_stamp_);
}

void Writer::require_clock_verification() {
  const uint64_t violation_count = layout_.get_lease()->get_clock().get_violation_count();
  if (has_unsealed_writes() || admitted_call_count_ > 0) open_->depend_on_clock(violation_count);
  if (committing_) committing_->depend_on_clock(violation_count);
}

Task<Status> Writer::commit(CommitMode mode) {
  const bool includes_open = has_unsealed_writes() || admitted_call_count_ > 0;
  co_return co_await commit_transactions(open_->number - (includes_open ? 0 : 1), mode);
}

Task<Status> Writer::commit_stream(WriteStream& stream, CommitTiming timing) {
  take_staged_writes();
  const bool includes_all = timing == CommitTiming::kAllDescriptors;
  const uint64_t number = includes_all ? open_->number - (has_unsealed_writes() ? 0 : 1)
                                       : stream.get_last_transaction();
  if (timing == CommitTiming::kWithOtherDescriptors || includes_all) {
    co_await streams_.wait_for_other_streams(stream, [&] {
      stager_.drain_if_possible();  // Shows which streams are still writing.
      return number < open_->number || !layout_.get_status();
    });
  }
  const bool is_blocked = timing == CommitTiming::kBlockingWrites &&
                          has_uncommitted_writes(stream) && has_foreign_writes(stream);
  const LocalTime start_time = layout_.get_runtime().get_time();
  const Status status = co_await commit_transactions(number, CommitMode::kNormal);
  if (is_blocked) get_waits().record_wait_since(pb::WAIT_FSYNC, start_time);
  co_return status;
}

// All callers that wait while one commit runs share the next one.
Task<Status> Writer::commit_transactions(uint64_t last_number, CommitMode mode) {
  const bool close = mode == CommitMode::kClose;
  const auto is_done = [&] { return !close && last_number <= get_committed_number(); };
  if (is_done()) co_return Status();

  const size_t urgency = mode == CommitMode::kUrgent ? 1 : 0;
  urgent_commit_count_ += urgency;
  sender_.set_urgent(urgent_commit_count_ > 0);
  const size_t foreground_count = mode == CommitMode::kBackground ? 0 : 1;
  if (foreground_commit_count_ == 0) {
    foreground_start_time_ = layout_.get_runtime().get_time();
    // These batches are transferred while this call waits for the background commit.
    if (is_commit_running_ && last_number == open_->number) send_partial_batches();
  }
  foreground_commit_count_ += foreground_count;
  const absl::Cleanup on_exit = [&] {
    urgent_commit_count_ -= urgency;
    sender_.set_urgent(urgent_commit_count_ > 0);
    foreground_commit_count_ -= foreground_count;
  };
  while (is_commit_running_ && !is_done()) co_await commit_ended_.wait();
  if (is_done()) co_return Status();
  if (committing_) co_return describe_loss();
  is_commit_running_ = true;
  Status status = co_await commit_open_transaction(close);
  is_commit_running_ = false;
  commit_ended_.notify_all();
  on_commit_end_();
  co_return status;
}

Task<Status> Writer::commit_lost_writes(std::span<const LostWrite> writes, uint64_t loss_id,
                                        uint64_t report_id) {
  constexpr size_t kMaxLostWritesPerBatch = 16384;
  const Striping striping = layout_.get_placement()->get_striping();
  std::map<uint32_t, std::vector<LostWrite>> writes_by_stripe;
  for (const LostWrite& write : writes) {
    const uint64_t first_unit = write.range.offset / striping.stripe_unit;
    const uint64_t end_unit = std::min(((write.range.end - 1) / striping.stripe_unit) + 1,
                                       first_unit + striping.stripe_count);
    for (uint64_t unit = first_unit; unit < end_unit; ++unit) {
      writes_by_stripe[unit % striping.stripe_count].push_back(write);
    }
  }
  CO_RETURN_IF_ERROR(co_await layout_.acquire_segment(kWholeFile, kWholeFile, pb::IOMODE_WRITE));
  open_->report_id = report_id;
  for (const auto& [stripe, stripe_writes] : writes_by_stripe) {
    for (std::span rest(stripe_writes); !rest.empty();) {
      const size_t count = std::min(rest.size(), kMaxLostWritesPerBatch);
      const auto batch = std::make_shared<PendingBatch>(layout_.get_runtime(), buffer_, [] {});
      batch->lost_writes = encode_lost_writes(loss_id, rest.first(count));
      open_->stripes[stripe].partial_batch = batch;
      sender_.send_partial_batch(open_, stripe);
      rest = rest.subspan(count);
    }
  }
  co_return co_await commit(CommitMode::kClose);
}

Task<Status> Writer::commit_open_transaction(bool close) {
  std::optional<Pause> pause(std::in_place, *this);
  while (admitted_call_count_ > 0) co_await changed_.wait();
  if (!has_unsealed_writes()) co_return close ? co_await close_clean_layout() : Status();

  send_partial_batches();
  // A checkpoint closes its files in a row, and would wait for the disks once per file.
  // select_file() has sealed neither the last file nor those between which the program alternates.
  if (close) buffer_.seal_older_batches(0s);
  committing_ = std::exchange(open_, std::make_shared<Transaction>());
  open_->number = committing_->number + 1;
  if (scheduler_) scheduler_->record_seal();
  streams_.notify_waiters();
  const Stamp last_stamp = last_stamp_;
  if (!close) pause.reset();

  Status status = co_await wait_until_committable(last_stamp);
  if (status) {
    status = co_await commit_transaction(layout_, *committing_, close,
                                         [&] { return !close && may_wait_for_space(); });
  }
  if (!status) {
    layout_.end(std::move(status.error()));
    co_return describe_loss();
  }
  space_grant_.get_quota().remove_uncommitted_bytes(committing_->quota_bytes);
  committing_.reset();
  if (close) layout_.mark_closed();
  co_return Status();
}

// Returns once the batches of `committing_` are durable, and its stamps have passed and are
// verified.
Task<Status> Writer::wait_until_committable(Stamp last_stamp) {
  StampClock& clock = layout_.get_lease()->get_clock();
  committing_->last_stamp = last_stamp.time;
  const std::optional<uint64_t>& violation_count = committing_->clock_violation_count;
  uint64_t probe_number = violation_count ? clock.start_verification() : 0;
  CO_RETURN_IF_ERROR(co_await sender_.wait_until_drained(*committing_));
  co_await clock.wait_until_passed(last_stamp);
  if (!violation_count) co_return Status();
  if (probe_number == 0) probe_number = clock.start_verification();
  const LocalTime start_time = layout_.get_runtime().get_time();
  Status status;
  do {
    status = co_await clock.verify_stamps(probe_number, *violation_count,
                                          layout_.get_operation_timeout());
    if (has_error(status, ErrorCode::kTimeout)) {
      layout_.get_lease()->get_wait_log().record_wait(layout_.get_runtime().get_time() - start_time,
                                                      "a clock reading", status.error().message);
    }
  } while (has_error(status, ErrorCode::kTimeout) && layout_.get_status() &&
           layout_.waits_through_outages());
  co_return status;
}

Task<Status> Writer::close_clean_layout() {
  pb::LayoutCommit::Request request;
  request.set_known_epoch(layout_.get_epoch());
  request.set_close(true);
  auto reply = co_await layout_.call<pb::LayoutCommit>(std::move(request));
  if (reply) {
    layout_.mark_closed();
  } else {
    layout_.end(std::move(reply.error()));  // Nothing is lost.
  }
  co_return Status();
}

Status Writer::describe_loss() const {
  LEASEFS_CHECK(!layout_.get_status());
  const Error& cause = layout_.get_status().error();
  const ByteRange range = get_uncommitted_range();
  return make_error(Layout::is_revocation(cause) ? ErrorCode::kDataLost : cause.code,
                    "writes to file {} between offsets {} and {} were not saved: {}",
                    layout_.get_file_id(), range.offset, range.end, cause.message);
}

}  // namespace leasefs::client
