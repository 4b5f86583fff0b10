#include "metadata/servers/write_activity.h"

#include <algorithm>
#include <cmath>

namespace leasefs::metadata {
namespace {

constexpr Duration kTimeConstant = 1s;
// A server that was idle reaches this after 1.4 s of uninterrupted backlog.
constexpr double kSaturatedUtilization = 0.75;
constexpr Duration kSaturatedLatency = 100ms;
constexpr double kMinUtilizationRatio = 2;
constexpr double kMinServiceRateRatio = 4;
// Another server's load is comparable if its rate is this share of this server's rate and backlog.
constexpr double kComparableRateShare = 0.5;
constexpr double kComparableBacklogShare = 0.125;
// Below the delay that the receive window aims for, so that a saturated link always exceeds it.
constexpr Duration kCongestedQueueDelay = 5ms;
// The lowest delay that the receive window aims for.
constexpr Duration kLinkLimitedQueueDelay = 15ms;
constexpr Duration kSaturatedLinkDuration = 2s;
constexpr Duration kLinkLimitMemory = 10s;
constexpr Duration kPeakTimeConstant = 5min;

// Returns the weight in a moving average of a sample that covers `seconds`.
double get_weight(double seconds) {
  return -std::expm1(-seconds / convert_to_seconds(kTimeConstant));
}

}  // namespace

void WriteActivity::add_heartbeat(const pb::Heartbeat::Request& previous,
                                  const pb::Heartbeat::Request& current, LocalTime now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  const Duration latency(current.write_latency_ns());
  backlog_bytes_ = current.backlog_bytes();
  has_high_latency_ = backlog_bytes_ > 0 && (latency == 0ns || latency >= kSaturatedLatency);
  if (backlog_bytes_ > 0 || current.written_bytes() != previous.written_bytes() ||
      current.read_bytes() != previous.read_bytes()) {
    last_active_time_ = now;
  }
  queue_delay_ = std::clamp<Duration>(Duration(current.flow().queue_delay_ns()), 0s, 24h);
  if (current.flow().waiting_bytes() == 0 || !previous.is_ready() ||
      queue_delay_ < kCongestedQueueDelay) {
    uncongested_time_ = now;
  } else {
    congested_time_ = link_limited_time_ = now;
  }
  if (queue_delay_ >= kLinkLimitedQueueDelay &&
      current.written_bytes() != previous.written_bytes()) {
    link_limited_time_ = now;
  }
  // The counters start from 0 in each process, and the first heartbeat of a term has no base.
  if (!previous.is_ready() || !current.is_ready() ||
      current.written_bytes() < previous.written_bytes() ||
      current.copied_bytes() < previous.copied_bytes() ||
      current.read_bytes() < previous.read_bytes() ||
      current.write_busy_ns() < previous.write_busy_ns() || elapsed <= 0ns) {
    return;
  }
  const double seconds = convert_to_seconds(elapsed);
  const uint64_t byte_count = current.written_bytes() - previous.written_bytes();
  const double busy_seconds =
      convert_to_seconds(Duration(current.write_busy_ns() - previous.write_busy_ns()));
  bytes_per_second_ = std::lerp(bytes_per_second_, byte_count / seconds, get_weight(seconds));
  const uint64_t stored_bytes = byte_count + current.copied_bytes() - previous.copied_bytes();
  const uint64_t link_bytes = stored_bytes + current.read_bytes() - previous.read_bytes();
  link_bytes_per_second_ =
      std::lerp(link_bytes_per_second_, link_bytes / seconds, get_weight(seconds));
  peak_link_bytes_per_second_ = std::max(
      link_bytes_per_second_,
      peak_link_bytes_per_second_ * std::exp(-seconds / convert_to_seconds(kPeakTimeConstant)));
  utilization_ = std::lerp(utilization_, busy_seconds / seconds, get_weight(seconds));
  min_service_rate_.add_interval(seconds, busy_seconds, byte_count, backlog_bytes_);
  max_service_rate_.add_interval(seconds, busy_seconds, stored_bytes,
                                 backlog_bytes_ + current.copy_backlog_bytes());
}

void WriteActivity::ServiceRate::add_interval(double seconds, double busy_seconds,
                                              uint64_t finished_bytes, uint64_t backlog_bytes) {
  backlog_bytes_ = backlog_bytes;
  // Group commit finishes writes in bursts, so only a heartbeat with progress gives a sample.
  pending_busy_seconds_ += busy_seconds;
  if (finished_bytes == 0 || pending_busy_seconds_ == 0) return;
  const double sample_seconds = std::exchange(pending_busy_seconds_, 0);
  const double retained_share = 1 - get_weight(std::max(sample_seconds, seconds));
  served_bytes_ = served_bytes_ * retained_share + finished_bytes;
  service_seconds_ = service_seconds_ * retained_share + sample_seconds;
}

double WriteActivity::ServiceRate::get_bytes_per_second() const {
  const double rate = service_seconds_ > 0 ? served_bytes_ / service_seconds_ : INFINITY;
  if (pending_busy_seconds_ == 0 || backlog_bytes_ == 0) return rate;
  return std::min(rate, static_cast<double>(backlog_bytes_) / pending_busy_seconds_);
}

bool WriteActivity::is_saturated() const {
  return has_high_latency_ && utilization_ >= kSaturatedUtilization;
}

double WriteActivity::get_attainable_rate() const {
  const double service_rate = min_service_rate_.get_bytes_per_second();
  if (update_time_ >= link_limited_time_ + kLinkLimitMemory) return service_rate;
  return std::min(service_rate, peak_link_bytes_per_second_);
}

bool WriteActivity::is_far_slower_than(std::span<const WriteActivity* const> others) const {
  const double min_rate = std::max(kComparableRateShare * bytes_per_second_,
                                   kComparableBacklogShare * static_cast<double>(backlog_bytes_));
  size_t comparable_count = 0;
  size_t faster_count = 0;
  for (const WriteActivity* other : others) {
    if (other->bytes_per_second_ < min_rate) continue;
    ++comparable_count;
    if (kMinUtilizationRatio * other->utilization_ <= utilization_ &&
        other->get_attainable_rate() >=
            kMinServiceRateRatio * max_service_rate_.get_bytes_per_second()) {
      ++faster_count;
    }
  }
  return 2 * faster_count > comparable_count;
}

bool WriteActivity::is_link_saturated() const {
  return update_time_ - uncongested_time_ >= kSaturatedLinkDuration;
}

bool WriteActivity::is_link_far_slower_than(std::span<const WriteActivity* const> others) const {
  size_t faster_count = 0;
  for (const WriteActivity* other : others) {
    if (update_time_ < other->congested_time_ + kSaturatedLinkDuration / 2) return false;
    if (other->bytes_per_second_ >= kComparableRateShare * bytes_per_second_ &&
        kMinServiceRateRatio * other->queue_delay_ <= queue_delay_ &&
        other->peak_link_bytes_per_second_ >= kMinServiceRateRatio * link_bytes_per_second_) {
      ++faster_count;
    }
  }
  return 2 * faster_count > others.size();
}

}  // namespace leasefs::metadata
