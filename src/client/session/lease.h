// One client id at the metadata server: its connection, renewals and request ids.
#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include <set>

#include "client/links/data_server_pool.h"
#include "client/read/extent_cache.h"
#include "client/session/caller_deadline.h"
#include "client/session/name_cache.h"
#include "client/session/origin_clock.h"
#include "client/session/session.h"
#include "client/session/space_grant_table.h"
#include "client/session/wait_log.h"
#include "client/write/pattern_cache.h"
#include "client/write/stamp_clock.h"
#include "client/write/write_wait_recorder.h"
#include "common/shared_query.h"

namespace leasefs::client {

// An expired Lease stays connected while it is referenced, so that outstanding requests learn
// their outcome. Hold a reference during each call.
class Lease {
 public:
  // No callback may destroy the Lease.
  struct Callbacks {
    // After each CONNECT and RENEW, with the time at which the request was sent.
    std::function<void(const Lease&, pb::Lease& state, LocalTime request_time)> on_renewed;
    std::function<void(const Lease&)> on_expired;
    std::function<void(const Lease&, pb::Connect::Request&)> add_reclaims;
    std::function<std::optional<pb::ActivityReport>()> take_activity_report;
  };

  // Starts to connect. `dispatcher` serves the metadata server's callbacks.
  Lease(Runtime& runtime, rpc::Network& network, DataServerPool& pool,
        const SessionOptions& options, rpc::Dispatcher& dispatcher, OriginClock& origin_clock,
        Callbacks callbacks);

  // 0 until the first CONNECT has succeeded.
  [[nodiscard]] ClientId get_client_id() const { return client_id_; }
  [[nodiscard]] bool is_expired() const { return is_expired_; }
  [[nodiscard]] Duration get_duration() const { return duration_; }
  [[nodiscard]] const SessionOptions& get_options() const { return options_; }
  WriteWaitRecorder& get_write_waits() { return write_waits_; }
  WaitLog& get_wait_log() { return wait_log_; }
  StampClock& get_clock() { return clock_; }
  PatternCache& get_pattern_cache() { return pattern_cache_; }
  SpaceGrantTable& get_space_grants() { return space_grants_; }
  // It ends with the lease, because a restore from a backup reuses file ids and change counts.
  ExtentCache& get_data_cache() { return data_cache_; }
  NameCache& get_name_cache() { return name_cache_; }
  // Limits the concurrent LAYOUTGET calls of idle layouts.
  Semaphore& get_refresh_permits() { return refresh_permits_; }

  // The view lease in a reply is invalid if any REVOKEVIEW has arrived since the request was sent,
  // because that callback may have overtaken the reply.
  struct ViewRequest {
    LocalTime time;
    uint64_t revocation_count = 0;
  };
  [[nodiscard]] ViewRequest start_view_request() const {
    return {runtime_.get_time(), view_revocation_count_};
  }
  [[nodiscard]] bool is_view_request_revoked(ViewRequest request) const {
    return request.revocation_count != view_revocation_count_;
  }
  void count_view_revocation() { ++view_revocation_count_; }
  // Returns true if `is_valid`, a test of view or directory leases, holds before and after a probe
  // that starts during this call. Nothing else shows that the local clock has not stopped. A
  // trusted clock needs no probe.
  Task<bool> confirm_validity(absl::FunctionRef<bool()> is_valid);
  // The latest reading of those probes. A lease whose expiry is not above it has ended.
  [[nodiscard]] Stamp get_probed_time() const { return probed_time_; }

  // Fills in the request's context and sends it until it has an outcome, or until a timeout.
  template <typename M>
  Task<Result<typename M::Reply>> call(typename M::Request request) {
    if constexpr (std::is_same_v<M, pb::Open>) {
      if (request.truncate()) return call_with_deadline<M>(std::move(request));
    } else if constexpr (kMayReplace<M>) {
      return call_with_deadline<M>(std::move(request));
    }
    return call_once<M>(std::move(request));
  }

  // Also fetches the server map, unless the pool has the current one.
  Task<Status> wait_until_connected(Duration timeout);
  // Fetches the server map in the background, unless the pool has just done so.
  void request_server_map();
  // Ends the lease, which then counts as expired.
  Task<Status> disconnect();

 private:
  // Checks a precondition, which may be null, over all transmissions of one request. With
  // `is_change`, it also ensures that the request is not executed twice.
  class AttemptCheck final : public Precondition {
   public:
    AttemptCheck(const Lease& lease, Precondition* precondition, bool is_change)
        : lease_(lease), precondition_(precondition), is_change_(is_change) {}
    Status check_attempt(bool is_resend) override;
    [[nodiscard]] bool has_failed() const { return !status_; }

   private:
    const Lease& lease_;
    Precondition* precondition_;
    bool is_change_;
    bool has_sent_ = false;
    Status status_;
  };

  // True for the methods that remove or replace what another program may have saved.
  template <typename M>
  static constexpr bool kMayReplace =
      std::is_same_v<M, pb::Remove> || std::is_same_v<M, pb::Rename> ||
      std::is_same_v<M, pb::SetAttributes> || std::is_same_v<M, pb::SetExtendedAttribute>;

  template <typename M>
  Task<Result<typename M::Reply>> call_with_deadline(typename M::Request request) {
    CallerDeadline deadline(runtime_, link_, co_await get_precondition(), options_);
    while (true) {
      request.mutable_context()->set_caller_deadline(deadline.start_attempt());
      auto reply = co_await call_once<M>(request);
      if (!has_error(reply, ErrorCode::kFenced)) co_return reply;
      CO_RETURN_IF_ERROR(deadline.prepare_retry(reply.error()));
    }
  }

  // Uses one request id, until the server has refused that for good.
  template <typename M>
  Task<Result<typename M::Reply>> call_once(typename M::Request request) {
    uint64_t request_id = next_request_id_++;
    outstanding_ids_.insert(request_id);
    const absl::Cleanup on_exit = [&] { outstanding_ids_.erase(request_id); };
    if constexpr (std::is_same_v<M, pb::LayoutCommit>) space_grants_.add_stored_bytes(request);
    std::function<void(typename M::Request&)> renew_request_id;
    if constexpr (requires { request.mutable_context(); }) {
      fill_context(*request.mutable_context(), request_id);
      renew_request_id = [this, &request_id](typename M::Request& refused) {
        outstanding_ids_.erase(std::exchange(request_id, next_request_id_++));
        outstanding_ids_.insert(request_id);
        fill_context(*refused.mutable_context(), request_id);
      };
    }
    Precondition* precondition = co_await get_precondition();
    const auto position = pending_calls_.insert(pending_calls_.end(), {&request_id, precondition});
    const absl::Cleanup on_end = [&] { pending_calls_.erase(position); };
    if (!needs_precondition<M>(request)) precondition = nullptr;
    if constexpr (requires { request.mutable_context(); }) {
      fill_origin(*request.mutable_context(), precondition);
    }
    AttemptCheck check(*this, precondition, changes_files<M>(request));
    Result<typename M::Reply> reply;
    do {
      if constexpr (requires { request.mutable_context(); }) {
        request.mutable_context()->set_request_id(request_id);
      }
      reply = co_await link_.call<M>(request, options_.operation_timeout, &check, renew_request_id);
    } while (has_error(reply, ErrorCode::kTimeout) && options_.waits_through_outages &&
             !check.has_failed());
    if (has_error(reply, ErrorCode::kTimeout)) timed_out_ids_.insert(request_id);
    if (has_error(reply, ErrorCode::kExpired)) mark_expired();
    co_return reply;
  }

  // True for the requests by which an application opens, locks or changes something.
  template <typename M>
  static bool needs_precondition(const typename M::Request& request) {
    if constexpr (std::is_same_v<M, pb::SetLock>) {
      return request.lock().type() != pb::LOCK_TYPE_UNLOCKED;
    }
    return std::is_same_v<M, pb::Open> || changes_files<M>(request);
  }
  template <typename M>
  static bool changes_files(const typename M::Request& request) {
    if constexpr (std::is_same_v<M, pb::Open>) return request.create() || request.truncate();
    return std::is_same_v<M, pb::MakeNode> || std::is_same_v<M, pb::Link> || kMayReplace<M>;
  }

  // For RENEW and DISCONNECT.
  template <typename M>
  typename M::Request make_reporting_request() {
    typename M::Request request;
    if (auto report = callbacks_.take_activity_report()) {
      write_waits_.move_totals(*report);
      *request.mutable_activity() = std::move(*report);
    }
    return request;
  }
  void fill_context(pb::RequestContext& context, uint64_t request_id);
  pb::Renew::Request make_renewal();
  static void fill_origin(pb::RequestContext& context, const Precondition* precondition);
  Task<Status> bind_channel(rpc::ChannelPointer channel, uint64_t term);
  Task<> renew_periodically();
  Task<bool> probe_time();
  void apply_state(pb::Lease& state, LocalTime request_time);
  Task<Status> fetch_server_map(Duration timeout);
  Task<> refresh_server_map();
  void mark_expired();

  Runtime& runtime_;
  DataServerPool& pool_;
  const SessionOptions& options_;
  OriginClock& origin_clock_;
  Callbacks callbacks_;
  ClientId client_id_ = 0;
  uint64_t verifier_;
  uint64_t connection_count_ = 0;
  Duration duration_{};
  uint64_t server_map_version_ = 0;  // From the last CONNECT or RENEW.
  bool is_expired_ = false;
  bool has_lost_outcomes_ = false;  // As in pb::Connect::Reply.
  uint64_t view_revocation_count_ = 0;
  uint64_t next_request_id_ = 1;
  std::set<uint64_t> outstanding_ids_;
  std::list<std::pair<const uint64_t*, const Precondition*>> pending_calls_;  // With their ids.
  std::set<uint64_t> timed_out_ids_;  // That no completed_below has passed.
  PatternCache pattern_cache_;
  SpaceGrantTable space_grants_;
  ExtentCache data_cache_{options_.data_cache_bytes};
  NameCache name_cache_{runtime_};
  WriteWaitRecorder write_waits_{runtime_};
  WaitLog wait_log_{runtime_};
  WaitLog metadata_wait_log_{runtime_};  // Thousands of retried batches must not hide its line.
  rpc::MetadataLink link_;
  StampClock clock_;
  Stamp probed_time_;
  SharedQuery<bool> time_probe_{runtime_, [this] { return probe_time(); }};
  Semaphore refresh_permits_;
  TaskScope server_map_scope_;
  TaskScope renewal_scope_;
};

}  // namespace leasefs::client
