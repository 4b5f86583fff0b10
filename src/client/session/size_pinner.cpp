#include "client/session/size_pinner.h"

#include <absl/cleanup/cleanup.h>

namespace leasefs::client {
namespace {

constexpr Duration kGrantUseDelay = 100us;
constexpr int kOptionalTimeoutDivisor = 10;
constexpr uint64_t kMaxPageSize = 64 * kKiB;

}  // namespace

ByteRange SizePinner::get_last_page() const {
  const uint64_t size = std::min(get_size_(), kMaxFileSize - 1);
  return {size - size % kMaxPageSize, size + 1};
}

bool SizePinner::has_rights() const {
  return layout_.permits(get_last_page(), pb::IOMODE_WRITE) &&
         (layout_.is_only_writer() ||
          layout_.permits({get_size_(), kMaxFileSize}, pb::IOMODE_EXCLUSIVE));
}

Task<> SizePinner::request_rights(bool is_optional, bool is_repetition) {
  request_time_ = layout_.get_runtime().get_time();
  Backoff backoff = layout_.create_backoff();
  const ByteRange page = get_last_page();
  Status status;
  // The only writer needs no more than this.
  if (!layout_.permits(page, pb::IOMODE_WRITE)) {
    status = co_await layout_.request_segment(page, kWholeFile, pb::IOMODE_WRITE, backoff,
                                              /*accepts_only_writer=*/false, is_optional);
  }
  if (status && !has_rights()) {
    // A steady appender recalls the page before each grant of the end, unless that includes it.
    const ByteRange end{is_repetition ? page.offset : get_last_page().end - 1, kMaxFileSize};
    Backoff exclusive_backoff = layout_.create_backoff();
    status = co_await layout_.request_segment(end, end, pb::IOMODE_EXCLUSIVE, exclusive_backoff,
                                              /*accepts_only_writer=*/false, is_optional);
  }
  request_status_ = status;
  request_ended_.notify_all();
}

Task<Result<std::shared_ptr<const SizePin>>> SizePinner::pin_size(SizePin::RecallHandler on_recall,
                                                                  bool is_optional) {
  Runtime& runtime = layout_.get_runtime();
  const Duration timeout =
      layout_.get_lease()->get_duration() / (is_optional ? kOptionalTimeoutDivisor : 1);
  // A holder that has not answered an earlier call delays no further optional one.
  const bool is_request_running = request_scope_.get_task_count() > 0;
  LocalTime deadline =
      (is_optional && is_request_running ? request_time_ : runtime.get_time()) + timeout;
  bool has_requested = false;
  ++waiter_count_;
  const absl::Cleanup on_exit = [this] { --waiter_count_; };
  while (true) {
    if (pin_ && pin_->state == SizePin::State::kRecalled) {
      std::ignore = co_await recall_mutex_.acquire();
      continue;
    }
    if (has_rights()) break;
    CO_RETURN_IF_ERROR(layout_.get_status());
    // In its own task, because the request outlasts the deadline.
    if (request_scope_.get_task_count() == 0) {
      request_scope_.spawn(request_rights(is_optional, std::exchange(has_requested, true)));
    }
    if (request_scope_.get_task_count() > 0 &&
        !co_await request_ended_.wait(deadline - runtime.get_time())) {
      co_return make_error(ErrorCode::kTimeout,
                           "no exclusive layout for the end of file {} within {} s",
                           layout_.get_file_id(), convert_to_seconds(timeout));
    }
    if (!is_optional && has_error(request_status_, ErrorCode::kWouldBlock)) {
      deadline = runtime.get_time() + timeout;  // That was the request of an optional call.
      continue;
    }
    CO_RETURN_IF_ERROR(request_status_);
  }
  on_recall_ = std::move(on_recall);
  if (pin_ && pin_->size <= get_size_()) co_return pin_;
  if (pin_) pin_->state = SizePin::State::kReleased;
  pin_ = std::make_shared<SizePin>(SizePin{.size = get_size_()});
  co_return pin_;
}

Task<> SizePinner::prepare_release(LayoutRelease release) {
  // A grant that was recalled at once is used once, so that competing clients make progress.
  if (waiter_count_ > 0) co_await sleep_for(layout_.get_runtime(), kGrantUseDelay);
  if (!pin_ || (!release.includes_only_writer && release.range.end <= pin_->size)) co_return;
  const auto permit = co_await recall_mutex_.acquire();
  if (!pin_) co_return;
  pin_->state = SizePin::State::kRecalled;
  // The rest of the recall's deadline of one lease is for the commit.
  co_await on_recall_(layout_.get_lease()->get_duration() / 4);
  if (!pin_) co_return;
  pin_->state = SizePin::State::kReleased;
  released_pin_ = std::exchange(pin_, nullptr);
}

void SizePinner::record_layout_end() {
  // Its recall may have arrived after the metadata server had revoked the layout.
  if (released_pin_) released_pin_->state = SizePin::State::kLost;
  if (pin_) std::exchange(pin_, nullptr)->state = SizePin::State::kLost;
}

}  // namespace leasefs::client
