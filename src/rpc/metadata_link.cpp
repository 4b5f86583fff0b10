#include "rpc/metadata_link.h"

#include <spdlog/spdlog.h>

#include "protocol/link.pb.h"

namespace leasefs::rpc {
namespace {

constexpr Duration kWatchInterval = 250ms;
// A silent server is probed after the first time if calls are pending, else after the second.
constexpr Duration kBusyProbeDelay = 500ms;
constexpr Duration kMinIdleProbeDelay = 1s;
// In a large cluster an idle client sends one probe between two renewals, not two.
constexpr Duration kIdleProbeDelayPerClient = 350us;
constexpr Duration kMaxIdleProbeDelay = 1400ms;
// Drift widens the interval by less than a tenth during this many round trips.
constexpr int kRoundTripsPerOptionalProbe = 400;
// However long the round trip is, all clients together may send 2,000 optional probes per second.
constexpr Duration kOptionalProbeIntervalPerClient = 500us;
// After the first silence with a probe unanswered, the other servers are asked for a later term.
// After the second, a new connection to the same server is tried too.
constexpr Duration kSearchDelay = 500ms;
constexpr Duration kReplaceDelay = 3s;
// If thousands of clients fill the server's network, their probes and new connections keep it full.
// So the busy probe and the replacement wait this many round trips, as far as the cluster is large.
constexpr int kRoundTripsPerBusyProbe = 6;
constexpr int kRoundTripsPerReplacement = 40;
constexpr Duration kMaxReplaceDelay = 10s;
constexpr Duration kReplaceDelayPerClient = 2500us;
// The search goes on for this long after the server has answered. Otherwise each slow reply of an
// overloaded server would cost a handshake with every standby, and the overload would persist.
constexpr Duration kSearchRetention = 10s;
constexpr Duration kLocateTimeout = 4s;
constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 200ms;
constexpr Duration kMinReconnectDelay = 50ms;
constexpr Duration kMaxReconnectDelay = 1s;
// A probe that wakes the server runs on cold caches, and one straight after it is tighter. A longer
// delay on the server means that it is overloaded. See journal/write-ordering.md.
constexpr Duration kMaxWakeupDelay = 500us;
constexpr Duration kTightTransitTime = 15us;
constexpr int kMaxProbesInRow = 3;

}  // namespace

MetadataLink::MetadataLink(Runtime& runtime, Network& network, Options options)
    : runtime_(runtime),
      network_(network),
      options_(std::move(options)),
      established_(runtime),
      link_changed_(runtime),
      probe_answered_(runtime) {
  scope_.spawn(maintain_channel());
}

MetadataLink::~MetadataLink() {
  if (channel_) channel_->close();
}

Task<Status> MetadataLink::wait_until_established(Duration timeout) {
  Attempts attempts = start_attempts(timeout);
  CO_RETURN_IF_ERROR(co_await wait_for_channel(attempts));
  co_return {};
}

ChannelPointer MetadataLink::get_channel() const {
  return is_established_ && channel_->is_open() ? channel_ : nullptr;
}

void MetadataLink::request_probe(Duration max_age) {
  if (!channel_ || !channel_->is_open() || probed_channel_ == channel_) return;
  if (runtime_.get_time() - last_probe_time_ >= max_age) scope_.spawn(run_probe());
}

void MetadataLink::request_optional_probe(Duration max_age) {
  request_probe(std::max(max_age, std::min(kRoundTripsPerOptionalProbe * last_transit_time_,
                                           client_count_ * kOptionalProbeIntervalPerClient)));
}

void MetadataLink::request_sample(uint64_t probe_number) {
  if (probe_number <= started_probe_number_) return;
  required_probe_number_ = probe_number;
  request_probe(0ns);
}

Task<Status> MetadataLink::wait_for_sample(uint64_t probe_number, Duration timeout) {
  const LocalTime deadline = runtime_.get_time() + timeout;
  while (answered_probe_number_ < probe_number) {
    if (!co_await probe_answered_.wait(std::max(deadline - runtime_.get_time(), 0ns))) {
      co_return make_error(ErrorCode::kTimeout,
                           "timeout: no metadata server answers a clock probe");
    }
  }
  co_return {};
}

bool MetadataLink::are_clocks_trusted(uint64_t term) const {
  const auto probes = probes_by_term_.find(term);
  return runtime_.is_clock_trusted() && probes != probes_by_term_.end() &&
         probes->second.is_server_clock_trusted;
}

void MetadataLink::connect_to_all_servers(std::vector<ChannelPointer>& channels) {
  channels.resize(options_.addresses.size());
  for (size_t index = 0; index < channels.size(); ++index) {
    if (channels[index] && channels[index]->is_open()) continue;
    channels[index] = Channel::create(
        runtime_, network_.connect_with_priority(options_.addresses[index]), nullptr);
  }
}

void MetadataLink::reconnect() {
  if (channel_) channel_->close();
  link_changed_.notify_all();
}

MetadataLink::Attempts MetadataLink::start_attempts(Duration timeout) const {
  return {.timeout = timeout,
          .start_time = runtime_.get_time(),
          .deadline = timeout == kNoTimeout ? LocalTime::max() : runtime_.get_time() + timeout,
          .backoff = Backoff(runtime_, kMinRetryDelay, kMaxRetryDelay)};
}

Duration MetadataLink::get_remaining_time(const Attempts& attempts) const {
  if (attempts.deadline == LocalTime::max()) return kNoTimeout;
  return std::max(attempts.deadline - runtime_.get_time(), 0ns);
}

ClusterTime MetadataLink::get_send_time(Attempts& attempts, bool is_resend) {
  if (is_resend) request_probe(0s);  // The lower bound may be far behind.
  if (attempts.send_time) return *attempts.send_time;
  const auto interval = clock_.get_interval(term_, runtime_.get_time());
  return attempts.send_time.emplace(interval ? interval->earliest : 0);
}

Task<Result<ChannelPointer>> MetadataLink::wait_for_channel(Attempts& attempts) {
  while (!get_channel()) {
    size_t refusal_count = 0;
    for (const auto& [address, error] : connect_errors_) {
      if (error.code == ErrorCode::kAccessDenied)
        co_return tl::unexpected(error);  // A revoked key.
      if (error.code == ErrorCode::kUnauthenticated) ++refusal_count;
    }
    if (refusal_count >= options_.addresses.size()) {
      co_return make_error(ErrorCode::kUnauthenticated,
                           "each metadata server refused the connection{}",
                           describe_connect_errors());
    }
    if (get_remaining_time(attempts) == 0ns) {
      co_return make_error(ErrorCode::kTimeout, "timeout: no active metadata server{}",
                           describe_connect_errors());
    }
    co_await established_.wait(get_remaining_time(attempts));
  }
  co_return channel_;
}

Task<Status> MetadataLink::prepare_retry(Attempts& attempts, ChannelPointer channel, Error error) {
  if (error.code == ErrorCode::kRetryLater) {
    attempts.last_cause = error.message;
    attempts.send_time.reset();
    if (error.is_progressing) attempts.deadline = start_attempts(attempts.timeout).deadline;
    const Duration delay = attempts.backoff.get_next_delay();
    co_await sleep_for(runtime_, std::min(delay, get_remaining_time(attempts)));
  } else if (error.code == ErrorCode::kNotActive || error.code == ErrorCode::kDisconnected) {
    if (channel == channel_) reconnect();
  } else if (error.code != ErrorCode::kTimeout) {
    co_return tl::unexpected(std::move(error));
  }
  if (error.code != ErrorCode::kTimeout && get_remaining_time(attempts) > 0ns) co_return {};
  co_return make_error(ErrorCode::kTimeout, "timeout: {}",
                       attempts.last_cause.empty() ? error.message : attempts.last_cause);
}

Task<> MetadataLink::maintain_channel() {
  while (true) {
    if (channel_ && !channel_->is_open()) {
      channel_ = nullptr;
      is_established_ = false;
    }
    if (candidate_) adopt_candidate();
    if (channel_) {
      watch_channel();
    } else {
      start_search(true);
    }
    report_longest_wait();
    co_await link_changed_.wait(kWatchInterval);
  }
}

std::string MetadataLink::describe_connect_errors() const {
  std::string causes;
  for (const auto& [address, error] : connect_errors_) causes += "; " + error.message;
  return causes;
}

void MetadataLink::report_longest_wait() const {
  if (!options_.on_wait || pending_calls_.empty()) return;
  const Attempts& call = *pending_calls_.front();
  std::string cause = call.last_cause;
  if (!get_channel()) {
    cause = "no server is active" + describe_connect_errors();
  } else if (cause.empty() ||
             runtime_.get_time() - channel_->get_last_receive_time() >= kReplaceDelay) {
    cause =
        fmt::format("no reply from {}{}", channel_->get_peer().address, describe_connect_errors());
  }
  options_.on_wait(runtime_.get_time() - call.start_time,
                   fmt::format("{}: {}", call.method_name, cause));
}

void MetadataLink::adopt_candidate() {
  Candidate candidate = *std::exchange(candidate_, std::nullopt);
  search_scope_.cancel_all();
  searched_addresses_.clear();
  if (channel_) channel_->close();
  channel_ = candidate.channel;
  is_established_ = false;
  channel_->set_close_callback([this] { link_changed_.notify_all(); });
  scope_.spawn(establish_channel(std::move(candidate)));
}

void MetadataLink::watch_channel() {
  const LocalTime now = runtime_.get_time();
  const Duration silence = now - channel_->get_last_receive_time();
  // The server's requests can arrive while TCP's backoff still holds up the other direction.
  const LocalTime wait_start_time = std::max(last_probe_time_, channel_->get_last_reply_time());
  const Duration unanswered = probed_channel_ == channel_ ? now - wait_start_time : 0ns;
  if (unanswered >= kSearchDelay) {
    search_end_time_ = now + kSearchRetention;
    const Duration congested_delay =
        std::min({kRoundTripsPerReplacement * last_transit_time_,
                  client_count_ * kReplaceDelayPerClient, kMaxReplaceDelay});
    return start_search(unanswered >= std::max(kReplaceDelay, congested_delay));
  }

  if (now >= search_end_time_ || searched_addresses_.contains(channel_->get_peer().address)) {
    search_scope_.cancel_all();
    searched_addresses_.clear();
  }
  const Duration scaled_delay =
      std::min(client_count_ * kIdleProbeDelayPerClient, kMaxIdleProbeDelay);
  Duration probe_delay = std::max(kMinIdleProbeDelay, scaled_delay);
  if (channel_->get_pending_call_count() > 0) {
    // A call that has outlasted a probe is queued on the server, perhaps with thousands of others.
    const bool is_queued =
        !pending_calls_.empty() && pending_calls_.back()->start_time < last_sample_time_;
    const Duration delay = is_queued ? scaled_delay : kRoundTripsPerBusyProbe * last_transit_time_;
    probe_delay = std::max(kBusyProbeDelay, std::min(delay, scaled_delay));
  }
  if (silence >= probe_delay) request_probe(0ns);
}

void MetadataLink::start_search(bool include_current_server) {
  for (const std::string& address : options_.addresses) {
    if (!include_current_server && address == channel_->get_peer().address) continue;
    if (searched_addresses_.insert(address).second) search_scope_.spawn(locate_server(address));
  }
}

Task<> MetadataLink::locate_server(std::string address) {
  ChannelPointer channel;
  Backoff backoff(runtime_, kMinReconnectDelay, kMaxReconnectDelay);
  size_t refusal_count = 0;
  while (true) {
    if (!channel) {
      channel =
          Channel::create(runtime_, network_.connect_with_priority(address), options_.dispatcher);
    }
    auto response = co_await channel->call<pb::Locate>({}, kLocateTimeout);
    if (response && response->reply.term() >= (candidate_ ? candidate_->term : term_)) {
      candidate_ = Candidate{channel, response->reply.term()};
      link_changed_.notify_all();
      co_return;
    }
    if (!response) connect_errors_[address] = response.error();
    if (has_error(response, ErrorCode::kUnauthenticated)) {
      established_.notify_all();
      // A command fails with the first refusal. A server has no caller that could report it.
      if (++refusal_count == 2) spdlog::warn("cannot connect: {}", response.error().message);
    }
    if (has_error(response, ErrorCode::kNotActive)) {
      backoff.reset_delay();
    } else {
      channel = nullptr;
    }
    co_await sleep_for(runtime_, backoff.get_next_delay());
  }
}

Task<> MetadataLink::establish_channel(Candidate candidate) {
  Status status = co_await probe_clock(candidate.channel);
  if (candidate.channel != channel_) co_return;
  if (status) {
    term_ = candidate.term;
    if (options_.on_connect) status = co_await options_.on_connect(candidate.channel, term_);
  }
  if (status && candidate.channel == channel_) {
    is_established_ = true;
    connect_errors_.clear();
    established_.notify_all();
  } else if (!status) {
    const std::string& address = candidate.channel->get_peer().address;
    spdlog::debug("cannot use metadata server {}: {}", address, status.error().message);
    connect_errors_[address] = status.error();
    if (has_error(status, ErrorCode::kAccessDenied)) established_.notify_all();
    co_await sleep_for(runtime_, kMaxRetryDelay);
    if (candidate.channel == channel_) reconnect();
  }
}

Task<> MetadataLink::run_probe() {
  const ChannelPointer channel = probed_channel_ = channel_;
  last_probe_time_ = runtime_.get_time();
  const Status status = co_await probe_clock(channel);
  if (probed_channel_ == channel) probed_channel_ = nullptr;
  if (!status && channel == channel_) reconnect();
  if (started_probe_number_ < required_probe_number_) request_probe(0ns);
}

void MetadataLink::add_sample(uint64_t probe_number, uint64_t term, ClusterTime time,
                              LocalTime sent, LocalTime received) {
  last_sample_time_ = received;
  const Duration error = clock_.add_sample(term, time, sent, received);
  TermProbes& probes = probes_by_term_[term];
  probes.answered_probe_number = std::max(probes.answered_probe_number, probe_number);
  probes.has_fallen_behind |= error < -kClockErrorTolerance;
  std::erase_if(probes_by_term_,
                [&](const auto& entry) { return !clock_.get_interval(entry.first, received); });
  if (std::chrono::abs(error) > kClockErrorTolerance) record_clock_violation(error);
}

void MetadataLink::record_clock_violation(Duration error) {
  ++clock_violation_count_;
  last_clock_error_ = error;
  spdlog::warn(
      "the metadata server's monotonic clock has moved by {:+.6f} s against this machine's: one of "
      "them has stopped, as in a paused virtual machine, or has changed its rate",
      convert_to_seconds(error));
}

Task<Status> MetadataLink::probe_clock(ChannelPointer channel) {
  for (int probe_count = 1;; ++probe_count) {
    const uint64_t probe_number = ++started_probe_number_;
    const auto departure_time = channel->measure_next_departure();
    CO_ASSIGN_OR_RETURN(const auto response, co_await channel->call<pb::Probe>({}, kNoTimeout));
    const Duration residence(response.reply.residence_ns());
    const LocalTime received = channel->get_last_arrival_time();
    const LocalTime sent =
        std::min(*departure_time + residence - get_max_drift(residence), received);
    probes_by_term_[response.reply.term()].is_server_clock_trusted =
        response.reply.is_clock_trusted();
    add_sample(probe_number, response.reply.term(), response.reply.time(), sent, received);
    answered_probe_number_ = std::max(answered_probe_number_, probe_number);
    probe_answered_.notify_all();
    client_count_ = response.reply.client_count();
    const Duration transit = last_transit_time_ = received - sent;
    const bool was_server_asleep = 2 * residence > transit && residence < kMaxWakeupDelay;
    if (!was_server_asleep || transit < kTightTransitTime || probe_count == kMaxProbesInRow) {
      co_return {};
    }
  }
}

}  // namespace leasefs::rpc
