// The limits on the memory for extent indexes.
#include <gmock/gmock.h>

#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

// The limit holds a little less than four batches.
class IndexLimitsTest : public ServerFixture {
 protected:
  static constexpr uint32_t kExtentsPerBatch = 4096;

  IndexLimitsTest() {
    cut_power(0);
    hosts_[0].options.index_memory_bytes = kMiB;
    get_value(start_server(0));
  }

  // Writes single bytes with gaps. Batches with the same `region` overwrite each other.
  Status write_small_extents(uint64_t transaction, uint64_t region, FileId file_id = kFileId) {
    std::vector<Extent> extents;
    extents.reserve(kExtentsPerBatch);
    for (uint64_t index = 0; index < kExtentsPerBatch; ++index) {
      extents.push_back(
          {2 * (region * kExtentsPerBatch + index), 1, static_cast<ClusterTime>(transaction)});
    }
    pb::Ticket ticket = make_ticket();
    ticket.set_file_id(file_id);
    return write_batch(0, {{1, transaction, 0}, extents, std::string(kExtentsPerBatch, 'x')},
                       ticket);
  }
  void commit_small_extents(uint64_t transaction, uint64_t region) {
    get_value(write_small_extents(transaction, region));
    add_record({pb::RECORD_COMMIT, 1, 1, transaction});
    simulator_.run_for(10ms);
  }
};

TEST_F(IndexLimitsTest, DisksShareTheLimit) {
  cut_power(0);
  while (hosts_[0].disks.get_disk_count() < 4) hosts_[0].disks.add_disk();
  get_value(start_server(0));
  for (uint64_t transaction = 1; transaction <= 4; ++transaction) {
    commit_small_extents(transaction, transaction - 1);
  }
  simulator_.run_for(1500ms);
  EXPECT_EQ(get_error_code(write_small_extents(1, 0, kFileId + 1)), ErrorCode::kRetryLater);
}

TEST_F(IndexLimitsTest, ReplicaAtTheLimitRefusesWritesAndStaysReadable) {
  for (uint64_t transaction = 1; transaction <= 4; ++transaction) {
    commit_small_extents(transaction, transaction - 1);
  }
  simulator_.run_for(1500ms);
  const Status status = write_small_extents(5, 4);
  ASSERT_EQ(get_error_code(status), ErrorCode::kLimitExceeded);
  EXPECT_THAT(status.error().message, testing::HasSubstr("index_memory=1"));
  EXPECT_TRUE(has_bytes(read_bytes(0, 0, 3), std::string("x\0x", 3)));
}

TEST_F(IndexLimitsTest, OverwrittenExtentsDoNotCount) {
  for (uint64_t transaction = 1; transaction <= 20; ++transaction) {
    commit_small_extents(transaction, 0);
  }
  EXPECT_EQ(inspect_replica(0).readable_version(), 20);
}

TEST_F(IndexLimitsTest, WritesWaitUntilOtherReplicasAreUnloaded) {
  for (uint64_t transaction = 1; transaction <= 3; ++transaction) {
    for (const FileId file_id : {kFileId, kFileId + 1}) {
      get_value(write_small_extents(transaction, transaction, file_id));
    }
  }
  simulator_.run_for(1100ms);
  EXPECT_EQ(get_error_code(write_small_extents(4, 4)), ErrorCode::kRetryLater);
  simulator_.run_for(4s);
  get_value(write_small_extents(4, 4));
}

TEST_F(IndexLimitsTest, IndexesOfActiveReadersAreUnloadedForAWrite) {
  for (uint64_t transaction = 1; transaction <= 3; ++transaction) {
    for (const FileId file_id : {kFileId, kFileId + 1}) {
      get_value(write_small_extents(transaction, transaction, file_id));
    }
  }
  const auto read_files = [&] {
    for (const FileId file_id : {kFileId, kFileId + 1}) {
      pb::Ticket ticket = make_ticket();
      ticket.set_file_id(file_id);
      std::ignore = read_bytes(0, 0, 1, ticket);
    }
    simulator_.run_for(500ms);
  };
  for (int round = 0; round < 4; ++round) read_files();
  Status status = write_small_extents(1, 0, kFileId + 2);
  ASSERT_EQ(get_error_code(status), ErrorCode::kRetryLater);
  for (int round = 0; round < 10 && !status; ++round) {
    read_files();
    status = write_small_extents(1, 0, kFileId + 2);
  }
  EXPECT_EQ(get_error_code(status), std::nullopt);
}

}  // namespace
}  // namespace leasefs::data
