// A data server or a link delays the commit of a holder that answers.
#include <ranges>

#include "protocol/placement.h"
#include "simulation/cluster/recovery_checks.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr Duration kLease = 10s;
constexpr Duration kOperationTimeout = 120s;

enum class CallbackKind { kRecall, kFlush };

class DelayedCommitFixture : public testing::Test {
 protected:
  explicit DelayedCommitFixture(size_t server_count = 4)
      : cluster(simulator, make_options(server_count)) {}

  static ClusterOptions make_options(size_t server_count) {
    ClusterOptions options{.data_server_count = server_count};
    options.metadata.lease = kLease;
    options.metadata.stripe_unit = kMiB;
    options.session.operation_timeout = kOperationTimeout;
    return options;
  }

  void SetUp() override { ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok()); }
  void TearDown() override {
    EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
  }

  // Opens the file on a new client. `files[0]` is the holder.
  void add_writer(uint32_t stripe_count) {
    const ClientMachine& machine = cluster.add_client();
    ASSERT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
    pb::Open::Request request = make_open_request("/file", true);
    request.mutable_striping()->set_stripe_count(stripe_count);
    files.push_back(simulator.run_task(machine.get_session()->open(request)).value());
  }

  void write_bytes(uint64_t offset, size_t size) {
    const std::string bytes = simulator.get_random().draw_bytes(size);
    const std::array pieces{client::WritePiece{offset, bytes}};
    ASSERT_THAT(simulator.run_task(files[0]->write(pieces)), is_ok());
  }

  Node& get_holder_node() { return cluster.get_client_machines()[0]->get_node(); }

  // Leaves `size` uncommitted bytes on two mirrors, and returns the other data servers.
  std::vector<DataMachine*> write_to_one_stripe(uint64_t size) {
    for (uint64_t offset = 0; offset < size; offset += kMiB) write_bytes(offset, kMiB);
    simulator.run_for(1s);
    std::vector<DataMachine*> spares;
    for (const auto& server : cluster.get_data_machines()) {
      (server->get_disk().get_used_bytes() >= size ? mirrors : spares).push_back(server.get());
    }
    return spares;
  }

  // Returns once a stripe has a third replica.
  void drain_first_mirror(int stripe_count = 1) {
    pb::SetDraining::Request request;
    request.set_server_name(mirrors.at(0)->get_name());
    request.set_is_draining(true);
    ASSERT_THAT(simulator.run_task(cluster.call_as_operator<pb::SetDraining>(request)), is_ok());
    pb::DescribeLayout::Request description;
    *description.mutable_location() = client::make_location("/file");
    for (int second = 0; second < 300; ++second) {
      const auto reply =
          simulator.run_task(cluster.call_as_operator<pb::DescribeLayout>(description)).value();
      if (reply.placement().server_ids_size() > 2 * stripe_count) return;
      simulator.run_for(1s);
    }
    FAIL() << "the drain has added no replica";
  }

  Simulator simulator{1};
  Cluster cluster;
  std::vector<std::shared_ptr<client::File>> files;
  std::vector<DataMachine*> mirrors;
};

class DelayedCommitScenario : public DelayedCommitFixture,
                              public testing::WithParamInterface<CallbackKind> {
 protected:
  // Makes the metadata server send the callback to the holder, and returns how long that took.
  Duration run_callback() {
    const SimulatedTime start_time = simulator.get_time();
    if (GetParam() == CallbackKind::kRecall) {
      pb::Recall::Request request;
      *request.mutable_location() = client::make_location("/file");
      EXPECT_THAT(simulator.run_task(cluster.call_as_operator<pb::Recall>(request, 300s), 300s),
                  is_ok());
    } else {
      std::string bytes(4, 0);
      const std::array pieces{client::ReadPiece{0, bytes}};
      EXPECT_THAT(simulator.run_task(files[1]->read(pieces), 300s), is_ok());
    }
    return simulator.get_time() - start_time;
  }

  // Leaves a partial batch in each stripe, after limiting the link of each data server.
  void write_behind_slow_links(uint32_t stripe_count, uint64_t bytes_per_second) {
    for (int index = 0; index < 2; ++index) add_writer(stripe_count);
    for (const auto& server : cluster.get_data_machines()) {
      cluster.get_network().set_link_rate(server->get_node(), bytes_per_second);
    }
    for (uint64_t stripe = 0; stripe < stripe_count; ++stripe) {
      write_bytes(stripe * kMiB, 200 * kKiB);
    }
  }

  // The reports of one client move the file at once only if the server is idle.
  const ClientMachine& add_busy_client() {
    const ClientMachine& other = cluster.add_client([](ClientMachine& machine) -> Task<> {
      const auto file = co_await machine.get_session()->open(make_open_request("/other", true));
      const std::string bytes(4 * kMiB, 'x');
      const std::array pieces{client::WritePiece{0, bytes}};
      while (co_await (*file)->write(pieces) && co_await (*file)->sync()) {
        co_await sleep_for(machine.get_node(), 400ms);
      }
    });
    simulator.run_for(2s);
    return other;
  }

  // Returns the index of the first data machine that shares no stripe of the file with machine 0.
  size_t find_disjoint_machine() {
    pb::DescribeLayout::Request request;
    *request.mutable_location() = client::make_location("/file");
    const auto layout =
        simulator.run_task(cluster.call_as_operator<pb::DescribeLayout>(request)).value();
    const Placement placement = decode_placement(layout.placement()).value();
    const auto status = simulator.run_task(cluster.call_as_operator<pb::GetStatus>({})).value();
    std::map<std::string, ServerId> server_ids;
    for (const auto& server : status.data_servers()) server_ids[server.name()] = server.server_id();
    const auto has_replica = [&](size_t index, uint32_t stripe) {
      const ServerId server_id = server_ids.at(cluster.get_data_machines().at(index)->get_name());
      const StripePlacement stripe_placement = placement.stripes[stripe];
      return std::ranges::count(stripe_placement.replicas, server_id,
                                &ReplicaPlacement::server_id) > 0;
    };
    for (size_t index = 1;; ++index) {
      bool shares_stripe = false;
      for (uint32_t stripe = 0; stripe < placement.stripes.size(); ++stripe) {
        shares_stripe |= has_replica(0, stripe) && has_replica(index, stripe);
      }
      if (!shares_stripe) return index;
    }
  }

  // Each stripe keeps a mirror that answers.
  void write_to_two_silent_servers() {
    for (const size_t index : {size_t{0}, find_disjoint_machine()}) {
      cluster.get_network().set_isolated(cluster.get_data_machines()[index]->get_node(), true);
    }
    for (uint64_t stripe = 0; stripe < 4; ++stripe) write_bytes(stripe * kMiB, kKiB);
  }

  void drain_to_slow_disks(uint64_t size, uint64_t bytes_per_second) {
    for (int index = 0; index < 2; ++index) add_writer(1);
    for (DataMachine* spare : write_to_one_stripe(size)) {
      spare->get_disk().get_options().bytes_per_second = bytes_per_second;
    }
    drain_first_mirror();
  }

  void expect_commit_after_lease(int lease_count = 1) {
    EXPECT_GT(run_callback(), lease_count * kLease);
    EXPECT_THAT(simulator.run_task(files[0]->close()), is_ok());
  }
};

TEST_P(DelayedCommitScenario, HolderThatCannotReachOneServerKeepsItsWrites) {
  for (int index = 0; index < 3; ++index) add_writer(4);
  const Node& server = cluster.get_data_machines()[0]->get_node();
  const ClientMachine& other = add_busy_client();
  cluster.get_network().set_blocked(get_holder_node(), server, true);
  write_bytes(0, 4 * kMiB);
  run_callback();
  EXPECT_THAT(simulator.run_task(files[0]->close()), is_ok());
  EXPECT_FALSE(other.is_idle());
}

// The holder's reports end this delay after 2 s.
TEST_P(DelayedCommitScenario, HolderKeepsItsWritesIfTheSilentServersWereIdle) {
  for (int index = 0; index < 3; ++index) add_writer(4);
  write_to_two_silent_servers();
  run_callback();
  EXPECT_THAT(simulator.run_task(files[0]->close()), is_ok());
}

TEST_P(DelayedCommitScenario, HolderKeepsItsWritesWhileHalfOfTheServersAreSilent) {
  for (int index = 0; index < 3; ++index) add_writer(4);
  add_busy_client();
  write_to_two_silent_servers();
  expect_commit_after_lease();
}

TEST_P(DelayedCommitScenario, HolderBehindSlowLinksKeepsItsWrites) {
  write_behind_slow_links(256, 1536 * kKiB);
  expect_commit_after_lease();
}

// The links queue more than a lease of data. Unlike TCP, the simulated network reports no progress
// of a frame, so the holder cannot tell that from its own isolation.
TEST_P(DelayedCommitScenario, HolderThatSeesNoByteAcknowledgedIsRevoked) {
  write_behind_slow_links(64, 256 * kKiB);
  run_callback();
  EXPECT_THAT(simulator.run_task(files[0]->close()), fails_with(ErrorCode::kDataLost));
}

TEST_P(DelayedCommitScenario, HolderKeepsItsWritesWhileADrainCopiesThem) {
  drain_to_slow_disks(288 * kMiB, 8 * kMiB);
  expect_commit_after_lease(3);
}

// The target counts as down after 5 s of the copy, which ends the delay.
TEST_P(DelayedCommitScenario, HolderKeepsItsWritesIfTheTargetOfADrainIsTooSlow) {
  drain_to_slow_disks(64 * kMiB, 2 * kMiB);
  run_callback();
  EXPECT_THAT(simulator.run_task(files[0]->close()), is_ok());
}

TEST_P(DelayedCommitScenario, HolderThatReachesNoDataServerIsRevokedAfterOneLease) {
  for (int index = 0; index < 2; ++index) add_writer(4);
  for (const auto& server : cluster.get_data_machines()) {
    cluster.get_network().set_blocked(get_holder_node(), server->get_node(), true);
  }
  write_bytes(0, kKiB);
  EXPECT_LT(run_callback(), kLease + 2s);
  EXPECT_THAT(simulator.run_task(files[0]->close()), fails_with(ErrorCode::kDataLost));
}

TEST_P(DelayedCommitScenario, HolderWithoutProgressIsRevokedBeforeTheRequesterTimesOut) {
  for (int index = 0; index < 2; ++index) add_writer(4);
  cluster.get_network().set_frame_filter([](const FrameEvent& event) {
    return event.frame.method == pb::Write::ID ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  write_bytes(0, kKiB);
  EXPECT_LT(run_callback(), kOperationTimeout / 2 + kLease + 2s);
  EXPECT_THAT(simulator.run_task(files[0]->close()), fails_with(ErrorCode::kDataLost));
}

INSTANTIATE_TEST_SUITE_P(Callback, DelayedCommitScenario,
                         testing::Values(CallbackKind::kRecall, CallbackKind::kFlush));

using IsolatedTargetScenario = DelayedCommitFixture;

TEST_F(IsolatedTargetScenario, CommitSucceedsIfNoTargetOfADrainReachesTheMirrors) {
  add_writer(1);
  for (const DataMachine* spare : write_to_one_stripe(8 * kMiB)) {
    for (const DataMachine* mirror : mirrors) {
      cluster.get_network().set_blocked(spare->get_node(), mirror->get_node(), true);
    }
  }
  drain_first_mirror();
  EXPECT_THAT(simulator.run_task(files[0]->close(), 300s), is_ok());
}

TEST_F(IsolatedTargetScenario, RepairLeavesATargetThatCannotReachTheSource) {
  add_writer(1);
  const std::vector<DataMachine*> spares = write_to_one_stripe(8 * kMiB);
  spares.at(1)->crash_process();
  cluster.get_network().set_blocked(spares[0]->get_node(), mirrors.at(1)->get_node(), true);
  mirrors[0]->crash_process();
  write_bytes(8 * kMiB, kKiB);
  simulator.run_for(5s);
  spares[1]->start_process();
  EXPECT_THAT(simulator.run_task(files[0]->close(), 300s), is_ok());
}

TEST_F(IsolatedTargetScenario, RepairLeavesSuchATargetIfNoBatchNeedsConfirmation) {
  add_writer(1);
  const std::vector<DataMachine*> spares = write_to_one_stripe(8 * kMiB);
  ASSERT_THAT(simulator.run_task(files[0]->sync()), is_ok());
  spares.at(1)->crash_process();
  cluster.get_network().set_blocked(spares[0]->get_node(), mirrors.at(1)->get_node(), true);
  mirrors[0]->crash_process();
  simulator.run_for(5s);
  spares[1]->start_process();
  write_bytes(8 * kMiB, kKiB);
  EXPECT_THAT(simulator.run_task(files[0]->close(), 300s), is_ok());
}

class ManyTargetsScenario : public DelayedCommitFixture {
 protected:
  ManyTargetsScenario() : DelayedCommitFixture(16) {}
};

TEST_F(ManyTargetsScenario, CommitWaitsForOnlyOneIsolatedTargetOfADrain) {
  for (const auto& server : cluster.get_data_machines() | std::views::drop(2)) {
    server->crash_process();
  }
  simulator.run_for(20s);
  add_writer(8);
  for (DataMachine* spare : write_to_one_stripe(8 * kMiB)) {
    spare->start_process();
    for (const DataMachine* mirror : mirrors) {
      cluster.get_network().set_blocked(spare->get_node(), mirror->get_node(), true);
    }
  }
  simulator.run_for(5s);
  drain_first_mirror(8);
  EXPECT_THAT(simulator.run_task(files[0]->close(), 30s), is_ok());
}

// The parameter is true for an empty disk, and false for one from before the writes.
class RestartedMirrorScenario : public DelayedCommitFixture,
                                public testing::WithParamInterface<bool> {};

TEST_P(RestartedMirrorScenario, DrainOfTheOtherMirrorKeepsUncommittedWrites) {
  add_writer(1);
  std::map<const DataMachine*, SimulatedDisk::Snapshot> snapshots;
  for (const auto& server : cluster.get_data_machines()) {
    snapshots[server.get()] = server->get_disk().take_snapshot();
  }
  const std::vector<DataMachine*> spares = write_to_one_stripe(8 * kMiB);
  // Without a target, the restarted server keeps its replica.
  for (DataMachine* spare : spares) spare->crash_process();
  simulator.run_for(5s);
  DataMachine& restarted = *mirrors.at(1);
  restarted.crash_process();
  if (GetParam()) {
    restarted.wipe_disks();
  } else {
    restarted.get_disk().restore_snapshot(snapshots.at(&restarted));
  }
  restarted.start_process();
  write_bytes(8 * kMiB, kMiB);
  simulator.run_for(5s);
  ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
  EXPECT_GE(restarted.get_disk().get_used_bytes(), 9 * kMiB);
  for (DataMachine* spare : spares) spare->start_process();
  simulator.run_for(5s);
  ASSERT_THAT(drain_server(cluster, *mirrors[0]), is_ok());
  EXPECT_THAT(simulator.run_task(files[0]->close(), 300s), is_ok());
}

INSTANTIATE_TEST_SUITE_P(IsEmpty, RestartedMirrorScenario, testing::Bool());

}  // namespace
}  // namespace leasefs::simulation
