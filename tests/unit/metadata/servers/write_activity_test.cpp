#include "metadata/servers/write_activity.h"

#include <gtest/gtest.h>

#include "common/units.h"

namespace leasefs::metadata {
namespace {

// A server from which thousands of ranks read a header may miss a PING, but is not cut off.
TEST(WriteActivityTest, ServerThatOnlyServesReadsIsNotIdle) {
  WriteActivity activity;
  pb::Heartbeat::Request previous;
  previous.set_is_ready(true);
  pb::Heartbeat::Request current = previous;
  current.set_read_bytes(1000);
  activity.add_heartbeat(previous, current, LocalTime(10s));
  EXPECT_EQ(activity.get_idle_duration(), 0s);
  activity.add_heartbeat(current, current, LocalTime(12s));
  EXPECT_EQ(activity.get_idle_duration(), 2s);
}

}  // namespace
}  // namespace leasefs::metadata
