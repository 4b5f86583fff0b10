// Server 0 has three disks.
#include <gtest/gtest-spi.h>

#include "data/disk/replica_key.h"
#include "data/service/read_budget.h"
#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

class SeveralDisksTest : public ServerFixture {
 protected:
  static constexpr size_t kDiskCount = 3;

  SeveralDisksTest() {
    cut_power(0);
    while (disks_.get_disk_count() < kDiskCount) disks_.add_disk();
    get_value(start_server(0));
    commit_bytes(0, 10'000);
    trim_records();
  }

  std::vector<size_t> find_disks_with_log() {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < kDiskCount; ++index) {
      if (disks_.get_disk(index).has_file(kLogName)) indexes.push_back(index);
    }
    return indexes;
  }
  const pb::DiskStatus& get_disk_status(size_t index) {
    return get_state(0).heartbeat.disks(static_cast<int>(index));
  }
  [[nodiscard]] bool wait_for_state(size_t index, pb::DiskState state) {
    const bool has_state = simulator_.run_until(
        [&] {
          return get_state(0).heartbeat.is_ready() && get_disk_status(index).state() == state;
        },
        60s);
    simulator_.run_for(1ms);  // The server admits I/O only once the heartbeat's reply has arrived.
    return has_state;
  }
  // Returns the index of the disk that had the replica.
  size_t fail_disk_with_log() {
    const size_t index = find_disks_with_log().at(0);
    disks_.get_disk(index).get_options().error_probability = 1;
    EXPECT_TRUE(wait_for_state(index, pb::DISK_FAILED));
    return index;
  }
  // Leaves the only replica on a disk that hangs and is out of use. Returns the disk's index.
  size_t hang_only_replica() {
    cut_power(1);
    const size_t index = find_disks_with_log().at(0);
    disks_.get_disk(index).set_hanging(true);
    EXPECT_TRUE(wait_for_state(index, pb::DISK_FAILED));
    hosts_[1].disk.wipe_files();
    get_value(start_server(1));
    metadata_.send_updates();
    simulator_.run_for(10s);
    return index;
  }
  Status write_to_file(FileId file_id) {
    pb::Ticket ticket = make_ticket();
    ticket.set_file_id(file_id);
    return write_batch(0, batch_, ticket);
  }

  simulation::SimulatedDiskProvider& disks_ = hosts_[0].disks;
  const TestBatch batch_{{1, 1, 0}, 0, generate_bytes(1000, 7), 1000};
};

TEST_F(SeveralDisksTest, SpreadsReplicasInProportionToFreeSpace) {
  for (size_t index = 0; index < kDiskCount; ++index) {
    disks_.get_disk(index).get_options().capacity_bytes = (index + 1) * 100 * kGiB;
  }
  simulator_.run_for(1s);
  for (FileId file_id = 100; file_id < 160; ++file_id) get_value(write_to_file(file_id));
  simulator_.run_for(1s);
  for (size_t index = 0; index < kDiskCount; ++index) {
    EXPECT_NEAR(get_disk_status(index).replica_count(), 10 * (index + 1), 2);
  }
  EXPECT_EQ(get_state(0).heartbeat.capacity_bytes(), 600 * kGiB);
  EXPECT_EQ(get_state(0).heartbeat.space().min_disk_free_bytes(), get_disk_status(0).free_bytes());
}

TEST_F(SeveralDisksTest, ReadsOfAHungDiskDelayNoReadOfAnother) {
  const size_t hung_index = find_disks_with_log().at(0);
  FileId other_id = kFileId;
  do {
    get_value(write_to_file(++other_id));
  } while (disks_.get_disk(hung_index).has_file(ReplicaKey{other_id, 0}.get_log_name()));
  disks_.get_disk(hung_index).set_hanging(true);
  pb::Read::Request request;
  request.set_ticket(sign_ticket(make_ticket(), kTicketKey));
  request.add_offsets(0);
  request.add_lengths(kMaxTransferSize);
  for (uint64_t size = 0; size < 2 * ReadBudget::kChannelBytes; size += kMaxTransferSize) {
    std::ignore = start_call<pb::Read>(0, request);
  }
  ASSERT_TRUE(wait_for_state(hung_index, pb::DISK_STALLED));
  pb::Ticket ticket = make_ticket();
  ticket.set_file_id(other_id);
  request.set_ticket(sign_ticket(ticket, kTicketKey));
  EXPECT_EQ(get_error_code(simulator_.run_task(start_call<pb::Read>(0, request), 1s)),
            std::nullopt);
}

TEST_F(SeveralDisksTest, CopiesReplicaOfFailedDiskToAnother) {
  const uint64_t incarnation =
      get_value(simulator_.run_task(start_write(0, batch_))).reply.incarnation();
  get_value(write_batch(1, batch_));
  fail_disk_with_log();
  ASSERT_TRUE(wait_until_complete(0));
  EXPECT_EQ(get_value(read_content(0)), content_);
  // The new incarnation makes the client confirm the batch that the failed disk acknowledged.
  get_value(confirm_batches(0, {1, 1, 0}, 1));
  EXPECT_GT(get_value(simulator_.run_task(start_write(0, batch_))).reply.incarnation(),
            incarnation);
}

TEST_F(SeveralDisksTest, RefusesReadOfLostReplicaUntilItsDiskReturns) {
  cut_power(1);
  const size_t index = fail_disk_with_log();
  EXPECT_TRUE(get_state(0).report->is_incomplete());
  const Result<std::string> refused = read_content(0);
  ASSERT_FALSE(refused);
  EXPECT_NE(refused.error().message.find("min_version"), std::string::npos);
  disks_.get_disk(index).get_options().error_probability = 0;
  ASSERT_TRUE(wait_for_state(index, pb::DISK_UP));
  ASSERT_TRUE(wait_until_complete(0));
  EXPECT_EQ(get_value(read_content(0)), content_);
}

TEST_F(SeveralDisksTest, RemovesOldCopyOfReturningDisk) {
  const size_t index = fail_disk_with_log();
  ASSERT_TRUE(wait_until_complete(0));
  commit_bytes(100, 5000);
  trim_records();
  cut_power(1);
  disks_.get_disk(index).get_options().error_probability = 0;
  ASSERT_TRUE(wait_for_state(index, pb::DISK_UP));
  simulator_.run_for(1s);
  EXPECT_EQ(get_value(read_content(0)), content_);
  EXPECT_FALSE(disks_.get_disk(index).has_file(kLogName));
}

// The parameter is the disk that gets room for the copy. The restart prefers one of the two disks.
struct ReassignedCopyTest : SeveralDisksTest, testing::WithParamInterface<size_t> {
  static constexpr uint64_t kReplicaSize = 48 * kMiB;

  // Starts a copy to disk 1, which it does not fit.
  void start_oversized_copy() {
    place_replica(0, std::nullopt);
    for (uint64_t offset = 0; offset < kReplicaSize; offset += kMiB) commit_bytes(offset, kMiB);
    trim_records();
    for (size_t index = 0; index < kDiskCount; ++index) {
      disks_.get_disk(index).get_options().capacity_bytes = index == 1 ? kReplicaSize : kMiB;
    }
    simulator_.run_for(5s);
    metadata_.copy_bytes = kReplicaSize;
    metadata_.copy_bytes_per_second = 8 * kMiB;
    place_replica(0, pb::REPLICA_SYNCING);
  }
};
INSTANTIATE_TEST_SUITE_P(TargetDisk, ReassignedCopyTest, testing::Values(0, 2));

TEST_P(ReassignedCopyTest, CompletesAfterARestart) {
  start_oversized_copy();
  ASSERT_FALSE(wait_until_complete(0, 20s));
  ASSERT_EQ(find_disks_with_log(), std::vector<size_t>{1});

  disks_.get_disk(GetParam()).get_options().capacity_bytes = kGiB;
  ASSERT_TRUE(
      simulator_.run_until([&] { return get_disk_status(GetParam()).used_bytes() > kMiB; }, 60s));
  ASSERT_TRUE(get_state(0).report->is_incomplete());
  cut_power(0);
  ASSERT_EQ(find_disks_with_log().size(), 2);
  get_value(start_server(0));
  ASSERT_TRUE(wait_until_complete(0, 60s));
  EXPECT_EQ(get_value(read_bytes(0, kReplicaSize - kMiB, kMiB)),
            content_.substr(kReplicaSize - kMiB));
  EXPECT_TRUE(
      simulator_.run_until([&] { return find_disks_with_log() == std::vector{GetParam()}; }, 60s));
}

// An expected failure: the copy stays on its disk, because no other may have the batch.
TEST_P(ReassignedCopyTest, KnownIssueCopyWithABatchLeavesAFullDisk) {
  start_oversized_copy();
  simulator_.run_for(1s);
  get_value(write_batch(0, {{2, 1, 0}, 0, generate_bytes(1000, 7), 1000}, make_ticket(2)));
  ASSERT_FALSE(wait_until_complete(0, 20s));
  ASSERT_EQ(find_disks_with_log(), std::vector<size_t>{1});
  disks_.get_disk(GetParam()).get_options().capacity_bytes = kGiB;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_until_complete(0, 60s)), "wait_until_complete");
}

TEST_F(SeveralDisksTest, StartsWithNewerOfTwoCopies) {
  const size_t index = fail_disk_with_log();
  ASSERT_TRUE(wait_until_complete(0));
  commit_bytes(100, 5000);
  trim_records();
  cut_power(0);
  cut_power(1);
  disks_.get_disk(index).get_options().error_probability = 0;
  ASSERT_EQ(find_disks_with_log().size(), 2);
  get_value(start_server(0));
  EXPECT_EQ(get_value(read_content(0)), content_);
  simulator_.run_for(1s);
  EXPECT_EQ(find_disks_with_log().size(), 1);
}

TEST_F(SeveralDisksTest, UsesEmptyReplacementWithoutRestart) {
  const size_t index = fail_disk_with_log();
  ASSERT_TRUE(simulator_.run_until([&] { return !disks_.is_open(index); }, 10s));
  disks_.get_disk(index).wipe_files();
  disks_.get_disk(index).get_options().error_probability = 0;
  ASSERT_TRUE(wait_for_state(index, pb::DISK_UP));
  for (FileId file_id = 100; file_id < 106; ++file_id) get_value(write_to_file(file_id));
  simulator_.run_for(1s);
  EXPECT_GT(get_disk_status(index).replica_count(), 0);
}

TEST_F(SeveralDisksTest, StalledDiskDelaysNeitherOtherWritesNorFences) {
  const size_t index = find_disks_with_log().at(0);
  disks_.get_disk(index).set_hanging(true);
  auto hung_write = start_write(0, batch_);
  ASSERT_TRUE(wait_for_state(index, pb::DISK_STALLED));
  EXPECT_EQ(get_state(0).heartbeat.disk_stall_ns(), 0);
  EXPECT_TRUE(get_state(0).report->has_failed());
  for (FileId file_id = 100; file_id < 106; ++file_id) get_value(write_to_file(file_id));
  pb::ApplyFences::Request request;
  pb::Fence& fence = *request.add_fences();
  fence.set_file_id(kFileId);
  fence.set_epoch(++metadata_.epoch);
  get_value(simulator_.run_task(get_state(0).channel->call<pb::ApplyFences>(request, 1s)));

  disks_.get_disk(index).set_hanging(false);
  EXPECT_EQ(get_error_code(simulator_.run_task(std::move(hung_write))), ErrorCode::kNotReady);
  ASSERT_TRUE(wait_for_state(index, pb::DISK_UP));
  EXPECT_FALSE(get_state(0).report->has_failed());
}

TEST_F(SeveralDisksTest, StalledDiskFailsOnlyItsOwnPartsOfAWrite) {
  const size_t index = find_disks_with_log().at(0);
  pb::Ticket ticket = make_ticket();
  pb::Write::Request request;
  add_write_part(request, sign_ticket(ticket, kTicketKey), 0, batch_.message);
  FileId other_file_id = 99;
  do {
    get_value(write_to_file(++other_file_id));
  } while (disks_.get_disk(index).has_file(ReplicaKey{other_file_id, 0}.get_log_name()));
  ticket.set_file_id(other_file_id);
  const TestBatch other_batch({1, 1000, 0}, 0, "other", 1);
  add_write_part(request, sign_ticket(ticket, kTicketKey), 0, other_batch.message);
  disks_.get_disk(index).set_hanging(true);
  const auto response = get_value(simulator_.run_task(
      start_call<pb::Write>(0, request, {batch_.payload, other_batch.payload},
                            {static_cast<uint32_t>(batch_.payload.size()),
                             static_cast<uint32_t>(other_batch.payload.size())})));
  ASSERT_EQ(response.reply.failures_size(), 1);
  EXPECT_EQ(response.reply.failures(0).part_index(), 0);
  EXPECT_EQ(rpc::decode_error_reply(response.reply.failures(0).error()).code, ErrorCode::kNotReady);
}

TEST_F(SeveralDisksTest, IdleDiskThatHangsFailsAfterTimeout) {
  const size_t index = find_disks_with_log().at(0);
  disks_.get_disk(index).set_hanging(true);
  ASSERT_TRUE(wait_for_state(index, pb::DISK_FAILED));
  ASSERT_TRUE(wait_until_complete(0));
  EXPECT_EQ(get_value(read_content(0)), content_);
}

TEST_F(SeveralDisksTest, ConfirmWaitsForBatchOnHungDisk) {
  get_value(write_batch(0, batch_));
  const size_t index = hang_only_replica();
  for (const size_t host : {0, 1}) {
    EXPECT_EQ(get_error_code(confirm_batches(host, {1, 1, 0}, 1)), ErrorCode::kNotReady);
  }
  disks_.get_disk(index).set_hanging(false);
  ASSERT_TRUE(wait_for_state(index, pb::DISK_UP));
  simulator_.run_for(10s);
  for (const size_t host : {0, 1}) {
    get_value(confirm_batches(host, {1, 1, 0}, 1));
    EXPECT_EQ(get_error_code(confirm_batches(host, {1, 1, 0}, 2)), ErrorCode::kDataLost);
  }
}

TEST_F(SeveralDisksTest, ReadStopsWaitingForDiskThatNeverReturns) {
  hang_only_replica();
  EXPECT_EQ(get_error_code(read_content(0)), ErrorCode::kNotReady);
  simulator_.run_for(15min);
  EXPECT_EQ(get_error_code(read_content(0)), ErrorCode::kCorrupt);
}

TEST_F(SeveralDisksTest, ReadStopsWaitingForReplacedDisk) {
  const size_t index = hang_only_replica();
  disks_.set_mounted(index, false);
  disks_.get_disk(index).set_hanging(false);
  ASSERT_TRUE(simulator_.run_until([&] { return !disks_.is_open(index); }, 10s));
  disks_.get_disk(index).wipe_files();
  disks_.set_mounted(index, true);
  ASSERT_TRUE(wait_for_state(index, pb::DISK_UP));
  simulator_.run_for(10s);
  EXPECT_EQ(get_error_code(read_content(0)), ErrorCode::kCorrupt);
}

TEST_F(SeveralDisksTest, ReadWaitsForDiskThatHangsAtStartup) {
  const size_t index = hang_only_replica();
  cut_power(0);
  disks_.get_disk(index).set_hanging(true);
  get_value(start_server(0));
  metadata_.send_updates();
  simulator_.run_for(10s);
  EXPECT_EQ(get_error_code(read_content(0)), ErrorCode::kNotReady);
  disks_.get_disk(index).set_hanging(false);
  ASSERT_TRUE(wait_for_state(index, pb::DISK_UP));
  EXPECT_EQ(get_value(read_content(0)), content_);
}

TEST_F(SeveralDisksTest, StartsWithoutDiskThatIsNotMounted) {
  cut_power(0);
  disks_.set_mounted(1, false);
  get_value(start_server(0));
  EXPECT_EQ(get_disk_status(1).problem(),
            "no file system is mounted at /disk1; mount one, or change the path in data_dir");
  disks_.set_mounted(1, true);
  EXPECT_TRUE(wait_for_state(1, pb::DISK_UP));
}

TEST_F(SeveralDisksTest, RefusesDirectoryOfAnotherServer) {
  cut_power(0);
  disks_.get_disk(2).restore_snapshot(hosts_[1].disk.take_snapshot());
  EXPECT_EQ(start_server(0).error().message,
            "cannot use the data directory /disk2: the data directory belongs to server 'ds1', not "
            "to 'ds0'");
}

}  // namespace
}  // namespace leasefs::data
