#include "data/service/write_coalescer.h"

#include <gmock/gmock.h>

#include "common/units.h"
#include "simulation/simulator.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kSmallSize = 47'008;
constexpr Duration kLongWait = 1s;

class WriteCoalescerTest : public testing::Test {
 protected:
  void receive_write(uint64_t byte_count, Duration grant_wait, bool is_link_saturated = true) {
    node_.post([=, this] { scope_.spawn(pass_write(byte_count, grant_wait, is_link_saturated)); });
    simulator.run_for(1us);
  }

  simulation::Simulator simulator{1};
  size_t passed_count = 0;

 private:
  Task<> pass_write(uint64_t byte_count, Duration grant_wait, bool is_link_saturated) {
    co_await coalescer_.hold_write(byte_count, grant_wait, is_link_saturated);
    ++passed_count;
  }

  simulation::Node& node_ = simulator.add_node("server");
  WriteCoalescer coalescer_{node_};
  TaskScope scope_;
};

TEST_F(WriteCoalescerTest, SmallWritesPassTogetherAfterTheHoldOfTheFirst) {
  receive_write(kSmallSize, kLongWait);
  simulator.run_for(90ms);
  receive_write(kSmallSize, kLongWait);
  EXPECT_EQ(passed_count, 0);
  simulator.run_for(20ms);
  EXPECT_EQ(passed_count, 2);
}

TEST_F(WriteCoalescerTest, LargeWritesAndThoseThatOvertookTheQueueAreNotHeld) {
  receive_write(kSmallSize, kLongWait);
  receive_write(kMiB, kLongWait);
  receive_write(kSmallSize, 10ms);
  EXPECT_EQ(passed_count, 2);
}

TEST_F(WriteCoalescerTest, LastWriteOfABurstReleasesAll) {
  receive_write(kSmallSize, kLongWait);
  receive_write(kSmallSize, kLongWait, /*is_link_saturated=*/false);
  EXPECT_EQ(passed_count, 2);
}

TEST_F(WriteCoalescerTest, HeldBytesAreLimited) {
  constexpr size_t kWriteCount = 1000;
  for (size_t index = 0; index < kWriteCount; ++index) receive_write(kSmallSize, kLongWait);
  EXPECT_LE((kWriteCount - passed_count) * kSmallSize, 17 * kMiB);
}

}  // namespace
}  // namespace leasefs::data
