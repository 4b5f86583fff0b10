#include "client/session/layout.h"

namespace leasefs::client {
namespace {

// Bounded, because the outstanding LAYOUTGET may instead be queued behind the recall.
constexpr Duration kOvertakenGrantTimeout = 100ms;
constexpr Duration kMinReportInterval = 500ms;

}  // namespace

Layout::Layout(Runtime& runtime, DataServerPool& pool, std::shared_ptr<Lease> lease, FileView& view,
               Duration operation_timeout, FileId file_id, LayoutId layout_id)
    : runtime_(runtime),
      pool_(pool),
      lease_(std::move(lease)),
      view_(view),
      operation_timeout_(operation_timeout),
      file_id_(file_id),
      layout_id_(layout_id),
      changed_(runtime) {}

bool Layout::is_being_released(ByteRange range, pb::Iomode iomode) const {
  return std::ranges::any_of(releases_, [&](const LayoutRelease& release) {
    return release.retained_iomode < iomode && release.range.overlaps(range);
  });
}

bool Layout::permits(ByteRange range, pb::Iomode iomode) const {
  return status_ && segments_.covers(range, iomode) && !is_being_released(range, iomode);
}

bool Layout::is_only_writer() const {
  return is_only_writer_ && std::ranges::none_of(releases_, &LayoutRelease::includes_only_writer);
}

bool Layout::is_ticket_valid() const {
  return lease_->get_clock().is_before(version_.term, ticket_expiry_);
}

std::optional<Stamp> Layout::take_stamps(size_t count) {
  if (!may_stamp_) return std::nullopt;
  const auto first = lease_->get_clock().take_stamps(version_.term, ticket_expiry_, count);
  if (!first) return std::nullopt;
  stamp_floor_ = *first + static_cast<ClusterTime>(count) - 1;
  return Stamp{version_.term, *first};
}

std::optional<Stamp> Layout::take_leased_stamps(size_t count, StampLeaseTerms terms) {
  if (!may_stamp_ || terms.term != version_.term) return std::nullopt;
  terms.start = std::max(terms.start, stamp_floor_);
  terms.expiry = std::min(terms.expiry, ticket_expiry_);
  const auto first = lease_->get_clock().take_leased_stamps(terms, count);
  if (!first) return std::nullopt;
  stamp_floor_ = *first + static_cast<ClusterTime>(count) - 1;
  return Stamp{version_.term, *first};
}

void Layout::adopt_stamp_margin(const pb::StampMargin& margin) {
  const LayoutVersion version{margin.term(), margin.version()};
  if (version <= stamp_margin_version_) return;
  stamp_margin_version_ = version;
  stamp_margin_ = Duration(margin.margin_ns());
}

void Layout::end(Error cause) {
  if (!status_) return;
  status_ = tl::unexpected(std::move(cause));
  changed_.notify_all();
  if (on_change_) on_change_();
}

// A state that adds rights or changes the epoch is usable only with the view that goes with it.
bool Layout::needs_view(const pb::Layout& state, const SegmentSet& segments) const {
  return state.epoch() != get_epoch() || (state.is_only_writer() && !is_only_writer_) ||
         !std::ranges::all_of(segments.get_segments(), [&](const SegmentSet::Segment& segment) {
           return segments_.covers(segment.range, segment.iomode);
         });
}

void Layout::apply_state(pb::Layout& state) {
  if (state.has_view()) view_.merge_view(*state.mutable_view());
  lease_->get_clock().raise_stamp_floor(state.time());
  stamp_floor_ = std::max(stamp_floor_, state.time());
  state.mutable_stamp_margin()->set_term(state.term());  // An earlier version sends no margin.
  adopt_stamp_margin(state.stamp_margin());
  if (!status_) return;
  const LayoutVersion version{state.term(), state.seqid()};
  if (version < barrier_) {
    if (state.epoch() > get_epoch()) request_refresh(state.epoch());
    return;
  }
  barrier_ = version;
  SegmentSet segments = SegmentSet::decode_segments(state.segments());
  if (!state.has_view() && needs_view(state, segments)) return request_refresh(state.epoch());

  const bool is_new_epoch = !placement_ || state.epoch() != get_epoch();
  if (is_new_epoch) {
    if (Status adopted = adopt_placement(state); !adopted) return end(std::move(adopted.error()));
  }
  const bool is_new_version = version != version_;
  if (is_new_version || is_new_epoch || state.ticket_expiry() > ticket_expiry_) {
    ticket_ = state.ticket();
    ticket_expiry_ = state.ticket_expiry();
  }
  may_stamp_ = state.may_stamp() || (may_stamp_ && !is_new_version);
  version_ = version;
  segments_ = std::move(segments);
  is_only_writer_ = state.is_only_writer();
  changed_.notify_all();
  if (is_new_epoch && on_change_) on_change_();
}

Status Layout::adopt_placement(const pb::Layout& state) {
  ASSIGN_OR_RETURN(auto placement, pool_.share_placement(file_id_, state.placement()));
  if (placement->epoch != state.epoch() ||
      (placement_ && (placement->stripe_unit != placement_->stripe_unit ||
                      placement->stripes.size() != placement_->stripes.size()))) {
    return make_error(ErrorCode::kIo, "the placement of file {} does not match epoch {}", file_id_,
                      state.epoch());
  }
  placement_ = std::move(placement);
  return {};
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
  const auto permit = co_await lease_->get_refresh_permits().acquire();
  if (get_epoch() < announced_epoch_) co_await refresh_in_background();
}

Task<> Layout::refresh_in_background() {
  Backoff backoff = create_backoff();
  while (status_) {
    const uint64_t previous_epoch = get_epoch();
    is_refresh_requested_ = false;
    // The operations that need the new state have their own timeouts.
    std::ignore = co_await refresh();
    const bool is_new_epoch = get_epoch() != previous_epoch;
    if (get_epoch() >= announced_epoch_ && (is_new_epoch || !is_refresh_requested_)) co_return;
    if (!is_new_epoch) co_await sleep_for(runtime_, backoff.get_next_delay());
  }
}

void Layout::accept_view_lease(const pb::Layout& state, Lease::ViewRequest request) {
  const Duration duration(state.view_lease_ns());
  if (duration <= 0s || lease_->is_void(request)) return;
  view_lease_end_ = std::max(view_lease_end_, request.time + duration - get_max_drift(duration));
  view_renewal_time_ = view_lease_end_ - duration / 2;
}

bool Layout::use_view_lease() {
  const LocalTime now = runtime_.get_time();
  if (now >= view_lease_end_) return false;
  if (now >= view_renewal_time_) {
    view_renewal_time_ = LocalTime::max();
    request_refresh();
  }
  return true;
}

Task<> Layout::return_view_lease() {
  view_lease_end_ = {};
  while (view_hold_count_ > 0) co_await changed_.wait();
}

Task<Status> Layout::refresh(Duration hold_duration) {
  pb::LayoutGet::Request request;
  request.set_view_hold_ns(hold_duration.count());
  request.set_known_epoch(get_epoch());
  CO_RETURN_IF_ERROR(co_await call<pb::LayoutGet>(std::move(request)));
  co_return status_;
}

Task<Status> Layout::synchronize_view(ByteRange range) {
  pb::SyncRead::Request request;
  *request.mutable_range() = encode_range(range);
  request.set_known_epoch(get_epoch());
  CO_RETURN_IF_ERROR(co_await call<pb::SyncRead>(std::move(request)));
  co_return status_;
}

Task<Status> Layout::request_segment(ByteRange required, ByteRange desired, pb::Iomode iomode,
                                     Backoff& backoff) {
  if (is_being_released(required, iomode)) {
    while (status_ && is_being_released(required, iomode)) co_await changed_.wait();
    co_return status_;
  }
  if (backoff.has_timed_out()) {
    co_return make_error(ErrorCode::kTimeout, "no usable layout for bytes {} to {} of file {}",
                         required.offset, required.end, file_id_);
  }
  const bool is_repeated = backoff.has_started();
  const Duration delay = backoff.get_next_delay();
  if (is_repeated && co_await changed_.wait(delay)) co_return status_;

  pb::LayoutGet::Request request;
  request.set_iomode(iomode);
  *request.mutable_required() = encode_range(required);
  *request.mutable_desired() = encode_range(desired);
  request.set_known_epoch(get_epoch());
  ++outstanding_get_count_;
  const absl::Cleanup on_exit = [this] { --outstanding_get_count_; };
  CO_RETURN_IF_ERROR(co_await call<pb::LayoutGet>(std::move(request)));
  co_return status_;
}

Task<Status> Layout::acquire_segment(ByteRange required, ByteRange desired, pb::Iomode iomode) {
  Backoff backoff = create_backoff();
  while (!permits(required, iomode)) {
    CO_RETURN_IF_ERROR(co_await request_segment(required, desired, iomode, backoff));
  }
  co_return Status();
}

Task<> Layout::raise_barrier(LayoutVersion version) {
  const LocalTime deadline = runtime_.get_time() + kOvertakenGrantTimeout;
  while (outstanding_get_count_ > 0 && version > LayoutVersion{barrier_.term, barrier_.seqid + 1} &&
         runtime_.get_time() < deadline) {
    co_await changed_.wait(deadline - runtime_.get_time());
  }
  barrier_ = std::max(barrier_, version);
}

Task<Status> Layout::finish_release(LayoutRelease release) {
  pb::LayoutReturn::Request request;
  *request.mutable_range() = encode_range(release.range);
  request.set_retained_iomode(release.retained_iomode);
  request.set_return_only_writer(release.includes_only_writer);
  auto reply = co_await call<pb::LayoutReturn>(std::move(request));
  if (!reply) {
    end(std::move(reply.error()));  // Which rights remain is unknown.
  } else if (version_ < LayoutVersion{reply->layout().term(), reply->layout().seqid()}) {
    // The state in the reply awaits a view; the released rights must not be used meanwhile.
    segments_.lower_iomode(release.range, release.retained_iomode);
    is_only_writer_ = is_only_writer_ && !release.includes_only_writer;
  }
  releases_.erase(std::ranges::find(releases_, release));
  changed_.notify_all();
  co_return status_;
}

Task<Status> Layout::prepare_retry(ServerId server_id, Error error, std::string ticket,
                                   Backoff& backoff) {
  if (!status_) co_return status_;
  if (error.is_progressing) backoff.restart_timeout();
  if (backoff.has_timed_out() || error.code == ErrorCode::kInvalidArgument ||
      error.code == ErrorCode::kLimitExceeded) {
    co_return make_error(backoff.has_timed_out() ? ErrorCode::kTimeout : ErrorCode::kIo,
                         "data server {}: {}", pool_.get_link(server_id).get_name(), error.message);
  }
  const Duration delay = backoff.get_next_delay();
  if (error.code == ErrorCode::kFenced || error.code == ErrorCode::kBadTicket) {
    if (ticket != ticket_) co_return Status();
    request_refresh();
  } else if (is_transport_error(error)) {
    lease_->request_server_map();
  }
  // A refresh that brings only a later expiry does not end the delay: the cause may persist.
  const LayoutVersion version = version_;
  const LocalTime deadline = runtime_.get_time() + delay;
  while (status_ && version_ == version && runtime_.get_time() < deadline) {
    co_await changed_.wait(deadline - runtime_.get_time());
  }
  co_return status_;
}

void Layout::report_failed_server(ServerId server_id, ServerFault fault) {
  if (reported_servers_.insert(server_id).second) {
    report_scope_.spawn(report_in_background(server_id, fault));
  }
}

Task<> Layout::report_in_background(ServerId server_id, ServerFault fault) {
  // If the server keeps failing, it is reported again.
  std::ignore = co_await report_server(server_id, fault);
  co_await sleep_for(runtime_, kMinReportInterval);
  reported_servers_.erase(server_id);
}

Task<Status> Layout::report_server(ServerId server_id, ServerFault fault) {
  pb::LayoutError::Request request;
  request.set_server_id(server_id);
  request.set_is_full(fault == ServerFault::kFull);
  request.set_is_suspicion(fault == ServerFault::kSuspected);
  if (fault != ServerFault::kFull) {
    request.set_is_client_isolated(co_await pool_.get_link_monitor().detect_isolation());
  }
  CO_RETURN_IF_ERROR(co_await call<pb::LayoutError>(std::move(request)));
  // Most suspicions under load are ignored, and a new placement is announced anyway.
  if (fault != ServerFault::kSuspected) request_refresh();
  co_return Status();
}

}  // namespace leasefs::client
