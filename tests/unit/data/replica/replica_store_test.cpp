// The log of one replica under crashes, disk errors and corruption.
#include "data/replica/replica_store.h"

#include "unit/data/store_fixture.h"

namespace leasefs::data {
namespace {

class ReplicaStoreTest : public testing::Test, public StoreFixture {};

TEST_F(ReplicaStoreTest, ReadsAnyRangeOfPackedAndAlignedPayloads) {
  for (const size_t size : {1, 4096, 47008, 131072, 1048577, 5}) commit_append(size);
  restart_after_power_loss();
  content += std::string(10000, 0);
  for (int i = 0; i < 300; ++i) {
    const uint64_t alignment = i % 2 == 0 ? 1 : 4096;
    const uint64_t offset = simulator.get_random().draw_integer(0, content.size() - 1);
    const std::string expected =
        content.substr(offset, simulator.get_random().draw_integer(1, 60) * alignment);
    EXPECT_TRUE(has_bytes(read_bytes(offset, expected.size()), expected));
  }
  EXPECT_TRUE(has_bytes(read_content(), content));
}

TEST_F(ReplicaStoreTest, ReadsUnitInterleavedFromManyBatches) {
  constexpr uint32_t kBatchCount = 600;
  constexpr uint32_t kRecordSize = 40;
  content = generate_bytes(kBatchCount * kRecordSize * 10, 1);
  for (uint32_t sequence = 0; sequence < kBatchCount; ++sequence) {
    std::vector<Extent> extents;
    std::string bytes;
    for (size_t offset = sequence * kRecordSize; offset < content.size();
         offset += kBatchCount * kRecordSize) {
      extents.push_back({offset, kRecordSize, 1});
      bytes += content.substr(offset, kRecordSize);
    }
    // Keeps the batches too far apart for one disk read.
    extents.push_back({kGiB + sequence * kMiB, 20000, 1});
    const TestBatch batch({1, 1, sequence}, extents, bytes + std::string(20000, 'x'));
    get_value(simulator.run_task(store->append_batch(batch.message, extents, batch.payload)));
  }
  ASSERT_TRUE(store->apply_record({pb::RECORD_COMMIT, kBatchCount, 1, 1}));
  EXPECT_TRUE(has_bytes(read_content(), content));
}

TEST_F(ReplicaStoreTest, SmallWritesAccumulateWhileSyncRuns) {
  constexpr uint64_t kWriteCount = 200;
  disk.get_options().latency = {10ms, 10ms};
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    std::ignore = start_write(index + 1, index, "x");
    simulator.run_for(1ms);
  }
  simulator.run_for(1s);
  EXPECT_TRUE(store->has_batch({1, kWriteCount, 0}));
  // The header, and a group of one block for each write and sync of 20 ms together.
  EXPECT_LE(get_log_size(), 13 * kBlockSize);
}

TEST_F(ReplicaStoreTest, AppliesCommitOnlyWithAllBatches) {
  get_value(simulator.run_task(start_write(1, 0, "abc")));
  EXPECT_FALSE(store->apply_record({pb::RECORD_COMMIT, 2, 1, 1}));
  EXPECT_EQ(store->get_version(), 0);
  EXPECT_TRUE(has_bytes(read_bytes(0, 3), std::string(3, 0)));
  EXPECT_TRUE(apply_commit(1));
  EXPECT_TRUE(has_bytes(read_bytes(0, 3), "abc"));
}

TEST_F(ReplicaStoreTest, ConcurrentSmallWritesShareGroups) {
  std::vector<Future<Status>> writes;
  for (uint64_t i = 1; i <= 100; ++i)
    writes.push_back(start_write(i, i * 100, std::string(100, 'a')));
  for (auto& write : writes) get_value(simulator.run_task(std::move(write)));
  EXPECT_LE(get_log_size(), 8 * kBlockSize);
}

TEST_F(ReplicaStoreTest, SealReleasesPreallocationAndRecordsVersion) {
  for (int i = 0; i < 6; ++i) commit_append(kMiB);
  EXPECT_GT(disk.get_used_bytes(), get_log_size());
  EXPECT_EQ(read_sealed_version(), std::nullopt);
  simulator.run_task(store->seal());
  EXPECT_EQ(disk.get_used_bytes(), get_log_size());
  EXPECT_EQ(read_sealed_version(), 6);
  commit_append(1);
  EXPECT_EQ(read_sealed_version(), std::nullopt);
}

TEST_F(ReplicaStoreTest, RecoveryTimeDoesNotGrowWithEntriesBeforeManifest) {
  disk.get_options().latency = {1ms, 1ms};
  for (int i = 0; i < 200; ++i) commit_append(50000);
  EXPECT_TRUE(store->is_manifest_due());
  get_value(simulator.run_task(store->write_manifest()));
  simulator.run_task(store->seal());
  EXPECT_FALSE(store->is_manifest_due());
  kill_process();
  const auto start_time = simulator.get_time();
  open_store();
  const int64_t disk_operation_count = (simulator.get_time() - start_time) / 1ms;
  // The listing, two files, the header, the groups, the manifest and the index of one segment.
  EXPECT_LE(disk_operation_count, 9);
  EXPECT_TRUE(has_bytes(read_content(), content));
}

TEST_F(ReplicaStoreTest, CorruptGroupStopsVersionAndKeepsLaterBatches) {
  commit_append(5000);
  const uint64_t second_group_position = get_log_size();
  commit_append(5000);
  commit_append(5000);
  kill_process();
  flip_bit(second_group_position + 70);
  open_store();
  EXPECT_EQ(store->get_corrupt_region_count(), 1);
  EXPECT_EQ(store->get_version(), 1);
  EXPECT_FALSE(store->has_batch({1, 2, 0}));
  EXPECT_TRUE(store->has_batch({1, 3, 0}));
}

TEST_F(ReplicaStoreTest, CorruptPayloadBeforeTornTailSurvivesRepeatedRecovery) {
  constexpr size_t kBatchSize = 10000;
  const std::string bytes = generate_bytes(kBatchSize, 1);
  get_value(simulator.run_task(start_write(1, 0, bytes)));
  const uint64_t second_group_position = get_log_size();
  get_value(simulator.run_task(start_write(2, kBatchSize, bytes)));
  flip_bit(kFirstGroupPosition + kBatchSize - 1);
  flip_bit(second_group_position + kBatchSize - 1);
  for (int recovery = 0; recovery < 2; ++recovery) {
    restart_after_power_loss();
    EXPECT_TRUE(store->has_batch({1, 1, 0})) << "recovery " << recovery;
    EXPECT_FALSE(store->has_batch({1, 2, 0}));
  }
}

TEST_F(ReplicaStoreTest, CorruptPayloadFailsOnlyReadsOfItsChunk) {
  commit_append(kMiB);
  flip_bit(2 * kBlockSize + 5 * kChecksumChunkSize + 1);
  EXPECT_EQ(get_error_code(read_content()), ErrorCode::kCorrupt);
  EXPECT_TRUE(has_bytes(read_bytes(0, 5 * kChecksumChunkSize), content.substr(0, 20480)));
  const StoredExtents corrupt = simulator.run_task(store->find_corrupt_extents());
  ASSERT_EQ(corrupt.size(), 1);
  EXPECT_EQ(corrupt[0].get_range(), (ByteRange{20480, 24576}));
}

TEST_F(ReplicaStoreTest, TransientReadErrorIsForgotten) {
  commit_append(5000);
  disk.get_options().error_probability = 1;
  EXPECT_FALSE(read_content());
  disk.get_options().error_probability = 0;
  EXPECT_TRUE(simulator.run_task(store->find_corrupt_extents()).empty());
  EXPECT_EQ(store->get_corrupt_chunk_count(), 0);
}

TEST_F(ReplicaStoreTest, GroupBeyondTornTailIsNeverRevived) {
  commit_append(100);
  const uint64_t torn_position = get_log_size();
  // Both groups are formed before either is durable, so the second does not vouch for the first.
  Future<Status> first = start_write(2, 0, generate_bytes(kMiB, 2));
  get_value(simulator.run_task(start_write(3, 0, generate_bytes(kMiB, 3))));
  kill_process();
  flip_bit(torn_position + 2 * kBlockSize);
  open_store();
  EXPECT_EQ(get_log_size(), torn_position);
  EXPECT_EQ(store->get_corrupt_region_count(), 0);
  get_value(simulator.run_task(start_write(4, 0, generate_bytes(kMiB, 4))));
  restart_after_power_loss();
  EXPECT_TRUE(store->has_batch({1, 4, 0}));
  EXPECT_FALSE(store->has_batch({1, 3, 0}));
}

TEST_F(ReplicaStoreTest, RefusesOtherFormatVersion) {
  commit_append(100);
  Buffer block = encode_log_header({.identity = {kKey}});
  std::array<uint32_t, 14> words{};
  std::memcpy(words.data(), block.data(), sizeof(words));
  words[1] = 4;
  words[2] = 0;
  words[2] = compute_crc32c({reinterpret_cast<const char*>(words.data()), sizeof(words)});
  std::memcpy(block.data(), words.data(), sizeof(words));
  get_value(simulator.run_task(store->get_log().get_segments().at(0)->file->write(0, {block})));
  EXPECT_EQ(get_error_code(simulator.run_task(recover_replica(*storage, kKey))),
            ErrorCode::kNotSupported);
}

// Flips one bit at a time in the headers, descriptors, payloads and manifest of a log.
TEST(ReplicaStoreCorruptionTest, NoFlippedBitGivesWrongBytes) {
  StoreFixture fixture;
  const std::vector<size_t> end_offsets = {0, 60, 120, 180, 240};
  for (int i = 1; i <= 4; ++i) {
    fixture.commit_append(60);
    if (i == 2) get_value(fixture.simulator.run_task(fixture.store->write_manifest()));
  }
  fixture.simulator.run_task(fixture.store->seal());
  const uint64_t log_size = fixture.get_log_size();
  const auto snapshot = fixture.disk.take_snapshot();
  std::map<std::string, int> outcome_counts;
  for (uint64_t position = 0; position < log_size; ++position) {
    if (position % kBlockSize >= 200) continue;
    fixture.kill_process();
    fixture.disk.restore_snapshot(snapshot);
    fixture.flip_bit(position);
    fixture.open_store();
    const uint64_t version = fixture.store->get_version();
    std::string expected = fixture.content.substr(0, end_offsets.at(version));
    expected.resize(fixture.content.size());
    const Result<std::string> bytes = fixture.read_content();
    ASSERT_TRUE(has_error(bytes, ErrorCode::kCorrupt) || has_bytes(bytes, expected)) << position;
    ASSERT_GE(version, 2) << position;
    ++outcome_counts[!bytes ? "corrupt" : version < 4 ? "behind" : "intact"];
  }
  EXPECT_EQ(outcome_counts.size(), 3);
}

// Makes one block of a sealed log unreadable at a time.
TEST_F(ReplicaStoreTest, BadSectorFailsLoadOnlyInDescriptorAfterManifest) {
  // The checksums in the manifest exceed a block, and the log stays in one file.
  for (int i = 0; i < 3; ++i) commit_append(kMiB + 300 * kKiB);
  const uint64_t manifest_position = get_log_size();
  get_value(simulator.run_task(store->write_manifest()));
  const uint64_t batch_position = get_log_size();
  ASSERT_GT(batch_position, manifest_position + kBlockSize);
  commit_append(20000);
  simulator.run_task(store->seal());
  const uint64_t log_size = get_log_size();
  const std::set descriptor_positions = {manifest_position, batch_position, log_size - kBlockSize};
  const auto files = disk.take_snapshot();
  for (uint64_t position = 0; position < log_size;
       position = std::max(position + kBlockSize, manifest_position)) {
    SCOPED_TRACE(position);
    disk.get_options().unreadable_offset = position;
    const auto recovered = simulator.run_task(recover_replica(*storage, kKey));
    EXPECT_TRUE(!recovered || recovered->state.get_version() == 4);
    EXPECT_NE(recovered.has_value(), descriptor_positions.contains(position));
    disk.get_options().unreadable_offset.reset();
    restart_after_power_loss();
    EXPECT_TRUE(has_bytes(read_content(), content));
    kill_process();
    disk.restore_snapshot(files);
    open_store();
  }
}

TEST_F(ReplicaStoreTest, UnreadableManifestOfCopiedDataFailsLoad) {
  // The checksums in the manifest exceed a block, and the log stays in one file.
  for (int i = 0; i < 3; ++i) commit_append(kMiB + 300 * kKiB);
  RecordSummary summary = store->get_state().get_summary();
  summary.version = 10;
  get_value(simulator.run_task(
      store->install_image(summary, simulator.run_task(store->get_view()).index)));
  disk.get_options().unreadable_offset = get_log_size() - kBlockSize;
  EXPECT_EQ(get_error_code(simulator.run_task(recover_replica(*storage, kKey))), ErrorCode::kIo);
  simulator.run_task(store->seal());
  EXPECT_EQ(get_error_code(simulator.run_task(recover_replica(*storage, kKey))), ErrorCode::kIo);
  disk.get_options().unreadable_offset.reset();
  restart_after_power_loss();
  EXPECT_EQ(store->get_version(), 10);
}

TEST(ReplicaStoreCrashTest, FirstAcknowledgementMakesLogNameDurable) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    StoreFixture fixture(seed);
    get_value(fixture.simulator.run_task(fixture.start_write(1, 0, "abc")));
    fixture.restart_after_power_loss();
    ASSERT_TRUE(fixture.store->has_batch({1, 1, 0})) << "seed " << seed;
  }
}

// The process is killed before it can truncate the blocks that only the page cache holds.
TEST(ReplicaStoreCrashTest, BatchRecoveredAfterFailedSyncSurvivesPowerLoss) {
  StoreFixture fixture;
  fixture.commit_append(100);
  const uint64_t durable_size = fixture.get_log_size();
  const std::string bytes = generate_bytes(100000, 2);
  Future<Status> write = fixture.start_write(2, fixture.content.size(), bytes);
  fixture.simulator.run_until([&] { return fixture.disk.get_used_bytes() > durable_size; });
  fixture.disk.get_options().error_probability = 1;
  fixture.simulator.run_until([&] { return !fixture.store->get_log().get_status(); });
  fixture.disk.get_options().error_probability = 0;
  fixture.store.reset();
  fixture.node.crash();
  fixture.disk.discard_operations();
  fixture.open_store();

  ASSERT_TRUE(fixture.apply_commit(2));
  get_value(fixture.simulator.run_task(fixture.store->sync_records()));
  fixture.content += bytes;
  fixture.restart_after_power_loss();
  EXPECT_TRUE(has_bytes(fixture.read_content(), fixture.content));
}

// Runs random writes, commits, manifests and seals up to a random instant, then crashes.
class CrashScenario : public StoreFixture {
 public:
  using StoreFixture::StoreFixture;

  void run_round() {
    simulation::Random& random = simulator.get_random();
    disk.get_options().error_probability = random.draw_value({0.0, 0.0, 0.05});
    TaskScope scope;
    for (uint64_t step = random.draw_integer(1, 30); step > 0; --step) {
      if (random.draw_boolean(0.7)) scope.spawn(write_next_transaction());
      if (random.draw_boolean(0.3)) commit_acknowledged_transactions();
      if (random.draw_boolean(0.3)) store->flush_records();
      if (random.draw_boolean(0.1)) scope.spawn(write_manifest_and_seal());
      simulator.run_for(random.draw_boolean(0.02) ? 3s : random.draw_duration({0us, 800us}));
    }
    const uint64_t durable_version = store->get_durable_version();
    scope.cancel_all();
    kill_process();
    if (random.draw_boolean()) disk.lose_power();
    disk.get_options().error_probability = 0;
    open_store();
    get_value(simulator.run_task(storage->sync_directory()));
    ASSERT_GE(store->get_version(), durable_version);
    ASSERT_EQ(store->get_corrupt_region_count(), 0);
    for (size_t i = store->get_version(); i < committed_.size(); ++i) {
      ASSERT_TRUE(apply_commit(committed_[i]));
    }
    commit_acknowledged_transactions();
    ASSERT_TRUE(has_bytes(read_content(), content));
  }

 private:
  struct Write {
    uint64_t offset;
    std::string bytes;
  };

  Task<> write_next_transaction() {
    simulation::Random& random = simulator.get_random();
    const uint64_t transaction = ++last_transaction_;
    const size_t size = random.draw_integer(1, random.draw_value({100, 20000, 300000}));
    Write write{random.draw_integer(0, 500000), generate_bytes(size, transaction)};
    if (co_await start_write(transaction, write.offset, write.bytes)) {
      acknowledged_[transaction] = std::move(write);
    }
  }

  Task<> write_manifest_and_seal() {
    if (simulator.get_random().draw_boolean()) std::ignore = co_await store->write_manifest();
    co_await store->release_segments();
    co_await store->seal();
  }

  void commit_acknowledged_transactions() {
    for (const auto& [transaction, write] : std::exchange(acknowledged_, {})) {
      ASSERT_TRUE(apply_commit(transaction));
      committed_.push_back(transaction);
      content.resize(std::max(content.size(), write.offset + write.bytes.size()));
      content.replace(write.offset, write.bytes.size(), write.bytes);
    }
  }

  uint64_t last_transaction_ = 0;
  std::map<uint64_t, Write> acknowledged_;
  std::vector<uint64_t> committed_;
};

TEST(ReplicaStoreCrashTest, AcknowledgedBatchesAndDurableVersionsSurvive) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    CrashScenario scenario(seed, seed % 4 * 32 * kKiB);
    for (int round = 0; round < 8; ++round) {
      ASSERT_NO_FATAL_FAILURE(scenario.run_round()) << "seed " << seed << ", round " << round;
    }
  }
}

TEST_F(ReplicaStoreTest, ReadOfManySmallPartsWaitsForBufferMemory) {
  commit_append(4 * kMiB);
  Semaphore& budget = storage->get_read_buffer_budget();
  Semaphore::Permit permit = simulator.run_task(budget.acquire(budget.get_capacity()));
  EXPECT_EQ(get_value(read_bytes(0, 64 * kKiB)), content.substr(0, 64 * kKiB));

  const auto index = simulator.run_task(store->get_view()).index;
  DiskReadPlan plan;
  for (uint64_t offset = 0; offset < content.size(); offset += 32 * kKiB) {
    plan.add_range(*index, {offset, offset + 1});
  }
  const LocalTime start_time = node.get_time();
  const Timer timer(node, 10s, [&] { permit = {}; });
  EXPECT_TRUE(simulator.run_task(store->read(std::move(plan))));
  EXPECT_GE(node.get_time() - start_time, 10s);
  EXPECT_EQ(budget.get_used_count(), 0);
}

}  // namespace
}  // namespace leasefs::data
