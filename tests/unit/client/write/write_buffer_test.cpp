#include "client/write/write_buffer.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace leasefs::client {
namespace {

class WriteBufferTest : public testing::Test {
 protected:
  using Batch = std::optional<WriteBuffer::Reservation>;

  Batch& add_partial_batch(uint64_t byte_count, uint32_t data_shard_count = 1) {
    Batch& batch = batches.emplace_back();
    batch.emplace(
        buffer,
        [this, &batch] {
          batch->mark_sealed();
          ++sealed_count;
        },
        data_shard_count);
    batch->add_bytes(byte_count);
    return batch;
  }

  Batch& add_sealed_batch(uint64_t byte_count) {
    Batch& batch = add_partial_batch(byte_count);
    batch->mark_sealed();
    return batch;
  }

  static constexpr uint64_t kCapacity = 128 * kMiB;

  simulation::Simulator simulator{1};
  simulation::Node& node = simulator.add_node("client");
  SendWindow window{node};
  WriteBuffer buffer{node, kCapacity, window};
  std::list<Batch> batches;
  int sealed_count = 0;
};

TEST_F(WriteBufferTest, AgedBatchesStayPartialWhileSendWindowIsFull) {
  Batch& unacknowledged_batch = add_sealed_batch(window.get_size());
  for (int index = 0; index < 10; ++index) add_partial_batch(window.get_size() / 4);
  simulator.run_for(5s);
  EXPECT_EQ(sealed_count, 0);

  unacknowledged_batch.reset();
  simulator.run_for(100ms);
  EXPECT_EQ(sealed_count, 4);  // Half of the window, which the acknowledgement has doubled.
}

TEST_F(WriteBufferTest, AgedBatchesStayPartialWhileAnotherSessionFillsSendWindow) {
  WriteBuffer other_buffer{node, kCapacity, window};
  Batch other_batch(std::in_place, other_buffer, [] {});
  other_batch->add_bytes(window.get_size());
  other_batch->mark_sealed();
  add_partial_batch(kKiB);
  simulator.run_for(5s);
  EXPECT_EQ(sealed_count, 0);

  other_batch.reset();
  simulator.run_for(100ms);
  EXPECT_EQ(sealed_count, 1);
}

TEST_F(WriteBufferTest, ManyTinyBatchesAreNotSealedByAgeOrAChangeOfFile) {
  const auto seal_first = std::make_shared<Callback>([&] { ++sealed_count; });
  buffer.select_file(1, seal_first);
  for (int index = 0; index < 100; ++index) add_partial_batch(16);
  buffer.select_file(2, nullptr);
  simulator.run_for(5s);
  EXPECT_EQ(sealed_count, 0);

  add_partial_batch(512 * kKiB);
  simulator.run_for(1s);
  EXPECT_EQ(sealed_count, 101);
}

TEST_F(WriteBufferTest, BatchesWithTinyFragmentsAreNotSealedByAgeUpToATotalSize) {
  for (int index = 0; index < 500; ++index) add_partial_batch(64 * kKiB, 8);
  simulator.run_for(5s);
  EXPECT_EQ(sealed_count, 0);

  for (int index = 0; index < 12; ++index) add_partial_batch(64 * kKiB, 8);
  simulator.run_for(1s);
  EXPECT_GT(sealed_count, 0);
}

TEST_F(WriteBufferTest, BatchesWithLargerFragmentsAreSealedByAge) {
  for (int index = 0; index < 20; ++index) add_partial_batch(256 * kKiB, 8);
  simulator.run_for(1s);
  EXPECT_GT(sealed_count, 0);
}

TEST_F(WriteBufferTest, SendWindowLimitsTheCountOfAgedTinyBatches) {
  for (int index = 0; index < 10'000; ++index) add_partial_batch(16);
  buffer.seal_older_batches(0s);
  EXPECT_EQ(sealed_count, window.get_size() / 2 / kMinBatchCost);
}

TEST_F(WriteBufferTest, ExcessBatchesAreSealedWhileSendWindowIsFull) {
  add_sealed_batch(window.get_size());
  for (uint64_t size = 0; size <= kCapacity / 2; size += 512 * kKiB) add_partial_batch(512 * kKiB);
  buffer.seal_excess_batches();
  EXPECT_EQ(sealed_count, 1);
}

TEST_F(WriteBufferTest, OnlyTheFirstChangeOfFileSealsItsBatches) {
  const auto seal_first = std::make_shared<Callback>([&] { ++sealed_count; });
  buffer.select_file(1, seal_first);
  buffer.select_file(1, seal_first);
  EXPECT_EQ(sealed_count, 0);
  for (int round = 0; round < 2; ++round) {
    buffer.select_file(2, std::make_shared<Callback>([] { FAIL() << "the writer is destroyed"; }));
    EXPECT_EQ(sealed_count, 1);
    buffer.select_file(1, seal_first);
  }
}

TEST_F(WriteBufferTest, BacklogOfOtherSessionsStopsOnlyAWriterWithSealedBatches) {
  window.add_backlog(window.get_size());
  add_partial_batch(kMiB);
  EXPECT_TRUE(buffer.has_room());
  Batch& batch = add_sealed_batch(kKiB);
  EXPECT_FALSE(buffer.has_room());
  batch.reset();
  EXPECT_TRUE(buffer.has_room());
}

TEST_F(WriteBufferTest, BatchesThatAwaitOnlyTheirLastMirrorFillFurtherWindows) {
  for (int index = 0; index < 4; ++index) {
    EXPECT_TRUE(buffer.has_room());
    Batch& batch = add_sealed_batch(window.get_size());
    EXPECT_FALSE(buffer.has_room());
    batch->mark_straggling();
  }
  EXPECT_FALSE(buffer.has_room());
}

TEST_F(WriteBufferTest, WritersWaitOnceSealedBatchesFillTheWindow) {
  add_sealed_batch(window.get_size() / 2);
  add_partial_batch(4 * window.get_size());
  EXPECT_TRUE(buffer.has_room());
  add_sealed_batch(window.get_size() / 2);
  EXPECT_FALSE(buffer.has_room());
}

}  // namespace
}  // namespace leasefs::client
