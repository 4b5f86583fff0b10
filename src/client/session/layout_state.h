// What a client knows about one layout: its rights, ticket, placement and view lease. It sends no
// requests; see layout.h.
#pragma once

#include "client/session/file_view.h"
#include "client/session/lease.h"

namespace leasefs::client {

// Of two states of a layout, the one with the higher version is newer.
struct LayoutVersion {
  uint64_t term = 0;
  uint64_t seqid = 0;

  auto operator<=>(const LayoutVersion&) const = default;
};

// Rights that the client is giving up.
struct LayoutRelease {
  ByteRange range;
  pb::Iomode retained_iomode = pb::IOMODE_NONE;
  bool includes_only_writer = false;

  bool operator==(const LayoutRelease&) const = default;
};

// The ticket always belongs to the epoch of the placement, and the view is at least as new as both.
// A layout that has ended stays ended.
class LayoutState {
 public:
  // Delays the answer to REVOKEVIEW while it exists.
  class [[nodiscard]] ViewHold {
   public:
    explicit ViewHold(LayoutState& layout) : layout_(layout) { ++layout_.view_hold_count_; }
    ViewHold(const ViewHold&) = delete;
    ViewHold& operator=(const ViewHold&) = delete;
    ~ViewHold() {
      if (--layout_.view_hold_count_ == 0) layout_.changed_.notify_all();
    }

   private:
    LayoutState& layout_;
  };

  [[nodiscard]] LayoutId get_id() const { return layout_id_; }
  [[nodiscard]] FileId get_file_id() const { return file_id_; }
  [[nodiscard]] LayoutVersion get_version() const { return version_; }
  [[nodiscard]] const std::string& get_ticket() const { return ticket_; }
  // Null until the first state is applied. The striping never changes.
  [[nodiscard]] const std::shared_ptr<const Placement>& get_placement() const { return placement_; }
  [[nodiscard]] uint64_t get_epoch() const { return placement_ ? placement_->epoch : 0; }
  [[nodiscard]] const std::shared_ptr<Lease>& get_lease() const { return lease_; }
  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] DataServerPool& get_pool() const { return pool_; }
  [[nodiscard]] FileView& get_view() const { return view_; }

  // True if a new operation may use `iomode` on `range`: it is granted and not being released.
  // An idle layout permits no write.
  [[nodiscard]] bool permits(ByteRange range, pb::Iomode iomode) const {
    return holds_segment(range, iomode) && (iomode < pb::IOMODE_WRITE || !has_idle_state_);
  }
  // As permits(), also for an idle layout.
  [[nodiscard]] bool holds_segment(ByteRange range, pb::Iomode iomode) const;
  // As pb::Layout::is_idle.
  [[nodiscard]] bool has_idle_state() const { return has_idle_state_; }
  // True if the metadata server might refuse a return that splits a segment. The margin is for the
  // grants that are on their way.
  [[nodiscard]] bool is_near_segment_limit(uint64_t max_count) const {
    return segments_.get_segments().size() + 2 * releases_.size() > max_count / 2;
  }
  [[nodiscard]] bool is_only_writer() const;
  [[nodiscard]] bool is_ticket_valid() const;
  // Every write that was committed before the layout's latest view has a lower stamp.
  [[nodiscard]] ClusterTime get_stamp_floor() const { return stamp_floor_; }
  // As StampClock::take_stamps(), and only if the metadata server allows it.
  std::optional<Stamp> take_stamps(size_t count);
  // As StampClock::take_leased_stamps(). The stamps exceed those of the layout's calls that have
  // returned, and equal none of a running call.
  std::optional<Stamp> take_leased_stamps(size_t count, StampLeaseBounds bounds);
  // As StampClock::map_local_time(), with the layout's own floors.
  std::optional<ClockMapping> map_local_time();
  // `callback` takes back what an authorization has lent to write calls; see Stager. It is invoked
  // before each change of the rights, the ticket or the margin, and by revoke_authorization().
  void set_revocation_callback(Callback callback) { on_revocation_ = std::move(callback); }
  void revoke_authorization() {
    if (on_revocation_) on_revocation_();
  }
  // Later stamps exceed `stamp`. Leased ones need not if its call waits for the margin.
  void record_stamp(ClusterTime stamp, bool binds_leased_stamps);
  // A call outside a stamp lease returns only once its last stamp lies this far in the past.
  [[nodiscard]] Duration get_stamp_margin() const { return is_only_writer() ? 0s : stamp_margin_; }
  // Ignores a `margin` that is older than the current one.
  void adopt_stamp_margin(const pb::StampMargin& margin);

  // The cause once the layout has ended; success until then.
  [[nodiscard]] const Status& get_status() const { return status_; }
  void end(Error cause);
  // Ends the layout after the metadata server has closed it.
  void mark_closed() {
    is_closed_ = true;
    end({ErrorCode::kBadStateid, "the handle is closed"});
  }
  // True if the layout has ended because the file was migrated. The metadata server still has it.
  [[nodiscard]] bool is_superseded() const { return is_superseded_; }
  // Ends the layout, and fails, if the view belongs to other storage than the placement. Call it
  // before each use of the view's stripe versions.
  Status check_storage();
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // `callback` is invoked after the placement has changed or the layout has ended.
  void set_change_callback(Callback callback) { on_change_ = std::move(callback); }
  // Returns false on timeout, and true after a change of the state or the end of the layout.
  internal::WaitAwaiter wait_for_change(Duration timeout = kNoTimeout) {
    return changed_.wait(timeout);
  }

  // Adopts the view lease in `state`, the reply to `request`.
  void accept_view_lease(const pb::Layout& state, Lease::ViewRequest request);
  // Until then, the view lease holds and needs no renewal, unless it is returned.
  [[nodiscard]] LocalTime get_view_check_time() const {
    return std::min(view_renewal_time_, view_lease_end_);
  }
  // Ends the view lease at once, and returns when no ViewHold exists.
  Task<> return_view_lease();

  // Stops new operations from using `release`.
  void begin_release(const LayoutRelease& release);

 protected:
  enum class ViewLeaseStatus { kExpired, kValid, kRenewalDue };

  LayoutState(Runtime& runtime, DataServerPool& pool, std::shared_ptr<Lease> lease, FileView& view,
              FileId file_id, LayoutId layout_id);
  ~LayoutState() = default;

  // Adopts `state` unless a recall or a newer state has overtaken it. May modify `state`. Returns
  // true if the caller must fetch a state with at least its epoch, because this one is not usable.
  [[nodiscard]] bool merge_state(pb::Layout& state);
  // Returns kRenewalDue once per view lease, when half of it is over.
  ViewLeaseStatus check_view_lease();

  // States with a version below the barrier are discarded.
  [[nodiscard]] LayoutVersion get_barrier() const { return barrier_; }
  void advance_barrier(LayoutVersion version) { barrier_ = std::max(barrier_, version); }

  [[nodiscard]] bool is_being_released(ByteRange range, pb::Iomode iomode) const;
  // Gives up the rights of `release` without waiting for a state that lacks them.
  void drop_rights(const LayoutRelease& release);
  // Reverts begin_release().
  void remove_release(const LayoutRelease& release);

 private:
  [[nodiscard]] bool needs_view(const pb::Layout& state, const SegmentSet& segments) const;
  void end_superseded();
  Status adopt_placement(const pb::Layout& state);

  Runtime& runtime_;
  DataServerPool& pool_;
  std::shared_ptr<Lease> lease_;
  FileView& view_;
  FileId file_id_;
  LayoutId layout_id_;

  LayoutVersion version_;
  LayoutVersion barrier_;  // At least version_.
  SegmentSet segments_;
  bool is_only_writer_ = false;
  bool has_idle_state_ = true;  // Until any state lacks it.
  bool may_stamp_ = false;
  ClusterTime stamp_floor_ = 0;  // The last stamp, or a later time from the metadata server.
  ClusterTime leased_stamp_floor_ = 0;
  Duration stamp_margin_{};
  LayoutVersion stamp_margin_version_;
  std::string ticket_;
  ClusterTime ticket_expiry_ = 0;
  std::shared_ptr<const Placement> placement_;
  Status status_;
  bool is_closed_ = false;
  bool is_superseded_ = false;
  uint64_t storage_id_ = 0;  // Of placement_, as in pb::Layout.

  LocalTime view_lease_end_;
  Stamp view_lease_expiry_;  // The same end on the metadata server's clock.
  LocalTime view_renewal_time_;
  size_t view_hold_count_ = 0;

  std::vector<LayoutRelease> releases_;
  Callback on_change_;
  Callback on_revocation_;
  Condition changed_;
};

}  // namespace leasefs::client
