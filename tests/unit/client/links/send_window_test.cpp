#include "client/links/send_window.h"

#include <gtest/gtest.h>

#include "client/links/unreserved_allowance.h"
#include "simulation/simulator.h"

namespace leasefs::client {
namespace {

class SendWindowTest : public testing::Test {
 protected:
  // Keeps the window full of batches that each take `latency`, and returns its size.
  uint64_t fill_window(Duration latency, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += latency) {
      const uint64_t size = std::min(window.get_size(), kGiB);
      window.add_backlog(size);
      simulator.run_for(latency);
      window.remove_backlog(size);
    }
    return window.get_size();
  }

  simulation::Simulator simulator{1};
  SendWindow window{simulator.add_node("client")};
  uint64_t initial_size = window.get_size();
};

TEST_F(SendWindowTest, GrowsOnAPathWithLongLatencyOrSlowSyncs) {
  EXPECT_GT(fill_window(150ms, 2s), 128 * kMiB);
}

TEST_F(SendWindowTest, ReturnsToItsInitialSizeWhenNothingIsAcknowledged) {
  fill_window(10ms, 1s);
  simulator.run_for(20s);
  EXPECT_EQ(window.get_size(), initial_size);
}

TEST_F(SendWindowTest, UnreservedAllowanceFollowsTheLatestReplyAndExpires) {
  UnreservedAllowance allowance(simulator.add_node("other"), kSharedUnreservedBytes);
  EXPECT_TRUE(allowance.has_room(kSharedUnreservedBytes));
  EXPECT_FALSE(allowance.has_room(kSharedUnreservedBytes + 1));
  allowance.set_limit(0);
  EXPECT_FALSE(allowance.has_room(kMinBatchCost));
  allowance.set_limit(kMiB);
  EXPECT_TRUE(allowance.has_room(kMiB));
  simulator.run_for(2 * kUnreservedBytesLifetime);
  EXPECT_FALSE(allowance.has_room(kMiB));
}

}  // namespace
}  // namespace leasefs::client
