// The stall that a hung or draining data server adds to a checkpoint, in simulated time.
#include "simulation/scenarios/checkpoint_fixture.h"

namespace leasefs::simulation {
namespace {

constexpr CheckpointShape kLargeShape{.server_count = 50,
                                      .writer_count = 8,
                                      .disk_bytes_per_second = 2 * kMiB,
                                      .file_size = 200 * kMiB};
constexpr CheckpointShape kDrainShape{.server_count = 8,
                                      .writer_count = 2,
                                      .disk_bytes_per_second = 8 * kMiB,
                                      .file_size = 64 * kMiB};

class HungServerTest : public CheckpointFixture {
 protected:
  HungServerTest() : CheckpointFixture(kLargeShape) {}
};

TEST_F(HungServerTest, ReplacementsUseSpareBandwidth) {
  simulator.schedule_event(100ms,
                           [&] { cluster.get_data_machines()[0]->get_node().set_paused(true); });
  // A server with a third replica would need 3 / 2 of the healthy stall.
  EXPECT_LT(run_checkpoint(), kLargeShape.get_healthy_stall() * 7 / 5);
  EXPECT_EQ(get_epoch(), 2);
}

class DrainStallTest : public CheckpointFixture {
 protected:
  DrainStallTest() : CheckpointFixture(kDrainShape) {}

  Task<> start_drain_after(Duration delay) {
    co_await sleep_for(cluster.get_operator_node(), delay);
    pb::SetDraining::Request request;
    request.set_server_name("ds0");
    request.set_is_draining(true);
    const auto reply = co_await cluster.call_as_operator<pb::SetDraining>(request);
    EXPECT_THAT(reply, is_ok());
  }
  Status wait_until_drained() {
    return cluster.wait_for_status(
        [](const pb::GetStatus::Reply& status) {
          return std::ranges::count(status.data_servers(), "drained",
                                    &pb::DataServerStatus::state) == 1;
        },
        20s);
  }

  TaskScope scope;
};

TEST_F(DrainStallTest, CheckpointMovesAfterItsLastClose) {
  scope.spawn(start_drain_after(500ms));
  EXPECT_LT(run_checkpoint(), kDrainShape.get_healthy_stall() * 11 / 10);
  EXPECT_THAT(wait_until_drained(), is_ok());
}

}  // namespace
}  // namespace leasefs::simulation
