#include "rpc/arrival_clock.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace leasefs::rpc {
namespace {

constexpr int64_t kWallStartNs = 1'800'000'000'000'000'000;

TEST(ArrivalClockTest, ConvertsTimestampOfSteadyWallClockExactly) {
  const ClockReading previous{LocalTime(1s), kWallStartNs};
  const ClockReading current{LocalTime(1s + 900ns), kWallStartNs + 900};
  EXPECT_EQ(convert_arrival_time(kWallStartNs + 200, previous, current), LocalTime(1s + 200ns));
}

TEST(ArrivalClockTest, IgnoresTimestampAfterCountedSteps) {
  const ClockReading previous{LocalTime(1s), kWallStartNs, 0};
  const ClockReading current{LocalTime(1s + 900ns), kWallStartNs + 900, 1};
  EXPECT_EQ(convert_arrival_time(kWallStartNs + 200, previous, current), current.time);
}

RC_GTEST_PROP(ArrivalClockTest, IsNeverEarlyWithSlewAndOneUncountedStep, ()) {
  const auto generate_number = [](int64_t min, int64_t max) {
    return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(min, max));
  };
  const int64_t rate_percent = *rc::gen::element<int64_t>(90, 100, 110);
  const int64_t step_time = generate_number(0, 3000) * 100;
  // A step against the direction of the slew is covered by the step count.
  const int64_t step_size =
      generate_number(rate_percent > 100 ? 0 : -50'000, rate_percent < 100 ? 1 : 50'000);
  const auto read_clocks = [&](int64_t time) {
    return ClockReading{LocalTime(Duration(time)), kWallStartNs + time * rate_percent / 100 +
                                                       (time >= step_time ? step_size : 0)};
  };
  const ClockReading arrival = read_clocks(generate_number(0, 3000) * 100);
  RC_ASSERT(convert_arrival_time(arrival.wall_time_ns, read_clocks(100'000),
                                 read_clocks(300'000)) >= arrival.time);
}

}  // namespace
}  // namespace leasefs::rpc
