// Bounds on cluster time, derived from probe round trips to the metadata server.
#pragma once

#include <map>
#include <optional>

#include "common/units.h"

namespace leasefs {

// Nanoseconds on the clock of the metadata server that holds a term. Each term starts above every
// value that an earlier term used as a stamp or an expiry.
using ClusterTime = int64_t;

// The rates of any two nodes' monotonic clocks differ by at most this much.
inline constexpr int64_t kMaxDriftPpm = 1000;

// Returns how far two clocks can diverge during `elapsed`.
constexpr Duration get_max_drift(Duration elapsed) {
  return Duration(elapsed.count() / (1'000'000 / kMaxDriftPpm - 1) + 1);
}

struct TimeInterval {
  ClusterTime earliest = 0;
  ClusterTime latest = 0;
};

// Keeps the tightest bounds for each of the most recent terms. Between samples they widen by
// kMaxDriftPpm at first, and by less once the rate of the term's clock has been measured.
class ClusterClock {
 public:
  // Records that the clock of `term` showed `time` at an instant between `sent` and `received`.
  // Returns zero, or, if the sample contradicts the earlier ones, the least distance by which the
  // term's clock is ahead of their interval (negative: behind). Only the new sample is kept then.
  Duration add_sample(uint64_t term, ClusterTime time, LocalTime sent, LocalTime received);
  // Returns an interval that contains the time of `term` at `now`, or nullopt for an unknown term.
  [[nodiscard]] std::optional<TimeInterval> get_interval(uint64_t term, LocalTime now) const;

 private:
  struct Reading {
    TimeInterval interval;
    LocalTime time;
  };
  struct Bounds {
    Reading current;
    Reading baseline;  // An earlier one, from which the rate is measured.
    // The mean rate of the term's clock exceeds that of the local one by a value in this range.
    int64_t min_rate_ppm = -kMaxDriftPpm;
    int64_t max_rate_ppm = kMaxDriftPpm;

    [[nodiscard]] TimeInterval extrapolate_to(LocalTime now) const;
    void measure_rate();
  };

  std::map<uint64_t, Bounds> terms_;
};

}  // namespace leasefs
