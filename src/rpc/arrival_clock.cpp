#include "rpc/arrival_clock.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "common/result.h"

namespace leasefs::rpc {

LocalTime convert_arrival_time(int64_t timestamp_ns, const ClockReading& previous,
                               const ClockReading& current) {
  const Duration since_previous(timestamp_ns - previous.wall_time_ns);
  const Duration age(current.wall_time_ns - timestamp_ns);
  if (previous.step_count != current.step_count || since_previous < 0s || age < 0s) {
    return current.time;
  }
  // If the wall clock runs fast or slow, or has a step that is not counted yet, one of the two
  // estimates is too early and the other is not.
  return std::min(current.time, std::max(previous.time + since_previous, current.time - age));
}

WallClockMonitor::WallClockMonitor()
    : descriptor_(timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC | TFD_NONBLOCK)) {
  if (descriptor_ < 0) throw std::system_error(errno, std::system_category(), "timerfd");
  const itimerspec never{.it_value = {.tv_sec = INT64_MAX / 1'000'000'000}};
  LEASEFS_CHECK(timerfd_settime(descriptor_, TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &never,
                                nullptr) == 0);
}

WallClockMonitor::~WallClockMonitor() {
  close(descriptor_);
}

uint64_t WallClockMonitor::get_step_count() {
  uint64_t expiration_count = 0;
  if (read(descriptor_, &expiration_count, sizeof(expiration_count)) < 0 && errno == ECANCELED) {
    ++step_count_;
  }
  return step_count_;
}

}  // namespace leasefs::rpc
