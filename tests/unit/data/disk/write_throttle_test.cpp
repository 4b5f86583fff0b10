// Small reads beside a backlog of writes, on a disk that transfers in order.
#include "unit/data/server_fixture.h"
#include "unit/data/store_fixture.h"

namespace leasefs::data {
namespace {

class WriteThrottleTest : public ServerFixture {
 protected:
  WriteThrottleTest() {
    commit_bytes(0, kMiB);
    trim_records();
    hosts_[0].disk.get_options().bytes_per_second = 100 * kMiB;
  }

  // Returns the simulated latency of a small read that arrives during 480 ms of writes.
  Duration measure_read_latency() {
    std::vector<Future<Result<rpc::Response<pb::Write>>>> writes;
    ++transaction_;
    for (uint32_t sequence = 0; writes.size() < 48; ++sequence) {
      const TestBatch batch({1, transaction_, sequence}, 0, std::string(kMiB, 'x'), 1);
      writes.push_back(start_write(0, batch));
      simulator_.run_for(1ms);
    }
    simulator_.run_for(100ms);
    const LocalTime start_time = metadata_node_.get_time();
    EXPECT_TRUE(has_bytes(read_bytes(0, 0, 100), content_.substr(0, 100)));
    const Duration latency = metadata_node_.get_time() - start_time;
    for (auto& write : writes) get_value(simulator_.run_task(std::move(write)));
    return latency;
  }

 private:
  uint64_t transaction_ = 0;
};

TEST_F(WriteThrottleTest, ReadDuringWritesBoundsQueueUntilReadsStop) {
  EXPECT_GT(measure_read_latency(), 200ms);
  simulator_.run_for(2s);
  EXPECT_LT(measure_read_latency(), 100ms);
  simulator_.run_for(6s);
  EXPECT_GT(measure_read_latency(), 200ms);
}

TEST_F(WriteThrottleTest, ReadOnIdleDiskBoundsQueueBriefly) {
  get_value(read_bytes(0, 0, 100));
  EXPECT_LT(measure_read_latency(), 100ms);
  simulator_.run_for(6s);
  get_value(read_bytes(0, 0, 100));
  simulator_.run_for(1s);
  EXPECT_GT(measure_read_latency(), 200ms);
}

TEST_F(WriteThrottleTest, LargeReadDoesNotBoundQueue) {
  get_value(read_content(0));
  EXPECT_GT(measure_read_latency(), 200ms);
}

class ThrottledLogTest : public testing::Test, public StoreFixture {};

TEST_F(ThrottledLogTest, EntriesThatWaitForThrottleShareOneGroup) {
  commit_append(100);
  WriteThrottle& throttle = storage->get_write_throttle();
  throttle.record_read(100, 0);
  Semaphore::Permit permit = simulator.run_task(throttle.admit_write(kGiB));
  const uint64_t previous_size = store->get_log().get_durable_size();
  for (uint64_t transaction = 2; transaction <= 4; ++transaction) {
    std::ignore = start_write(transaction, 0, std::string(kMiB, 'x'));
  }
  permit = {};
  simulator.run_for(100ms);
  EXPECT_EQ(store->get_log().get_durable_size() - previous_size, kBlockSize + 3 * kMiB);
}

TEST_F(ThrottledLogTest, SmallWriteHoldsOnlyItsOwnBytes) {
  commit_append(100);
  WriteThrottle& throttle = storage->get_write_throttle();
  throttle.record_read(100, 0);
  disk.set_hanging(true);
  std::ignore = start_write(2, 0, "record");
  const LocalTime start_time = node.get_time();
  const auto permit =
      simulator.run_task(throttle.admit_write(2 * throttle.get_max_write_bytes() - kKiB));
  EXPECT_LT(node.get_time() - start_time, 100ms);
}

}  // namespace
}  // namespace leasefs::data
