// Reclamation under writes, on full disks and through power losses.
#include "data/disk/segment_pool.h"
#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

class BusyCompactionTest : public ServerFixture {
 protected:
  void limit_disk(uint64_t capacity_bytes) {
    hosts_[0].disk.get_options().capacity_bytes = capacity_bytes;
    hosts_[0].disk.get_options().bytes_per_second = 100 * kMiB;
    simulator_.run_for(2s);  // Until the server has read the free space.
  }

  // Overwrites parts of the first 4 MiB, without a pause that would count as idle.
  void overwrite_bytes(int count, Duration interval) {
    for (int index = 0; index < count; ++index) {
      commit_bytes(simulator_.get_random().draw_integer(0, 3 * kMiB), kMiB);
      simulator_.run_for(interval);
    }
  }
};

TEST_F(BusyCompactionTest, ContinuousOverwritesDoNotFillSmallDisk) {
  limit_disk(48 * kMiB);
  overwrite_bytes(200, 30ms);
  EXPECT_TRUE(has_bytes(read_content(0), content_));
  trim_records();
  cut_power(1);
  cut_power(0);
  get_value(start_server(0));
  EXPECT_TRUE(has_bytes(read_content(0), content_));
}

// Each batch shares a segment with garbage, and is committed at another instant of its relocation.
TEST_F(BusyCompactionTest, BatchThatIsCommittedDuringCompactionIsKept) {
  hosts_[0].options.compaction_delay = 100ms;
  cut_power(0);
  get_value(start_server(0));
  for (uint64_t transaction = 1; transaction <= 100; ++transaction) {
    const std::string bytes = generate_bytes(100, transaction);
    const uint64_t offset = 2 * kMiB + transaction * bytes.size();
    for (const size_t host : {0, 1})
      get_value(write_batch(host, {{1, transaction, 0}, offset, bytes, 1}));
    for (int count = 0; count < 2; ++count) commit_bytes(0, 2 * kMiB);
    const uint64_t used_bytes = hosts_[0].disk.get_used_bytes();
    ASSERT_TRUE(
        simulator_.run_until([&] { return hosts_[0].disk.get_used_bytes() != used_bytes; }, 5s));
    simulator_.run_for(transaction * 40us);
    add_record({pb::RECORD_COMMIT, 1, 1, transaction});
    content_.resize(offset);
    content_ += bytes;
  }
  simulator_.run_for(10s);
  EXPECT_LT(hosts_[0].disk.get_used_bytes(), 4 * kMiB);
  trim_records();
  EXPECT_EQ(inspect_replica(0).index_digest(), inspect_replica(1).index_digest());
  cut_power(1);
  cut_power(0);
  get_value(start_server(0));
  EXPECT_TRUE(has_bytes(read_content(0), content_));
}

// No second copy of the live bytes fits on the disk.
TEST_F(BusyCompactionTest, RandomOverwritesContinueOnDiskThatIsMostlyLive) {
  constexpr uint64_t kCapacity = 11 * kMiB;
  constexpr uint64_t kWriteSize = 32 * kKiB;
  hosts_[0].options.compaction_min_garbage_bytes = 64 * kKiB;
  cut_power(0);
  get_value(start_server(0));
  limit_disk(kCapacity);
  while (content_.size() < kCapacity * 7 / 10) commit_bytes(content_.size(), kWriteSize);
  for (uint64_t byte_count = 0; byte_count < 2 * kCapacity; byte_count += kWriteSize) {
    commit_bytes(simulator_.get_random().draw_integer(0, content_.size() - kWriteSize), kWriteSize);
    metadata_.is_short_of_space = kCapacity - hosts_[0].disk.get_used_bytes() < kMiB;
    ASSERT_TRUE(simulator_.run_until(
        [&] { return kCapacity - hosts_[0].disk.get_used_bytes() >= kMiB; }, 5s));
    simulator_.run_for(20ms);
  }
  EXPECT_TRUE(has_bytes(read_content(0), content_));
}

TEST_F(BusyCompactionTest, AbortedBatchesAreFreedOnDiskWithoutFreeBlock) {
  limit_disk(32 * kMiB);
  commit_bytes(0, 4 * kMiB);
  trim_records();
  for (uint32_t sequence = 0; sequence < 20; ++sequence) {
    get_value(write_batch(0, {{1, 1, sequence}, 0, generate_bytes(kMiB, sequence), 1}));
  }
  hosts_[0].disk.get_options().capacity_bytes = hosts_[0].disk.get_used_bytes();
  add_record({pb::RECORD_ABORT, 0, 1, 0});
  EXPECT_TRUE(
      simulator_.run_until([&] { return hosts_[0].disk.get_used_bytes() < 6 * kMiB; }, 10s));
  EXPECT_TRUE(wait_until_complete(0));
  EXPECT_TRUE(has_bytes(read_content(0), content_));
}

TEST_F(BusyCompactionTest, ShortageFreesGarbageOfReplicaThatWasSealedBeforeRestart) {
  limit_disk(64 * kMiB);
  for (uint64_t offset = 0; offset < 16 * kMiB; offset += 512 * kKiB)
    commit_bytes(offset, 512 * kKiB);
  // An eighth of each segment is too little for an idle replica.
  for (uint64_t offset = 0; offset < 16 * kMiB; offset += 512 * kKiB)
    commit_bytes(offset, 64 * kKiB);
  simulator_.run_for(20s);
  trim_records();
  simulator_.run_task(hosts_[0].server->shut_down());
  hosts_[0].server.reset();
  hosts_[0].node.crash();
  get_value(start_server(0));
  simulator_.run_for(20s);
  const uint64_t used_bytes = hosts_[0].disk.get_used_bytes();
  ASSERT_GT(used_bytes, 18 * kMiB);
  metadata_.is_short_of_space = true;
  simulator_.run_for(5s);
  EXPECT_LT(hosts_[0].disk.get_used_bytes(), used_bytes - 512 * kKiB);
  EXPECT_FALSE(get_state(0).heartbeat.space().is_reclaiming());
  EXPECT_TRUE(has_bytes(read_bytes(0, 0, 8 * kMiB), content_.substr(0, 8 * kMiB)));
}

// The replica has no mirror, so no repair can hide a loss.
TEST_F(BusyCompactionTest, PowerLossAtAnyInstantKeepsEveryByte) {
  constexpr uint64_t kFileSize = 600 * kKiB;
  simulation::Random& random = simulator_.get_random();
  place_replica(1, std::nullopt);
  hosts_[0].options.compaction_delay = 10ms;
  hosts_[0].options.compaction_min_garbage_bytes = 1;
  hosts_[0].options.capacity_bytes = 64 * kKiB * SegmentPool::kMinSegmentsPerDisk;
  commit_bytes(0, kFileSize);
  ClusterTime stamp = 1;  // commit_bytes() counts its calls.
  for (uint64_t round = 1; round <= 400; ++round) {
    // It stays uncommitted through the power loss, and outranks all earlier bytes.
    const std::string bytes = generate_bytes(random.draw_integer(1, 20000), round);
    const uint64_t offset = random.draw_integer(0, kFileSize - bytes.size());
    for (uint64_t count = random.draw_integer(0, 4); count > 0; --count, ++stamp) {
      commit_bytes(random.draw_integer(0, kFileSize - 100000), random.draw_integer(1, 100000));
    }
    if (random.draw_boolean(0.1)) {
      const uint64_t size = random.draw_integer(0, kFileSize);
      add_record({pb::RECORD_TRUNCATE, 0, size, 0});
      std::fill(content_.begin() + size, content_.end(), 0);
    }
    get_value(write_batch(0, {{1000 + round, 1, 0}, offset, bytes, stamp}));
    if (random.draw_boolean(0.1)) trim_records();
    simulator_.run_for(random.draw_duration({5ms, 30ms}));
    cut_power(0);
    get_value(start_server(0));
    add_record({pb::RECORD_COMMIT, 1, 1000 + round, 1});
    content_.replace(offset, bytes.size(), bytes);
    ASSERT_TRUE(has_bytes(read_content(0), content_)) << "round " << round;
  }
  simulator_.run_for(1s);
  EXPECT_LT(hosts_[0].disk.get_used_bytes(), 2 * kFileSize);
}

TEST_F(BusyCompactionTest, MissingSegmentIsRepairedWithoutRead) {
  limit_disk(64 * kMiB);
  for (uint64_t offset = 0; offset < 4 * kMiB; offset += 32 * kKiB) commit_bytes(offset, 32 * kKiB);
  simulator_.run_for(10s);
  trim_records();
  auto files = hosts_[0].disk.take_snapshot();
  files.erase(std::ranges::find_if(files, [](const auto& entry) {
    return entry.first.ends_with(".seg") && entry.second.get_size() > 256 * kKiB;
  }));
  cut_power(0);
  hosts_[0].disk.restore_snapshot(files);
  get_value(start_server(0));
  simulator_.run_for(5s);
  cut_power(1);
  EXPECT_TRUE(has_bytes(read_content(0), content_));
}

TEST_F(BusyCompactionTest, GarbageOnLargeDiskIsFreedEachMinute) {
  overwrite_bytes(70, 1s);
  // The size of the log. Spare segments and preallocated blocks depend on the random latencies.
  EXPECT_LT(get_state(0).heartbeat.used_bytes(), 16 * kMiB);
  // An idle server releases both, so a segment that was never removed would exceed this limit.
  simulator_.run_for(30s);
  EXPECT_LT(hosts_[0].disk.get_used_bytes(), 16 * kMiB);
  EXPECT_TRUE(has_bytes(read_content(0), content_));
}

}  // namespace
}  // namespace leasefs::data
