// The lease, handles and locks of one Session, and the metadata server's callbacks on them.
#pragma once

#include "client/session/activity_recorder.h"
#include "client/session/deferred_opens.h"
#include "client/session/handle.h"
#include "client/session/held_locks.h"
#include "client/session/idle_handles.h"
#include "client/session/joinable_handles.h"
#include "client/session/lost_write_recorder.h"
#include "client/session/name_leases.h"
#include "client/session/qos_policy.h"
#include "client/session/request_sharer.h"
#include "client/session/unlock_retrier.h"
#include "protocol/pending_writes.pb.h"

namespace leasefs::client {

struct OpenedHandle {
  std::shared_ptr<Handle> handle;
  pb::Attributes attributes;
  bool has_foreign_change = false;  // As in pb::Open::Reply.
};

class SessionState {
 public:
  // The state at the departure of a request.
  struct Attempt {
    std::shared_ptr<Lease> lease;
    Lease::ViewRequest view_request;
    uint64_t close_count = 0;
  };

  SessionState(Runtime& runtime, rpc::Network& network, std::shared_ptr<DataServerPool> pool,
               SessionOptions options);
  ~SessionState();

  Runtime& get_runtime() { return runtime_; }
  DataServerPool& get_pool() { return *pool_; }
  ActivityRecorder& get_activity() { return activity_; }
  QosPolicy& get_qos() { return qos_; }
  HeldLocks& get_locks() { return locks_; }
  UnlockRetrier& get_unlock_retrier() { return unlock_retrier_; }
  IdleHandles& get_idle_handles() { return idle_handles_; }
  JoinableHandles& get_joinable_handles() { return joinable_handles_; }
  DeferredOpens& get_deferred_opens() { return deferred_opens_; }
  OriginClock& get_origin_clock() { return origin_clock_; }
  NameLeases& get_name_leases() { return name_leases_; }
  LossReporter& get_loss_reporter() { return loss_reporter_; }
  // For a call that is about to fail for a loss: waits until it is reported, and briefly until its
  // exact ranges are recorded.
  Task<> delay_failure();
  [[nodiscard]] ClientId get_client_id() const { return lease_->get_client_id(); }
  // It may have expired.
  [[nodiscard]] const std::shared_ptr<Lease>& get_current_lease() const { return lease_; }
  // Returns the current lease, or starts a new one if it has expired. Fails after disconnect().
  Result<std::shared_ptr<Lease>> get_lease();
  void enable_timeouts() { options_.waits_through_outages = false; }
  Task<Status> disconnect();

  // Runs an application's call, whose requests then have its pb::CallOrigin.
  template <typename T>
  Task<T> run_with_origin(Task<T> call) {
    OriginPrecondition precondition(co_await get_precondition(),
                                    origin_clock_.get_origin(runtime_.get_time()));
    call.set_precondition(&precondition);
    co_return co_await call;
  }

  // Sends a request that depends on no earlier state, under a new lease if necessary.
  template <typename M>
  Task<Result<typename M::Reply>> call(typename M::Request request, Attempt* attempt = nullptr) {
    const ActivityLabel label = take_label(request);
    const ActivityRecorder::Timer timer(activity_, label, pb::CALL_METADATA);
    const auto send = [&] { return send_request<M>(request, attempt); };
    if constexpr (std::is_same_v<M, pb::Stat>) {
      co_return co_await stat_sharer_.run_request(request.SerializeAsString(), send);
    } else if constexpr (std::is_same_v<M, pb::StatFileSystem>) {
      co_return co_await statistics_sharer_.run_request(request.SerializeAsString(), send);
    } else {
      co_return co_await send();
    }
  }
  // As call(), without recording the activity.
  template <typename M>
  Task<Result<typename M::Reply>> send_request(const typename M::Request& request,
                                               Attempt* attempt) {
    while (true) {
      // A rename, for example, must not take effect before MARKINCOMPLETE.
      if (loss_reporter_.has_pending_reports()) {
        CO_RETURN_IF_ERROR(co_await loss_reporter_.wait_until_reported());
      }
      CO_ASSIGN_OR_RETURN(const std::shared_ptr<Lease> lease, get_lease());
      if (attempt != nullptr) *attempt = {lease, lease->start_view_request(), close_count_};
      auto reply = co_await lease->call<M>(request);
      if (!has_error(reply, ErrorCode::kExpired)) co_return reply;
    }
  }

  // Sends a STATPATH or OPENPATH. A layout that it grants waits in the idle handles for its open.
  template <typename Request>
  Task<Result<pb::StatPath::Reply>> look_up_path(Request request) {
    const ActivityLabel label = take_label(request);
    const ActivityRecorder::Timer timer(activity_, label, pb::CALL_METADATA);
    CO_ASSIGN_OR_RETURN(PathLookup lookup, co_await path_sharer_.run_request(
                                               request.GetTypeName() + request.SerializeAsString(),
                                               [&] { return send_lookup(request); }));
    if (lookup.opened)
      idle_handles_.add_handle(std::move(*lookup.opened), request.context().credentials());
    co_return std::move(lookup.reply);
  }
  // Uses and fills the name cache.
  Task<Result<pb::StatPath::Reply>> stat_path(pb::StatPath::Request request);
  // Closes a read-only handle in the background, unless it has other uses or an open reuses it
  // soon.
  void close_read_only(OpenResult opened, const pb::Open::Request& request);

  // Call it when a program closes a descriptor that has written to `handle`.
  void expect_other_closes(Handle& handle);
  // Runs SharedHandle::close() in the background.
  void start_close(std::shared_ptr<SharedHandle> shared);

  // Closes a superseded layout at the metadata server, in the background.
  void start_superseded_close(const Layout& layout);
  // Returns once no such close is running.
  Task<> wait_for_superseded_closes();

  // For a descriptor. The layout may have ended since the request took effect.
  Task<Result<OpenResult>> open_shared_handle(pb::Open::Request request, OpenOptions options);
  // Sends one OPEN. The result is a new handle, or `joined` if the metadata server agrees.
  Task<Result<OpenedHandle>> open_handle(pb::Open::Request request, OpenOptions options,
                                         std::shared_ptr<Handle> joined = nullptr);
  // Null if the Session does not have the file open.
  [[nodiscard]] std::shared_ptr<SharedFile> find_file(FileId file_id) const;
  [[nodiscard]] bool has_uncommitted_writes() const;

 private:
  // The reply to a STATPATH or OPENPATH, and the handle that it has opened, if any.
  struct PathLookup {
    pb::StatPath::Reply reply;
    std::optional<OpenResult> opened;
  };

  template <typename Request>
  ActivityLabel take_label(Request& request) const {
    if constexpr (requires { request.mutable_context(); }) {
      return activity_.take_label(*request.mutable_context());
    } else {
      return activity_.get_default_label();
    }
  }
  // Returns null unless `location` is the id of a leased file.
  [[nodiscard]] const pb::Attributes* find_leased_file(const pb::Location& location) const;
  std::shared_ptr<Lease> create_lease();
  void apply_renewal(const Lease& lease, pb::Lease& state, LocalTime request_time);
  void add_soft_tickets(const Lease& lease, pb::Connect::Request& request) const;
  // Returns the number for finish_open(). Surround each request that may grant a layout with them.
  uint64_t begin_open();
  void finish_open(uint64_t open_number);
  Task<Result<PathLookup>> send_lookup(const pb::StatPath::Request& request);
  Task<Result<PathLookup>> send_lookup(pb::OpenPath::Request request);
  Result<OpenResult> accept_prefetched_open(const Attempt& attempt,
                                            const pb::Open::Request& request,
                                            pb::Open::Reply& reply, SharedHandle::Use offered);
  Task<std::optional<OpenResult>> take_idle_handle(const pb::Open::Request& request,
                                                   const OpenOptions& options);
  Task<Result<OpenResult>> open_or_join(pb::Open::Request request, OpenOptions options);
  SharedHandle::Use share_handle(const pb::Open::Request& request, OpenOptions options,
                                 std::shared_ptr<Handle> handle);
  Task<> run_close(std::shared_ptr<SharedHandle> shared);
  static void apply_open_reply(const Attempt& attempt, Layout& layout, pb::Open::Reply& reply);
  // `reply` is null if the layout has ended. May modify its layout.
  Result<std::shared_ptr<Handle>> create_handle(const Attempt& attempt, FileId file_id,
                                                pb::Open::Reply* reply,
                                                const pb::Open::Request& request,
                                                OpenOptions options);
  [[nodiscard]] bool has_open_below(uint64_t open_number) const;
  bool may_be_opening(LayoutId layout_id);
  void handle_expiry(const Lease& lease);
  std::shared_ptr<SharedFile> share_file(FileId file_id);
  void retire_handle(Handle& handle);
  void apply_mark(LossReport report, pb::MarkIncomplete::Reply& reply);
  Task<> discard_layout(std::shared_ptr<Lease> lease, LayoutId layout_id, bool has_lost_writes);

  Task<> close_superseded_layout(std::shared_ptr<Lease> lease, LayoutId layout_id);

  [[nodiscard]] std::shared_ptr<Handle> find_handle(LayoutId layout_id) const;
  Task<std::shared_ptr<Handle>> wait_for_handle(LayoutId layout_id);
  Task<Result<rpc::Response<pb::LayoutRecall>>> serve_recall(rpc::Call<pb::LayoutRecall> call);
  Task<Result<rpc::Response<pb::LayoutChanged>>> serve_change(rpc::Call<pb::LayoutChanged> call);
  Task<Result<rpc::Response<pb::LayoutFlush>>> serve_flush(rpc::Call<pb::LayoutFlush> call);
  Task<Result<rpc::Response<pb::ListPendingWrites>>> serve_pending_writes(
      rpc::Call<pb::ListPendingWrites> call);
  Task<Result<rpc::Response<pb::RevokeView>>> serve_view_revocation(rpc::Call<pb::RevokeView> call);
  Task<Result<rpc::Response<pb::RevokeCache>>> serve_cache_revocation(
      rpc::Call<pb::RevokeCache> call);
  Task<Result<rpc::Response<pb::SpaceRecall>>> serve_space_recall(rpc::Call<pb::SpaceRecall> call);
  Task<Result<rpc::Response<pb::SetStampMargin>>> serve_margin(rpc::Call<pb::SetStampMargin> call);
  Task<Result<rpc::Response<pb::TrimStampLease>>> serve_trim(rpc::Call<pb::TrimStampLease> call);

  Runtime& runtime_;
  rpc::Network& network_;
  std::shared_ptr<DataServerPool> pool_;
  SessionOptions options_;
  ActivityRecorder activity_{runtime_, {options_.credentials.user_id(), options_.job}};
  QosPolicy qos_{runtime_, [this](const pb::ChargeBytes::Request& request) {
                   return send_request<pb::ChargeBytes>(request, nullptr);
                 }};
  MemoryBudgets budgets_;
  OriginClock origin_clock_;
  HeldLocks locks_;
  uint64_t close_count_ = 0;  // See FileView.
  std::map<FileId, std::weak_ptr<SharedFile>> files_;
  std::map<LayoutId, Handle*> handles_;  // Those that are not retired.
  std::set<LayoutId> discarding_layouts_;
  // Those whose lost writes leave no mark, until the metadata server has aborted them.
  std::map<LayoutId, uint64_t> unmarked_layouts_;  // With the end of those writes.
  // Layouts that the server mentioned while they had no handle, with next_open_number_ at the time.
  std::map<LayoutId, uint64_t> unknown_layouts_;
  uint64_t next_open_number_ = 0;
  std::set<uint64_t> outstanding_opens_;
  // Keeps the views of closed files until the OPENs numbered below `first` have returned, because
  // their replies may contain older views.
  std::deque<std::pair<uint64_t, std::shared_ptr<SharedFile>>> retained_files_;
  Condition open_finished_;
  bool is_disconnected_ = false;
  std::shared_ptr<Lease> lease_;
  LossReporter loss_reporter_;
  UnlockRetrier unlock_retrier_{runtime_, locks_};
  TaskScope scope_;
  JoinableHandles joinable_handles_;
  size_t running_close_count_ = 0;
  size_t superseded_close_count_ = 0;
  Condition close_finished_{runtime_};
  TaskScope close_scope_;
  IdleHandles idle_handles_{runtime_};
  // A call's timeout starts with its request, so it grows by at most this much.
  Duration max_sharing_delay_ = options_.operation_timeout / 8;
  RequestSharer<Result<pb::Stat::Reply>> stat_sharer_{runtime_, max_sharing_delay_};
  RequestSharer<Result<pb::StatFileSystem::Reply>> statistics_sharer_{runtime_, max_sharing_delay_};
  RequestSharer<Result<PathLookup>> path_sharer_{runtime_, max_sharing_delay_};
  // Any other error may come from the Precondition of the call that has sent the request.
  RequestSharer<Result<OpenResult>> open_sharer_{
      runtime_, max_sharing_delay_, [](const Result<OpenResult>& result) {
        return result || has_error(result, ErrorCode::kTimeout);
      }};
  LostWriteRecorder lost_write_recorder_{runtime_, *this};
  NameLeases name_leases_{runtime_, *this};
  DeferredOpens deferred_opens_{runtime_, *this};
  std::optional<rpc::Dispatcher> dispatcher_;
};

}  // namespace leasefs::client
