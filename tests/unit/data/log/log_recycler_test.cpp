// New logs in the files of removed ones.
#include "data/log/log_recycler.h"

#include "unit/data/server_fixture.h"
#include "unit/data/store_fixture.h"

namespace leasefs::data {
namespace {

constexpr const char* kSpareName = "spare-0.tmp";

// The new log has the key of the removed one, so only the salt distinguishes their groups.
class RecyclerFixture : public StoreFixture {
 public:
  using StoreFixture::StoreFixture;

  void fill_log(uint64_t size = 8 * kMiB) {
    while (content.size() < size) commit_append(kMiB);
  }
  Task<Status> recycle_log(Duration age = 0s) {
    const uint64_t size = get_log_size();
    content.clear();
    store.emplace(*storage, RecoveredReplica{.log = LogFile::make_empty(node, kKey)});
    return storage->get_recycler().recycle_log(kKey.get_log_name(), size, age);
  }
  void remove_log(Duration age = 0s) { get_value(simulator.run_task(recycle_log(age))); }
  void restart_with_files_of(RecyclerFixture& original) {
    kill_process();
    disk.restore_snapshot(original.disk.take_snapshot());
    open_store();
  }
  bool has_spare() { return disk.take_snapshot().contains(kSpareName); }
  // Returns another log, which is too large to move to the spare of a later remove_log().
  std::unique_ptr<LogWriter> create_other_log() {
    auto log = std::make_unique<LogWriter>(*storage,
                                           LogFile::make_empty(node, {kKey.file_id + 1, 0}), [] {});
    append_bytes(*log, 2 * kMiB);
    return log;
  }
  void append_bytes(LogWriter& log, uint64_t byte_count) {
    log.get_size_estimate().min_size += byte_count;
    log.append({}, Buffer::copy_from(std::string(byte_count, 'x')),
               [](const Result<uint64_t>& position) { EXPECT_TRUE(position); });
    simulator.run_for(20ms);
  }
  // Repeats the write of transaction 2 until it succeeds.
  Task<> write_segment(uint64_t offset) {
    while (!co_await start_write(2, offset, "segment")) co_await sleep_for(node, 100ms);
  }
  Task<> replace_log(std::string bytes, Status& status) {
    status = co_await recycle_log();
    if (status) status = co_await start_write(1, 0, bytes);
  }
};

class LogRecyclerTest : public testing::Test, public RecyclerFixture {};

TEST_F(LogRecyclerTest, NewLogTakesSpareAndSealReleasesExcess) {
  fill_log();
  const uint64_t used_bytes = disk.get_used_bytes();
  remove_log();
  commit_append(kMiB);
  EXPECT_EQ(disk.take_snapshot().size(), 1);
  EXPECT_EQ(disk.get_used_bytes(), used_bytes);
  simulator.run_task(store->seal());
  EXPECT_EQ(disk.get_used_bytes(), get_log_size());
  EXPECT_TRUE(has_bytes(read_content(), content));
}

TEST_F(LogRecyclerTest, SmallFileLeavesSpare) {
  fill_log();
  remove_log();
  commit_append(64 * kKiB);
  EXPECT_TRUE(has_spare());
}

TEST_F(LogRecyclerTest, SmallerSegmentedFileNeitherTakesNorFreesSpare) {
  fill_log(48 * kMiB);
  remove_log();
  for (uint64_t transaction = 1; transaction <= 12; ++transaction) {
    get_value(simulator.run_task(
        start_write(transaction, transaction * 5 % 12 * kMiB, generate_bytes(kMiB, transaction))));
  }
  EXPECT_TRUE(has_spare());
}

TEST_F(LogRecyclerTest, LogMovesToSpareOnceOffsetRevealsItsSize) {
  fill_log();
  remove_log();
  commit_append(1000);
  simulator.run_task(store->seal());
  get_value(simulator.run_task(start_write(2, 7 * kMiB, "segment")));
  EXPECT_EQ(disk.take_snapshot().size(), 1);
  EXPECT_GE(disk.get_used_bytes(), 8 * kMiB);
  EXPECT_TRUE(has_bytes(read_content(), content));
  restart_after_power_loss();
  EXPECT_TRUE(has_bytes(read_content(), content));
  EXPECT_TRUE(store->has_batch({1, 2, 0}));
}

TEST_F(LogRecyclerTest, LaterLogOfCheckpointTakesSpareAtLowOffset) {
  const auto other_log = create_other_log();
  append_bytes(*other_log, 6 * kMiB);
  fill_log();
  remove_log();
  LogRecycler& recycler = storage->get_recycler();
  get_value(
      simulator.run_task(recycler.recycle_log(other_log->get_name(), other_log->get_size(), 0s)));
  const LogSizeEstimate estimate{.min_size = kMiB, .is_ascending = false};
  EXPECT_EQ(recycler.find_spare_size(estimate), 0);
  get_value(simulator.run_task(start_write(1, 7 * kMiB, "segment")));
  EXPECT_GT(recycler.find_spare_size(estimate), 0);
  EXPECT_EQ(recycler.find_spare_size({.min_size = 64 * kKiB}), 0);
}

TEST(LogSizeEstimateTest, DistinguishesStridedRecordsFromHeaderAndSegment) {
  const Striping striping{.stripe_unit = kMiB, .stripe_count = 8};
  LogSizeEstimate strided;
  strided.record_batch(std::vector<Extent>{{9 * kMiB, kKiB}, {81 * kMiB, kKiB}}, striping);
  EXPECT_EQ(strided.min_size, 10 * kMiB + kKiB);
  EXPECT_TRUE(strided.is_ascending);
  LogSizeEstimate segmented;
  segmented.record_batch(std::vector<Extent>{{0, kKiB}, {80 * kMiB, kMiB}}, striping);
  EXPECT_EQ(segmented.min_size, 11 * kMiB);
  EXPECT_FALSE(segmented.is_ascending);
}

TEST_F(LogRecyclerTest, UnclaimedSpareExpires) {
  fill_log();
  remove_log();
  simulator.run_for(4s);
  EXPECT_TRUE(has_spare());
  simulator.run_for(2s);
  EXPECT_EQ(disk.get_used_bytes(), 0);
}

TEST_F(LogRecyclerTest, GrowthOfAnotherLogFreesSpare) {
  fill_log();
  const auto other_log = create_other_log();
  remove_log();
  append_bytes(*other_log, 2 * kMiB);
  EXPECT_TRUE(has_spare());
  append_bytes(*other_log, 8 * kMiB);
  EXPECT_FALSE(has_spare());
}

TEST_F(LogRecyclerTest, GrowthOfAnotherLogFreesExcessOfIdleLog) {
  fill_log();
  const auto other_log = create_other_log();
  remove_log();
  commit_append(kMiB);
  const auto get_file_size = [&] {
    return disk.take_snapshot().at(kKey.get_log_name()).get_size();
  };
  append_bytes(*other_log, 8 * kMiB);
  EXPECT_GE(get_file_size(), 8 * kMiB);
  simulator.run_for(200ms);
  append_bytes(*other_log, 8 * kMiB);
  EXPECT_EQ(get_file_size(), get_log_size());
  commit_append(kMiB);
  restart_after_power_loss();
  EXPECT_TRUE(has_bytes(read_content(), content));
}

TEST_F(LogRecyclerTest, GrowthOfOtherLogsRetainsOldSpareForAboutOneMinute) {
  fill_log();
  remove_log(15min);
  const auto allocate_for = [this](Duration duration) {
    for (; duration > 0s; duration -= 1s) {
      storage->get_recycler().record_allocation(16 * kMiB, {.min_size = 16 * kMiB});
      simulator.run_for(1s);
    }
  };
  allocate_for(55s);
  EXPECT_TRUE(has_spare());
  allocate_for(20s);
  EXPECT_EQ(disk.get_used_bytes(), 0);
}

TEST_F(LogRecyclerTest, GrowthOnNearlyFullDiskFreesOldSpare) {
  fill_log();
  remove_log(15min);
  disk.get_options().capacity_bytes = 8 * kGiB;
  simulator.run_task(storage->refresh_space());
  storage->get_recycler().record_allocation(16 * kMiB, {.min_size = 16 * kMiB});
  simulator.run_for(100ms);
  EXPECT_EQ(disk.get_used_bytes(), 0);
}

TEST_F(LogRecyclerTest, NearlyFullDiskFreesLogAtOnce) {
  fill_log();
  disk.get_options().capacity_bytes = 8 * kGiB;
  simulator.run_task(storage->refresh_space());
  remove_log();
  EXPECT_EQ(disk.get_used_bytes(), 0);
}

TEST_F(LogRecyclerTest, RecoveryIgnoresStaleGroupsWithoutReadingAll) {
  fill_log(48 * kMiB);
  remove_log();
  commit_append(2 * kMiB);
  EXPECT_FALSE(has_spare());
  disk.get_options().unreadable_offset = 40 * kMiB;
  restart_after_power_loss();
  EXPECT_EQ(store->get_version(), 1);
  EXPECT_EQ(disk.get_used_bytes(), get_log_size());
  content += std::string(kMiB, 0);
  EXPECT_TRUE(has_bytes(read_content(), content));
}

TEST_F(LogRecyclerTest, GroupHeadersInPayloadDoNotEndRecovery) {
  std::string bytes;
  // The payload follows the log header and the descriptor's block.
  const uint64_t payload_position = kFirstGroupPosition + kBlockSize;
  while (bytes.size() < kMiB) {
    Group group{.header = {.identity = {kKey, 1}, .position = payload_position + bytes.size()}};
    bytes += concatenate_buffers(encode_group(group, {})).get_view();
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

TEST(LogRecyclerCrashTest, PowerLossLeavesOldLogOrNewLog) {
  RecyclerFixture original;
  original.fill_log();
  const std::string bytes = generate_bytes(kMiB, 100);
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    RecyclerFixture fixture(seed + 2);
    fixture.restart_with_files_of(original);
    fixture.disk.get_options().error_probability = seed % 2 == 0 ? 0 : 0.1;
    Status status;
    std::optional<TaskScope> scope(std::in_place);
    scope->spawn(fixture.replace_log(bytes, status));
    fixture.simulator.run_for(static_cast<int64_t>(seed) * 20us);
    const bool is_acknowledged = scope->get_task_count() == 0 && status;
    scope.reset();
    fixture.disk.get_options().error_probability = 0;
    fixture.restart_after_power_loss();

    if (fixture.store->get_version() > 0) {
      EXPECT_FALSE(is_acknowledged);
      EXPECT_TRUE(has_bytes(fixture.read_bytes(0, original.content.size()), original.content));
    } else if (fixture.apply_commit(1)) {
      EXPECT_TRUE(has_bytes(fixture.read_bytes(0, kMiB), bytes));
      EXPECT_FALSE(fixture.store->has_batch({1, 2, 0}));
    } else {
      EXPECT_FALSE(is_acknowledged);
    }
  }
}

TEST(LogRecyclerCrashTest, MoveToSpareKeepsAcknowledgedWritesDespiteErrorsAndPowerLoss) {
  RecyclerFixture original;
  original.fill_log();
  for (uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    RecyclerFixture fixture(seed + 2);
    fixture.restart_with_files_of(original);
    fixture.remove_log();
    fixture.commit_append(64 * kKiB);
    const bool has_errors = seed % 2 == 1;
    fixture.disk.get_options().error_probability = has_errors ? 0.15 : 0;
    std::optional<TaskScope> scope(std::in_place);
    scope->spawn(fixture.write_segment(7 * kMiB));
    fixture.simulator.run_for(has_errors ? 1min : static_cast<int64_t>(seed) * 15us);
    const bool is_acknowledged = scope->get_task_count() == 0;
    EXPECT_TRUE(is_acknowledged || !has_errors);
    scope.reset();
    fixture.disk.get_options().error_probability = 0;
    fixture.restart_after_power_loss();

    EXPECT_TRUE(has_bytes(fixture.read_content(), fixture.content));
    EXPECT_EQ(fixture.store->get_corrupt_region_count(), 0);
    EXPECT_TRUE(fixture.store->has_batch({1, 2, 0}) || !is_acknowledged);
  }
}

class ServerRecyclingTest : public ServerFixture {
 protected:
  ServerRecyclingTest() {
    commit_bytes(0, 8 * kMiB);
    trim_records();
  }
  bool has_spare() { return hosts_[0].disk.take_snapshot().contains(kSpareName); }
};

TEST_F(ServerRecyclingTest, StartupRemovesSpares) {
  place_replica(0, std::nullopt);
  simulator_.run_for(1s);
  cut_power(0);
  EXPECT_TRUE(has_spare());
  get_value(start_server(0));
  EXPECT_FALSE(has_spare());
}

TEST_F(ServerRecyclingTest, LogWithRunningReadIsNotRecycled) {
  hosts_[0].disk.get_options().bytes_per_second = 8 * kMiB;
  const Timer removal(metadata_node_, 100ms, [this] { place_replica(0, std::nullopt); });
  std::ignore = read_content(0);
  EXPECT_FALSE(hosts_[0].disk.take_snapshot().contains(kLogName));
  EXPECT_FALSE(has_spare());
}

}  // namespace
}  // namespace leasefs::data
