#include "metadata/servers/write_activity.h"

#include <algorithm>
#include <cmath>

#include "common/arithmetic.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kRateTimeConstant = 1s;
constexpr Duration kServiceTimeConstant = 2s;
constexpr Duration kCapacityTimeConstant = 10s;
constexpr Duration kPeakTimeConstant = 5min;
constexpr double kMinQueueSeconds = 0.1;
// The lowest delay that the receive window aims for.
constexpr Duration kLinkLimitedQueueDelay = 15ms;
constexpr Duration kLinkLimitMemory = 60s;

// Returns the share of a moving average that remains after `seconds`.
double compute_decay(double seconds, Duration time_constant) {
  return std::exp(-seconds / convert_to_seconds(time_constant));
}

}  // namespace

void WriteActivity::add_heartbeat(const pb::Heartbeat::Request& previous,
                                  const pb::Heartbeat::Request& current, LocalTime now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  const pb::FlowStatus& flow = current.flow();
  const bool had_queue = has_queue();
  queued_bytes_ = flow.waiting_bytes() + flow.granted_bytes() + current.backlog_bytes();
  const bool has_written = current.written_bytes() != previous.written_bytes();
  if (current.backlog_bytes() > 0 || has_written || current.read_bytes() != previous.read_bytes()) {
    last_active_time_ = now;
  }
  if (has_written && Duration(flow.queue_delay_ns()) >= kLinkLimitedQueueDelay) {
    link_limited_time_ = now;
  }
  // The counters start from 0 in each process, and the first heartbeat of a term has no base.
  if (!previous.is_ready() || !current.is_ready() ||
      flow.received_bytes() < previous.flow().received_bytes() ||
      current.copied_bytes() < previous.copied_bytes() ||
      current.write_busy_ns() < previous.write_busy_ns() ||
      flow.busy_ns() < previous.flow().busy_ns()) {
    return;
  }
  const double seconds = convert_to_seconds(std::max<Duration>(elapsed, 1us));
  // A new epoch makes the server refuse the WRITEs in flight, which is no sign of slowness.
  const uint64_t finished_bytes = subtract_saturating(
      flow.received_bytes() - previous.flow().received_bytes() + previous.backlog_bytes(),
      current.backlog_bytes());
  const double byte_count = finished_bytes + current.copied_bytes() - previous.copied_bytes();
  progress_.seconds += seconds;
  progress_.byte_count += byte_count;
  bytes_per_second_ =
      std::lerp(byte_count / seconds, bytes_per_second_, compute_decay(seconds, kRateTimeConstant));
  peak_bytes_per_second_ = std::max(
      bytes_per_second_, peak_bytes_per_second_ * compute_decay(seconds, kPeakTimeConstant));
  // The link and the disk work in parallel, so the busier one limits the server.
  const Duration busy_duration(std::max(current.write_busy_ns() - previous.write_busy_ns(),
                                        flow.busy_ns() - previous.flow().busy_ns()));
  update_capacity(seconds, convert_to_seconds(busy_duration), finished_bytes,
                  had_queue && has_queue());
}

// The bytes per busy second are the capacity of a saturated server. Otherwise they include round
// trips and syncs that a higher load would overlap, so a recent higher value is kept.
void WriteActivity::update_capacity(double seconds, double busy_seconds, uint64_t byte_count,
                                    bool is_saturated) {
  // Group commit finishes writes in bursts, so only a heartbeat with progress gives a sample.
  pending_busy_seconds_ += busy_seconds;
  if (byte_count == 0 || pending_busy_seconds_ == 0) return;
  const double sample_seconds = std::exchange(pending_busy_seconds_, 0);
  const double age_seconds = std::max(sample_seconds, seconds);
  const double decay = compute_decay(age_seconds, kServiceTimeConstant);
  served_bytes_ = served_bytes_ * decay + byte_count;
  service_seconds_ = service_seconds_ * decay + sample_seconds;
  double rate = served_bytes_ / service_seconds_;
  // The busy time omits the transfers of WRITEs without a RESERVE.
  if (update_time_ < link_limited_time_ + kLinkLimitMemory) {
    rate = std::min(rate, peak_bytes_per_second_);
    capacity_ = std::min(capacity_, peak_bytes_per_second_);
  }
  capacity_ = is_saturated
                  ? rate
                  : std::max(rate, capacity_ * compute_decay(age_seconds, kCapacityTimeConstant));
}

bool WriteActivity::has_queue() const {
  return queued_bytes_ > kMinQueueSeconds * bytes_per_second_;
}

}  // namespace leasefs::metadata
