// Compaction of a replica that never becomes idle.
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

TEST_F(BusyCompactionTest, BatchThatIsCommittedDuringCompactionIsKept) {
  limit_disk(64 * kMiB);
  const ClusterTime latest_stamp = make_ticket().expiry();
  for (const size_t host : {0, 1}) {
    get_value(write_batch(host, {{1, 1, 0}, 10, "abc", latest_stamp}));
  }
  for (int count = 0; !hosts_[0].disk.take_snapshot().contains("9-0.log.tmp"); ++count) {
    ASSERT_LT(count, 60);
    overwrite_bytes(1, 5ms);
  }
  add_record({pb::RECORD_COMMIT, 1, 1, 1});
  content_.replace(10, 3, "abc");
  commit_bytes(kMiB, 1000);
  simulator_.run_for(1s);
  EXPECT_LT(hosts_[0].disk.get_used_bytes(), 10 * kMiB);
  EXPECT_TRUE(has_bytes(read_content(0), content_));
  EXPECT_EQ(inspect_replica(0).index_digest(), inspect_replica(1).index_digest());
}

TEST_F(BusyCompactionTest, GarbageOnLargeDiskIsFreedEachMinute) {
  overwrite_bytes(70, 1s);
  EXPECT_LT(hosts_[0].disk.get_used_bytes(), 24 * kMiB);
  EXPECT_TRUE(has_bytes(read_content(0), content_));
}

}  // namespace
}  // namespace leasefs::data
