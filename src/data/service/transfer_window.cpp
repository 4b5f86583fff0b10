#include "data/service/transfer_window.h"

#include <algorithm>

namespace leasefs::data {
namespace {

// The queue in front of the link must cover the scheduling delays of clients and of this server.
constexpr Duration kTargetQueueDelay = 30ms;
// Lower, because small READs wait in the same queue.
constexpr Duration kTargetQueueDelayWithReads = 15ms;
// Where the clients' links are saturated too, arrivals are irregular, and only a window of several
// grants keeps the link busy. A slow link gets a longer queue for them, though well below TCP's
// shortest retransmission timeout of 200 ms.
constexpr double kMinGrantsPerWindow = 8;
constexpr Duration kMaxQueueDelay = 100ms;
// If the link's buffer cannot hold the target delay, it drops packets instead of delaying them.
// That delays only the last byte of a transfer, so its delay has a target too.
constexpr Duration kTargetTransferTime = 300ms;
// TCP's slow start needs about this many round trips for a batch.
constexpr int kRoundTripsPerTransfer = 8;
// The largest change of the window while one window of bytes arrives, as a fraction of it.
constexpr double kGain = 0.25;
// While the window grows at kGain, the queue delay increases by at most 1 / this of the elapsed
// time.
constexpr int kTimePerQueueGrowth = 4;
constexpr int kSmoothingFactor = 8;
constexpr int kTransferTimesPerTimeout = 3;
constexpr Duration kMinGrantTimeout = 100ms;
constexpr Duration kMaxGrantTimeout = 3s;

// From 1 for no delay to -1 for twice the target or more, so that one late client has little
// effect.
double compute_headroom(Duration delay, Duration target) {
  return std::max(-1.0, 1 - convert_to_seconds(delay) / convert_to_seconds(target));
}

Duration select_target_delay(const TransferWindow::Sample& sample, double window_size) {
  if (sample.has_small_reads) return kTargetQueueDelayWithReads;
  return window_size < kMinGrantsPerWindow * sample.byte_count ? kMaxQueueDelay : kTargetQueueDelay;
}

}  // namespace

void TransferWindow::add_sample(const Sample& sample) {
  // A delay that remains at the smallest window is not this server's queue: the path is longer now.
  if (sample.first_byte_delay < round_trip_time_ || size_ <= kMinSize) {
    round_trip_time_ = sample.first_byte_delay;
  }
  // All transfers wait in the link's queue, which grows only gradually. So if
  // another one has just been faster, this one has waited for its client's processor or link.
  const Duration elapsed = std::chrono::abs(sample.first_byte_time - queue_delay_time_);
  queue_delay_ = std::min(sample.first_byte_delay - round_trip_time_,
                          queue_delay_ + elapsed / kTimePerQueueGrowth);
  queue_delay_time_ = sample.first_byte_time;
  mean_queue_delay_ += (queue_delay_ - mean_queue_delay_) / kSmoothingFactor;
  mean_transfer_time_ += (sample.last_byte_delay - mean_transfer_time_) / kSmoothingFactor;

  const double headroom =
      std::min(compute_headroom(queue_delay_, select_target_delay(sample, size_)),
               compute_headroom(sample.last_byte_delay,
                                kTargetTransferTime + kRoundTripsPerTransfer * round_trip_time_));
  if (headroom > 0 && !sample.is_window_limited) return;
  size_ = std::clamp<double>(size_ + kGain * headroom * sample.byte_count, kMinSize, kMaxSize);
}

Duration TransferWindow::get_grant_timeout() const {
  return std::clamp(kTransferTimesPerTimeout * mean_transfer_time_, kMinGrantTimeout,
                    kMaxGrantTimeout);
}

}  // namespace leasefs::data
