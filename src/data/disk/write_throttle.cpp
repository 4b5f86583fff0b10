#include "data/disk/write_throttle.h"

#include "common/units.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kMaxThrottlingReadBytes = 256 * kKiB;
// The limit is what the disk writes in this time, and at least kMinLimitBytes.
constexpr Duration kMaxQueueTime = 5ms;
// A lower limit shortens reads further, but 6 MiB adds about 10% to the stall of a checkpoint.
constexpr uint64_t kMinLimitBytes = 8 * kMiB;
constexpr Duration kLimitDuration = 5s;
// After a read on a disk without writes, so that a restart does not slow the next checkpoint.
constexpr Duration kIdleLimitDuration = 250ms;

}  // namespace

void WriteThrottle::record_read(uint64_t byte_count, double write_bytes_per_second) {
  if (byte_count > kMaxThrottlingReadBytes) return;
  const Duration duration = budget_.get_used_count() > 0 ? kLimitDuration : kIdleLimitDuration;
  const LocalTime expiry_time = runtime_.get_time() + duration;
  if (expiry_time <= expiry_time_) return;
  expiry_time_ = expiry_time;
  expiry_timer_ = Timer(runtime_, duration, [this] { budget_.set_capacity(kUnlimitedBytes); });
  budget_.set_capacity(std::max<uint64_t>(
      kMinLimitBytes, write_bytes_per_second * convert_to_seconds(kMaxQueueTime)));
}

}  // namespace leasefs::data
