#include "data/service/write_coalescer.h"

#include <gmock/gmock.h>

#include "common/units.h"
#include "simulation/simulator.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kSmallSize = 47'008;
constexpr uint64_t kManyChannels = 4000;

class WriteCoalescerTest : public testing::Test {
 protected:
  void receive_write(uint64_t byte_count, uint64_t channel_count, size_t part_count = 1) {
    node_.post([=, this] { scope_.spawn(pass_write(byte_count, channel_count, part_count)); });
    simulator.run_for(1us);
  }

  simulation::Simulator simulator{1};
  size_t passed_count = 0;

 private:
  Task<> pass_write(uint64_t byte_count, uint64_t channel_count, size_t part_count) {
    co_await coalescer_.hold_write(byte_count, part_count, get_bulk_delay(channel_count));
    ++passed_count;
  }

  simulation::Node& node_ = simulator.add_node("server");
  WriteCoalescer coalescer_{node_};
  TaskScope scope_;
};

TEST_F(WriteCoalescerTest, SmallWritesPassTogetherAfterTheHoldOfTheFirst) {
  receive_write(kSmallSize, kManyChannels);
  simulator.run_for(90ms);
  receive_write(kSmallSize, kManyChannels);
  EXPECT_EQ(passed_count, 0);
  simulator.run_for(20ms);
  EXPECT_EQ(passed_count, 2);
}

TEST_F(WriteCoalescerTest, LargePartsAndTheWritesOfAnOnlyClientAreNotHeld) {
  receive_write(kMiB, kManyChannels, /*part_count=*/20);
  receive_write(kMiB, kManyChannels);
  receive_write(kSmallSize, 1);
  EXPECT_EQ(passed_count, 2);
}

TEST_F(WriteCoalescerTest, WritesOfAFewClientsAreHeldBriefly) {
  receive_write(kSmallSize, 5);
  EXPECT_EQ(passed_count, 0);
  simulator.run_for(3ms);
  EXPECT_EQ(passed_count, 1);
}

TEST_F(WriteCoalescerTest, HeldBytesAreLimited) {
  constexpr size_t kWriteCount = 1000;
  for (size_t index = 0; index < kWriteCount; ++index) receive_write(kSmallSize, kManyChannels);
  EXPECT_LE((kWriteCount - passed_count) * kSmallSize, 17 * kMiB);
}

}  // namespace
}  // namespace leasefs::data
