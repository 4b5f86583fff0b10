#include "client/links/send_window.h"

#include <gtest/gtest.h>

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

TEST_F(SendWindowTest, LimitOfUnreservedBytesFollowsTheLatestReplyAndExpires) {
  EXPECT_TRUE(window.may_send_unreserved(kInitialUnreservedBytes));
  EXPECT_FALSE(window.may_send_unreserved(kInitialUnreservedBytes + 1));
  window.set_unreserved_limit(0);
  EXPECT_FALSE(window.may_send_unreserved(kMinBatchCost));
  window.set_unreserved_limit(kMiB);
  EXPECT_TRUE(window.may_send_unreserved(kMiB));
  simulator.run_for(2 * kUnreservedBytesLifetime);
  EXPECT_FALSE(window.may_send_unreserved(kMiB));
}

}  // namespace
}  // namespace leasefs::client
