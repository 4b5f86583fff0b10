#include "common/cluster_clock.h"

namespace leasefs {
namespace {

constexpr size_t kMaxTermCount = 8;

}  // namespace

TimeInterval ClusterClock::Bounds::extrapolate_to(LocalTime now) const {
  const Duration elapsed = now - time;
  const Duration drift = get_max_drift(std::chrono::abs(elapsed));
  return {interval.earliest + (elapsed - drift).count(),
          interval.latest + (elapsed + drift).count()};
}

void ClusterClock::add_sample(uint64_t term, ClusterTime time, LocalTime sent, LocalTime received) {
  const Duration round_trip = received - sent;
  TimeInterval interval{time, time + (round_trip + get_max_drift(round_trip)).count()};
  if (const std::optional<TimeInterval> known = get_interval(term, received)) {
    const TimeInterval intersection{std::max(interval.earliest, known->earliest),
                                    std::min(interval.latest, known->latest)};
    // Disjoint intervals mean that a clock broke the drift bound; then only the sample is right.
    if (intersection.earliest <= intersection.latest) interval = intersection;
  }
  terms_[term] = {interval, received};
  if (terms_.size() > kMaxTermCount) terms_.erase(terms_.begin());
}

std::optional<TimeInterval> ClusterClock::get_interval(uint64_t term, LocalTime now) const {
  const auto position = terms_.find(term);
  if (position == terms_.end()) return std::nullopt;
  return position->second.extrapolate_to(now);
}

}  // namespace leasefs
