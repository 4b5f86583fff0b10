// Both mirrors of uncommitted writes stop in turn, and return with intact disks.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr uint64_t kFileSize = 32 * kMiB;

TEST(MirrorRestartScenario, ReplacementsThatCopiedFromNoMirrorDoNotSupersedeThem) {
  Simulator simulator{1};
  ClusterOptions options{.data_server_count = 4};
  options.metadata.stripe_unit = kMiB;
  Cluster cluster{simulator, options};
  ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
  const ClientMachine& machine = cluster.add_client();
  ASSERT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
  pb::Open::Request request = make_open_request("/file", true);
  request.mutable_striping()->set_stripe_count(1);
  const auto file = simulator.run_task(machine.get_session()->open(request)).value();
  for (uint64_t offset = 0; offset < kFileSize; offset += kMiB) {
    const std::string bytes = simulator.get_random().draw_bytes(kMiB);
    const std::array pieces{client::WritePiece{offset, bytes}};
    ASSERT_THAT(simulator.run_task(file->write(pieces)), is_ok());
  }
  simulator.run_for(1s);
  std::vector<DataMachine*> mirrors;
  for (const auto& server : cluster.get_data_machines()) {
    if (server->get_disk().get_used_bytes() >= kFileSize) {
      mirrors.push_back(server.get());
    } else {
      server->get_disk().get_options().bytes_per_second = 4 * kMiB;
    }
  }
  ASSERT_EQ(mirrors.size(), 2);

  for (DataMachine* mirror : mirrors) {
    mirror->crash_process();
    simulator.run_for(1s);
  }
  simulator.run_for(10s);
  for (DataMachine* mirror : mirrors) mirror->start_process();
  simulator.run_for(3s);
  EXPECT_THAT(simulator.run_task(file->close()), is_ok());
  EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
}

}  // namespace
}  // namespace leasefs::simulation
