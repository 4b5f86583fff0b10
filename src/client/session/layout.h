// The requests to the metadata server that change or refresh one layout.
#pragma once

#include "client/session/fault_reporter.h"
#include "client/session/layout_state.h"
#include "client/session/progress_reporter.h"
#include "common/backoff.h"

namespace leasefs::client {

class Layout : public LayoutState {
 public:
  Layout(Runtime& runtime, DataServerPool& pool, std::shared_ptr<Lease> lease, FileView& view,
         Duration operation_timeout, FileId file_id, LayoutId layout_id);

  [[nodiscard]] Duration get_operation_timeout() const { return operation_timeout_; }
  [[nodiscard]] Backoff create_backoff() const {
    return {get_runtime(), kFirstRetryDelay, kMaxRetryDelay, operation_timeout_};
  }
  [[nodiscard]] bool waits_through_outages() const {
    return get_lease()->get_options().waits_through_outages;
  }
  // Call it before each retry under a create_backoff(). Logs a long wait for `subject`, and returns
  // false if the operation must fail with a timeout.
  bool may_keep_waiting(const Backoff& backoff, std::string_view subject, std::string_view cause);
  // The job of the latest call, in whose share the data servers schedule the layout's transfers.
  [[nodiscard]] const pb::JobShare& get_share() const { return share_; }
  void set_share(pb::JobShare share) { share_ = std::move(share); }
  FaultReporter& get_fault_reporter() { return fault_reporter_; }
  ProgressReporter& get_progress_reporter() { return progress_reporter_; }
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
  // The same for a read. Fails with kDataLost if require_complete forbids it.
  Task<Status> refresh_for_read();
  // From now on, the end of the layout without a close sets may_be_incomplete.
  Task<Status> announce_writes();

  // Returns true if the view lease is valid, and renews it in the background once half is over.
  // An answer that depends on it needs Lease::confirm_validity().
  bool use_view_lease();
  // Does refresh(), unless the view lease is confirmed.
  Task<Status> confirm_view();

  // Fetches a view that includes the writes to `range` that have returned on other handles.
  // With `is_for_read`, fails with kDataLost if require_complete forbids reading it.
  Task<Status> synchronize_view(ByteRange range, bool is_for_read = false);
  // Sends one LAYOUTGET, or waits for a release that is in the way. The caller checks again, and
  // passes the same `backoff` if it must call again.
  // See pb::LayoutGet for `accepts_only_writer` and `is_optional`.
  Task<Status> request_segment(ByteRange required, ByteRange desired, pb::Iomode iomode,
                               Backoff& backoff, bool accepts_only_writer = false,
                               bool is_optional = false);
  // Returns once permits(required, iomode) is true.
  Task<Status> acquire_segment(ByteRange required, ByteRange desired, pb::Iomode iomode);

  // Waits briefly for a grant that the recall with `version` has overtaken, so that its requester
  // can use it once. States below `version` are discarded afterwards.
  Task<> raise_barrier(LayoutVersion version);
  // Sends LAYOUTRETURN after begin_release(). The writes to the range must be committed, and the
  // last stamp passed.
  Task<Status> finish_release(LayoutRelease release);

  // Sends a request for this layout. Applies the state in the reply, and ends the layout if the
  // server no longer has it.
  template <typename M>
  Task<Result<typename M::Reply>> call(typename M::Request request) {
    if (!get_status()) co_return tl::unexpected(get_status().error());
    request.set_layout_id(get_id());
    const uint64_t close_count = get_view().get_close_count();
    const Lease::ViewRequest view_request = get_lease()->start_view_request();
    auto reply = co_await get_lease()->call<M>(std::move(request));
    if (!reply && is_revocation(reply.error())) end(reply.error());
    if constexpr (requires { reply->layout(); }) {
      if (reply && reply->layout().has_view()) {
        get_view().clear_unseen(close_count);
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

  Task<Status> fetch_state(pb::LayoutGet::Request request);
  Task<> refresh_with_permit();
  Task<> refresh_in_background();

  Duration operation_timeout_;
  pb::JobShare share_;
  size_t outstanding_get_count_ = 0;
  bool is_write_get_outstanding_ = false;  // One whose result other writers await.
  Condition write_get_ended_{get_runtime()};
  uint64_t announced_epoch_ = 0;
  bool is_refresh_requested_ = false;
  std::function<bool()> is_idle_;
  TaskScope refresh_scope_;
  TaskScope idle_refresh_scope_;
  FaultReporter fault_reporter_{*this};
  ProgressReporter progress_reporter_{*this};
};

}  // namespace leasefs::client
