#include "client/links/write_throttle.h"

#include <algorithm>

namespace leasefs::client {
namespace {

constexpr double kMinWindow = 1.0 / 8;
// A ticket has at least three quarters of its lifetime left when its WRITE starts.
constexpr double kTargetShareOfLifetime = 0.4;
// Bounds the pauses if leases are long.
constexpr Duration kMaxTargetDuration = 4s;
// A transfer that has failed would have taken longer, by an unknown factor.
constexpr double kFailedDurationFactor = 4;

}  // namespace

Task<Semaphore::Permit> WriteThrottle::acquire_permit() {
  Semaphore::Permit permit = co_await permits_.acquire();
  while (is_pausing()) co_await pause_ended_.wait(next_start_time_ - runtime_.get_time());
  co_return permit;
}

void WriteThrottle::end_pause() {
  next_start_time_ = LocalTime::min();
  pause_ended_.notify_all();
}

double WriteThrottle::get_concurrency() const {
  return std::min<double>(window_, permits_.get_used_count());
}

void WriteThrottle::record_transfer(const Transfer& transfer) {
  if (window_ == kMaxWindow && !transfer.was_congested) return;
  if (transfer.is_acknowledged) {
    ++throttled_write_count_;
    window_ = std::min(window_ + std::min(window_, 1.0), kMaxWindow);
  }
  const double target_seconds =
      std::min(kTargetShareOfLifetime * convert_to_seconds(transfer.ticket_lifetime),
               convert_to_seconds(kMaxTargetDuration));
  if (transfer.was_congested) {
    const double seconds = convert_to_seconds(transfer.duration) *
                           (transfer.is_acknowledged ? 1 : kFailedDurationFactor);
    window_ =
        std::max(kMinWindow, std::min(window_, transfer.concurrency * target_seconds / seconds));
  }
  end_pause();
  if (window_ < 1 && transfer.was_congested) {
    // Random, so that the clients of one uplink do not pause and resume together.
    const auto mean_pause = std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(target_seconds * (1 / window_ - 1)));
    next_start_time_ =
        runtime_.get_time() + Duration(runtime_.generate_random() % (2 * mean_pause.count() + 1));
  }
  permits_.set_capacity(window_ == kMaxWindow ? UINT64_MAX
                                              : static_cast<uint64_t>(std::max(window_, 1.0)));
}

}  // namespace leasefs::client
