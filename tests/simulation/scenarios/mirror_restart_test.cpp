// The mirrors of uncommitted writes stop, and return with intact, old or empty disks.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr uint64_t kMirroredFileSize = 32 * kMiB;

class MirrorRestartScenario : public testing::Test {
 protected:
  explicit MirrorRestartScenario(size_t server_count = 4)
      : cluster(simulator, make_options(server_count)) {}

  static ClusterOptions make_options(size_t server_count) {
    ClusterOptions options;
    options.data_server_count = server_count;
    options.metadata.stripe_unit = kMiB;
    return options;
  }

  void SetUp() override {
    ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
    const ClientMachine& machine = cluster.add_client();
    ASSERT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
    pb::Open::Request request = make_open_request("/file", true);
    request.mutable_striping()->set_stripe_count(1);
    file = simulator.run_task(machine.get_session()->open(request)).value();
    for (uint64_t offset = 0; offset < kMirroredFileSize; offset += kMiB) {
      const std::string bytes = simulator.get_random().draw_bytes(kMiB);
      const std::array pieces{client::WritePiece{offset, bytes}};
      ASSERT_THAT(simulator.run_task(file->write(pieces)), is_ok());
    }
    simulator.run_for(1s);
    for (const auto& server : cluster.get_data_machines()) {
      (server->get_disk().get_used_bytes() >= kMirroredFileSize ? mirrors : spares)
          .push_back(server.get());
    }
    ASSERT_EQ(mirrors.size(), 2);
  }

  void TearDown() override {
    EXPECT_THAT(simulator.run_task(file->close()), is_ok());
    EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
  }

  Simulator simulator{1};
  Cluster cluster;
  std::shared_ptr<client::File> file;
  std::vector<DataMachine*> mirrors;
  std::vector<DataMachine*> spares;
};

TEST_F(MirrorRestartScenario, ReplacementsThatCopiedFromNoMirrorDoNotSupersedeThem) {
  for (DataMachine* spare : spares) spare->get_disk().get_options().bytes_per_second = 4 * kMiB;
  for (DataMachine* mirror : mirrors) {
    mirror->crash_process();
    simulator.run_for(1s);
  }
  simulator.run_for(10s);
  for (DataMachine* mirror : mirrors) mirror->start_process();
  simulator.run_for(3s);
}

TEST_F(MirrorRestartScenario, EmptyMirrorDoesNotSupersedeAnAbsentOne) {
  for (DataMachine* mirror : mirrors) mirror->crash_process();
  mirrors[0]->get_disk().wipe_files();
  for (DataMachine* mirror : mirrors) {
    simulator.run_for(20s);
    mirror->start_process();
  }
  simulator.run_for(5s);
}

TEST_F(MirrorRestartScenario, IntactMirrorSufficesIfTheOtherNeverReturns) {
  for (DataMachine* mirror : mirrors) mirror->crash_process();
  simulator.run_for(5s);
  mirrors[0]->start_process();
}

TEST_F(MirrorRestartScenario, DisksCanBeReplacedInTurnBeforeTheFirstCommit) {
  for (DataMachine* mirror : mirrors) {
    mirror->crash_process();
    mirror->get_disk().wipe_files();
    mirror->start_process();
    ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
  }
}

// The parameters are the number of data servers, and the seconds until a failover, if not 0.
class IsolatedSourceScenario : public MirrorRestartScenario,
                               public testing::WithParamInterface<std::pair<size_t, int>> {
 protected:
  IsolatedSourceScenario() : MirrorRestartScenario(GetParam().first) {}
};

TEST_P(IsolatedSourceScenario, RestartOfTheOtherMirrorBlocksNoCommit) {
  for (const auto& server : cluster.get_data_machines()) {
    if (server.get() == mirrors[1]) continue;
    cluster.get_network().set_blocked(server->get_node(), mirrors[1]->get_node(), true);
    cluster.get_network().set_blocked(mirrors[1]->get_node(), server->get_node(), true);
  }
  mirrors[0]->crash_process();
  mirrors[0]->start_process();
  simulator.run_for(std::chrono::seconds(GetParam().second));
  if (GetParam().second > 0) cluster.find_active_server()->crash_process();
}

INSTANTIATE_TEST_SUITE_P(Clusters, IsolatedSourceScenario,
                         testing::ValuesIn(std::vector<std::pair<size_t, int>>{
                             {4, 0}, {4, 15}, {4, 23}, {4, 25}, {200, 0}}));

class StalledMergeScenario : public MirrorRestartScenario {
 protected:
  // The second mirror returns with a closed port, so the merge from it stalls.
  void start_stalled_merge() {
    for (DataMachine* mirror : mirrors) mirror->crash_process();
    mirrors[0]->start_process();
    simulator.run_for(3s);
    cluster.get_network().set_frame_filter([this](const FrameEvent& event) {
      const bool is_dropped = event.frame.kind == rpc::FrameKind::kRequest &&
                              &event.destination == &mirrors[1]->get_node() &&
                              !event.source.get_name().starts_with("mds");
      return is_dropped ? FrameAction::kDrop : FrameAction::kDeliver;
    });
    mirrors[1]->start_process();
    simulator.run_for(2s);
  }

  // The next term takes both targets of the merge for unmerged.
  void restart_targets_and_fail_over() {
    for (const auto& server : cluster.get_data_machines()) {
      if (server.get() == mirrors[1]) continue;
      server->crash_process();
      server->start_process();
    }
    simulator.run_for(200ms);
    cluster.find_active_server()->crash_process();
  }
};

// Otherwise the unreachable source could take every turn, and the commit would never finish.
TEST_F(StalledMergeScenario, UnreachableSourceDoesNotPostponeTheMergesFromOthers) {
  constexpr Duration kMinMergeRetryDelay = 20s;
  start_stalled_merge();
  restart_targets_and_fail_over();
  const SimulatedTime start_time = simulator.get_time();
  EXPECT_THAT(simulator.run_task(file->sync()), is_ok());
  EXPECT_LT(simulator.get_time() - start_time, kMinMergeRetryDelay);
}

}  // namespace
}  // namespace leasefs::simulation
