// Rebuild, drain, repair and compaction of the shards of an erasure-coded file.
#include "data/copy/peer.pb.h"
#include "data/disk/replica_key.h"
#include "simulation/scenarios/shard_fixture.h"

namespace leasefs::simulation {
namespace {

class ShardRebuildScenario : public ShardScenario {
 protected:
  explicit ShardRebuildScenario(size_t server_count = 6) : ShardScenario(server_count) {
    cluster.get_monitor().observe_replies<pb::FetchFragments>(
        [this](const auto& /*call*/, const auto& /*request*/, const auto& /*reply*/,
               const auto& payload) { fetched_bytes += get_total_size(payload); });
    cluster.get_monitor().observe_replies<pb::DecodeFragments>(
        [this](const auto& call, const auto& /*request*/, const auto& /*reply*/,
               const auto& payload) {
          decoded_bytes[call.callee->get_name()] += get_total_size(payload);
        });
  }

  void wait_for_rebuild() {
    simulator.run_for(2s);
    ASSERT_THAT(cluster.wait_until_healthy(120s), is_ok());
  }

  // Flips a bit in the stored byte at `offset` of the file, which was written in one batch.
  void corrupt_cell(uint64_t offset) {
    const uint64_t cell = offset / kChecksumChunkSize;
    SimulatedDisk& disk = find_shard(cell % kScheme.data_shard_count).get_disk();
    for (const auto& [name, image] : disk.take_snapshot()) {
      if (!data::ReplicaKey::parse_log_name(name)) continue;
      const size_t position =
          image.read_range(0, image.get_size()).get_view().find(content.substr(offset, 32));
      ASSERT_NE(position, std::string::npos);
      disk.flip_bit(name, position);
    }
  }

  uint64_t fetched_bytes = 0;
  std::map<std::string, uint64_t> decoded_bytes;  // By the decoder's name.
};

class SpareShardScenario : public ShardRebuildScenario {
 protected:
  SpareShardScenario() : ShardRebuildScenario(8) {}
};

TEST_F(ShardRebuildScenario, EveryShardIsRebuiltFromRebuiltOnes) {
  commit_mixed_content();
  close_writer();
  for (const std::vector<uint32_t>& indexes : {std::vector{0U, 4U}, {1U, 2U}, {3U, 5U}}) {
    replace_disks(indexes);
    wait_for_rebuild();
  }
  EXPECT_TRUE(has_content());
  expect_content_without({0, 3});
  EXPECT_EQ(run_scrub().corrupt_count(), 0);
}

TEST_F(ShardRebuildScenario, ARebuildFetchesOnlyLiveRowsFromFourShards) {
  commit_bytes(0, kMiB);
  commit_bytes(0, 768 * kKiB);
  close_writer();
  replace_disks({1});
  wait_for_rebuild();
  EXPECT_EQ(fetched_bytes, kMiB);
}

TEST_F(ShardRebuildScenario, AllSourcesDecodeAPartOfTheShard) {
  commit_bytes(0, 20 * kMiB);
  close_writer();
  for (const uint32_t shard_index : {1, 5}) {
    decoded_bytes.clear();
    fetched_bytes = 0;
    replace_disks({shard_index});
    wait_for_rebuild();
    EXPECT_EQ(fetched_bytes, 20 * kMiB);
    EXPECT_THAT(decoded_bytes,
                testing::AllOf(testing::SizeIs(5), testing::Each(testing::Pair(testing::_, kMiB))));
  }
  expect_content_without({0, 2});
}

TEST_F(ShardRebuildScenario, TheTargetDecodesIfItsSourcesCannotReachEachOther) {
  commit_bytes(0, 16 * kMiB);
  close_writer();
  const DataMachine& target = find_shard(1);
  for (const auto& source : cluster.get_data_machines()) {
    for (const auto& other : cluster.get_data_machines()) {
      if (source == other || source.get() == &target || other.get() == &target) continue;
      cluster.get_network().set_blocked(source->get_node(), other->get_node(), true);
    }
  }
  replace_disks({1});
  simulator.run_for(2s);
  ASSERT_THAT(cluster.wait_until_healthy(6s), is_ok());
  EXPECT_THAT(decoded_bytes, testing::IsEmpty());
  cluster.get_network().heal_partitions();
  expect_content_without({0, 2});
}

TEST_F(ShardRebuildScenario, DecodersDoNotWaitForASourceThatIsDown) {
  commit_bytes(0, 16 * kMiB);
  close_writer();
  DataMachine& source = find_shard(2);
  replace_disks({1});
  ASSERT_TRUE(simulator.run_until([&] { return fetched_bytes > 0; }));
  source.get_node().set_paused(true);
  const auto is_rebuilt = [](const pb::GetStatus::Reply& status) {
    return std::ranges::count(status.data_servers(), 4 * kMiB,
                              &pb::DataServerStatus::copied_bytes) == 1;
  };
  EXPECT_THAT(cluster.wait_for_status(is_rebuilt, 4s), is_ok());
  source.get_node().set_paused(false);
  wait_for_rebuild();
  expect_content_without({0, 2});
}

TEST_F(ShardRebuildScenario, RowsOfTooFewShardsAreNotFetchedUntilAnotherOneReturns) {
  commit_bytes(0, kMiB);
  close_writer();
  DataMachine& absent = find_shard(5);
  absent.crash_process();
  replace_disks({0, 1});
  simulator.run_for(100s);
  EXPECT_EQ(fetched_bytes, 0);
  absent.start_process();
  wait_for_rebuild();
  expect_content_without({2, 3});
}

TEST_F(ShardRebuildScenario, RowsThatAreLostCauseNoTraffic) {
  commit_bytes(0, kMiB);
  close_writer();
  replace_disks({0, 1, 2});
  simulator.run_for(100s);
  EXPECT_EQ(fetched_bytes, 0);
}

TEST_F(ShardRebuildScenario, AnOldDiskFetchesOnlyWhatItLacks) {
  commit_bytes(0, kMiB);
  simulator.run_for(10s);
  DataMachine& machine = find_shard(5);
  const auto snapshot = machine.get_disk().take_snapshot();
  commit_bytes(512 * kKiB, 64 * kKiB);
  close_writer();
  simulator.run_for(10s);
  machine.crash_process();
  machine.get_disk().restore_snapshot(snapshot);
  machine.start_process();
  wait_for_rebuild();
  EXPECT_EQ(fetched_bytes, 64 * kKiB);
  expect_content_without({0, 1});
}

TEST_F(ShardRebuildScenario, UncommittedBatchesThatTheClientHasFreedAreRebuilt) {
  write_bytes(0, 3 * kMiB);
  write_bytes(3 * kMiB, kMiB, true);
  simulator.run_for(1s);
  replace_disks({2, 4});
  simulator.run_for(500ms);
  ASSERT_THAT(simulator.run_task(writer->sync()), is_ok());
  close_writer();
  wait_for_rebuild();
  EXPECT_GT(fetched_bytes, 6 * kMiB);
  expect_content_without({0, 1});
}

TEST_F(ShardRebuildScenario, ACommitFailsIfThreeShardsHaveLostItsBatches) {
  commit_bytes(0, 1000);
  const std::string committed = content;
  write_bytes(0, 2 * kMiB);
  simulator.run_for(1s);
  replace_disks({1, 2, 3});
  simulator.run_for(2s);
  EXPECT_FALSE(simulator.run_task(writer->sync()));
  std::ignore = simulator.run_task(std::exchange(writer, nullptr)->close());
  content = committed;
  wait_for_rebuild();
  EXPECT_TRUE(has_content());
}

TEST_F(ShardRebuildScenario, APowerLossOnAllServersLosesNoCommit) {
  commit_mixed_content();
  for (const auto& machine : cluster.get_data_machines()) {
    machine->crash_process(CrashKind::kPowerLoss);
    machine->start_process();
  }
  commit_bytes(5, 70000);
  close_writer();
  wait_for_rebuild();
  expect_content_without({2, 3});
}

TEST_F(ShardRebuildScenario, ARebuildContinuesWithoutASourceThatDies) {
  commit_bytes(0, 16 * kMiB);
  close_writer();
  DataMachine& source = find_shard(2);
  source.get_disk().get_options().bytes_per_second = 2 * kMiB;
  replace_disks({1});
  ASSERT_TRUE(simulator.run_until([&] { return fetched_bytes > 4 * kMiB; }));
  source.crash_process();
  simulator.run_for(10s);
  DataMachine& other_source = find_shard(0);
  other_source.crash_process();
  EXPECT_TRUE(has_content());
}

TEST_F(ShardRebuildScenario, AScrubRepairsCorruptCellsOfDifferentRowsOnAllDataShards) {
  commit_bytes(0, kMiB);
  close_writer();
  simulator.run_for(10s);
  for (uint64_t shard_index = 0; shard_index < kScheme.data_shard_count; ++shard_index) {
    corrupt_cell(shard_index * (kScheme.data_shard_count + 1) * kChecksumChunkSize);
  }
  const pb::ScrubProgress result = run_scrub();
  EXPECT_EQ(result.corrupt_count(), 4);
  EXPECT_EQ(result.repaired_count(), 4);
  EXPECT_EQ(fetched_bytes, uint64_t{4} * kScheme.data_shard_count * kChecksumChunkSize);
  EXPECT_EQ(run_scrub().corrupt_count(), 0);
  expect_content_without({4, 5});
}

TEST_F(ShardRebuildScenario, AReadOfCorruptCellsOnThreeShardsHasThemRepaired) {
  commit_bytes(0, kMiB);
  close_writer();
  simulator.run_for(10s);
  for (const uint64_t cell : {0, 5, 10}) corrupt_cell(cell * kChecksumChunkSize);
  EXPECT_TRUE(has_content());
  wait_for_rebuild();
  EXPECT_EQ(run_scrub().corrupt_count(), 0);
}

TEST_F(ShardRebuildScenario, TheSpaceOfPartlyOverwrittenBatchesComesBack) {
  commit_bytes(0, 8 * kMiB);
  for (uint64_t offset = 100; offset < 8 * kMiB; offset += 512 * kKiB) {
    write_bytes(offset, 450 * kKiB);
  }
  close_writer();
  const auto count_used_bytes = [this] {
    uint64_t byte_count = 0;
    for (const auto& machine : cluster.get_data_machines()) {
      byte_count += machine->get_disk().get_used_bytes();
    }
    return byte_count;
  };
  EXPECT_GT(count_used_bytes(), 22 * kMiB);
  simulator.run_for(30s);
  // 12 MiB are live.
  EXPECT_LT(count_used_bytes(), 14 * kMiB);
  expect_content_without({1, 3});
}

TEST_F(SpareShardScenario, ADrainCopiesOneShardWithoutDecoding) {
  commit_bytes(0, 4 * kMiB);
  close_writer();
  DataMachine& machine = find_shard(4);
  pb::SetDraining::Request request;
  request.set_server_name(machine.get_name());
  request.set_is_draining(true);
  ASSERT_THAT(simulator.run_task(cluster.call_as_operator<pb::SetDraining>(request)), is_ok());
  ASSERT_TRUE(simulator.run_until([&] { return machine.get_disk().get_used_bytes() < 64 * kKiB; }));
  EXPECT_EQ(fetched_bytes, kMiB);
  for (DataMachine* shard : {&find_shard(0), &find_shard(5)}) shard->crash_process();
  EXPECT_TRUE(has_content());
}

TEST_F(SpareShardScenario, WritesGoOnWhileTwoServersAreReplaced) {
  commit_mixed_content();
  write_bytes(kMiB, 3 * kMiB);
  simulator.run_for(1s);
  const std::array machines = {&find_shard(0), &find_shard(5)};
  for (DataMachine* machine : machines) machine->crash_process(CrashKind::kPowerLoss);
  for (uint64_t offset = 0; offset < 2 * kMiB; offset += 300000) commit_bytes(offset, 100000);
  close_writer();
  simulator.run_for(60s);
  wait_for_rebuild();
  expect_content_without({1, 2});
}

}  // namespace
}  // namespace leasefs::simulation
