// A machine that loses power closes no connection, so only a sender learns of its reboot.
#include "simulation/scenarios/checkpoint_fixture.h"

namespace leasefs::simulation {
namespace {

constexpr size_t kRebootedServerCount = 60;

class RebootTest : public CheckpointFixture {
 protected:
  RebootTest()
      : CheckpointFixture({.server_count = kRebootedServerCount,
                           .writer_count = 1,
                           .disk_bytes_per_second = kGiB}) {}

  // Until `delay` has passed, the data servers' replies to the client are lost. They then reboot.
  void schedule_reboot(Duration delay) {
    const Node* client = &cluster.get_client_machines().front()->get_node();
    cluster.get_network().set_frame_filter([this, client](const FrameEvent& event) {
      const uint16_t method = cluster.get_monitor().get_call(event).method;
      const bool is_lost =
          &event.destination == client && (method == pb::Write::ID || method == pb::Reserve::ID);
      return is_lost ? FrameAction::kDrop : FrameAction::kDeliver;
    });
    simulator.schedule_event(delay, [this] {
      cluster.get_network().set_frame_filter({});
      for (const auto& machine : cluster.get_data_machines()) {
        machine->crash_process(CrashKind::kPowerLoss);
        machine->start_process();
      }
    });
  }
};

TEST_F(RebootTest, WriterFindsAllDeadConnectionsAtOnce) {
  schedule_reboot(300ms);
  EXPECT_LT(write_file("/file", kRebootedServerCount * 64 * kKiB), 3s);
}

TEST_F(RebootTest, AnyPendingCallFindsADeadConnection) {
  DataMachine& server = *cluster.get_data_machines().front();
  Node& node = cluster.get_operator_node();
  rpc::Network& network = cluster.get_network().attach_node(node, rpc::Role::kClient);
  const auto channel = rpc::Channel::create(node, network.connect(server.get_name()), nullptr);
  cluster.get_network().set_frame_filter([&](const FrameEvent& event) {
    const bool is_lost = &event.source == &server.get_node() && &event.destination == &node;
    return is_lost ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  auto response = channel->call<pb::Ping>({}, kNoTimeout);
  simulator.run_for(20s);
  ASSERT_FALSE(response.is_ready());
  server.crash_process(CrashKind::kPowerLoss);
  server.start_process();
  EXPECT_THAT(simulator.run_task(std::move(response), 4s), fails_with(ErrorCode::kDisconnected));
}

}  // namespace
}  // namespace leasefs::simulation
