#include "client/session/lease.h"

#include <spdlog/spdlog.h>

#include "protocol/link.pb.h"

namespace leasefs::client {
namespace {

constexpr Duration kConnectCallTimeout = 10s;
constexpr Duration kServerMapTimeout = 5s;
constexpr Duration kMinLeaseDuration = 10ms;
// No view lease lasts longer.
constexpr Duration kLeaseProbeTimeout = 500ms;
// One failed data server changes every open file. If all clients fetched all their layouts at once,
// renewals and commits would wait for seconds. See journal/leader-lease-under-load.md.
constexpr uint64_t kMaxIdleRefreshCount = 4;

}  // namespace

Lease::Lease(Runtime& runtime, rpc::Network& network, DataServerPool& pool,
             const SessionOptions& options, rpc::Dispatcher& dispatcher, OriginClock& origin_clock,
             Callbacks callbacks)
    : runtime_(runtime),
      pool_(pool),
      options_(options),
      origin_clock_(origin_clock),
      callbacks_(std::move(callbacks)),
      verifier_(runtime.generate_random()),
      link_(runtime, network,
            {options.metadata_addresses, &dispatcher, std::bind_front(&Lease::bind_channel, this),
             [this](Duration duration, const std::string& cause) {
               metadata_wait_log_.record_wait(duration, "the metadata server", cause);
             }}),
      clock_(runtime, link_, pool),
      refresh_permits_(runtime, kMaxIdleRefreshCount) {}

void Lease::fill_context(pb::RequestContext& context, uint64_t request_id) {
  if (!context.has_credentials()) *context.mutable_credentials() = options_.credentials;
  context.set_request_id(request_id);
  context.set_completed_below(*outstanding_ids_.begin());
  timed_out_ids_.erase(timed_out_ids_.begin(),
                       timed_out_ids_.lower_bound(context.completed_below()));
}

pb::Renew::Request Lease::make_renewal() {
  pb::Renew::Request request = make_reporting_request<pb::Renew>();
  request.mutable_abandoned_request_ids()->Add(timed_out_ids_.begin(), timed_out_ids_.end());
  for (const auto& [request_id, precondition] : pending_calls_) {
    if (is_abandoned(precondition)) request.add_abandoned_request_ids(*request_id);
  }
  return request;
}

void Lease::fill_origin(pb::RequestContext& context, const Precondition* precondition) {
  const CallOrigin* origin = precondition != nullptr ? precondition->get_origin() : nullptr;
  if (origin == nullptr || origin->client_id == 0) return;
  context.mutable_origin()->set_client_id(origin->client_id);
  context.mutable_origin()->set_time(origin->time);
}

Status Lease::AttemptCheck::check_attempt(bool /*is_resend*/) {
  const bool is_resend = std::exchange(has_sent_, true);
  if (is_change_ && is_resend && lease_.has_lost_outcomes_) {
    status_ = make_error(ErrorCode::kTimeout,
                         "the metadata server has forgotten client {}, whose unanswered request "
                         "may have taken effect",
                         lease_.client_id_);
  } else {
    status_ = check_precondition(precondition_, is_resend);
  }
  return status_;
}

Task<Status> Lease::bind_channel(rpc::ChannelPointer channel, uint64_t term) {
  clock_.advance_term(term);
  clock_.verify_ended_terms();
  pb::Connect::Request request;
  request.set_client_id(client_id_);
  request.set_verifier(verifier_);
  request.set_connection_number(++connection_count_);
  request.set_name(options_.name);
  callbacks_.add_reclaims(*this, request);
  space_grants_.add_reclaims(term, request);
  const LocalTime request_time = runtime_.get_time();
  auto response = co_await channel->call<pb::Connect>(request, kConnectCallTimeout);
  if (has_error(response, ErrorCode::kExpired)) mark_expired();
  if (!response) co_return tl::unexpected(std::move(response.error()));
  if (response->reply.is_expired()) {
    has_lost_outcomes_ = response->reply.has_lost_outcomes();
    mark_expired();
    co_return Status();
  }
  const bool is_new = client_id_ == 0;
  client_id_ = response->reply.lease().client_id();
  apply_state(*response->reply.mutable_lease(), request_time);
  if (is_new) {
    renewal_scope_.spawn(renew_periodically());
  } else if (response->reply.lease().server_map_version() != pool_.get_server_map_version()) {
    request_server_map();
  }
  co_return Status();
}

Task<> Lease::renew_periodically() {
  LocalTime request_time = runtime_.get_time();
  while (true) {
    const Duration jitter(runtime_.generate_random() % (duration_.count() / 16));
    // From the last request, because the lease also runs while its reply waits to be processed.
    const Duration delay = request_time + duration_ / 4 - jitter - runtime_.get_time();
    co_await sleep_for(runtime_, std::max(delay, 0ns), TimerPriority::kHigh);
    if (is_expired_) co_return;
    request_time = runtime_.get_time();
    auto reply = co_await link_.call<pb::Renew>(make_renewal(), kNoTimeout);
    if (has_error(reply, ErrorCode::kExpired)) mark_expired();
    if (!reply) continue;
    apply_state(*reply->mutable_lease(), request_time);
    if (reply->lease().server_map_version() != pool_.get_server_map_version()) request_server_map();
  }
}

Task<bool> Lease::confirm_validity(absl::FunctionRef<bool()> is_valid) {
  if (is_expired_ || !is_valid()) co_return false;
  if (runtime_.is_clock_trusted()) co_return true;
  const bool is_answered = co_await time_probe_.request_result();
  co_return is_answered && !is_expired_ && is_valid();
}

Task<bool> Lease::probe_time() {
  const rpc::ChannelPointer channel = link_.get_channel();
  if (!channel) co_return false;
  const auto response = co_await channel->call<pb::Probe>({}, kLeaseProbeTimeout);
  if (!response) co_return false;
  probed_time_ = std::max(probed_time_, Stamp{response->reply.term(), response->reply.time()});
  name_cache_.expire_leases(probed_time_.term, probed_time_.time);
  co_return true;
}

void Lease::apply_state(pb::Lease& state, LocalTime request_time) {
  duration_ = std::max(Duration(state.duration_ns()), kMinLeaseDuration);
  server_map_version_ = state.server_map_version();
  pool_.get_link_monitor().set_cluster_client_count(link_.get_client_count());
  if (is_expired_) return;
  origin_clock_.record_renewal(state, request_time, runtime_.get_time());
  callbacks_.on_renewed(*this, state, request_time);
}

Task<Status> Lease::wait_until_connected(Duration timeout) {
  const LocalTime deadline = runtime_.get_time() + timeout;
  CO_RETURN_IF_ERROR(co_await link_.wait_until_established(timeout));
  const uint64_t known_version = pool_.get_server_map_version();  // 0 before the first fetch.
  if (known_version != 0 && known_version == server_map_version_) co_return Status();
  co_return co_await fetch_server_map(deadline - runtime_.get_time());
}

Task<Status> Lease::fetch_server_map(Duration timeout) {
  CO_ASSIGN_OR_RETURN(auto reply, co_await link_.call<pb::GetServers>({}, timeout));
  pool_.set_server_map(reply);
  co_return Status();
}

void Lease::request_server_map() {
  if (server_map_scope_.get_task_count() == 0 && pool_.claim_server_map_fetch()) {
    server_map_scope_.spawn(refresh_server_map());
  }
}

Task<> Lease::refresh_server_map() {
  // After a failure, the next renewal or unreachable data server requests it again.
  std::ignore = co_await fetch_server_map(kServerMapTimeout);
}

Task<Status> Lease::disconnect() {
  if (std::exchange(is_expired_, true)) co_return Status();
  callbacks_.on_expired(*this);
  auto reply = co_await call<pb::Disconnect>(make_reporting_request<pb::Disconnect>());
  if (reply || reply.error().code == ErrorCode::kExpired) co_return Status();
  co_return tl::unexpected(std::move(reply.error()));
}

void Lease::mark_expired() {
  if (std::exchange(is_expired_, true)) return;
  spdlog::warn("the lease of client {} has expired, or the client was evicted", client_id_);
  origin_clock_.record_lease_end(client_id_, runtime_.get_time());
  callbacks_.on_expired(*this);
}

}  // namespace leasefs::client
