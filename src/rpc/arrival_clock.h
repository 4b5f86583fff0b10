// Converts the kernel's receive timestamps, which are wall-clock times, into LocalTime.
#pragma once

#include <atomic>
#include <cstdint>

#include "common/units.h"

namespace leasefs::rpc {

// Both clocks, read straight after a socket was read.
struct ClockReading {
  LocalTime time;
  int64_t wall_time_ns = 0;
  uint64_t step_count = 0;  // How often the wall clock has been found set.
};

// Returns a time at or after the arrival of a packet with `timestamp_ns`, which the read before
// `current` returned. If the wall clock cannot be trusted since `previous`, that is `current.time`.
LocalTime convert_arrival_time(int64_t timestamp_ns, const ClockReading& previous,
                               const ClockReading& current);

// Counts the times that the wall clock is set. Thread-safe.
class WallClockMonitor {
 public:
  WallClockMonitor();
  WallClockMonitor(const WallClockMonitor&) = delete;
  WallClockMonitor& operator=(const WallClockMonitor&) = delete;
  ~WallClockMonitor();

  uint64_t get_step_count();

 private:
  const int descriptor_;
  std::atomic<uint64_t> step_count_ = 0;
};

}  // namespace leasefs::rpc
