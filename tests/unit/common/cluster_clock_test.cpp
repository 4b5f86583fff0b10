#include "common/cluster_clock.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace leasefs {
namespace {

RC_GTEST_PROP(ClusterClockTest, IntervalContainsTheServersTime, ()) {
  const int64_t drift_ppm = *rc::gen::element<int64_t>(-kMaxDriftPpm, 0, 17, 500, kMaxDriftPpm);
  const auto get_server_time = [&](LocalTime time) {
    const int64_t local_ns = time.time_since_epoch().count();
    return 5'000'000'000 + local_ns + local_ns * drift_ppm / 1'000'000;
  };
  const auto generate_delay = [](Duration limit) {
    return Duration(*rc::gen::inRange<int64_t>(0, limit.count()));
  };
  ClusterClock clock;
  LocalTime now;
  for (int probe_index = 0; probe_index < 20; ++probe_index) {
    const LocalTime answered = now + generate_delay(5ms);
    const LocalTime received = answered + generate_delay(5ms);
    RC_ASSERT(clock.add_sample(1, get_server_time(answered), now, received) == 0ns);
    now = received + generate_delay(10s);
    const TimeInterval interval = clock.get_interval(1, now).value();
    RC_ASSERT(interval.earliest <= get_server_time(now));
    RC_ASSERT(interval.latest >= get_server_time(now));
  }
}

TEST(ClusterClockTest, KeepsTheTightestSampleOfEachTerm) {
  ClusterClock clock;
  const LocalTime start;
  clock.add_sample(1, 0, start, start + 10us);
  clock.add_sample(1, Duration(5ms).count(), start + 1ms, start + 10ms);
  const TimeInterval interval = clock.get_interval(1, start + 10ms).value();
  EXPECT_LT(Duration(interval.latest - interval.earliest), 11us + 2 * get_max_drift(10ms));
  EXPECT_FALSE(clock.get_interval(2, start + 10ms));
}

TEST(ClusterClockTest, IntervalWidensSlowlyOnceTheRateIsMeasured) {
  ClusterClock clock;
  const LocalTime start;
  for (const Duration elapsed : {0s, 2s}) {
    clock.add_sample(1, elapsed.count(), start + elapsed - 10us, start + elapsed + 10us);
  }
  const TimeInterval interval = clock.get_interval(1, start + 3s).value();
  EXPECT_LT(Duration(interval.latest - interval.earliest), 225us);
}

TEST(ClusterClockTest, ReportsASampleOutsideTheIntervalAndAdoptsIt) {
  ClusterClock clock;
  const LocalTime start;
  clock.add_sample(1, 0, start, start + 10us);
  const ClusterTime time = Duration(1300ms).count();
  EXPECT_GT(clock.add_sample(1, time, start + 1s, start + 1s + 10us), 298ms);
  EXPECT_GE(clock.get_interval(1, start + 1s + 10us).value().latest, time);
  EXPECT_LT(clock.add_sample(1, time + 1, start + 2s, start + 2s + 10us), -998ms);
}

}  // namespace
}  // namespace leasefs
