#include "data/receive_window.h"

#include "protocol/data.pb.h"

namespace leasefs::data {
namespace {

constexpr Duration kMinTargetDelay = 2ms;
constexpr int kJitterFactor = 6;
// Keeps the target far below the timeout of heartbeats.
constexpr Duration kMaxJitter = 20ms;
// Later writers may be further away, which shrinks the window to its minimum. Only there does the
// base expire; otherwise each new one would include the queue that its predecessor allowed.
constexpr Duration kBaseRoundTripLifetime = 10s;
// A later reply was retransmitted or its writer was paused, which is not jitter.
constexpr Duration kSecondReplyTimeout = 100ms;
constexpr double kSizeFactor = 1.25;
constexpr Duration kPingTimeout = 10s;

Task<> ping_writer(rpc::ChannelPointer channel, size_t& reply_count, Condition& replied) {
  const auto response = co_await channel->call<pb::Ping>({}, kPingTimeout);
  // Clients serve no method on this channel. Their refusal measures the round trip as well.
  if (!response && response.error().code != ErrorCode::kNotSupported) co_return;
  ++reply_count;
  replied.notify_all();
}

}  // namespace

Task<> ReceiveWindow::adjust_size(std::array<rpc::ChannelPointer, 2> writers) {
  const LocalTime send_time = runtime_.get_time();
  size_t reply_count = 0;
  Condition replied(runtime_);
  TaskScope pings;
  for (const auto& writer : writers) pings.spawn(ping_writer(writer, reply_count, replied));
  if (!co_await replied.wait(kPingTimeout)) co_return;

  const LocalTime reply_time = runtime_.get_time();
  const Duration round_trip = reply_time - send_time;
  update_base_round_trip(round_trip);
  if (round_trip - base_round_trip_ <= get_target_delay()) {
    if (semaphore_.get_waiter_count() > 0) set_size(get_size() * kSizeFactor);
  } else if (send_time >= last_reduction_time_) {
    set_size(std::min(get_size(), semaphore_.get_used_count()) / kSizeFactor);
    last_reduction_time_ = reply_time;
  }

  if (reply_count == 1 && !co_await replied.wait(kSecondReplyTimeout)) co_return;
  mean_jitter_ += (std::min(runtime_.get_time() - reply_time, kMaxJitter) - mean_jitter_) / 8;
}

Duration ReceiveWindow::get_target_delay() const {
  return kMinTargetDelay + base_round_trip_ + kJitterFactor * mean_jitter_;
}

void ReceiveWindow::set_size(double size) {
  semaphore_.set_capacity(static_cast<uint64_t>(std::clamp<double>(size, kMinSize, kMaxSize)));
}

void ReceiveWindow::update_base_round_trip(Duration round_trip) {
  const LocalTime now = runtime_.get_time();
  if (round_trip <= base_round_trip_ || (now >= base_expiry_time_ && get_size() == kMinSize)) {
    base_round_trip_ = round_trip;
    base_expiry_time_ = now + kBaseRoundTripLifetime;
  }
}

}  // namespace leasefs::data
