// Copies between data servers: new replicas, lost and old disks, CONFIRM, corruption and scrub.
#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

class CopyTest : public ServerFixture {
 protected:
  uint64_t get_copied_bytes(size_t host) {
    simulator_.run_for(1s);
    return get_state(host).heartbeat.copied_bytes();
  }
  void expect_complete_copy(size_t host, size_t source) {
    ASSERT_TRUE(wait_until_complete(host));
    EXPECT_EQ(inspect_replica(host).index_digest(), inspect_replica(source).index_digest());
    cut_power(source);
    cut_power(host);
    get_value(start_server(host));
    EXPECT_TRUE(has_bytes(read_content(host), content_));
  }
  pb::ScrubProgress run_scrub(size_t host) {
    ++metadata_.scrub_id;
    const pb::Heartbeat::Request& heartbeat = get_state(host).heartbeat;
    EXPECT_TRUE(simulator_.run_until(
        [&] {
          return heartbeat.scrub().scrub_id() == metadata_.scrub_id && heartbeat.scrub().is_done();
        },
        30s));
    return heartbeat.scrub();
  }

  // The position of the first payload of a log whose first batch is large.
  static constexpr uint64_t kFirstPayloadPosition = 2 * kBlockSize;
};

TEST_F(CopyTest, NewReplicaCopiesCompactedStateAndUncommittedBatches) {
  for (int i = 0; i < 4; ++i) commit_bytes(i * 999, 6 * kMiB);
  const TestBatch uncommitted({1, 1, 0}, 5, "abc", 1000);
  get_value(write_batch(0, uncommitted));
  trim_records();
  simulator_.run_for(10s);
  ASSERT_LT(inspect_replica(0).stored_bytes(), 7 * kMiB);
  cut_power(1);
  place_replica(1, pb::REPLICA_RETIRED);
  place_replica(2, pb::REPLICA_SYNCING);
  get_value(confirm_batches(2, {1, 1, 0}, 1));
  commit_bytes(7 * kMiB, 1000);
  add_record({pb::RECORD_COMMIT, 1, 1, 1});
  content_.replace(5, 3, "abc");
  expect_complete_copy(2, 0);
}

TEST_F(CopyTest, OldDiskIsDetectedAndCopiesOnlyWhatItLacks) {
  commit_bytes(0, 4 * kMiB);
  simulator_.run_for(10s);
  const auto old_files = hosts_[1].disk.take_snapshot();
  commit_bytes(1000, 5000);
  add_record({pb::RECORD_TRUNCATE, 0, 3 * kMiB, ++metadata_.epoch});
  content_.replace(3 * kMiB, kMiB, kMiB, 0);
  trim_records();
  cut_power(0);
  cut_power(1);
  hosts_[1].disk.restore_snapshot(old_files);
  get_value(start_server(1));
  EXPECT_EQ(get_state(1).was_incomplete_when_ready, true);
  EXPECT_EQ(get_error_code(read_content(1)), ErrorCode::kNotReady);
  get_value(start_server(0));
  ASSERT_TRUE(wait_until_complete(1));
  EXPECT_EQ(get_copied_bytes(1), 5000);
  expect_complete_copy(1, 0);
}

TEST_F(CopyTest, EmptyDiskIsRefilledFromRetiredPeer) {
  commit_bytes(0, 100000);
  trim_records();
  cut_power(1);
  hosts_[1].disk.wipe_files();
  place_replica(0, pb::REPLICA_RETIRED);
  get_value(start_server(1));
  expect_complete_copy(1, 0);
}

TEST_F(CopyTest, IncompleteReplicasExchangeBatches) {
  get_value(write_batch(0, {{1, 1, 0}, 0, "left", 1}));
  get_value(write_batch(1, {{1, 1, 1}, 4, "right", 2}));
  content_ = "leftright";
  cut_power(0);
  cut_power(1);
  add_record({pb::RECORD_COMMIT, 2, 1, 1});
  get_value(start_server(0));
  get_value(start_server(1));
  ASSERT_TRUE(wait_until_complete(0));
  expect_complete_copy(1, 0);
}

TEST_F(CopyTest, ConfirmReportsLossOnlyAfterEveryPeerAnswered) {
  get_value(write_batch(1, {{1, 1, 0}, 0, "abc", 1}));
  cut_power(1);
  EXPECT_EQ(get_error_code(confirm_batches(0, {1, 1, 0}, 1)), ErrorCode::kNotReady);
  get_value(start_server(1));
  metadata_.send_updates();
  get_value(confirm_batches(0, {1, 1, 0}, 1));
  EXPECT_EQ(get_error_code(confirm_batches(0, {1, 1, 0}, 2)), ErrorCode::kDataLost);
}

TEST_F(CopyTest, ConfirmOnAFullServerFailsWithNoSpace) {
  get_value(write_batch(1, {{1, 1, 0}, 0, generate_bytes(2 * kMiB, 1), 1}));
  hosts_[0].disk.get_options().capacity_bytes = kMiB;
  simulator_.run_for(2s);
  EXPECT_EQ(get_error_code(confirm_batches(0, {1, 1, 0}, 1)), ErrorCode::kNoSpace);
  hosts_[0].disk.get_options().capacity_bytes = kGiB;
  simulator_.run_for(2s);
  get_value(confirm_batches(0, {1, 1, 0}, 1));
}

TEST_F(CopyTest, RetiredPeerIsNotASufficientSourceOfBatches) {
  commit_bytes(0, 100);
  place_replica(1, pb::REPLICA_RETIRED);
  get_value(write_batch(0, {{1, 1, 0}, 0, "abc", 1000}));
  hosts_[0].node.set_paused(true);
  place_replica(2, pb::REPLICA_SYNCING);
  EXPECT_FALSE(wait_until_complete(2, 2s));
  hosts_[0].node.set_paused(false);
  ASSERT_TRUE(wait_until_complete(2));
  cut_power(0);
  get_value(confirm_batches(2, {1, 1, 0}, 1));
}

// Server 1 is at the stripe's version, but its disk is older than the batch.
TEST_F(CopyTest, MoveOfAFileWithWritersCopiesTheBatchesOfEveryMirror) {
  commit_bytes(0, 100);
  get_value(write_batch(0, {{1, 1, 0}, 0, "abc", 1000}));
  metadata_.required_source_ids = {get_state(0).server_id, get_state(1).server_id};
  hosts_[0].node.set_paused(true);
  place_replica(2, pb::REPLICA_SYNCING);
  EXPECT_FALSE(wait_until_complete(2, 2s));
  hosts_[0].node.set_paused(false);
  ASSERT_TRUE(wait_until_complete(2));
  cut_power(0);
  get_value(confirm_batches(2, {1, 1, 0}, 1));
}

TEST_F(CopyTest, SyncingReplicaCopiesBatchesAgainInANewEpoch) {
  commit_bytes(0, 100);
  place_replica(2, pb::REPLICA_SYNCING);
  ASSERT_TRUE(wait_until_complete(2));
  ++metadata_.epoch;  // Server 2 never hears that it was absent from this epoch.
  for (const size_t host : {0, 1}) get_value(write_batch(host, {{1, 1, 0}, 0, "abc", 1000}));
  place_replica(2, pb::REPLICA_SYNCING);
  ASSERT_TRUE(wait_until_complete(2));
  for (const size_t host : {0, 1}) cut_power(host);
  get_value(confirm_batches(2, {1, 1, 0}, 1));
}

TEST_F(CopyTest, SourceDrainsWritesOfEarlierEpoch) {
  hosts_[0].disk.get_options().latency = {50ms, 50ms};
  auto write = start_write(0, {{1, 1, 0}, 0, "abc", 1});
  simulator_.run_for(10ms);
  place_replica(1, std::nullopt);
  place_replica(2, pb::REPLICA_SYNCING);
  ASSERT_TRUE(wait_until_complete(2));
  get_value(simulator_.run_task(std::move(write)));
  cut_power(0);
  get_value(confirm_batches(2, {1, 1, 0}, 1));
}

TEST_F(CopyTest, HungPeerDoesNotDelayCopy) {
  commit_bytes(0, kMiB);
  trim_records();
  hosts_[0].node.set_paused(true);
  place_replica(2, pb::REPLICA_SYNCING);
  EXPECT_TRUE(wait_until_complete(2, 500ms));
}

TEST_F(CopyTest, RateLimitedCopyResumesFromAnotherPeer) {
  metadata_.copy_bytes_per_second = kMiB;
  commit_bytes(0, 8 * kMiB);
  trim_records();
  hosts_[1].node.set_paused(true);
  place_replica(2, pb::REPLICA_SYNCING);
  EXPECT_FALSE(wait_until_complete(2, 4s));
  EXPECT_NEAR(get_state(2).heartbeat.copied_bytes(), 4 * kMiB, 512 * kKiB);
  cut_power(0);
  hosts_[1].node.set_paused(false);
  ASSERT_TRUE(wait_until_complete(2));
  EXPECT_EQ(get_copied_bytes(2), 8 * kMiB);
  expect_complete_copy(2, 1);
}

TEST_F(CopyTest, SourceThatClientsWriteToDefersACopyUntilItIsUrgent) {
  for (int index = 0; index < 6; ++index) commit_bytes(index * 8 * kMiB, 8 * kMiB);
  trim_records();
  hosts_[1].node.set_paused(true);
  uint32_t batch_count = 0;
  const auto write_to_source = [&](Duration duration) {
    for (Duration time = 0s; time < duration; time += 50ms) {
      get_value(write_batch(0, TestBatch({1, 1, batch_count++}, 5, "abc", 1000)));
      simulator_.run_for(50ms);
    }
  };
  write_to_source(50ms);
  place_replica(2, pb::REPLICA_SYNCING);
  write_to_source(1s);
  EXPECT_GE(get_state(2).heartbeat.copied_bytes(), 4 * kMiB);
  EXPECT_LE(get_state(2).heartbeat.copied_bytes(), 16 * kMiB);

  pb::Confirm::Request request;
  request.set_ticket(sign_ticket(make_ticket(), hosts_[2].options.ticket_key));
  request.set_transaction(1);
  request.set_batch_count(batch_count);
  const auto confirmation = start_call<pb::Confirm>(2, request);
  write_to_source(600ms);
  EXPECT_GE(get_state(2).heartbeat.copied_bytes(), 48 * kMiB);
}

TEST_F(CopyTest, ReplicasRepairDifferentChunksFromEachOther) {
  commit_bytes(0, kMiB);
  trim_records();
  for (const size_t host : {0, 1}) {
    hosts_[host].disk.flip_bit(kLogName, kFirstPayloadPosition + host * 10000);
  }
  for (const size_t host : {0, 1}) {
    EXPECT_EQ(get_error_code(read_content(host)), ErrorCode::kCorrupt);
    EXPECT_EQ(get_copied_bytes(host), kChecksumChunkSize);
    EXPECT_TRUE(has_bytes(read_content(host), content_));
  }
  expect_complete_copy(0, 1);
}

TEST_F(CopyTest, ScrubRepairsPayloadsAndDescriptors) {
  commit_bytes(0, kMiB);
  commit_bytes(kMiB, kMiB);
  trim_records();
  hosts_[0].disk.flip_bit(kLogName, kFirstPayloadPosition + 5);
  EXPECT_EQ(run_scrub(0).repaired_count(), 1);
  hosts_[1].disk.flip_bit(kLogName, kBlockSize + 80);
  EXPECT_EQ(run_scrub(1).repaired_count(), 1);
  for (const size_t host : {0, 1}) {
    const pb::ScrubProgress progress = run_scrub(host);
    EXPECT_EQ(progress.corrupt_count(), 0);
    EXPECT_GE(progress.checked_bytes(), 2 * kMiB);
  }
  EXPECT_TRUE(has_bytes(read_content(0), content_));
  expect_complete_copy(1, 0);
}

TEST_F(CopyTest, ScrubObeysItsRateLimit) {
  for (int i = 0; i < 4; ++i) commit_bytes(i * 6 * kMiB, 6 * kMiB);
  const auto measure_scrub = [&](uint64_t bytes_per_second) {
    metadata_.scrub_bytes_per_second = bytes_per_second;
    const int64_t start_time = metadata_.get_time();
    EXPECT_GE(run_scrub(0).checked_bytes(), 24 * kMiB);
    return Duration(metadata_.get_time() - start_time);
  };
  EXPECT_GE(measure_scrub(kMiB), 19s);
  EXPECT_LE(measure_scrub(0), 3s);
}

TEST_F(CopyTest, ScrubReportsCorruptionThatNoPeerCanRepair) {
  commit_bytes(0, kMiB);
  for (const size_t host : {0, 1}) hosts_[host].disk.flip_bit(kLogName, kFirstPayloadPosition);
  const pb::ScrubProgress progress = run_scrub(0);
  EXPECT_EQ(progress.corrupt_count(), 1);
  EXPECT_EQ(progress.repaired_count(), 0);
  EXPECT_EQ(get_error_code(read_content(0)), ErrorCode::kCorrupt);
}

// Servers 0 and 1 hold one commit of 1 MiB. Server 2 is the target of the copy.
class LostChunkTest : public CopyTest {
 protected:
  static constexpr uint64_t kChunkOffset = 5 * kChecksumChunkSize;
  static constexpr uint64_t kChunkEnd = kChunkOffset + kChecksumChunkSize;
  static constexpr uint64_t kChunkPosition = kFirstPayloadPosition + kChunkOffset;

  LostChunkTest() {
    commit_bytes(0, kMiB);
    trim_records();
  }
  void expect_only_chunk_unreadable() {
    EXPECT_TRUE(has_bytes(read_bytes(2, 0, kChunkOffset), content_.substr(0, kChunkOffset)));
    EXPECT_EQ(get_error_code(read_bytes(2, kChunkOffset, 1)), ErrorCode::kCorrupt);
    EXPECT_EQ(get_error_code(read_bytes(2, kChunkEnd - 1, 1)), ErrorCode::kCorrupt);
    EXPECT_TRUE(has_bytes(read_bytes(2, kChunkEnd, kMiB - kChunkEnd), content_.substr(kChunkEnd)));
  }
};

TEST_F(LostChunkTest, NewReplicaCompletesWithoutChunkThatIsCorruptAtEverySource) {
  for (const size_t host : {0, 1}) hosts_[host].disk.flip_bit(kLogName, kChunkPosition);
  place_replica(2, pb::REPLICA_SYNCING);
  ASSERT_TRUE(wait_until_complete(2, 60s));
  place_replica(2, pb::REPLICA_IN_SYNC);
  cut_power(2);
  get_value(start_server(2));
  expect_only_chunk_unreadable();
  EXPECT_EQ(run_scrub(2).corrupt_count(), 1);
  EXPECT_TRUE(wait_until_complete(2, 0s));

  commit_bytes(kChunkOffset, kChecksumChunkSize);
  EXPECT_TRUE(has_bytes(read_content(2), content_));
}

TEST_F(LostChunkTest, NewReplicaStaysIncompleteWhileAPeerMayHaveTheChunk) {
  hosts_[0].disk.flip_bit(kLogName, kChunkPosition);
  cut_power(1);
  place_replica(2, pb::REPLICA_SYNCING);
  EXPECT_FALSE(wait_until_complete(2, 120s));
  cut_power(2);
  get_value(start_server(2));
  EXPECT_FALSE(wait_until_complete(2, 120s));
  expect_only_chunk_unreadable();

  get_value(start_server(1));
  expect_complete_copy(2, 1);
}

TEST_F(LostChunkTest, TransientReadErrorAtTheOnlySourceLosesNothing) {
  place_replica(1, std::nullopt);
  hosts_[0].disk.get_options().unreadable_offset = kChunkPosition;
  place_replica(2, pb::REPLICA_SYNCING);
  EXPECT_FALSE(wait_until_complete(2, 20s));
  hosts_[0].disk.get_options().unreadable_offset.reset();
  expect_complete_copy(2, 0);
}

TEST_F(LostChunkTest, NewReplicaCombinesSourcesWithDifferentCorruptChunks) {
  hosts_[0].disk.flip_bit(kLogName, kChunkPosition);
  hosts_[1].disk.flip_bit(kLogName, kFirstPayloadPosition);
  place_replica(2, pb::REPLICA_SYNCING);
  expect_complete_copy(2, 0);
}

TEST_F(LostChunkTest, ReturningReplicaKeepsItsChunkBelowAnUncommittedWrite) {
  get_value(write_batch(1, {{1, 1, 0}, 0, generate_bytes(kMiB, 0), 1000}));
  cut_power(1);
  place_replica(1, pb::REPLICA_RETIRED);
  commit_bytes(kMiB, 100);
  trim_records();
  hosts_[0].disk.flip_bit(kLogName, kChunkPosition);
  hosts_[0].disk.get_options().capacity_bytes = 0;  // It cannot repair itself from server 1.
  simulator_.run_for(2s);
  place_replica(1, pb::REPLICA_SYNCING);
  get_value(start_server(1));
  expect_complete_copy(1, 0);
}

TEST_F(CopyTest, ChunkIsRepairedFromARetiredReplicaThatMissedItsCommitRecord) {
  commit_bytes(0, kMiB);
  cut_power(1);
  place_replica(1, pb::REPLICA_RETIRED);
  trim_records();
  hosts_[0].disk.flip_bit(kLogName, kFirstPayloadPosition);
  place_replica(2, pb::REPLICA_SYNCING);
  simulator_.run_for(5s);
  get_value(start_server(1));
  expect_complete_copy(2, 0);
}

// After kNotReady, a client whose other replicas are corrupt would wait until its timeout.
TEST_F(CopyTest, RetiredReplicaReportsAMissedCommitAsPermanent) {
  commit_bytes(0, kMiB);
  place_replica(1, pb::REPLICA_RETIRED);
  commit_bytes(kMiB, kMiB);
  simulator_.run_for(1s);
  EXPECT_EQ(get_error_code(read_content(1)), ErrorCode::kCorrupt);
  place_replica(1, pb::REPLICA_SYNCING);
  expect_complete_copy(1, 0);
}

// Recovery cannot tell the damage from a torn tail, so both replicas drop the committed batch.
TEST_F(CopyTest, ReadReportsCorruptionOnceNoPeerHasTheVersion) {
  commit_bytes(0, kMiB);
  for (const size_t host : {0, 1}) {
    cut_power(host);
    hosts_[host].disk.flip_bit(kLogName, kFirstPayloadPosition);
  }
  get_value(start_server(0));
  simulator_.run_for(10s);
  EXPECT_EQ(get_error_code(read_content(0)), ErrorCode::kNotReady);
  get_value(start_server(1));
  simulator_.run_for(3s);
  for (const size_t host : {0, 1}) {
    EXPECT_EQ(get_error_code(read_content(host)), ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace leasefs::data
