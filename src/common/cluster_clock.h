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
inline constexpr int64_t kMaxDriftPpm = 100;

// Returns how far two clocks can diverge during `elapsed`.
constexpr Duration get_max_drift(Duration elapsed) {
  return Duration(elapsed.count() / (1'000'000 / kMaxDriftPpm - 1) + 1);
}

struct TimeInterval {
  ClusterTime earliest = 0;
  ClusterTime latest = 0;
};

// Keeps the tightest bounds for each of the most recent terms.
class ClusterClock {
 public:
  // Records that the clock of `term` showed `time` at an instant between `sent` and `received`.
  void add_sample(uint64_t term, ClusterTime time, LocalTime sent, LocalTime received);
  // Returns an interval that contains the time of `term` at `now`, or nullopt for an unknown term.
  [[nodiscard]] std::optional<TimeInterval> get_interval(uint64_t term, LocalTime now) const;

 private:
  struct Bounds {
    TimeInterval interval;
    LocalTime time;

    [[nodiscard]] TimeInterval extrapolate_to(LocalTime now) const;
  };

  std::map<uint64_t, Bounds> terms_;
};

}  // namespace leasefs
