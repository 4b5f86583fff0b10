// The reuse and the removal of segment files.
#include "data/disk/directory.h"
#include "unit/data/store_fixture.h"

namespace leasefs::data {
namespace {

class PoolFixture : public StoreFixture {
 public:
  using StoreFixture::StoreFixture;

  void append_mebibytes(int count) {
    for (int index = 0; index < count; ++index) commit_append(kMiB);
  }
  // The store keeps the segments from being released.
  void remove_log() {
    store->close();
    simulator.run_task(store->get_log().wait_until_stopped());
    get_value(simulator.run_task(storage->get_segment_pool().remove_log(
        kKey, store->get_log().get_segments(), store->get_log().get_stored_bytes())));
  }
  void replace_log() {
    remove_log();
    store.emplace(*storage, RecoveredReplica{.log = LogFile::make_empty(node, kKey)});
    content.clear();
  }
  size_t count_spares() {
    return std::ranges::count_if(disk.take_snapshot(), [](const auto& entry) {
      return entry.first.starts_with(SegmentPool::kSparePrefix);
    });
  }
};

class SegmentPoolTest : public testing::Test, public PoolFixture {};

TEST(SegmentIdTest, ParsesOnlyItsOwnFileNames) {
  const SegmentId id{{kKey, UINT64_MAX}, 8192};
  EXPECT_EQ(SegmentId::parse_file_name(id.get_file_name()), id);
  for (const char* name : {"", "7-3.log", "7-3-1-0.seg", "7-3-1-100.seg", "7-3-1-08192.seg",
                           "7-4096-1-8192.seg", "7-3-1-8192.seg.tmp", "7-3-8192.seg", "7-3-1-"}) {
    EXPECT_EQ(SegmentId::parse_file_name(name), std::nullopt) << name;
  }
}

TEST_F(SegmentPoolTest, SmallReplicaIsOneFileWithoutPreallocation) {
  append_mebibytes(3);
  EXPECT_EQ(disk.take_snapshot().size(), 1);
  EXPECT_EQ(disk.get_used_bytes(), get_log_size());
}

TEST_F(SegmentPoolTest, NewLogOverwritesSegmentsOfRemovedOne) {
  append_mebibytes(30);
  const uint64_t used_bytes = disk.get_used_bytes();
  replace_log();
  simulator.run_for(1s);
  EXPECT_EQ(count_spares(), 4);
  append_mebibytes(30);
  // Only the first segment is a new file.
  EXPECT_LE(disk.get_used_bytes(), used_bytes + 5 * kMiB);
  restart_after_power_loss();
  EXPECT_EQ(store->get_corrupt_region_count(), 0);
  EXPECT_TRUE(has_bytes(read_content(), content));
}

TEST_F(SegmentPoolTest, SparesExpireWithoutNewSegments) {
  append_mebibytes(36);
  replace_log();
  simulator.run_for(4s);
  EXPECT_TRUE(storage->get_segment_pool().is_releasing());
  simulator.run_for(3s);
  EXPECT_FALSE(storage->get_segment_pool().is_releasing());
  EXPECT_EQ(disk.get_used_bytes(), 0);
}

TEST_F(SegmentPoolTest, DiskWithLittleFreeSpaceKeepsNoSpares) {
  disk.get_options().capacity_bytes = 10 * kGiB;
  simulator.run_task(storage->refresh_space());
  append_mebibytes(36);
  replace_log();
  simulator.run_for(100ms);
  EXPECT_EQ(disk.get_used_bytes(), 0);
}

TEST_F(SegmentPoolTest, SparesExpireAfterOneMinuteDespiteNewSegments) {
  append_mebibytes(36);
  replace_log();
  for (uint64_t second = 1; second <= 65; ++second) {
    simulator.run_for(1s);
    if (second == 55) EXPECT_GT(count_spares(), 0);
    const auto segment = std::make_shared<LogSegment>(SegmentId{{kKey, 1}, second * kBlockSize});
    segment->size_limit = kBlockSize;  // Too small for a spare.
    get_value(simulator.run_task(storage->get_segment_pool().create_segment(segment)));
  }
  EXPECT_EQ(count_spares(), 0);
}

TEST_F(SegmentPoolTest, SparesExpireOnceLittleSpaceIsFree) {
  append_mebibytes(36);
  replace_log();
  simulator.run_for(100ms);
  ASSERT_GT(count_spares(), 0);
  disk.get_options().capacity_bytes = 10 * kGiB;
  simulator.run_task(storage->refresh_space());
  simulator.run_for(1500ms);
  EXPECT_EQ(disk.get_used_bytes(), 0);
}

TEST_F(SegmentPoolTest, StartupRemovesSpares) {
  append_mebibytes(36);
  replace_log();
  simulator.run_for(1s);
  ASSERT_GT(count_spares(), 0);
  get_value(simulator.run_task(open_directory(*storage, "ds0")));
  EXPECT_EQ(count_spares(), 0);
}

TEST_F(SegmentPoolTest, GroupHeadersInPayloadDoNotEndRecovery) {
  std::string bytes;
  // The payload follows the log header and the descriptor's block.
  const uint64_t payload_position = kFirstGroupPosition + kBlockSize;
  while (bytes.size() < kMiB) {
    const GroupHeader header{.identity = {kKey, 1}, .position = payload_position + bytes.size()};
    bytes += concatenate_buffers(encode_group(header, {}).buffers).get_view();
  }
  get_value(simulator.run_task(start_write(1, 0, bytes)));
  get_value(simulator.run_task(start_write(2, 0, "later")));
  const Buffer block =
      disk.take_snapshot().at(kKey.get_log_name()).read_range(payload_position, kBlockSize);
  ASSERT_TRUE(decode_group_header(block.get_view(), payload_position));
  flip_bit(kFirstGroupPosition);
  restart_after_power_loss();
  EXPECT_TRUE(store->has_batch({1, 2, 0}));
}

TEST_F(SegmentPoolTest, RemovedLogStaysReadableWhileItsStoreExists) {
  append_mebibytes(16);
  get_value(simulator.run_task(store->write_manifest()));
  restart_after_power_loss();
  remove_log();
  simulator.run_for(1min);
  EXPECT_TRUE(has_bytes(read_content(), content));
  store.reset();
  simulator.run_for(10s);
  EXPECT_EQ(disk.get_used_bytes(), 0);
}

// The new log has the same key, and its groups lie at the same positions as the old ones.
TEST(SegmentPoolCrashTest, RecycledSegmentNeverRevivesOldGroups) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    PoolFixture fixture(seed);
    fixture.append_mebibytes(14);
    fixture.replace_log();
    fixture.simulator.run_for(100ms);
    fixture.append_mebibytes(4);
    std::ignore = fixture.start_write(5, 4 * kMiB, generate_bytes(kMiB, 50));
    fixture.simulator.run_for(Duration(seed * 100us));
    fixture.restart_after_power_loss();
    ASSERT_EQ(fixture.store->get_version(), 4) << "seed " << seed;
    ASSERT_FALSE(fixture.store->has_batch({1, 6, 0}));
    ASSERT_TRUE(has_bytes(fixture.read_content(), fixture.content));
  }
}

}  // namespace
}  // namespace leasefs::data
