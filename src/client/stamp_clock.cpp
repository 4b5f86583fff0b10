#include "client/stamp_clock.h"

namespace leasefs::client {
namespace {

// A probe is requested once drift has added this much to the waits, so that the probe rate grows
// only with the square root of the write rate.
constexpr Duration kDriftCostPerProbe = 1ms;
constexpr Duration kMinProbeInterval = 20ms;

}  // namespace

std::optional<ClusterTime> StampClock::get_latest_time(uint64_t term) const {
  if (term < std::max(term_, link_.get_term())) return std::nullopt;
  const auto interval = link_.get_clock().get_interval(term, runtime_.get_time());
  if (!interval) return std::nullopt;
  return interval->latest;
}

bool StampClock::is_before(uint64_t term, ClusterTime expiry) const {
  return get_latest_time(term).value_or(expiry) < expiry;
}

std::optional<ClusterTime> StampClock::take_stamps(uint64_t term, ClusterTime expiry,
                                                   size_t count) {
  const ClusterTime first = std::max(get_latest_time(term).value_or(expiry), last_stamp_ + 1);
  if (first >= expiry || count > static_cast<uint64_t>(expiry - first)) return std::nullopt;
  last_stamp_ = first + static_cast<ClusterTime>(count) - 1;
  return first;
}

Duration StampClock::get_ordering_delay(Stamp stamp) {
  const LocalTime now = runtime_.get_time();
  // The stamp's own term decides: other clients may not have heard of a later one.
  const auto interval = link_.get_clock().get_interval(stamp.term, now);
  if (!interval || interval->earliest > stamp.time) return 0s;
  account_for_drift(now);
  const Duration distance(stamp.time - interval->earliest + 1);
  return distance + 2 * get_max_drift(distance);
}

Task<> StampClock::wait_until_passed(Stamp stamp) {
  for (Duration delay = get_ordering_delay(stamp); delay > 0s; delay = get_ordering_delay(stamp)) {
    co_await sleep_for(runtime_, delay);
  }
}

void StampClock::account_for_drift(LocalTime now) {
  drift_cost_ += 2 * get_max_drift(now - probe_request_time_);
  if (drift_cost_ < kDriftCostPerProbe) return;
  link_.request_probe(kMinProbeInterval);
  probe_request_time_ = now;
  drift_cost_ = 0s;
}

}  // namespace leasefs::client
