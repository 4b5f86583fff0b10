// What a server reports, repairs and deletes when its stored replicas are damaged.
#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

class DamageTest : public ServerFixture {
 protected:
  // In a log whose batches have 1 MiB: a block with the descriptor, and then the payload.
  static constexpr uint64_t kFirstDescriptorPosition = kBlockSize + 80;
  static constexpr uint64_t kFirstPayloadPosition = 2 * kBlockSize;
  static constexpr Duration kSealDelay = 10s;

  // Commits enough batches for several segments and a manifest.
  void commit_many_batches() {
    for (uint64_t index = 0; index < 96; ++index) commit_bytes(index * 160 * kKiB, 160 * kKiB);
    trim_records();
    simulator_.run_for(kSealDelay);
  }
  // Returns the later segments in log order.
  std::vector<std::string> list_segments(size_t host) {
    std::vector<std::string> names;
    for (const auto& [name, image] : hosts_[host].disk.take_snapshot()) {
      if (name.ends_with(".seg")) names.push_back(name);
    }
    std::ranges::sort(names, {}, [](const auto& name) { return std::pair(name.size(), name); });
    return names;
  }
  void remove_file(size_t host, const std::string& name) {
    get_value(simulator_.run_task(hosts_[host].disk.remove_file(name)));
    get_value(simulator_.run_task(hosts_[host].disk.sync_directory()));
  }
  void shorten_file(size_t host, const std::string& name, uint64_t byte_count) {
    const OpenedFile opened = get_value(
        simulator_.run_task(hosts_[host].disk.open_file(name, Disk::OpenMode::kExisting)));
    get_value(simulator_.run_task(opened.file->truncate(opened.size - byte_count)));
    get_value(simulator_.run_task(opened.file->sync()));
  }
  // A seal is not synced.
  void sync_header(size_t host) {
    const OpenedFile opened = get_value(
        simulator_.run_task(hosts_[host].disk.open_file(kLogName, Disk::OpenMode::kExisting)));
    get_value(simulator_.run_task(opened.file->sync()));
  }
  void restart_server(size_t host) {
    cut_power(host);
    get_value(start_server(host));
  }
  pb::ScrubProgress wait_for_scrub(size_t host) {
    const pb::Heartbeat::Request& heartbeat = get_state(host).heartbeat;
    EXPECT_TRUE(simulator_.run_until(
        [&] {
          return heartbeat.scrub().scrub_id() == metadata_.scrub_id && heartbeat.scrub().is_done();
        },
        120s));
    return heartbeat.scrub();
  }
  pb::ScrubProgress run_scrub(size_t host) {
    ++metadata_.scrub_id;
    return wait_for_scrub(host);
  }
  void expect_repair_by_scrub(size_t host) {
    const pb::ScrubProgress progress = run_scrub(host);
    EXPECT_GT(progress.corrupt_count(), 0);
    EXPECT_EQ(progress.repaired_count(), progress.corrupt_count());
  }
  // Server 0 alone has the whole content, also after a power loss.
  void expect_intact_replica() {
    cut_power(1);
    restart_server(0);
    for (uint64_t offset = 0; offset < content_.size(); offset += kMiB) {
      const std::string expected = content_.substr(offset, kMiB);
      EXPECT_TRUE(has_bytes(read_bytes(0, offset, expected.size()), expected));
    }
    EXPECT_EQ(run_scrub(0).corrupt_count(), 0);
  }
  void expect_incomplete_until_mirror_returns() {
    get_value(start_server(0));
    EXPECT_EQ(get_state(0).was_incomplete_when_ready, true);
    EXPECT_FALSE(wait_until_complete(0, 60s));
    get_value(start_server(1));
    ASSERT_TRUE(wait_until_complete(0));
    expect_intact_replica();
  }
};

TEST_F(DamageTest, ReplicaWithAMissingSegmentIsIncomplete) {
  commit_many_batches();
  for (const size_t host : {0, 1}) cut_power(host);
  remove_file(0, list_segments(0).front());
  expect_incomplete_until_mirror_returns();
}

TEST_F(DamageTest, ReplicaWithAShortSegmentIsIncomplete) {
  commit_many_batches();
  sync_header(0);
  for (const size_t host : {0, 1}) cut_power(host);
  shorten_file(0, list_segments(0).front(), 10'000);
  expect_incomplete_until_mirror_returns();
}

TEST_F(DamageTest, ReplicaOfAnEarlierReleaseWithAShortSegmentIsIncomplete) {
  constexpr uint64_t kThirdHeaderPosition = 128;
  commit_many_batches();
  sync_header(0);
  for (const size_t host : {0, 1}) cut_power(host);
  hosts_[0].disk.flip_bit(kLogName, kThirdHeaderPosition);  // It then counts as absent.
  shorten_file(0, list_segments(0).front(), 10'000);
  expect_incomplete_until_mirror_returns();
}

TEST_F(DamageTest, ReplicaWithAKnownCorruptChunkIsIncompleteAcrossARestart) {
  commit_bytes(0, kMiB);
  trim_records();
  cut_power(1);
  hosts_[0].disk.flip_bit(kLogName, kFirstPayloadPosition);
  EXPECT_EQ(get_error_code(read_content(0)), ErrorCode::kCorrupt);
  simulator_.run_for(50ms);
  EXPECT_TRUE(get_state(0).report->is_incomplete());
  simulator_.run_for(kSealDelay);
  sync_header(0);
  cut_power(0);
  expect_incomplete_until_mirror_returns();
}

TEST_F(DamageTest, NewReplicaStaysIncompleteWhileASourceGivesReadErrors) {
  commit_bytes(0, kMiB);
  trim_records();
  hosts_[0].disk.flip_bit(kLogName, kFirstPayloadPosition + 5 * kBlockSize);
  hosts_[1].disk.get_options().unreadable_offset = kFirstPayloadPosition + 5 * kBlockSize;
  place_replica(2, pb::REPLICA_SYNCING);
  EXPECT_FALSE(wait_until_complete(2, 300s));
  hosts_[1].disk.get_options().unreadable_offset.reset();
  ASSERT_TRUE(wait_until_complete(2));
  EXPECT_TRUE(has_bytes(read_content(2), content_));
}

// Each server restarts once while it lacks its batch, after a scrub has written a manifest.
TEST_F(DamageTest, MirrorsWithDifferentCorruptDescriptorsRecoverTheCommit) {
  content_ = generate_bytes(2 * kMiB, 1);
  for (const uint32_t sequence : {0, 1}) {
    const uint64_t offset = sequence * kMiB;
    const TestBatch batch({1, 1, sequence}, offset, content_.substr(offset, kMiB), 1);
    for (const size_t host : {0, 1}) get_value(write_batch(host, batch));
  }
  add_record({pb::RECORD_COMMIT, 2, 1, 1});
  trim_records();
  simulator_.run_for(kSealDelay);
  commit_bytes(2 * kMiB, 100);
  trim_records();
  for (const size_t host : {0, 1}) cut_power(host);
  for (const size_t host : {0, 1}) {
    hosts_[host].disk.flip_bit(kLogName, kFirstDescriptorPosition + host * (kBlockSize + kMiB));
    get_value(start_server(host));
    EXPECT_FALSE(read_content(host));
    EXPECT_EQ(run_scrub(host).repaired_count(), 0);
    cut_power(host);
  }
  for (const size_t host : {0, 1}) get_value(start_server(host));
  for (const size_t host : {0, 1}) ASSERT_TRUE(wait_until_complete(host));
  EXPECT_TRUE(has_bytes(read_content(1), content_));
  simulator_.run_for(kSealDelay);
  expect_intact_replica();
}

TEST_F(DamageTest, CopiedReplicaWithACorruptManifestSuppliesTheChunkThatItsMirrorLacks) {
  commit_bytes(0, kMiB);
  trim_records();
  cut_power(0);
  hosts_[0].disk.wipe_files();
  get_value(start_server(0));
  ASSERT_TRUE(wait_until_complete(0));
  simulator_.run_for(kSealDelay);
  for (const size_t host : {0, 1}) cut_power(host);
  const uint64_t log_size = hosts_[0].disk.take_snapshot().at(kLogName).get_size();
  hosts_[0].disk.flip_bit(kLogName, log_size - kBlockSize + 200);
  hosts_[1].disk.flip_bit(kLogName, kFirstPayloadPosition);
  get_value(start_server(0));
  ASSERT_FALSE(read_content(0));
  simulator_.run_for(kSealDelay);
  restart_server(0);
  get_value(start_server(1));
  ASSERT_TRUE(wait_until_complete(0));
  expect_intact_replica();
}

TEST_F(DamageTest, ScrubRepairsTheDescriptorOfAReplicaThatIsBeingCopied) {
  metadata_.copy_bytes_per_second = 16 * kKiB;
  commit_bytes(0, kMiB);
  commit_bytes(kMiB, kMiB);
  trim_records();
  simulator_.run_for(kSealDelay);
  hosts_[1].node.set_paused(true);
  place_replica(2, pb::REPLICA_SYNCING);
  simulator_.run_for(1s);
  hosts_[1].node.set_paused(false);
  hosts_[0].disk.flip_bit(kLogName, kFirstDescriptorPosition);
  expect_repair_by_scrub(0);
  EXPECT_EQ(wait_for_scrub(2).corrupt_count(), 0);
  place_replica(2, std::nullopt);
  expect_intact_replica();
}

TEST_F(DamageTest, ScrubRepairsAShortSegmentDurably) {
  commit_many_batches();
  shorten_file(0, list_segments(0).front(), 10'000);
  expect_repair_by_scrub(0);
  expect_intact_replica();
}

TEST_F(DamageTest, ScrubRepairsTheRemovedLastSegmentOfALoadedReplica) {
  commit_many_batches();
  remove_file(0, list_segments(0).back());
  expect_repair_by_scrub(0);
  expect_intact_replica();
}

TEST_F(DamageTest, ScrubRepairsTheRemovedLastSegmentOfAnUnloadedReplica) {
  commit_many_batches();
  simulator_.run_for(2min);
  remove_file(0, list_segments(0).back());
  const pb::ScrubProgress progress = run_scrub(0);
  EXPECT_EQ(progress.repaired_count(), progress.corrupt_count());
  ASSERT_TRUE(wait_until_complete(0));
  expect_intact_replica();
}

TEST_F(DamageTest, ScrubRestoresARemovedLogWithoutAMirrorFromItsOpenFile) {
  place_replica(1, std::nullopt);
  commit_bytes(0, kMiB);
  trim_records();
  remove_file(0, kLogName);
  expect_repair_by_scrub(0);
  expect_intact_replica();
}

TEST_F(DamageTest, EveryScrubFailsWhileNoMirrorHasTheVersion) {
  commit_bytes(0, kMiB);
  trim_records();
  simulator_.run_for(kSealDelay);
  commit_bytes(kMiB, 100);
  trim_records();
  for (const size_t host : {0, 1}) {
    cut_power(host);
    hosts_[host].disk.flip_bit(kLogName, kFirstDescriptorPosition);
  }
  for (const size_t host : {0, 1}) get_value(start_server(host));
  for (int attempt = 0; attempt < 3; ++attempt) {
    const pb::ScrubProgress progress = run_scrub(0);
    EXPECT_GT(progress.corrupt_count(), progress.repaired_count()) << "attempt " << attempt;
    simulator_.run_for(kSealDelay);
  }
}

TEST_F(DamageTest, ResultOfAScrubSurvivesARestart) {
  commit_bytes(0, kMiB);
  trim_records();
  simulator_.run_for(kSealDelay);
  commit_bytes(kMiB, 100);
  for (const size_t host : {0, 1}) hosts_[host].disk.flip_bit(kLogName, kFirstPayloadPosition);
  ASSERT_EQ(run_scrub(0).corrupt_count(), 1);
  restart_server(0);
  const pb::ScrubProgress progress = wait_for_scrub(0);
  EXPECT_EQ(progress.corrupt_count(), 1);
  EXPECT_EQ(progress.repaired_count(), 0);
}

TEST_F(DamageTest, ScrubIsRepeatedIfADiskFailsDuringIt) {
  commit_many_batches();
  hosts_[0].disk.flip_bit(list_segments(0).back(), 100 * kKiB);
  metadata_.scrub_bytes_per_second = 512 * kKiB;
  ++metadata_.scrub_id;
  simulator_.run_for(2s);
  hosts_[0].disk.get_options().error_probability = 1;
  simulator_.run_for(5s);
  EXPECT_EQ(get_state(0).heartbeat.disks(0).state(), pb::DISK_FAILED);
  EXPECT_FALSE(get_state(0).heartbeat.scrub().is_done());
  hosts_[0].disk.get_options().error_probability = 0;
  const pb::ScrubProgress progress = wait_for_scrub(0);
  EXPECT_EQ(progress.repaired_count(), progress.corrupt_count());
  expect_intact_replica();
}

TEST_F(DamageTest, ServerIsNotReadyWhileItsOnlyDiskFails) {
  commit_bytes(0, kMiB);
  trim_records();
  simulator_.run_for(kSealDelay);
  hosts_[0].disk.get_options().error_probability = 1;
  simulator_.run_for(5s);
  EXPECT_FALSE(get_state(0).heartbeat.is_ready());
  hosts_[0].disk.get_options().error_probability = 0;
  simulator_.run_for(5s);
  EXPECT_TRUE(get_state(0).heartbeat.is_ready());
  expect_intact_replica();
}

TEST_F(DamageTest, ServerReportsAStallIfItsOnlyDiskHangsWhileIdle) {
  simulator_.run_for(kSealDelay);
  hosts_[0].disk.set_hanging(true);
  simulator_.run_for(40s);
  EXPECT_GE(Duration(get_state(0).heartbeat.disk_stall_ns()), 30s);
}

// The parameter tells whether a manifest precedes the restart, and hides the fetched bytes.
class InterruptedRebuildTest : public DamageTest, public testing::WithParamInterface<bool> {};

TEST_P(InterruptedRebuildTest, RebuildFitsItsDisk) {
  for (uint64_t index = 0; index < 4; ++index) commit_bytes(index * 4 * kMiB, 4 * kMiB);
  trim_records();
  cut_power(0);
  hosts_[0].disk.wipe_files();
  hosts_[0].disk.get_options().capacity_bytes = 22 * kMiB;
  hosts_[1].disk.get_options().bytes_per_second = 4 * kMiB;
  get_value(start_server(0));
  ASSERT_TRUE(
      simulator_.run_until([&] { return hosts_[0].disk.get_used_bytes() > 12 * kMiB; }, 10s));
  cut_power(1);
  if (GetParam()) {
    // Enough entries make a manifest due.
    for (uint32_t sequence = 0; sequence < 64; ++sequence) {
      get_value(write_batch(0, {{1, 1, sequence}, 0, "abc", 1}));
    }
    simulator_.run_for(kSealDelay);
  }
  restart_server(0);
  ASSERT_EQ(get_state(0).was_incomplete_when_ready, true);
  get_value(start_server(1));
  ASSERT_TRUE(wait_until_complete(0, 60s));
  if (!GetParam()) EXPECT_LT(get_state(0).heartbeat.copied_bytes(), 8 * kMiB);
  expect_intact_replica();
}

INSTANTIATE_TEST_SUITE_P(HasManifest, InterruptedRebuildTest, testing::Bool());

// Server 0 has two disks. The one with the only intact chunk fails, and later returns.
class ReturningDiskTest : public DamageTest {
 protected:
  ReturningDiskTest() {
    commit_bytes(0, kMiB);
    trim_records();
    simulator_.run_for(kSealDelay);
    cut_power(0);
    hosts_[0].disks.add_disk();
    get_value(start_server(0));
    hosts_[1].disk.flip_bit(kLogName, kFirstPayloadPosition);
    hosts_[0].disk.get_options().error_probability = 1;
    simulator_.run_for(60s);
  }
  void expect_recovery_after_return() {
    hosts_[0].disk.get_options().error_probability = 0;
    simulator_.run_for(30s);
    for (const size_t host : {0, 1}) EXPECT_TRUE(has_bytes(read_content(host), content_));
    EXPECT_NE(hosts_[0].disk.has_file(kLogName), hosts_[0].disks.get_disk(1).has_file(kLogName));
    // The removal of the other copy is not synced, and only the remaining one is to be checked.
    for (const size_t index : {0, 1}) {
      get_value(simulator_.run_task(hosts_[0].disks.get_disk(index).sync_directory()));
    }
    expect_intact_replica();
  }
};

TEST_F(ReturningDiskTest, ChunkIsNotGivenUpWhileTheDiskIsAbsent) {
  for (const size_t host : {0, 1}) EXPECT_TRUE(get_state(host).report->is_incomplete());
  expect_recovery_after_return();
}

TEST_F(ReturningDiskTest, OlderCopySuppliesTheChunkBeforeItIsRemoved) {
  commit_bytes(kMiB, 5000);
  simulator_.run_for(5s);
  metadata_.trimmed_version = metadata_.get_version();
  expect_recovery_after_return();
}

// The parameter is the index of the disk that corrupts a chunk, fails and returns at a restart.
class DamagedDiskTest : public DamageTest, public testing::WithParamInterface<size_t> {
 protected:
  DamagedDiskTest() {
    commit_bytes(0, kMiB);
    trim_records();
    simulator_.run_for(kSealDelay);
    cut_power(0);
    disks_.add_disk();
    disks_.get_disk(GetParam()).restore_snapshot(hosts_[0].disk.take_snapshot());
    disks_.get_disk(1 - GetParam()).wipe_files();
    get_value(start_server(0));
    disks_.get_disk(GetParam()).flip_bit(kLogName, kFirstPayloadPosition);
  }

  simulation::SimulatedDiskProvider& disks_ = hosts_[0].disks;
};

TEST_P(DamagedDiskTest, RebuiltCopyStaysInUse) {
  disks_.get_disk(GetParam()).get_options().error_probability = 1;
  simulator_.run_for(20s);
  ASSERT_TRUE(wait_until_complete(0));
  for (const size_t host : {0, 1}) cut_power(host);
  disks_.get_disk(GetParam()).get_options().error_probability = 0;
  get_value(start_server(0));
  EXPECT_TRUE(has_bytes(read_content(0), content_));
  simulator_.run_for(5s);
  EXPECT_FALSE(disks_.get_disk(GetParam()).has_file(kLogName));
  expect_intact_replica();
}

TEST_P(DamagedDiskTest, CopyThatIsPreferredIsVerifiedBeforeTheOtherIsRemoved) {
  cut_power(0);
  simulation::SimulatedDisk& intact_disk = disks_.get_disk(1 - GetParam());
  intact_disk.restore_snapshot(disks_.get_disk(GetParam()).take_snapshot());
  intact_disk.flip_bit(kLogName, kFirstPayloadPosition);
  cut_power(1);
  get_value(start_server(0));
  simulator_.run_for(5s);
  EXPECT_NE(intact_disk.has_file(kLogName), disks_.get_disk(GetParam()).has_file(kLogName));
  expect_intact_replica();
}

INSTANTIATE_TEST_SUITE_P(DiskIndex, DamagedDiskTest, testing::Values(0, 1));

}  // namespace
}  // namespace leasefs::data
