#include "client/session/layout.h"

namespace leasefs::client {
namespace {

// Bounded, because the outstanding LAYOUTGET may instead be queued behind the recall.
constexpr Duration kOvertakenGrantTimeout = 100ms;
constexpr int kSharedGrantLeaseDivisor = 16;

}  // namespace

Layout::Layout(Runtime& runtime, DataServerPool& pool, std::shared_ptr<Lease> lease, FileView& view,
               Duration operation_timeout, FileId file_id, LayoutId layout_id)
    : LayoutState(runtime, pool, std::move(lease), view, file_id, layout_id),
      operation_timeout_(operation_timeout) {}

bool Layout::may_keep_waiting(const Backoff& backoff, std::string_view subject,
                              std::string_view cause) {
  get_lease()->get_wait_log().record_wait(backoff.get_elapsed_time(), subject, cause);
  return waits_through_outages() || !backoff.has_timed_out();
}

void Layout::apply_state(pb::Layout& state) {
  if (merge_state(state)) request_refresh(state.epoch());
}

bool Layout::use_view_lease() {
  if (!get_status()) return false;
  const ViewLeaseStatus status = check_view_lease();
  if (status == ViewLeaseStatus::kRenewalDue) request_refresh();
  return status != ViewLeaseStatus::kExpired;
}

Task<Status> Layout::confirm_view() {
  if (co_await get_lease()->confirm_validity([this] { return use_view_lease(); })) {
    co_return Status();
  }
  co_return co_await refresh();
}

void Layout::request_refresh(uint64_t epoch) {
  announced_epoch_ = std::max(announced_epoch_, epoch);
  is_refresh_requested_ = true;
  if (refresh_scope_.get_task_count() > 0) return;
  if (epoch <= get_epoch() || !is_idle_ || !is_idle_()) {
    refresh_scope_.spawn(refresh_in_background());
  } else if (idle_refresh_scope_.get_task_count() == 0) {
    idle_refresh_scope_.spawn(refresh_with_permit());
  }
}

Task<> Layout::refresh_with_permit() {
  const auto permit = co_await get_lease()->get_refresh_permits().acquire();
  if (get_epoch() < announced_epoch_) co_await refresh_in_background();
}

Task<> Layout::refresh_in_background() {
  Backoff backoff = create_backoff();
  while (get_status()) {
    const uint64_t previous_epoch = get_epoch();
    is_refresh_requested_ = false;
    // The operations that need the new state have their own timeouts.
    std::ignore = co_await refresh();
    const bool is_new_epoch = get_epoch() != previous_epoch;
    if (get_epoch() >= announced_epoch_ && (is_new_epoch || !is_refresh_requested_)) co_return;
    if (!is_new_epoch) co_await sleep_for(get_runtime(), backoff.get_next_delay());
  }
}

Task<Status> Layout::refresh(Duration hold_duration) {
  pb::LayoutGet::Request request;
  request.set_view_hold_ns(hold_duration.count());
  return fetch_state(std::move(request));
}

Task<Status> Layout::fetch_state(pb::LayoutGet::Request request) {
  request.set_known_epoch(get_epoch());
  CO_RETURN_IF_ERROR(co_await call<pb::LayoutGet>(std::move(request)));
  co_return get_status();
}

Task<Status> Layout::refresh_for_read() {
  pb::LayoutGet::Request request;
  request.set_is_for_read(true);
  return fetch_state(std::move(request));
}

Task<Status> Layout::announce_writes() {
  pb::LayoutGet::Request request;
  request.set_ends_append(true);
  return fetch_state(std::move(request));
}

Task<Status> Layout::synchronize_view(ByteRange range, bool is_for_read) {
  pb::SyncRead::Request request;
  request.set_is_for_read(is_for_read);
  *request.mutable_range() = encode_range(range);
  request.set_known_epoch(get_epoch());
  CO_RETURN_IF_ERROR(co_await call<pb::SyncRead>(std::move(request)));
  co_return get_status();
}

Task<Status> Layout::request_segment(ByteRange required, ByteRange desired, pb::Iomode iomode,
                                     Backoff& backoff, bool accepts_only_writer, bool is_optional) {
  if (iomode >= pb::IOMODE_WRITE && has_idle_state()) co_return co_await announce_writes();
  if (is_being_released(required, iomode)) {
    while (get_status() && is_being_released(required, iomode)) co_await wait_for_change();
    co_return get_status();
  }
  if (!may_keep_waiting(backoff, "a layout", "the last grant permits no I/O yet")) {
    co_return make_error(ErrorCode::kTimeout, "no usable layout for bytes {} to {} of file {}",
                         required.offset, required.end, get_file_id());
  }
  // The grant for another descriptor most likely covers this one too. The wait is bounded, because
  // that request may be queued behind a recall that is irrelevant to `required`.
  const bool is_shareable = iomode == pb::IOMODE_WRITE && desired == kWholeFile;
  if (is_shareable && is_write_get_outstanding_ &&
      co_await write_get_ended_.wait(get_lease()->get_duration() / kSharedGrantLeaseDivisor)) {
    co_return get_status();
  }
  const bool is_shared = is_shareable && !std::exchange(is_write_get_outstanding_, true);
  const absl::Cleanup end_sharing = [this, is_shared] {
    if (!is_shared) return;
    is_write_get_outstanding_ = false;
    write_get_ended_.notify_all();
  };
  const bool is_repeated = backoff.has_started();
  const Duration delay = backoff.get_next_delay();
  if (is_repeated && co_await wait_for_change(delay)) co_return get_status();

  pb::LayoutGet::Request request;
  request.set_iomode(iomode);
  request.set_accepts_only_writer(accepts_only_writer);
  request.set_is_optional(is_optional);
  *request.mutable_required() = encode_range(required);
  *request.mutable_desired() = encode_range(desired);
  request.set_known_epoch(get_epoch());
  ++outstanding_get_count_;
  const absl::Cleanup on_exit = [this] { --outstanding_get_count_; };
  CO_RETURN_IF_ERROR(co_await call<pb::LayoutGet>(std::move(request)));
  co_return get_status();
}

Task<Status> Layout::acquire_segment(ByteRange required, ByteRange desired, pb::Iomode iomode) {
  Backoff backoff = create_backoff();
  while (!permits(required, iomode)) {
    CO_RETURN_IF_ERROR(co_await request_segment(required, desired, iomode, backoff));
  }
  co_return Status();
}

Task<> Layout::raise_barrier(LayoutVersion version) {
  const LocalTime deadline = get_runtime().get_time() + kOvertakenGrantTimeout;
  while (outstanding_get_count_ > 0 &&
         version > LayoutVersion{get_barrier().term, get_barrier().seqid + 1} &&
         get_runtime().get_time() < deadline) {
    co_await wait_for_change(deadline - get_runtime().get_time());
  }
  advance_barrier(version);
}

Task<Status> Layout::finish_release(LayoutRelease release) {
  pb::LayoutReturn::Request request;
  *request.mutable_range() = encode_range(release.range);
  request.set_retained_iomode(release.retained_iomode);
  request.set_return_only_writer(release.includes_only_writer);
  auto reply = co_await call<pb::LayoutReturn>(std::move(request));
  if (!reply) {
    end(std::move(reply.error()));  // Which rights remain is unknown.
  } else if (get_version() < LayoutVersion{reply->layout().term(), reply->layout().seqid()}) {
    // The state in the reply awaits a view; the released rights must not be used meanwhile.
    drop_rights(release);
  }
  remove_release(release);
  co_return get_status();
}

}  // namespace leasefs::client
