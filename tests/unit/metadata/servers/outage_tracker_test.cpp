#include "metadata/servers/outage_tracker.h"

#include <gtest/gtest.h>

namespace leasefs::metadata {
namespace {

// A group of 10 servers, all of which are absent at first.
class OutageTrackerTest : public testing::Test {
 protected:
  OutageTrackerTest() { advance_time(0s, 10); }

  // Returns true if the outage lasts.
  bool advance_time(Duration duration, size_t absent_count) {
    now_ += duration;
    tracker_.update_counts(now_, absent_count, absent_count > 5);
    return tracker_.is_in_outage();
  }

  LocalTime now_;
  OutageTracker tracker_{{.min_return_interval = 1s, .max_return_interval = 30s, .majority = 5min}};
};

TEST_F(OutageTrackerTest, EndsWithTheLastReturn) {
  EXPECT_TRUE(advance_time(4min, 10));
  EXPECT_FALSE(tracker_.is_returning());
  EXPECT_TRUE(advance_time(1s, 1));
  EXPECT_FALSE(advance_time(10ms, 0));
  EXPECT_FALSE(advance_time(10ms, 5));
}

TEST_F(OutageTrackerTest, AwaitsTheNextServerForTwiceTheLongestInterval) {
  advance_time(1min, 9);
  advance_time(4s, 2);
  advance_time(1s, 1);
  EXPECT_TRUE(advance_time(7s, 1));
  EXPECT_FALSE(advance_time(1s, 1));
}

TEST_F(OutageTrackerTest, AwaitsTheLastServerForAsLongAsTheOthersTookToReturn) {
  advance_time(1min, 9);
  for (size_t absent_count = 8; absent_count > 0; --absent_count) advance_time(500ms, absent_count);
  EXPECT_TRUE(advance_time(3900ms, 1));
  EXPECT_FALSE(advance_time(100ms, 1));
}

TEST_F(OutageTrackerTest, FlappingServerDoesNotProlongIt) {
  advance_time(1s, 1);
  for (int cycle = 0; cycle < 3; ++cycle) {
    advance_time(200ms, 2);
    advance_time(200ms, 1);
  }
  EXPECT_FALSE(tracker_.is_in_outage());
}

TEST_F(OutageTrackerTest, AbsentMajorityIsGivenUpUntilItsFirstReturn) {
  EXPECT_FALSE(advance_time(5min, 10));
  EXPECT_FALSE(advance_time(1h, 10));
  EXPECT_TRUE(advance_time(1s, 9));
  EXPECT_TRUE(advance_time(1min, 9));
}

TEST_F(OutageTrackerTest, SecondOutageDuringTheReturnStartsAnew) {
  advance_time(1s, 2);
  advance_time(100ms, 10);
  advance_time(1min, 4);
  EXPECT_TRUE(advance_time(900ms, 3));
  EXPECT_TRUE(advance_time(900ms, 3));
}

}  // namespace
}  // namespace leasefs::metadata
