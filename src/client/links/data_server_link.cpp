#include "client/links/data_server_link.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

namespace leasefs::client {
namespace {

constexpr uint64_t kInitialCredit = 4 * kMiB;
// So little is sent without a reservation, however busy the server is.
constexpr uint64_t kMinUnreservedBytes = 64 * kKiB;
constexpr Duration kUnreservedDuration = 1s;
// A call that takes this long is repeated, on a new channel if its own was silent meanwhile.
constexpr Duration kCallTimeout = 30s;
// The metadata server detects dead and hung servers itself, and sooner. These limits only catch a
// server that is cut off from this client, so they are long enough for a server at peak load.
constexpr Duration kSilenceBeforePing = 2s;
constexpr Duration kPingTimeout = 1500ms;
constexpr Duration kSilenceBeforeFailure = 4900ms;
// Under load many links are silent at once. Only a few are pinged early or reported as suspected.
constexpr Duration kSilenceBeforeEarlyPing = 500ms;
constexpr size_t kMaxOutlierCount = 2;
// A missed probe only redirects READs to another replica, so its timeout can be short.
constexpr Duration kProbeTimeout = 200ms;
// A later timeout shows that this process was not running, so a reply may be unread.
constexpr Duration kMaxTimerLateness = 250ms;
constexpr Duration kUnreachableAfter = 2s;
// Failures that are further apart than this are unrelated.
constexpr Duration kFailureMemory = 5s;

}  // namespace

bool is_transport_error(const Error& error) {
  return error.code == ErrorCode::kDisconnected || error.code == ErrorCode::kTimeout ||
         error.code == ErrorCode::kUnauthenticated;
}

DataServerLink::DataServerLink(Runtime& runtime, rpc::Network& network, ServerId server_id,
                               SuspectedServers& suspected_servers)
    : runtime_(runtime),
      network_(network),
      server_id_(server_id),
      suspected_servers_(suspected_servers),
      name_(fmt::format("#{}", server_id)),
      server_credit_(kInitialCredit),
      credit_(runtime, kInitialCredit) {}

Task<Semaphore::Permit> DataServerLink::acquire_credit(uint64_t byte_count, uint64_t max_credit) {
  limit_credit(max_credit);
  return credit_.acquire(byte_count);
}

void DataServerLink::limit_credit(uint64_t max_credit) {
  credit_.set_capacity(std::min(server_credit_, max_credit));
}

void DataServerLink::set_address(const pb::ServerAddress& address) {
  name_ = address.name();
  is_up_ = address.is_up();
  if (address_ == address.address()) return;
  address_ = address.address();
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
                                                    Duration timeout, BufferList payload) {
  if (address_.empty()) co_return make_error(ErrorCode::kDisconnected, "the address is unknown");
  if (!channel || !channel->is_open()) {
    channel = rpc::Channel::create(runtime_, network_.connect(address_), nullptr);
  }
  const rpc::ChannelPointer used_channel = channel;
  auto response = co_await used_channel->call<M>(request, timeout, std::move(payload));
  if (response || !is_transport_error(response.error())) {
    first_failure_time_.reset();
  } else if (response.error().code != ErrorCode::kTimeout) {
    record_failure();
  } else if (runtime_.get_time() - used_channel->get_last_receive_time() >= kCallTimeout) {
    used_channel->close();
  }
  co_return response;
}

Task<Result<uint64_t>> DataServerLink::reserve_write(uint64_t byte_count) {
  const uint64_t allowance = runtime_.get_time() < unreserved_until_ ? unreserved_bytes_ : 0;
  if (credit_.get_used_count() <= std::max(allowance, kMinUnreservedBytes)) co_return 0;
  pb::Reserve::Request request;
  request.set_reservation_id(runtime_.generate_random() | 1);
  request.set_byte_count(byte_count);
  bool is_granted = false;
  const absl::Cleanup release_unless_granted = [&] {
    if (is_granted || !write_channel_) return;
    request.set_byte_count(0);
    std::ignore = write_channel_->call<pb::Reserve>(request, kCallTimeout);
  };
  start_monitor();
  const auto response = co_await call<pb::Reserve>(write_channel_, request, kCallTimeout);
  if (!response && is_transport_error(response.error())) co_return tl::unexpected(response.error());
  is_granted = true;
  co_return request.reservation_id();
}

Task<Result<pb::Write::Reply>> DataServerLink::write(const pb::Write::Request& request,
                                                     BufferList payload) {
  start_monitor();
  CO_ASSIGN_OR_RETURN(auto response, co_await call<pb::Write>(write_channel_, request, kCallTimeout,
                                                              std::move(payload)));
  server_credit_ = response.reply.credit_bytes();
  unreserved_bytes_ = response.reply.unreserved_bytes();
  unreserved_until_ = runtime_.get_time() + kUnreservedDuration;
  co_return std::move(response.reply);
}

Task<Result<pb::Confirm::Reply>> DataServerLink::confirm(const pb::Confirm::Request& request) {
  start_monitor();
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await call<pb::Confirm>(write_channel_, request, kCallTimeout));
  co_return std::move(response.reply);
}

Task<Result<rpc::Response<pb::Read>>> DataServerLink::read(const pb::Read::Request& request) {
  return call<pb::Read>(read_channel_, request, kCallTimeout);
}

Task<Status> DataServerLink::connect() {
  if (write_channel_ && write_channel_->is_open()) co_return Status();
  CO_RETURN_IF_ERROR(co_await call<pb::Ping>(write_channel_, {}, kFailureMemory));
  co_return Status();
}

void DataServerLink::record_failure() {
  if (!is_failing()) first_failure_time_ = runtime_.get_time();
  last_failure_time_ = runtime_.get_time();
}

void DataServerLink::close_channels() {
  if (write_channel_) write_channel_->close();
  if (read_channel_) read_channel_->close();
}

bool DataServerLink::has_pending_writes() const {
  return write_channel_ && write_channel_->get_pending_call_count() > 0;
}

void DataServerLink::start_monitor() {
  if (!has_pending_writes()) busy_since_ = runtime_.get_time();
  if (monitor_scope_.get_task_count() == 0) monitor_scope_.spawn(monitor_write_channel());
}

LocalTime DataServerLink::get_silence_start() const {
  return std::max(busy_since_, write_channel_->get_last_receive_time());
}

Task<> DataServerLink::monitor_write_channel() {
  Duration delay = kSilenceBeforeEarlyPing;
  while (true) {
    co_await sleep_for(runtime_, delay);
    if (!has_pending_writes()) co_return;
    const LocalTime silent_since = get_silence_start();
    delay = silent_since + kSilenceBeforeEarlyPing - runtime_.get_time();
    if (delay > 0s) continue;
    co_await investigate_silence(silent_since);
    delay = 0s;
  }
}

Task<> DataServerLink::investigate_silence(LocalTime silent_since) {
  const bool is_outlier = ++suspected_servers_.silent_link_count <= kMaxOutlierCount;
  const absl::Cleanup on_exit = [this] {
    --suspected_servers_.silent_link_count;
    suspected_servers_.server_ids.erase(server_id_);
  };
  const auto is_silent = [&] {
    return has_pending_writes() && get_silence_start() == silent_since;
  };
  LocalTime ping_time = silent_since + (is_outlier ? kSilenceBeforeEarlyPing : kSilenceBeforePing);
  LocalTime alive_time = silent_since;
  while (true) {
    // In steps, so that a link whose silence has ended soon stops counting as silent.
    while (is_silent() && runtime_.get_time() < ping_time) {
      co_await sleep_for(runtime_,
                         std::min(ping_time - runtime_.get_time(), kSilenceBeforeEarlyPing));
    }
    if (!is_silent()) co_return;
    ping_time = runtime_.get_time() + kPingTimeout;
    // A server that has rebooted answers on a new channel, and resets this one only if it is used.
    std::ignore = write_channel_->call<pb::Ping>({}, kPingTimeout);
    const bool is_alive = co_await ping_server();
    const LocalTime now = runtime_.get_time();
    if (!is_silent()) co_return;
    if (is_alive) {
      alive_time = now;
      ping_time = now + kSilenceBeforePing;
      suspected_servers_.server_ids.erase(server_id_);
    } else if (now - alive_time >= kSilenceBeforeFailure &&
               suspected_servers_.server_ids.contains(server_id_)) {
      spdlog::warn("data server {} at {} answers neither WRITE nor PING", name_, address_);
      first_failure_time_ = silent_since;
      last_failure_time_ = now;
      co_return close_channels();
    } else if (now < ping_time + kMaxTimerLateness) {
      suspected_servers_.server_ids.insert(server_id_);
      if (suspected_servers_.silent_link_count > kMaxOutlierCount) continue;
      suspected_servers_.reported_file_ids.clear();
      suspected_servers_.raised.notify_all();
    }
  }
}

Task<bool> DataServerLink::ping_server() {
  const LocalTime ping_time = runtime_.get_time();
  if (co_await call<pb::Ping>(read_channel_, {}, kPingTimeout)) co_return true;
  co_return read_channel_ && read_channel_->get_last_receive_time() > ping_time + kPingTimeout / 2;
}

}  // namespace leasefs::client
