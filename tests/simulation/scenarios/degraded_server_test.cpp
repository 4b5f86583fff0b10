// Checkpoints and reads while one data server is slow or cut off from the clients.
#include "simulation/scenarios/checkpoint_fixture.h"

namespace leasefs::simulation {
namespace {

constexpr size_t kServerCount = 6;
constexpr uint64_t kFileSize = 96 * kMiB;
constexpr CheckpointShape kShape{.server_count = kServerCount,
                                 .writer_count = 2,
                                 .disk_bytes_per_second = 16 * kMiB,
                                 .file_size = kFileSize};
constexpr Duration kHealthyStall = kShape.get_healthy_stall();

class DegradedServerTest : public CheckpointFixture {
 protected:
  DegradedServerTest() : CheckpointFixture(kShape) {}
};

TEST_F(DegradedServerTest, SaturatedServersOfSimilarSpeedKeepTheirStripes) {
  for (size_t index = 0; index < kServerCount; ++index) set_slowdown(index, index == 0 ? 8 : 4);
  EXPECT_GT(run_checkpoint(), 8 * kHealthyStall);
  EXPECT_EQ(get_epoch(), 1);
}

TEST_F(DegradedServerTest, CheckpointLeavesAServerThatIsCutOffFromTheClients) {
  simulator.schedule_event(300ms, [&] {
    const Node& server = cluster.get_data_machines()[0]->get_node();
    for (const auto& machine : cluster.get_client_machines()) {
      cluster.get_network().set_blocked(machine->get_node(), server, true);
      cluster.get_network().set_blocked(server, machine->get_node(), true);
    }
  });
  // Two of the five remaining disks then hold three replicas instead of two.
  EXPECT_LT(run_checkpoint(), kHealthyStall * 3 / 2 + 2500ms);
}

class SlowServerTest : public DegradedServerTest, public testing::WithParamInterface<double> {};

TEST_P(SlowServerTest, CheckpointLeavesTheServer) {
  simulator.schedule_event(300ms, [&] { set_slowdown(0, GetParam()); });
  EXPECT_LT(run_checkpoint(), kHealthyStall * 3 / 2 + 3s);
  EXPECT_GT(get_epoch(), 1);
}

TEST_P(SlowServerTest, ReadsAreHedged) {
  run_checkpoint();
  set_slowdown(0, GetParam());
  client::Session& session = *cluster.get_client_machines()[0]->get_session();
  const auto file = simulator.run_task(session.open(make_open_request("/file", false))).value();
  const SimulatedTime start_time = simulator.get_time();
  constexpr int kReadCount = 200;
  std::string bytes(64 * kKiB, 0);
  // Each server gets an equal share. With independent draws, the slow one's share decides the mean.
  constexpr uint64_t kUnitStep = 7;  // Coprime to the numbers of stripes and mirrors.
  std::vector<uint64_t> units;
  while (units.size() < kReadCount) units.push_back(units.size() * kUnitStep);
  for (size_t count = units.size(); count > 0; --count) {
    std::swap(units[simulator.get_random().draw_integer(0, count - 1)], units[count - 1]);
    const uint64_t unit = units[count - 1];
    const std::array pieces{client::ReadPiece{unit * bytes.size(), bytes}};
    ASSERT_EQ(simulator.run_task(file->read(pieces)), bytes.size());
  }
  const Duration mean_latency = (simulator.get_time() - start_time) / kReadCount;
  RecordProperty("mean_latency_seconds", fmt::format("{}", convert_to_seconds(mean_latency)));
  // A healthy disk needs 4 ms. Without hedging, every sixth read would wait for the slow one.
  EXPECT_LT(mean_latency, 9ms);
}

INSTANTIATE_TEST_SUITE_P(Slowdown, SlowServerTest, testing::Values(10, 30, 100));

}  // namespace
}  // namespace leasefs::simulation
