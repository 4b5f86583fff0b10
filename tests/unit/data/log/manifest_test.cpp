// Logs of many segments: their manifests, missing segments, and the release of dead ones.
#include "unit/data/store_fixture.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kSegmentSize = 256 * kKiB;

class ManifestTest : public testing::Test, public StoreFixture {
 protected:
  ManifestTest() : StoreFixture(1, kSegmentSize) {}

  // Each batch fills one segment.
  void write_segments(uint64_t first_index, uint64_t count) {
    for (uint64_t index = first_index; index < first_index + count; ++index) {
      commit_write(index * kSegmentSize, kSegmentSize);
    }
  }
  // Returns the number of appended bytes.
  uint64_t write_manifest() {
    const uint64_t log_size = get_log_size();
    get_value(simulator.run_task(store->write_manifest()));
    return get_log_size() - log_size;
  }
  uint64_t release_segments() { return simulator.run_task(store->release_segments()); }
  void restart_with_files(const simulation::SimulatedDisk::Snapshot& files) {
    kill_process();
    disk.restore_snapshot(files);
    open_store();
  }
  void truncate_file(uint64_t size) {
    ASSERT_TRUE(store->apply_record({pb::RECORD_TRUNCATE, 0, size, 0}));
    std::fill(content.begin() + size, content.end(), 0);
  }
};

TEST_F(ManifestTest, ManifestRepeatsOnlyIndexesOfChangedSegments) {
  write_segments(0, 200);
  const uint64_t first_size = write_manifest();
  EXPECT_GT(first_size, content.size() / 1024);
  // Overwrites hide the old extents by their rank, so no earlier index changes.
  for (uint64_t index = 0; index < 200; index += 5) commit_write(index * kSegmentSize + 1000, 10);
  EXPECT_LT(write_manifest(), first_size / 4);
  restart_after_power_loss();
  EXPECT_LT(write_manifest(), first_size / 4);
  EXPECT_TRUE(has_bytes(read_content(), content));
}

TEST_F(ManifestTest, TruncationRemovesOverwrittenExtentsFromEarlierIndexes) {
  write_segments(0, 4);
  write_manifest();
  commit_write(kSegmentSize / 2, 3 * kSegmentSize + kSegmentSize / 2);
  write_manifest();
  restart_after_power_loss();
  truncate_file(kSegmentSize / 2 + 10);
  write_manifest();
  release_segments();
  restart_after_power_loss();
  EXPECT_TRUE(has_bytes(read_content(), content));
}

TEST_F(ManifestTest, ReleaseKeepsUncommittedBatchesAndEffectsOfRecords) {
  const TestBatch batch({2, 1, 0}, 10, "abc", 1000);
  get_value(simulator.run_task(store->append_batch(batch.message, batch.extents, batch.payload)));
  for (int round = 0; round < 5; ++round) {
    write_segments(0, 4);
    ASSERT_TRUE(store->apply_record({pb::RECORD_ABORT, 0, 10U + round, 0}));
    get_value(simulator.run_task(store->sync_records()));
  }
  EXPECT_EQ(release_segments(), 0);
  write_manifest();
  EXPECT_GE(release_segments(), 15 * kSegmentSize);
  EXPECT_LT(disk.get_used_bytes(), 6 * kSegmentSize);
  restart_after_power_loss();
  EXPECT_EQ(store->get_corrupt_region_count(), 0);
  EXPECT_TRUE(store->get_state().is_finished({10, 1, 0}));
  ASSERT_TRUE(store->apply_record({pb::RECORD_COMMIT, 1, 2, 1}));
  EXPECT_TRUE(has_bytes(read_content(), content.replace(10, 3, "abc")));
}

TEST_F(ManifestTest, DeadSegmentStaysWhileViewRefersToIt) {
  write_segments(0, 3);
  const std::string old_content = content;
  std::shared_ptr<const ExtentIndex> index = simulator.run_task(store->get_view()).index;
  write_segments(0, 3);
  write_manifest();
  EXPECT_EQ(release_segments(), 0);
  DiskReadPlan plan;
  plan.add_range(*std::exchange(index, nullptr), {0, old_content.size()});
  const ChecksummedData data = get_value(simulator.run_task(store->read(std::move(plan))));
  EXPECT_TRUE(concatenate_buffers(data.buffers).get_view() == old_content);
  EXPECT_GE(release_segments(), 3 * kSegmentSize);
}

// Removes or shortens one file at a time, before and after the last manifest.
TEST_F(ManifestTest, MissingSegmentIsNeverAHole) {
  write_segments(0, 5);
  write_segments(0, 2);
  write_manifest();
  release_segments();
  write_segments(5, 3);
  get_value(simulator.run_task(store->sync_records()));
  simulator.run_task(store->seal());
  const uint64_t version = store->get_version();
  const auto files = disk.take_snapshot();
  std::map<std::string, int> outcome_counts;
  for (const std::string& name : list_segment_names()) {
    for (const bool is_removed : {true, false}) {
      SCOPED_TRACE(name);
      auto damaged_files = files;
      if (is_removed) {
        damaged_files.erase(name);
      } else {
        damaged_files[name].set_size(files.at(name).get_size() / 2);
      }
      restart_with_files(damaged_files);
      if (store->get_version() < version) {
        ++outcome_counts["behind"];
      } else if (store->has_lost_extents()) {
        EXPECT_EQ(get_error_code(read_content()), ErrorCode::kCorrupt);
        // The file has a descriptor block, so its first half ends within a chunk of the payload.
        EXPECT_EQ(get_total_length(simulator.run_task(store->find_corrupt_extents())),
                  is_removed ? kSegmentSize : kSegmentSize / 2 + kChecksumChunkSize);
        ++outcome_counts["lost"];
      } else {
        EXPECT_TRUE(has_bytes(read_content(), content));
        ++outcome_counts["intact"];
      }
    }
  }
  EXPECT_EQ(outcome_counts["lost"], 2 * 5);
  EXPECT_EQ(outcome_counts["intact"], 2);  // The first file holds only the header.
}

TEST_F(ManifestTest, SealedHeaderDoesNotHideMissingSegment) {
  write_segments(0, 4);
  write_manifest();
  simulator.run_task(store->seal());
  EXPECT_EQ(read_sealed_version(), 4);
  auto files = disk.take_snapshot();
  files.erase(list_segment_names()[2]);
  restart_with_files(files);
  EXPECT_EQ(read_sealed_version(), std::nullopt);
  // The loss outlasts later manifests.
  write_manifest();
  restart_after_power_loss();
  EXPECT_EQ(get_error_code(read_bytes(2 * kSegmentSize, 1)), ErrorCode::kCorrupt);
  EXPECT_TRUE(has_bytes(read_bytes(0, 2 * kSegmentSize), content.substr(0, 2 * kSegmentSize)));
}

TEST_F(ManifestTest, CorruptIndexFallsBackToReplay) {
  write_segments(0, 4);
  const uint64_t index_position = get_log_size();
  write_manifest();
  simulator.run_task(store->seal());
  const SegmentPointer segment = find_segment(store->get_log().get_segments(), index_position);
  get_value(simulator.run_task(store->sync_records()));
  disk.flip_bit(segment->id.get_file_name(), index_position - segment->id.start + 200);
  restart_after_power_loss();
  EXPECT_GT(store->get_corrupt_region_count(), 0);
  for (uint64_t transaction = store->get_version() + 1; transaction <= 4; ++transaction) {
    ASSERT_TRUE(apply_commit(transaction));
  }
  EXPECT_TRUE(has_bytes(read_content(), content));
}

// Stands for a disk without a free block, on which no record or manifest can be written.
TEST_F(ManifestTest, DeadSegmentsAreFreedWithoutAnyFreeSpace) {
  write_segments(0, 4);
  write_manifest();
  for (uint32_t sequence = 0; sequence < 4; ++sequence) {
    const TestBatch batch({2, 1, sequence}, 0, generate_bytes(kSegmentSize, sequence), 1000);
    get_value(simulator.run_task(store->append_batch(batch.message, batch.extents, batch.payload)));
  }
  write_segments(0, 2);
  const TestBatch last_batch({3, 1, 0}, 0, "abc", 1000);
  get_value(simulator.run_task(
      store->append_batch(last_batch.message, last_batch.extents, last_batch.payload)));
  const StripeRecord abort{pb::RECORD_ABORT, 0, 2, 0};
  ASSERT_TRUE(store->apply_record(abort));
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  EXPECT_EQ(get_error_code(simulator.run_task(store->write_manifest())), ErrorCode::kNoSpace);
  // The segment of the first aborted batch also holds the manifest.
  EXPECT_GE(simulator.run_task(store->release_segments_without_manifest()), 5 * kSegmentSize);
  get_value(simulator.run_task(storage->sync_directory()));

  restart_after_power_loss();
  ASSERT_EQ(store->get_version(), 4);
  EXPECT_EQ(get_error_code(read_content()), ErrorCode::kCorrupt);
  ASSERT_TRUE(apply_commit(5) && apply_commit(6) && store->apply_record(abort));
  EXPECT_TRUE(store->has_batch({3, 1, 0}));
  EXPECT_TRUE(has_bytes(read_content(), content));
}

TEST_F(ManifestTest, ReleaseWithoutManifestKeepsSegmentsThatReplayNeeds) {
  write_segments(0, 2);
  write_manifest();
  for (int round = 0; round < 3; ++round) write_segments(0, 2);
  get_value(simulator.run_task(store->sync_records()));
  simulator.run_task(store->get_view());
  EXPECT_GE(simulator.run_task(store->release_segments_without_manifest()), 2 * kSegmentSize);
  get_value(simulator.run_task(storage->sync_directory()));
  restart_after_power_loss();
  EXPECT_EQ(store->get_version(), 8);
  EXPECT_TRUE(has_bytes(read_content(), content));
}

// The last group is formed before the aborted one is durable, so it does not vouch for it.
TEST_F(ManifestTest, ReleaseWithoutManifestDoesNotTurnLaterGroupsIntoTornTail) {
  write_segments(0, 1);
  disk.get_options().latency = {1ms, 1ms};
  const TestBatch aborted({2, 1, 0}, 0, generate_bytes(kMiB, 1), 1000);
  std::ignore = store->append_batch(aborted.message, aborted.extents, aborted.payload);
  get_value(simulator.run_task(start_write(2, 0, generate_bytes(kMiB, 2))));
  ASSERT_TRUE(store->apply_record({pb::RECORD_ABORT, 0, 2, 0}));
  EXPECT_GE(simulator.run_task(store->release_segments_without_manifest()), kMiB);
  get_value(simulator.run_task(storage->sync_directory()));
  restart_after_power_loss();
  EXPECT_TRUE(store->has_batch({1, 2, 0}));
}

TEST_F(ManifestTest, RelocatedBytesLeaveTheIndexOfTheirOldSegment) {
  write_segments(0, 3);
  write_manifest();
  flip_bit(kSegmentSize / 2);
  ASSERT_FALSE(read_content());
  const StoredExtents corrupt = simulator.run_task(store->find_corrupt_extents());
  ASSERT_EQ(corrupt.size(), 1);
  const BufferList bytes = {
      Buffer::copy_from(content.substr(corrupt[0].offset, corrupt[0].length))};
  get_value(simulator.run_task(store->relocate_extents(get_value(simulator.run_task(
      store->append_extents(corrupt, {bytes, compute_chunk_checksums(bytes)}))))));
  restart_after_power_loss();
  EXPECT_TRUE(has_bytes(read_content(), content));
}

// The new index gives each segment the revision that it has in the old one.
TEST_F(ManifestTest, InstalledImageSharesNoIndexWithEarlierManifest) {
  write_segments(0, 3);
  write_manifest();
  const auto index = std::make_shared<ExtentIndex>();
  const ReplicaStore::View view = simulator.run_task(store->get_view());
  for (const StoredExtent& extent : *view.index) {
    index->insert(extent.get_slice({10, kMaxFileSize}));
  }
  get_value(simulator.run_task(store->install_image({.version = 10}, index)));
  restart_after_power_loss();
  EXPECT_TRUE(has_bytes(read_content(), content.replace(0, 10, 10, 0)));
}

TEST_F(ManifestTest, CorruptIndexOfLoadedReplicaIsWrittenAgain) {
  write_segments(0, 4);
  write_segments(0, 1);
  const uint64_t index_position = get_log_size();
  write_manifest();
  release_segments();
  EXPECT_EQ(simulator.run_task(store->verify_indexes()), 0);
  const SegmentId id = find_segment(store->get_log().get_segments(), index_position)->id;
  disk.flip_bit(id.get_file_name(), index_position - id.start + 200);
  EXPECT_EQ(simulator.run_task(store->verify_indexes()), 1);
  EXPECT_TRUE(store->is_manifest_due());
  write_manifest();
  restart_after_power_loss();
  EXPECT_TRUE(has_bytes(read_content(), content));
}

TEST(SegmentCrashTest, OneAcknowledgementCoversGroupsInSeveralSegments) {
  constexpr uint64_t kWriteCount = 6;
  const std::string bytes = generate_bytes(kMiB, 1);
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    StoreFixture fixture(seed, kSegmentSize);
    // With uneven latencies, several writes complete during one sync.
    fixture.disk.get_options().latency = {1us, 2ms};
    for (uint64_t transaction = 1; transaction < kWriteCount; ++transaction) {
      std::ignore = fixture.start_write(transaction, 0, bytes);
    }
    get_value(fixture.simulator.run_task(fixture.start_write(kWriteCount, 0, bytes)));
    fixture.restart_after_power_loss();
    for (uint64_t transaction = 1; transaction <= kWriteCount; ++transaction) {
      ASSERT_TRUE(fixture.apply_commit(transaction)) << "seed " << seed;
      ASSERT_TRUE(has_bytes(fixture.read_bytes(0, bytes.size()), bytes)) << "seed " << seed;
    }
  }
}

TEST_F(ManifestTest, ManifestTakesFewBytesPerSegment) {
  write_segments(0, 200);
  write_manifest();
  EXPECT_LT(store->estimate_manifest_bytes(), 200 * 32 + 2 * kBlockSize);
  restart_after_power_loss();
  EXPECT_TRUE(has_bytes(read_content(), content));
}

}  // namespace
}  // namespace leasefs::data
