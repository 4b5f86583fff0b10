#include "common/cluster_clock.h"

#include <algorithm>

namespace leasefs {
namespace {

constexpr size_t kMaxTermCount = 8;
constexpr int64_t kMillion = 1'000'000;
// If the mean rate may be within this, every momentary rate within it is allowed for.
constexpr int64_t kOrdinaryDriftPpm = 100;
// How far the momentary rate may be from the measured mean.
constexpr int64_t kRateVariationPpm = 50;

// Returns the drift of a clock with `rate_ppm` during `elapsed`, rounded towards zero.
int64_t compute_drift(Duration elapsed, int64_t rate_ppm) {
  return static_cast<int64_t>(__int128_t{elapsed.count()} * rate_ppm / kMillion);
}

int64_t get_width(TimeInterval interval) {
  return interval.latest - interval.earliest;
}

}  // namespace

TimeInterval ClusterClock::Bounds::extrapolate_to(LocalTime now) const {
  const Duration elapsed = now - current.time;
  int64_t lowest = std::max(min_rate_ppm - kRateVariationPpm, -kMaxDriftPpm);
  int64_t highest = std::min(max_rate_ppm + kRateVariationPpm, kMaxDriftPpm);
  if (min_rate_ppm <= kOrdinaryDriftPpm && max_rate_ppm >= -kOrdinaryDriftPpm) {
    lowest = std::min(lowest, -kOrdinaryDriftPpm);
    highest = std::max(highest, kOrdinaryDriftPpm);
  }
  const int64_t slow_drift = compute_drift(elapsed, lowest - 1);
  const int64_t fast_drift = compute_drift(elapsed, highest + 1);
  return {current.interval.earliest + elapsed.count() + std::min(slow_drift, fast_drift) - 1,
          current.interval.latest + elapsed.count() + std::max(slow_drift, fast_drift) + 1};
}

void ClusterClock::Bounds::measure_rate() {
  const int64_t elapsed = (current.time - baseline.time).count();
  if (elapsed > 0) {
    const auto compute_rate = [&](int64_t cluster_elapsed) {
      return static_cast<int64_t>(std::clamp<__int128_t>(
          __int128_t{cluster_elapsed - elapsed} * kMillion / elapsed, -kMaxDriftPpm, kMaxDriftPpm));
    };
    const int64_t lowest = compute_rate(current.interval.earliest - baseline.interval.latest) - 1;
    const int64_t highest = compute_rate(current.interval.latest - baseline.interval.earliest) + 1;
    const bool has_rate_changed = lowest > max_rate_ppm || highest < min_rate_ppm;
    min_rate_ppm = has_rate_changed ? lowest : std::max(min_rate_ppm, lowest);
    max_rate_ppm = has_rate_changed ? highest : std::min(max_rate_ppm, highest);
  }
  if (4 * get_width(current.interval) < get_width(baseline.interval)) baseline = current;
}

Duration ClusterClock::add_sample(uint64_t term, ClusterTime time, LocalTime sent,
                                  LocalTime received) {
  const Duration round_trip = received - sent;
  const TimeInterval sample{time, time + (round_trip + get_max_drift(round_trip)).count()};
  Duration error{};
  if (const auto position = terms_.find(term); position != terms_.end()) {
    Bounds& bounds = position->second;
    const TimeInterval known = bounds.extrapolate_to(received);
    const TimeInterval intersection{std::max(sample.earliest, known.earliest),
                                    std::min(sample.latest, known.latest)};
    if (intersection.earliest <= intersection.latest) {
      bounds.current = {intersection, received};
      bounds.measure_rate();
      return {};
    }
    error = Duration(sample.earliest > known.latest ? sample.earliest - known.latest
                                                    : sample.latest - known.earliest);
  }
  terms_[term] = {.current = {sample, received}, .baseline = {sample, received}};
  if (terms_.size() > kMaxTermCount) terms_.erase(terms_.begin());
  return error;
}

std::optional<TimeInterval> ClusterClock::get_interval(uint64_t term, LocalTime now) const {
  const auto position = terms_.find(term);
  if (position == terms_.end()) return std::nullopt;
  return position->second.extrapolate_to(now);
}

}  // namespace leasefs
