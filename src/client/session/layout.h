// The client's side of one layout: its state, and the requests that change it.
#pragma once

#include "client/session/file_view.h"
#include "client/session/lease.h"
#include "common/backoff.h"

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

enum class ServerFault { kFailed, kFull, kSuspected };

// The ticket always belongs to the epoch of the placement, and the view is at least as new as both.
// A Layout that has ended stays ended.
class Layout {
 public:
  // Delays the answer to REVOKEVIEW while it exists.
  class [[nodiscard]] ViewHold {
   public:
    explicit ViewHold(Layout& layout) : layout_(layout) { ++layout_.view_hold_count_; }
    ViewHold(const ViewHold&) = delete;
    ViewHold& operator=(const ViewHold&) = delete;
    ~ViewHold() {
      if (--layout_.view_hold_count_ == 0) layout_.changed_.notify_all();
    }

   private:
    Layout& layout_;
  };

  Layout(Runtime& runtime, DataServerPool& pool, std::shared_ptr<Lease> lease, FileView& view,
         Duration operation_timeout, FileId file_id, LayoutId layout_id);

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
  [[nodiscard]] Duration get_operation_timeout() const { return operation_timeout_; }
  [[nodiscard]] Backoff create_backoff() const {
    return {runtime_, kFirstRetryDelay, kMaxRetryDelay, operation_timeout_};
  }

  // True if a new operation may use `iomode` on `range`: it is granted and not being released.
  [[nodiscard]] bool permits(ByteRange range, pb::Iomode iomode) const;
  [[nodiscard]] bool is_only_writer() const;
  [[nodiscard]] bool is_ticket_valid() const;
  // As StampClock::take_stamps(), and only if the metadata server allows it.
  std::optional<Stamp> take_stamps(size_t count);
  // As StampClock::take_leased_stamps(). The stamps exceed the layout's earlier ones.
  std::optional<Stamp> take_leased_stamps(size_t count, StampLeaseTerms terms);
  // A call outside a stamp lease returns only once its last stamp lies this far in the past.
  [[nodiscard]] Duration get_stamp_margin() const { return is_only_writer() ? 0s : stamp_margin_; }
  // Ignores a `margin` that is older than the current one.
  void adopt_stamp_margin(const pb::StampMargin& margin);

  // The cause once the layout has ended; success until then.
  [[nodiscard]] const Status& get_status() const { return status_; }
  void end(Error cause);
  // Ends the layout after the metadata server has closed it.
  void mark_closed() { end({ErrorCode::kBadStateid, "the handle is closed"}); }
  // `callback` is invoked after the placement has changed or the layout has ended.
  void set_change_callback(Callback callback) { on_change_ = std::move(callback); }
  // `predicate` returns true if no write waits for a new placement.
  void set_idle_predicate(std::function<bool()> predicate) { is_idle_ = std::move(predicate); }

  // Adopts `state` unless a recall or a newer state has overtaken it. May modify `state`.
  void apply_state(pb::Layout& state);
  // Fetches the state in the background, until its epoch is at least `epoch`. For a new epoch, an
  // idle layout first waits for a permit of Lease::get_refresh_permits().
  void request_refresh(uint64_t epoch = 0);
  // Fetches the current state and view. The metadata server then delays changes of the view for up
  // to `hold_duration`, while a ViewHold exists.
  Task<Status> refresh(Duration hold_duration = 0s);

  // Adopts the view lease in `state`, the reply to `request`.
  void accept_view_lease(const pb::Layout& state, Lease::ViewRequest request);
  // Returns true if the view lease is valid, and renews it in the background once half is over.
  bool use_view_lease();
  // Ends the view lease at once, and returns when no ViewHold exists.
  Task<> return_view_lease();

  // Fetches a view that includes the writes to `range` that have returned on other handles.
  Task<Status> synchronize_view(ByteRange range);
  // Sends one LAYOUTGET, or waits for a release that is in the way. The caller checks again, and
  // passes the same `backoff` if it must call again.
  Task<Status> request_segment(ByteRange required, ByteRange desired, pb::Iomode iomode,
                               Backoff& backoff);
  // Returns once permits(required, iomode) is true.
  Task<Status> acquire_segment(ByteRange required, ByteRange desired, pb::Iomode iomode);

  // Waits briefly for a grant that the recall with `version` has overtaken, so that its requester
  // can use it once. States below `version` are discarded afterwards.
  Task<> raise_barrier(LayoutVersion version);
  // Stops new operations from using `release`.
  void begin_release(const LayoutRelease& release) { releases_.push_back(release); }
  // Sends LAYOUTRETURN. The writes to the range must be committed, and the last stamp passed.
  Task<Status> finish_release(LayoutRelease release);

  // Reacts to the failure of a data server call that was sent with `ticket`, and returns when the
  // call may be repeated. Fails if the layout has ended or `backoff` has timed out.
  Task<Status> prepare_retry(ServerId server_id, Error error, std::string ticket, Backoff& backoff);
  // Sends LAYOUTERROR in the background, unless it has just been sent for `server_id`.
  void report_failed_server(ServerId server_id, ServerFault fault);
  // Sends LAYOUTERROR. With kFull, fails with kNoSpace if no other server has room.
  Task<Status> report_server(ServerId server_id, ServerFault fault);

  // Sends a request for this layout. Applies the state in the reply, and ends the layout if the
  // server no longer has it.
  template <typename M>
  Task<Result<typename M::Reply>> call(typename M::Request request) {
    if (!status_) co_return tl::unexpected(status_.error());
    request.set_layout_id(layout_id_);
    const uint64_t close_count = view_.get_close_count();
    const Lease::ViewRequest view_request = lease_->start_view_request();
    auto reply = co_await lease_->call<M>(std::move(request));
    if (!reply && is_revocation(reply.error())) end(reply.error());
    if constexpr (requires { reply->layout(); }) {
      if (reply && reply->layout().has_view()) {
        view_.clear_unseen(close_count);
        accept_view_lease(reply->layout(), view_request);
      }
      if (reply && reply->has_layout()) apply_state(*reply->mutable_layout());
    }
    co_return reply;
  }

  // True if `error` says that the metadata server no longer has the layout.
  static bool is_revocation(const Error& error) {
    return error.code == ErrorCode::kBadStateid || error.code == ErrorCode::kExpired;
  }

 private:
  static constexpr Duration kFirstRetryDelay = 4ms;
  static constexpr Duration kMaxRetryDelay = 400ms;

  [[nodiscard]] bool is_being_released(ByteRange range, pb::Iomode iomode) const;
  [[nodiscard]] bool needs_view(const pb::Layout& state, const SegmentSet& segments) const;
  Status adopt_placement(const pb::Layout& state);
  Task<> refresh_with_permit();
  Task<> refresh_in_background();
  Task<> report_in_background(ServerId server_id, ServerFault fault);

  Runtime& runtime_;
  DataServerPool& pool_;
  std::shared_ptr<Lease> lease_;
  FileView& view_;
  Duration operation_timeout_;
  FileId file_id_;
  LayoutId layout_id_;

  LayoutVersion version_;
  LayoutVersion barrier_;  // At least version_.
  SegmentSet segments_;
  bool is_only_writer_ = false;
  bool may_stamp_ = false;
  ClusterTime stamp_floor_ = 0;  // The last stamp, or a later time from the metadata server.
  Duration stamp_margin_{};
  LayoutVersion stamp_margin_version_;
  std::string ticket_;
  ClusterTime ticket_expiry_ = 0;
  std::shared_ptr<const Placement> placement_;
  Status status_;

  LocalTime view_lease_end_;
  LocalTime view_renewal_time_;
  size_t view_hold_count_ = 0;

  std::vector<LayoutRelease> releases_;
  size_t outstanding_get_count_ = 0;
  uint64_t announced_epoch_ = 0;
  bool is_refresh_requested_ = false;
  std::set<ServerId> reported_servers_;
  Callback on_change_;
  std::function<bool()> is_idle_;
  Condition changed_;
  TaskScope refresh_scope_;
  TaskScope idle_refresh_scope_;
  TaskScope report_scope_;
};

}  // namespace leasefs::client
