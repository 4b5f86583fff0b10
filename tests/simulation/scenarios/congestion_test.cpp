// Checkpoints behind links with a limited rate, and the messages that they cost.
#include "protocol/link.pb.h"
#include "simulation/scenarios/checkpoint_fixture.h"

namespace leasefs::simulation {
namespace {

constexpr size_t kCongestionServerCount = 6;
constexpr uint64_t kLinkRate = 16 * kMiB;
constexpr uint64_t kCongestionFileSize = 192 * kMiB;
constexpr Duration kUncongestedStall =
    Duration(2s) * kCongestionFileSize / (kCongestionServerCount * kLinkRate);

class CongestionTest : public CheckpointFixture {
 protected:
  CongestionTest()
      : CheckpointFixture({.server_count = kCongestionServerCount,
                           .writer_count = 4,
                           .disk_bytes_per_second = kGiB,
                           .file_size = kCongestionFileSize}) {
    for (size_t index = 0; index < kCongestionServerCount; ++index) set_link_rate(index, kLinkRate);
  }

  void set_link_rate(size_t server_index, uint64_t bytes_per_second) {
    cluster.get_network().set_link_rate(get_server_node(server_index), bytes_per_second);
  }
  Node& get_server_node(size_t index) { return cluster.get_data_machines()[index]->get_node(); }
  // As lost packets do, without closing the connection.
  void delay_heartbeats(size_t server_index, Duration delay) {
    const Node& active = cluster.find_active_server()->get_node();
    cluster.get_network().set_blocked(get_server_node(server_index), active, true);
    simulator.schedule_event(delay, [this, server_index, &active] {
      cluster.get_network().set_blocked(get_server_node(server_index), active, false);
    });
  }

  std::map<uint64_t, int64_t> queued_bytes;  // Of payloads, by connection.
  int64_t max_queued_bytes = 0;
};

TEST_F(CongestionTest, CheckpointLeavesAServerWithAFarSlowerLink) {
  simulator.schedule_event(1s, [&] { set_link_rate(0, kLinkRate / 20); });
  EXPECT_LT(run_checkpoint(), kUncongestedStall * 3 / 2 + 5s);
  EXPECT_GT(get_epoch(), 1);
}

TEST_F(CongestionTest, CopyKeepsTheQueueOfASlowLinkShort) {
  run_checkpoint();
  constexpr uint64_t kSlowRate = 4 * kMiB;
  for (size_t index = 0; index < kCongestionServerCount; ++index) set_link_rate(index, kSlowRate);
  const auto count_bytes = [this](int64_t sign, const FrameEvent& event) {
    int64_t& byte_count = queued_bytes[event.connection_id];
    byte_count += sign * static_cast<int64_t>(get_total_size(event.frame.payload));
    max_queued_bytes = std::max(max_queued_bytes, byte_count);
  };
  cluster.get_network().add_send_observer(std::bind_front(count_bytes, 1));
  cluster.get_network().add_receive_observer(std::bind_front(count_bytes, -1));
  cluster.get_data_machines()[0]->crash_process();
  simulator.run_for(5s);
  ASSERT_THAT(cluster.wait_until_healthy(120s), is_ok());
  EXPECT_GT(max_queued_bytes, 0);
  EXPECT_LE(max_queued_bytes, kSlowRate / 2);
}

TEST_F(CongestionTest, SlightlySlowerLinkKeepsItsStripes) {
  simulator.schedule_event(1s, [&] { set_link_rate(0, kLinkRate / 2); });
  run_checkpoint();
  EXPECT_EQ(get_epoch(), 1);
}

TEST_F(CongestionTest, FarSlowerDiskThatAlmostKeepsUpWithTheLinksKeepsItsStripes) {
  cluster.get_data_machines()[0]->get_disk().get_options().bytes_per_second = kLinkRate * 3 / 4;
  write_file("/file", 2 * kCongestionFileSize);
  EXPECT_EQ(get_epoch(), 1);
}

TEST_F(CongestionTest, LinksThatAllSlowDownKeepTheirStripes) {
  simulator.schedule_event(2s, [&] {
    for (size_t index = 0; index < kCongestionServerCount; ++index)
      set_link_rate(index, kLinkRate / 8);
  });
  run_checkpoint();
  EXPECT_EQ(get_epoch(), 1);
}

TEST_F(CongestionTest, LateHeartbeatsOfSeveralServersExtendTheFailureTimeout) {
  for (size_t index = 1; index <= 3; ++index) {
    delay_heartbeats(index, 1100ms);
    simulator.run_for(1500ms);
  }
  delay_heartbeats(0, 1800ms);
  run_checkpoint();
  EXPECT_EQ(get_epoch(), 1);
}

TEST_F(CongestionTest, FailureTimeoutReturnsToItsSettingAfterTheLateHeartbeats) {
  for (size_t index = 1; index <= 3; ++index) {
    delay_heartbeats(index, 1100ms);
    simulator.run_for(1500ms);
  }
  simulator.run_for(10s);
  delay_heartbeats(0, 1800ms);
  run_checkpoint();
  EXPECT_GT(get_epoch(), 1);
}

class OpenStormTest : public Scenario {
 protected:
  static constexpr int kFileCount = 4;

  // The layouts stay open, as during a checkpoint.
  Task<Status> open_files(client::Session& session) {
    for (int index = 0; index < kFileCount; ++index) {
      CO_ASSIGN_OR_RETURN(
          auto file, co_await session.open(make_open_request(fmt::format("/{}", index), true)));
      files.push_back(std::move(file));
      reply_order.push_back(index);
    }
    co_return Status();
  }

  std::vector<std::shared_ptr<client::File>> files;
  std::vector<int> reply_order;  // Of file indexes.
};

TEST_F(OpenStormTest, FirstRanksHaveAllFilesBeforeTheLastHaveOne) {
  ASSERT_THAT(run_task(open_files(*connect_client().machine.get_session())), is_ok());
  constexpr size_t kRankCount = 1200;
  const size_t first_index = cluster.get_client_machines().size();
  for (size_t rank = 0; rank < kRankCount; ++rank) cluster.add_client();
  simulator.run_for(1s);
  reply_order.clear();
  std::vector<Task<Status>> tasks;
  tasks.reserve(kRankCount);
  for (size_t rank = 0; rank < kRankCount; ++rank) {
    tasks.push_back(open_files(*cluster.get_client_machines()[first_index + rank]->get_session()));
  }
  ASSERT_THAT(run_task(wait_for_all(cluster.get_operator_node(), std::move(tasks))), is_ok());
  const auto first_completion = std::ranges::find(reply_order, kFileCount - 1);
  EXPECT_GT(std::count(first_completion, reply_order.end(), 0), kRankCount / 4);
  files.clear();
}

class MessageCountTest : public Scenario {
 protected:
  MessageCountTest() {
    cluster.get_network().add_send_observer([this](const FrameEvent& event) {
      if (event.frame.kind == rpc::FrameKind::kRequest) {
        ++request_counts_[{event.source.get_index(), event.frame.method}];
      }
    });
  }

  // Returns the requests of M that `machine` has sent since the last call.
  template <typename M>
  size_t take_request_count(const Machine& machine) {
    return std::exchange(request_counts_[{machine.get_node().get_index(), M::ID}], 0);
  }

 private:
  std::map<std::pair<uint32_t, uint16_t>, size_t> request_counts_;
};

TEST_F(MessageCountTest, OneProbeVerifiesTheEarlierStampsOfAllHandles) {
  add_client();
  Client& client = add_client();
  const auto other_file =
      run_task(client.machine.get_session()->open(make_open_request(kPath, true))).value();
  const std::array pieces{client::WritePiece{10, "other"}};
  ASSERT_THAT(run_task(client.write_text(0, "first")), is_ok());
  ASSERT_THAT(run_task(other_file->write(pieces)), is_ok());
  ASSERT_THAT(run_task(client.file->sync_file()), is_ok());
  take_request_count<pb::Probe>(client.machine);
  ASSERT_THAT(run_task(other_file->close()), is_ok());
  EXPECT_EQ(take_request_count<pb::Probe>(client.machine), 0);

  ASSERT_THAT(run_task(client.write_text(0, "again")), is_ok());
  ASSERT_THAT(run_task(client.file->sync_file()), is_ok());
  EXPECT_GT(take_request_count<pb::Probe>(client.machine), 0);
}

}  // namespace
}  // namespace leasefs::simulation
