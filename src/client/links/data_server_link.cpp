#include "client/links/data_server_link.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "protocol/ticket_renewal.pb.h"

namespace leasefs::client {
namespace {

// A call that takes this long is repeated, on a new channel if its own was silent meanwhile.
constexpr Duration kCallTimeout = 30s;
// For a WRITE with a renewed ticket, as long as its payload advances.
constexpr Duration kMaxTransferDuration = 1h;
// A missed probe only redirects READs to another replica, so its timeout can be short.
constexpr Duration kProbeTimeout = 200ms;
constexpr Duration kExemptionInterval = 1min;
// A read channel that has missed a PING, and is silent for this long, may be in TCP's
// retransmission backoff.
constexpr Duration kReadChannelPingTimeout = 3s;
// All clients wait for a busy server, whose link their keepalives would share. The LinkMonitor
// usually finds a reboot sooner.
constexpr Duration kWriteKeepaliveInterval = 10s;
constexpr Duration kUnreachableAfter = 2s;
// A long queue in the network can also keep a few connections in a row silent.
constexpr Duration kStuckTimeout = 10s;
// Failures that are further apart than this are unrelated.
constexpr Duration kFailureMemory = 5s;

}  // namespace

bool is_transport_error(const Error& error) {
  return error.code == ErrorCode::kDisconnected || error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kUnauthenticated;
}

DataServerLink::DataServerLink(Runtime& runtime, rpc::Network& network, ServerId server_id,
                               UnreservedAllowance& pool_allowance, WriteThrottle& throttle,
                               LinkMonitor& monitor, uint32_t queue_offset)
    : runtime_(runtime),
      network_(network),
      throttle_(throttle),
      monitor_(monitor),
      queue_offset_(queue_offset),
      name_(fmt::format("#{}", server_id)),
      writes_(runtime, throttle, pool_allowance,
              {std::bind_front(&DataServerLink::send_reserve_request, this),
               std::bind_front(&DataServerLink::send_write_request, this)}) {}

void DataServerLink::set_address(const pb::ServerAddress& address) {
  name_ = address.name();
  is_up_ = address.is_up();
  domain_index_ = address.domain_index();
  if (address_ == address.address()) return;
  address_ = address.address();
  is_misdirected_ = false;
  first_failure_time_.reset();
  close_channels();
}

bool DataServerLink::is_failing() const {
  return first_failure_time_ && runtime_.get_time() - last_failure_time_ < kFailureMemory;
}

bool DataServerLink::is_unreachable() const {
  return is_failing() && last_failure_time_ - *first_failure_time_ >= kUnreachableAfter;
}

size_t DataServerLink::get_pending_read_count() const {
  return read_channel_ ? read_channel_->get_pending_call_count() : 0;
}

void DataServerLink::probe_read_channel(Duration silence_duration) {
  const LocalTime now = runtime_.get_time();
  if (!read_channel_ || has_pending_probe() ||
      now - read_channel_->get_last_receive_time() < silence_duration) {
    return;
  }
  probe_time_ = now;
  std::ignore = read_channel_->call<pb::Ping>({}, kProbeTimeout);
}

bool DataServerLink::has_pending_probe() const {
  return probe_time_ && read_channel_->is_open() &&
         read_channel_->get_last_receive_time() < *probe_time_;
}

bool DataServerLink::has_missed_probe() const {
  return has_pending_probe() && runtime_.get_time() - *probe_time_ >= kProbeTimeout;
}

template <typename M>
Task<Result<rpc::Response<M>>> DataServerLink::call(rpc::ChannelPointer& channel,
                                                    const typename M::Request& request,
                                                    Duration timeout, BufferList payload,
                                                    std::vector<uint32_t> part_sizes) {
  if (address_.empty()) co_return make_error(ErrorCode::kDisconnected, "the address is unknown");
  if (!channel || !channel->is_open()) {
    earlier_congestion_time_ = get_congestion_time();
    channel = rpc::Channel::create(runtime_, network_.connect(address_), nullptr);
    if (&channel == &write_channel_) channel->set_keepalive_interval(kWriteKeepaliveInterval);
  }
  const rpc::ChannelPointer used_channel = channel;
  auto response =
      co_await used_channel->call<M>(request, timeout, std::move(payload), std::move(part_sizes));
  if (response || !is_transport_error(response.error())) {
    // Any server answers a request without a server_name.
    if constexpr (requires { request.server_name(); }) is_misdirected_ = false;
    if (!is_misdirected_) first_failure_time_.reset();
  } else if (response.error().code != ErrorCode::kTimeout) {
    record_failure();
    // It is still open if it leads to another server. A new one resolves the host name again.
    is_misdirected_ |= used_channel->is_open();
    used_channel->close();
  } else if (runtime_.get_time() - used_channel->get_last_receive_time() >= kCallTimeout) {
    used_channel->close();
  }
  co_return response;
}

Task<Status> DataServerLink::send_reserve_request(pb::Reserve::Request request) {
  request.set_queue_offset(queue_offset_);
  start_write_call();
  CO_RETURN_IF_ERROR(co_await call<pb::Reserve>(write_channel_, request, kNoTimeout));
  co_return Status();
}

Task<Result<pb::Write::Reply>> DataServerLink::send_write_request(OutgoingWrite write) {
  write.request.set_server_name(name_);
  start_write_call();
  ticket_lifetime_ = write.ticket_lifetime;
  const LocalTime start_time = runtime_.get_time();
  const double concurrency = throttle_.get_concurrency();
  const bool is_renewed = needs_ticket_renewal();
  if (is_renewed) renewed_write_start_time_ = start_time;
  const absl::Cleanup on_exit = [&] {
    if (is_renewed) renewed_write_start_time_.reset();
  };
  auto result = co_await call<pb::Write>(write_channel_, write.request,
                                         is_renewed ? kMaxTransferDuration : kCallTimeout,
                                         std::move(write.payload), std::move(write.part_sizes));
  const bool is_acknowledged = result && result->reply.failures_size() < write.request.parts_size();
  const bool was_congested = get_congestion_time() > start_time &&
                             (is_acknowledged || !is_exempt_from_throttle(start_time));
  throttle_.record_transfer({.concurrency = concurrency,
                             .duration = runtime_.get_time() - start_time,
                             .ticket_lifetime = write.ticket_lifetime,
                             .was_congested = was_congested,
                             .is_acknowledged = is_acknowledged});
  CO_ASSIGN_OR_RETURN(auto response, std::move(result));
  for (const pb::Write::Failure& failure : response.reply.failures()) {
    if (std::cmp_less(failure.part_index(), write.request.parts_size())) continue;
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the reply to a WRITE of {} parts has part_index {}",
                         write.request.parts_size(), failure.part_index());
  }
  if (is_acknowledged) {
    ++acknowledged_write_count_;
    acknowledgement_time_ = runtime_.get_time();
  }
  co_return std::move(response.reply);
}

Task<Status> DataServerLink::renew_ticket(std::string old_ticket, std::string new_ticket,
                                          Duration timeout) {
  pb::RenewTicket::Request request;
  request.set_old_ticket(std::move(old_ticket));
  request.set_new_ticket(std::move(new_ticket));
  CO_RETURN_IF_ERROR(co_await call<pb::RenewTicket>(read_channel_, request, timeout));
  co_return Status();
}

Task<Result<pb::Confirm::Reply>> DataServerLink::confirm(pb::Confirm::Request& request) {
  request.set_server_name(name_);
  start_write_call();
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await call<pb::Confirm>(write_channel_, request, kCallTimeout));
  co_return std::move(response.reply);
}

Task<Result<rpc::Response<pb::Read>>> DataServerLink::read(pb::Read::Request& request) {
  request.set_server_name(name_);
  const Promise<Result<rpc::Response<pb::Read>>> promise(runtime_);
  scope_.spawn(run_read(request, promise));
  co_return co_await promise.get_future();
}

// A new connection costs two more round trips, each through the queue of a busy link.
rpc::ChannelPointer& DataServerLink::select_channel(const pb::Read::Request& request) {
  const uint64_t byte_count =
      std::accumulate(request.lengths().begin(), request.lengths().end(), uint64_t{0});
  if (byte_count > kMaxUnscheduledReplyBytes || (read_channel_ && read_channel_->is_open()) ||
      !write_channel_ || !write_channel_->is_open() || has_pending_writes()) {
    return read_channel_;
  }
  busy_since_ = runtime_.get_time();
  return write_channel_;
}

Task<> DataServerLink::run_read(const pb::Read::Request& request,
                                Promise<Result<rpc::Response<pb::Read>>> promise) {
  rpc::ChannelPointer& channel = select_channel(request);
  auto response = co_await call<pb::Read>(channel, request, kCallTimeout);
  if (response && response->reply.transfer_id() != 0) {
    pb::FinishRead::Request receipt;
    receipt.set_transfer_id(response->reply.transfer_id());
    channel->send_notification<pb::FinishRead>(receipt);
  }
  promise.set_value(std::move(response));
}

Task<Status> DataServerLink::connect() {
  if (write_channel_ && write_channel_->is_open()) co_return Status();
  CO_RETURN_IF_ERROR(co_await call<pb::Ping>(write_channel_, {}, kFailureMemory));
  co_return Status();
}

Task<Result<pb::ReadClocks::Reply>> DataServerLink::read_clocks(Duration timeout) {
  rpc::ChannelPointer& channel = select_channel({});
  CO_ASSIGN_OR_RETURN(auto response, co_await call<pb::ReadClocks>(channel, {}, timeout));
  co_return std::move(response.reply);
}

// For a failed WRITE. Files leave a server whose own link is slow, so the first failures there must
// not delay the WRITEs to the others. If a repetition fails too, the file has stayed.
bool DataServerLink::is_exempt_from_throttle(LocalTime write_start_time) {
  if (!monitor_.is_slow_at_server(*this)) return false;
  const LocalTime now = runtime_.get_time();
  if (exemption_time_ < now - kExemptionInterval) exemption_time_ = now;
  return write_start_time < exemption_time_;
}

void DataServerLink::record_failure() {
  if (!is_failing()) first_failure_time_ = runtime_.get_time();
  last_failure_time_ = runtime_.get_time();
}

void DataServerLink::replace_stuck_write_channel() {
  const LocalTime now = runtime_.get_time();
  if (first_stuck_time_ <= acknowledgement_time_) first_stuck_time_ = now;
  if (now - first_stuck_time_ >= kStuckTimeout) {
    return mark_unreachable("PING, but no WRITE on several connections");
  }
  if (write_channel_) write_channel_->close();
}

void DataServerLink::close_channels() {
  if (write_channel_) write_channel_->close();
  if (read_channel_) read_channel_->close();
}

bool DataServerLink::has_pending_writes() const {
  return write_channel_ && write_channel_->get_pending_call_count() > 0;
}

void DataServerLink::start_write_call() {
  if (!has_pending_writes()) busy_since_ = runtime_.get_time();
  monitor_.start_monitoring();
}

LocalTime DataServerLink::get_congestion_time() const {
  if (!write_channel_) return earlier_congestion_time_;
  return std::max(earlier_congestion_time_, write_channel_->get_send_progress().congestion_time);
}

void DataServerLink::abandon_expired_writes() {
  if (!has_pending_writes()) return;
  const rpc::SendProgress progress = write_channel_->get_send_progress();
  if (renewed_write_start_time_) {
    const LocalTime progress_time = std::max(*renewed_write_start_time_, progress.progress_time);
    if (runtime_.get_time() - progress_time > kCallTimeout) write_channel_->close();
  } else if (progress.queue_delay > ticket_lifetime_) {
    write_channel_->close();
  }
}

std::optional<LocalTime> DataServerLink::get_silence_start() const {
  if (!has_pending_writes()) return std::nullopt;
  return std::max({busy_since_, write_channel_->get_last_receive_time(),
                   write_channel_->get_send_progress().progress_time});
}

void DataServerLink::ping_write_channel() {
  scope_.spawn(run_write_channel_ping());
}

Task<> DataServerLink::run_write_channel_ping() {
  const auto response = co_await call<pb::Ping>(write_channel_, {}, kCallTimeout);
  if (has_error(response, ErrorCode::kDisconnected)) monitor_.handle_reset();
}

void DataServerLink::mark_unreachable(std::string_view answered_calls) {
  spdlog::warn("data server {} at {} answers {}", name_, address_, answered_calls);
  last_failure_time_ = runtime_.get_time();
  first_failure_time_ = last_failure_time_ - kUnreachableAfter;
  close_channels();
}

Task<bool> DataServerLink::ping_server() {
  const LocalTime ping_time = runtime_.get_time();
  if (has_missed_ping_ && read_channel_ && get_pending_read_count() == 0 &&
      ping_time - read_channel_->get_last_receive_time() >= kReadChannelPingTimeout) {
    read_channel_->close();
  }
  has_missed_ping_ = !co_await call<pb::Ping>(read_channel_, {}, kPingTimeout);
  if (!has_missed_ping_) co_return true;
  co_return read_channel_ && read_channel_->get_last_receive_time() > ping_time + kPingTimeout / 2;
}

}  // namespace leasefs::client
