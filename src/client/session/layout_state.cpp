#include "client/session/layout_state.h"

namespace leasefs::client {

LayoutState::LayoutState(Runtime& runtime, DataServerPool& pool, std::shared_ptr<Lease> lease,
                         FileView& view, FileId file_id, LayoutId layout_id)
    : runtime_(runtime),
      pool_(pool),
      lease_(std::move(lease)),
      view_(view),
      file_id_(file_id),
      layout_id_(layout_id),
      changed_(runtime) {}

bool LayoutState::is_being_released(ByteRange range, pb::Iomode iomode) const {
  return std::ranges::any_of(releases_, [&](const LayoutRelease& release) {
    return release.retained_iomode < iomode && release.range.overlaps(range);
  });
}

bool LayoutState::holds_segment(ByteRange range, pb::Iomode iomode) const {
  return status_ && segments_.covers(range, iomode) && !is_being_released(range, iomode);
}

bool LayoutState::is_only_writer() const {
  return is_only_writer_ && std::ranges::none_of(releases_, &LayoutRelease::includes_only_writer);
}

bool LayoutState::is_ticket_valid() const {
  return lease_->get_clock().is_before(version_.term, ticket_expiry_);
}

std::optional<Stamp> LayoutState::take_stamps(size_t count) {
  if (!may_stamp_) return std::nullopt;
  auto first = lease_->get_clock().take_stamps(version_.term, ticket_expiry_, count + 1);
  if (!first) return std::nullopt;
  *first = round_to_ordinary_stamp(*first);
  record_stamp(*first + static_cast<ClusterTime>(count) - 1, count > 1 || is_only_writer());
  return Stamp{version_.term, *first};
}

std::optional<Stamp> LayoutState::take_leased_stamps(size_t count, StampLeaseBounds bounds) {
  if (!may_stamp_ || bounds.term != version_.term) return std::nullopt;
  bounds.start = std::max(bounds.start, count > 1 ? stamp_floor_ : leased_stamp_floor_);
  bounds.expiry = std::min(bounds.expiry, ticket_expiry_);
  auto first = lease_->get_clock().take_leased_stamps(bounds, count + 1);
  if (!first) return std::nullopt;
  *first = round_to_leased_stamp(*first);
  record_stamp(*first + static_cast<ClusterTime>(count) - 1, /*binds_leased_stamps=*/true);
  return Stamp{version_.term, *first};
}

std::optional<ClockMapping> LayoutState::map_local_time() {
  if (!may_stamp_) return std::nullopt;
  auto mapping = lease_->get_clock().map_local_time(version_.term, ticket_expiry_);
  if (mapping) mapping->leased_floor = std::max(mapping->leased_floor, leased_stamp_floor_);
  return mapping;
}

void LayoutState::record_stamp(ClusterTime stamp, bool binds_leased_stamps) {
  stamp_floor_ = std::max(stamp_floor_, stamp);
  if (binds_leased_stamps) leased_stamp_floor_ = std::max(leased_stamp_floor_, stamp);
}

void LayoutState::adopt_stamp_margin(const pb::StampMargin& margin) {
  const LayoutVersion version{margin.term(), margin.version()};
  if (version <= stamp_margin_version_) return;
  revoke_authorization();
  stamp_margin_version_ = version;
  stamp_margin_ = Duration(margin.margin_ns());
}

void LayoutState::end(Error cause) {
  if (!status_) return;
  revoke_authorization();
  status_ = tl::unexpected(std::move(cause));
  changed_.notify_all();
  if (on_change_) on_change_();
}

void LayoutState::end_superseded() {
  if (!status_) return;
  is_superseded_ = true;
  end({ErrorCode::kBadStateid, fmt::format("file {} has been migrated", file_id_)});
}

Status LayoutState::check_storage() {
  if (view_.get_storage_id() == storage_id_) return {};
  end_superseded();
  return status_;
}

// A state that adds rights or changes the epoch is usable only with the view that goes with it.
bool LayoutState::needs_view(const pb::Layout& state, const SegmentSet& segments) const {
  return state.epoch() != get_epoch() || (state.is_only_writer() && !is_only_writer_) ||
         !std::ranges::all_of(segments.get_segments(), [&](const SegmentSet::Segment& segment) {
           return segments_.covers(segment.range, segment.iomode);
         });
}

bool LayoutState::merge_state(pb::Layout& state) {
  revoke_authorization();
  if (state.has_view()) view_.merge_view(*state.mutable_view());
  lease_->get_clock().raise_stamp_floor(state.time());
  record_stamp(state.time(), /*binds_leased_stamps=*/true);
  adopt_stamp_margin(state.stamp_margin());
  has_idle_state_ &= state.is_idle();
  if (state.is_superseded() || (placement_ && state.storage_id() != storage_id_)) end_superseded();
  if (!status_) return false;
  const LayoutVersion version{state.term(), state.seqid()};
  if (version < barrier_) return state.epoch() > get_epoch();
  barrier_ = version;
  SegmentSet segments = SegmentSet::decode_segments(state.segments());
  if (!state.has_view() && needs_view(state, segments)) return true;

  const bool is_new_epoch = !placement_ || state.epoch() != get_epoch();
  if (is_new_epoch) {
    if (Status adopted = adopt_placement(state); !adopted) {
      end(std::move(adopted.error()));
      return false;
    }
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
  return false;
}

Status LayoutState::adopt_placement(const pb::Layout& state) {
  ASSIGN_OR_RETURN(auto placement, pool_.share_placement(file_id_, state.placement()));
  if (placement->epoch != state.epoch() ||
      (placement_ && (placement->stripe_unit != placement_->stripe_unit ||
                      placement->stripes.size() != placement_->stripes.size()))) {
    return make_error(ErrorCode::kIo, "the placement of file {} does not match epoch {}", file_id_,
                      state.epoch());
  }
  placement_ = std::move(placement);
  storage_id_ = state.storage_id();
  return {};
}

void LayoutState::accept_view_lease(const pb::Layout& state, Lease::ViewRequest request) {
  const Duration duration(state.view_lease_ns());
  if (duration <= 0s || lease_->is_view_request_revoked(request)) return;
  view_lease_end_ = std::max(view_lease_end_, request.time + duration - get_max_drift(duration));
  view_lease_expiry_ =
      std::max(view_lease_expiry_, Stamp{state.term(), state.time() + duration.count()});
  view_renewal_time_ = view_lease_end_ - duration / 2;
}

LayoutState::ViewLeaseStatus LayoutState::check_view_lease() {
  const LocalTime now = runtime_.get_time();
  if (now >= view_lease_end_ || lease_->get_probed_time() >= view_lease_expiry_) {
    return ViewLeaseStatus::kExpired;
  }
  if (now < view_renewal_time_) return ViewLeaseStatus::kValid;
  view_renewal_time_ = LocalTime::max();
  return ViewLeaseStatus::kRenewalDue;
}

Task<> LayoutState::return_view_lease() {
  view_lease_end_ = {};
  view_lease_expiry_ = {};
  while (view_hold_count_ > 0) co_await changed_.wait();
}

void LayoutState::begin_release(const LayoutRelease& release) {
  revoke_authorization();
  releases_.push_back(release);
}

void LayoutState::drop_rights(const LayoutRelease& release) {
  revoke_authorization();
  segments_.lower_iomode(release.range, release.retained_iomode);
  is_only_writer_ = is_only_writer_ && !release.includes_only_writer;
}

void LayoutState::remove_release(const LayoutRelease& release) {
  releases_.erase(std::ranges::find(releases_, release));
  changed_.notify_all();
}

}  // namespace leasefs::client
