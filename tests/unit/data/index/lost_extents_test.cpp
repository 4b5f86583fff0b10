#include "data/index/lost_extents.h"

#include <gtest/gtest.h>

#include <random>

#include "data/replica/state_codec.h"
#include "data/service/rewrite_service.h"

namespace leasefs::data {
namespace {

void insert_written_range(ExtentIndex& index, ByteRange range, ClusterTime stamp,
                          LayoutId layout_id = 1) {
  index.insert_lost({.offset = range.offset,
                     .length = static_cast<uint32_t>(range.end - range.offset),
                     .stamp = stamp,
                     .layout_id = layout_id});
}

// Commits one batch with `writes`.
void commit_lost_writes(ReplicaState& state, uint64_t loss_id, std::vector<LostWrite> writes) {
  const BatchId id{state.get_version() + 1, 1, 0};
  const pb::Batch message = encode_loss_batch(id, encode_lost_writes(loss_id, writes));
  const BatchPointer batch = StoredBatch::decode(message, {}, kLossBatchPayload.size()).value();
  EXPECT_EQ(batch->encode().SerializeAsString(), message.SerializeAsString());
  state.add_batch(batch);
  std::vector<IndexChange> changes;
  EXPECT_TRUE(state.apply_record({.kind = pb::RECORD_COMMIT,
                                  .batch_count = 1,
                                  .first_operand = id.layout_id,
                                  .second_operand = id.transaction},
                                 changes));
}

std::vector<LostWrite> list_lost_writes(const RecordSummary& summary) {
  return decode_lost_writes(summary.lost_extents->encode()).value();
}

TEST(LostExtentsTest, AByteIsLostIfItIsAHoleOrALostWriteOutranksIt) {
  constexpr uint64_t kSize = 600;
  std::mt19937_64 random(1);
  for (int round = 0; round < 200; ++round) {
    ExtentIndex index;
    LostExtents lost(1);
    LostWrite unrecorded;
    std::vector<ClusterTime> stored_stamps(kSize);
    std::vector<ClusterTime> lost_stamps(kSize);
    for (int number = 0; number < 120; ++number) {
      const uint64_t offset = random() % kSize;
      const LostWrite write{{offset, std::min(kSize, offset + 1 + random() % 30)},
                            static_cast<ClusterTime>(1 + random() % 1000)};
      const bool is_lost = number % 3 == 0;
      if (number == 0) {
        unrecorded = write;
      } else if (is_lost) {
        lost.add_writes({&write, 1});
      } else {
        insert_written_range(index, write.range, write.stamp);
      }
      for (uint64_t byte = write.range.offset; byte < write.range.end; ++byte) {
        ClusterTime& stamp = (is_lost ? lost_stamps : stored_stamps)[byte];
        stamp = std::max(stamp, write.stamp);
      }
    }
    uint64_t expected_offset = kMaxFileSize;
    for (uint64_t offset = kSize; offset-- > 0;) {
      if (stored_stamps[offset] == 0 || lost_stamps[offset] > stored_stamps[offset]) {
        expected_offset = offset;
      }
      ASSERT_EQ(find_first_lost_byte(index, {offset, kSize}, unrecorded, &lost), expected_offset);
    }
  }
}

TEST(LostExtentsTest, ExtentsBeyondTheLimitBecomeTheirHull) {
  std::vector<LostWrite> writes;
  writes.reserve(LostExtents::kMaxExtentCount);
  for (uint64_t index = 0; index < LostExtents::kMaxExtentCount; ++index) {
    writes.push_back({{10 + 2 * index, 11 + 2 * index}, 5});
  }
  LostExtents lost(1);
  lost.add_writes(writes);
  EXPECT_EQ(lost.find_first_later_byte({11, 12}, 0), kMaxFileSize);
  lost.add_writes(std::array{LostWrite{{2, 3}, 7}});
  EXPECT_EQ(decode_lost_writes(lost.encode()).value(),
            (std::vector{LostWrite{{2, writes.back().range.end}, 7}}));
}

TEST(LostExtentsTest, AReplicaKeepsTheWritesOfItsLatestLoss) {
  ReplicaState state;
  commit_lost_writes(state, 5, {{{0, 10}, 1}});
  const RecordSummary earlier_summary = state.get_summary();
  commit_lost_writes(state, 5, {{{20, 30}, 2}});
  commit_lost_writes(state, 4, {{{40, 50}, 3}});
  EXPECT_EQ(list_lost_writes(earlier_summary), (std::vector<LostWrite>{{{0, 10}, 1}}));
  EXPECT_EQ(list_lost_writes(decode_summary(encode_summary(state.get_summary())).value()),
            (std::vector<LostWrite>{{{0, 10}, 1}, {{20, 30}, 2}}));
  commit_lost_writes(state, 6, {{{60, 70}, 4}});
  EXPECT_EQ(list_lost_writes(state.get_summary()), (std::vector<LostWrite>{{{60, 70}, 4}}));
}

TEST(LostExtentsTest, AChangedOrMalformedBatchIsRefused) {
  pb::Batch batch = encode_loss_batch({1, 1, 0}, encode_lost_writes(1, {{LostWrite{{0, 10}, 1}}}));
  EXPECT_TRUE(has_error(decode_batch(batch, 2), ErrorCode::kInvalidArgument));
  batch.mutable_lost_writes()->set_lengths(0, kMaxFileSize + 1);
  EXPECT_TRUE(has_error(decode_batch(batch, 1), ErrorCode::kCorrupt));
  EXPECT_TRUE(has_error(decode_batch(encode_loss_batch({1, 1, 0}, batch.lost_writes()), 1),
                        ErrorCode::kInvalidArgument));
}

TEST(RewriteCheckTest, EveryByteOfTheStripeNeedsALaterLayout) {
  pb::CheckRewrite::Request request;
  request.set_stripe(1);
  request.set_stripe_unit(100);
  request.set_stripe_count(3);
  request.set_end_offset(450);
  request.set_first_layout_id(10);
  request.add_excluded_layout_ids(11);
  ExtentIndex index;
  insert_written_range(index, {100, 200}, 1, 10);
  insert_written_range(index, {400, 449}, 1, 12);
  EXPECT_FALSE(is_stripe_rewritten(index, request));
  insert_written_range(index, {449, 500}, 1, 9);
  EXPECT_FALSE(is_stripe_rewritten(index, request));
  insert_written_range(index, {449, 450}, 2, 11);
  EXPECT_FALSE(is_stripe_rewritten(index, request));
  insert_written_range(index, {449, 450}, 3, 10);
  EXPECT_TRUE(is_stripe_rewritten(index, request));
}

}  // namespace
}  // namespace leasefs::data
