// The scheduler behind a modelled link with an unlimited queue, in simulated time.
#include "data/service/transfer_scheduler.h"

#include <gtest/gtest.h>

#include <numeric>

#include "simulation/network.h"

namespace leasefs::data {
namespace {

struct Path {
  double bytes_per_second;
  Duration round_trip_time;
  uint32_t batch_size;
};

class IdleConnection final : public rpc::Connection {
 public:
  void start(Callbacks /*callbacks*/) override {}
  void send(rpc::Frame /*frame*/) override {}
  [[nodiscard]] const rpc::Peer& get_peer() const override { return peer_; }

 private:
  rpc::Peer peer_;
};

class TransferSchedulerTest : public testing::TestWithParam<Path> {
 protected:
  Future<Status> reserve_bytes(uint64_t id, uint32_t byte_count, const pb::JobShare& share = {}) {
    pb::Reserve::Request request;
    request.set_reservation_id(id);
    request.set_byte_count(byte_count);
    *request.mutable_share() = share;
    return scheduler.reserve_bytes(request, channel);
  }

  // Sends one batch after another, each `client_delay` after its grant.
  Task<> run_client(size_t index, Duration client_delay, pb::JobShare share) {
    const Duration transmission_time = std::chrono::duration_cast<Duration>(
        std::chrono::duration<double>(path.batch_size / path.bytes_per_second));
    while (true) {
      const uint64_t id = next_id++;
      LEASEFS_CHECK((co_await reserve_bytes(id, path.batch_size, share)).has_value());
      co_await sleep_for(node, path.round_trip_time + client_delay);
      const LocalTime first_byte_time = std::max(node.get_time(), link_free_time);
      max_queue_delay = std::max(max_queue_delay, first_byte_time - node.get_time());
      link_free_time = first_byte_time + transmission_time;
      co_await sleep_for(node, link_free_time - node.get_time());
      scheduler.record_arrival(id, first_byte_time);
      load.start_write(*channel, path.batch_size);
      load.finish_write(path.batch_size, 0s);
      scheduler.record_completion();
      busy_time += transmission_time;
      ++batch_counts[index];
    }
  }

  void start_clients(size_t count, Duration client_delay = 0s, const pb::JobShare& share = {}) {
    for (; count > 0; --count) {
      batch_counts.push_back(0);
      scope.spawn(run_client(batch_counts.size() - 1, client_delay, share));
    }
  }

  // Returns the share of the link rate after the window has had time to settle.
  double measure_link_share() {
    simulator.run_for(4s);
    busy_time = max_queue_delay = 0s;
    simulator.run_for(5s);
    return convert_to_seconds(busy_time) / 5;
  }

  void start_job(size_t client_count, uint32_t weight) {
    pb::JobShare share;
    share.set_id(batch_counts.size() + 1);
    share.set_weight(weight);
    start_clients(client_count, 0s, share);
  }
  // Returns the part of the next batches that the first `client_count` clients send.
  double measure_batch_share(ptrdiff_t client_count) {
    std::ranges::fill(batch_counts, 0);
    simulator.run_for(5s);
    return std::reduce(batch_counts.begin(), batch_counts.begin() + client_count, 0.0) /
           std::reduce(batch_counts.begin(), batch_counts.end(), 0.0);
  }

  simulation::Simulator simulator{1};
  simulation::Node& node = simulator.add_node("server");
  rpc::ChannelPointer channel =
      rpc::Channel::create(node, std::make_unique<IdleConnection>(), nullptr);
  WriteLoad load{node};
  TransferScheduler scheduler{node, &load};
  Path path{100e6, 1ms, kMiB};
  uint64_t next_id = 1;
  LocalTime link_free_time;
  std::vector<size_t> batch_counts;  // By client.
  Duration busy_time{};
  Duration max_queue_delay{};
  TaskScope scope;
};

INSTANTIATE_TEST_SUITE_P(Paths, TransferSchedulerTest,
                         testing::Values(Path{16e6, 100us, 47'008}, Path{50e6, 3ms, kMiB},
                                         Path{2e9, 100us, kMiB}, Path{500e6, 80ms, kMiB}));

TEST_P(TransferSchedulerTest, ThousandsOfClientsFillTheLinkAndKeepItsQueueShort) {
  path = GetParam();
  start_clients(4000);
  EXPECT_GT(measure_link_share(), 0.98);
  EXPECT_LT(max_queue_delay, 150ms);
  EXPECT_EQ(scheduler.get_unreserved_bytes(), 0);

  scheduler.record_read(64 * kKiB);
  EXPECT_GT(measure_link_share(), 0.98);
  EXPECT_LT(max_queue_delay, 50ms);
}

TEST_F(TransferSchedulerTest, LateClientsDoNotLeaveTheLinkIdle) {
  start_clients(90);
  start_clients(10, 300ms);
  EXPECT_GT(measure_link_share(), 0.85);
}

TEST_F(TransferSchedulerTest, ClientsThatStartLaterGetEqualShares) {
  start_clients(1);
  simulator.run_for(1s);
  start_clients(19);
  simulator.run_for(5s);
  std::ranges::fill(batch_counts, 0);
  simulator.run_for(20s);
  const auto [lowest_count, highest_count] = std::ranges::minmax(batch_counts);
  EXPECT_GT(2 * lowest_count, highest_count);
}

TEST_F(TransferSchedulerTest, JobsShareTheLinkByWeightWhateverTheirClientCounts) {
  start_job(20, 1);
  simulator.run_for(5s);  // A job that starts later has no credit for this time.
  start_job(2000, 1);
  EXPECT_NEAR(measure_batch_share(20), 0.5, 0.03);
  start_job(50, 3);
  EXPECT_NEAR(measure_batch_share(20), 0.2, 0.03);
  EXPECT_GT(measure_link_share(), 0.98);
}

TEST_F(TransferSchedulerTest, ThousandsOfJobsGetEqualShares) {
  path.batch_size = 47'008;
  for (int index = 0; index < 2000; ++index) start_job(1, 1);
  simulator.run_for(2s);
  EXPECT_NEAR(measure_batch_share(1000), 0.5, 0.05);
}

TEST_F(TransferSchedulerTest, MajorityOfBusyClientsDoesNotShrinkTheWindow) {
  path.batch_size = 47'008;
  start_clients(100);
  start_clients(900, 100ms);
  EXPECT_GT(measure_link_share(), 0.95);
}

TEST_F(TransferSchedulerTest, OnlyTheBacklogLimitsClientsOnTheServersMachine) {
  TransferScheduler local_scheduler(node, &load, TransferScheduler::Path::kLoopback);
  EXPECT_GE(local_scheduler.get_unreserved_bytes(), load.get_backlog_limit());
  pb::Reserve::Request request;
  request.set_byte_count(kMiB);
  uint64_t granted_bytes = 0;
  for (uint64_t id = 1; id <= 100; ++id) {
    request.set_reservation_id(id);
    if (local_scheduler.reserve_bytes(request, channel).is_ready()) granted_bytes += kMiB;
  }
  EXPECT_EQ(granted_bytes, load.get_backlog_limit());
  EXPECT_EQ(local_scheduler.get_unreserved_bytes(), 0);
}

TEST_F(TransferSchedulerTest, BurstOfSmallRepliesIsScheduledBeyondHalfOfTheWindow) {
  constexpr uint64_t kReplyBytes = 64 * kKiB;
  uint64_t unscheduled_bytes = 0;
  for (int index = 0; index < 4000; ++index) {
    if (scheduler.admit_unscheduled_reply(kReplyBytes)) unscheduled_bytes += kReplyBytes;
  }
  EXPECT_EQ(unscheduled_bytes, scheduler.get_window().get_size() / 2);
  simulator.run_for(1s);
  EXPECT_TRUE(scheduler.admit_unscheduled_reply(kReplyBytes));
}

TEST_F(TransferSchedulerTest, WindowFollowsARoundTripThatBecomesLonger) {
  start_clients(100);
  simulator.run_for(2s);
  path.round_trip_time = 60ms;
  simulator.run_for(5s);
  EXPECT_GT(measure_link_share(), 0.95);
}

TEST_F(TransferSchedulerTest, FullBacklogDelaysGrantsAndAStalledDiskRefusesThem) {
  const uint64_t backlog_bytes = load.get_backlog_limit();
  load.start_write(*channel, backlog_bytes);
  Future<Status> refused = reserve_bytes(1, kMiB);
  simulator.run_for(5s);
  EXPECT_FALSE(refused.is_ready());
  simulator.run_for(20s);
  ASSERT_TRUE(refused.is_ready());
  EXPECT_TRUE(has_error(refused.await_resume(), ErrorCode::kNotReady));

  Future<Status> granted = reserve_bytes(2, kMiB);
  load.finish_write(backlog_bytes, 25s);
  scheduler.record_completion();
  ASSERT_TRUE(granted.is_ready());
  EXPECT_TRUE(granted.await_resume().has_value());
}

}  // namespace
}  // namespace leasefs::data
