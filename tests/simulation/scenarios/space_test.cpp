// Small disks: a write that returns is committed, and a full cluster fails the write itself.
#include <list>

#include "common/task_group.h"
#include "protocol/placement.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr uint64_t kDiskBytes = 16 * kMiB;
constexpr size_t kSpaceServerCount = 4;
constexpr uint64_t kClusterBytes = kSpaceServerCount * kDiskBytes / 2;  // With two mirrors.

ClusterOptions make_options(size_t failure_domain_count, uint64_t capacity_bytes) {
  ClusterOptions options{.data_server_count = kSpaceServerCount,
                         .failure_domain_count = failure_domain_count};
  options.metadata.stripe_unit = 64 * kKiB;
  options.data.compaction_min_garbage_bytes = 64 * kKiB;
  options.data.capacity_bytes = capacity_bytes;
  return options;
}

class SpaceTest : public testing::TestWithParam<uint64_t> {
 protected:
  // A handle, and the bytes of the write calls that have succeeded.
  struct Writer {
    ClientMachine& machine;
    std::string path;
    std::shared_ptr<client::File> file;
    std::string content;
  };

  explicit SpaceTest(size_t failure_domain_count = 0, uint64_t capacity_bytes = 0)
      : cluster(simulator, make_options(failure_domain_count, capacity_bytes)) {}

  void SetUp() override {
    for (const auto& machine : cluster.get_data_machines()) {
      machine->get_disk().get_options().capacity_bytes = kDiskBytes;
      machine->get_disk().get_options().bytes_per_second = 50 * kMiB;
    }
    ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
    simulator.run_for(2s);
    cluster.get_network().set_frame_filter([this](const FrameEvent& event) {
      request_count +=
          event.frame.kind == rpc::FrameKind::kRequest && event.frame.method == pb::GetSpace::ID;
      return FrameAction::kDeliver;
    });
  }
  void TearDown() override {
    writers_.clear();
    EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
  }

  ClientMachine& connect_client() {
    ClientMachine& machine = cluster.add_client();
    EXPECT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
    return machine;
  }

  Writer& open_writer(const std::string& path, uint32_t stripe_count = 0) {
    ClientMachine& machine = connect_client();
    pb::Open::Request request = make_open_request(path, true);
    if (stripe_count > 0) request.mutable_striping()->set_stripe_count(stripe_count);
    auto file = simulator.run_task(machine.get_session()->open(request));
    if (!file) throw std::runtime_error(file.error().message);
    return writers_.emplace_back(Writer{machine, path, std::move(*file)});
  }

  Task<Status> write_bytes(Writer& writer, uint64_t offset, uint64_t length) {
    const std::string bytes = simulator.get_random().draw_bytes(length);
    const std::array pieces{client::WritePiece{offset, bytes}};
    CO_RETURN_IF_ERROR(co_await writer.file->write(pieces));
    writer.content.replace(offset, length, bytes);
    co_return Status();
  }

  // Appends calls of random sizes. Succeeds if the first error is kNoSpace.
  Task<Status> fill_cluster(Writer& writer) {
    const auto max_length = simulator.get_random().draw_value<uint64_t>({20 * kKiB, kMiB});
    while (true) {
      const uint64_t length = simulator.get_random().draw_integer(1, max_length);
      Status status = co_await write_bytes(writer, writer.content.size(), length);
      if (!status) co_return has_error(status, ErrorCode::kNoSpace) ? Status() : status;
    }
  }

  Task<Status> rewrite_file(Writer& writer) {
    for (int round = 0; round < 8; ++round) {
      for (uint64_t offset = 0; offset < kClusterBytes / 8; offset += 256 * kKiB) {
        CO_RETURN_IF_ERROR(co_await write_bytes(writer, offset, 256 * kKiB));
      }
    }
    co_return Status();
  }

  void expect_saved(Writer& writer) {
    ASSERT_THAT(simulator.run_task(writer.file->close(), 30s), is_ok());
    client::Session& session = *connect_client().get_session();
    const auto file =
        simulator.run_task(session.open(make_open_request(writer.path, false))).value();
    std::string content(file->get_attributes().size(), '?');
    const std::array pieces{client::ReadPiece{0, content}};
    EXPECT_THAT(simulator.run_task(file->read(pieces), 10s), is_ok());
    EXPECT_EQ(content.size(), writer.content.size());
    EXPECT_TRUE(content == writer.content);
  }

  void remove_file(const Writer& writer) {
    pb::Remove::Request request;
    *request.mutable_location() = client::make_location(writer.path);
    ASSERT_THAT(simulator.run_task(writer.machine.get_session()->call(request), 1s), is_ok());
  }

  // Fills the space that StatFileSystem announces for one file, and then loses a server.
  void expect_replacement_on_full_cluster(Writer& writer) {
    const auto space =
        simulator.run_task(writer.machine.get_session()->call(pb::StatFileSystem::Request()))
            .value();
    const auto available_bytes = static_cast<double>(space.free_bytes() - space.reserved_bytes());
    ASSERT_THAT(simulator.run_task(fill_cluster(writer), 10s), is_ok());
    EXPECT_NEAR(writer.content.size(), available_bytes, available_bytes / 6);
    simulator.get_random().draw_element(cluster.get_data_machines())->crash_process();
    expect_saved(writer);
  }

  // Lets another client fill the cluster, and then loses a server of the last write of `writer`.
  void expect_replacement_beside_other_files(Writer& writer) {
    // The room for a file's replacement is free again once it is closed.
    for (int index = 0; index < 8; ++index) {
      Writer& filler = open_writer(fmt::format("/filler{}", index));
      ASSERT_THAT(simulator.run_task(fill_cluster(filler), 30s), is_ok());
      ASSERT_THAT(simulator.run_task(filler.file->close(), 30s), is_ok());
      if (filler.content.size() < kMiB) break;
    }
    const Status status = simulator.run_task(write_bytes(writer, writer.content.size(), 1), 30s);
    if (!status) EXPECT_THAT(status, fails_with(ErrorCode::kNoSpace));
    simulator.run_for(1s);
    find_last_mirror(writer).crash_process();
    expect_saved(writer);
  }

  DataMachine& find_last_mirror(const Writer& writer) {
    pb::DescribeLayout::Request request;
    *request.mutable_location() = client::make_location(writer.path);
    const auto layout = simulator.run_task(cluster.call_as_operator<pb::DescribeLayout>(request));
    const Placement placement = decode_placement(layout->placement()).value();
    const uint64_t unit = (writer.content.size() - 1) / placement.stripe_unit;
    const ServerId id = placement.stripes[unit % placement.stripes.size()].replicas[0].server_id;
    const auto status = simulator.run_task(cluster.call_as_operator<pb::GetStatus>({}));
    const auto server = std::ranges::find_if(
        status->data_servers(), [&](const auto& entry) { return entry.server_id() == id; });
    return **std::ranges::find(cluster.get_data_machines(), server->name(), &Machine::get_name);
  }

  void fail_over() {
    MetadataMachine* active = cluster.find_active_server();
    ASSERT_NE(active, nullptr);
    active->crash_process();
    active->start_process();
  }

  void interrupt_power_of_data_servers() {
    for (const auto& machine : cluster.get_data_machines()) {
      machine->crash_process(CrashKind::kPowerLoss);
    }
    simulator.run_for(simulator.get_random().draw_duration({0s, 5s}));
    for (const auto& machine : cluster.get_data_machines()) machine->start_process();
  }

  // Fills the cluster from several clients, and calls `inject_fault` meanwhile.
  void fill_concurrently(const std::function<void()>& inject_fault) {
    std::vector<Writer*> writers(5);
    for (size_t index = 0; index < writers.size(); ++index) {
      writers[index] = &open_writer(fmt::format("/file{}", index));
    }
    TaskGroup tasks(cluster.get_operator_node());
    for (Writer* writer : writers) tasks.spawn_task(fill_cluster(*writer));
    simulator.run_for(simulator.get_random().draw_duration({0s, 1s}));
    inject_fault();
    ASSERT_THAT(simulator.run_task(tasks.finish(), 30s), is_ok());
    uint64_t total_bytes = 0;
    for (Writer* writer : writers) {
      expect_saved(*writer);
      total_bytes += writer->content.size();
    }
    EXPECT_GT(total_bytes, kClusterBytes * 2 / 5);
  }

  Simulator simulator{GetParam()};
  Cluster cluster;
  size_t request_count = 0;  // Of GETSPACE.

  void fill_unequal_disks() {
    for (const auto& machine : cluster.get_data_machines()) {
      machine->get_disk().get_options().capacity_bytes =
          simulator.get_random().draw_integer(kDiskBytes / 2, 2 * kDiskBytes);
    }
    simulator.run_for(1s);
    fill_concurrently([] {});
  }

  void lose_server_after_drain() {
    const auto& servers = cluster.get_data_machines();
    servers.back()->crash_process();
    simulator.run_for(20s);
    Writer& writer = open_writer("/file");
    ASSERT_THAT(simulator.run_task(write_bytes(writer, 0, 9 * kMiB), 10s), is_ok());
    servers.back()->start_process();
    simulator.run_for(3s);
    for (int index = 0; servers.front()->get_disk().get_used_bytes() < 11 * kMiB; ++index) {
      Writer& filler = open_writer(fmt::format("/filler{}", index));
      ASSERT_THAT(simulator.run_task(write_bytes(filler, 0, kMiB / 2), 10s), is_ok());
      ASSERT_THAT(simulator.run_task(filler.file->close(), 10s), is_ok());
    }
    pb::SetDraining::Request request;
    request.set_server_name(servers.back()->get_name());
    request.set_is_draining(true);
    ASSERT_THAT(simulator.run_task(cluster.call_as_operator<pb::SetDraining>(request)), is_ok());
    simulator.run_for(20s);
    servers.front()->crash_process();
    expect_saved(writer);
  }

 private:
  std::list<Writer> writers_;
};

TEST_P(SpaceTest, WritesThatReturnedBeforeNoSpaceAreCommitted) {
  fill_concurrently([] {});
}

TEST_P(SpaceTest, GrantsSurviveFailover) {
  fill_concurrently([&] { fail_over(); });
}

TEST_P(SpaceTest, GrantsSurviveDataServerRestart) {
  fill_concurrently([&] {
    DataMachine& machine = *simulator.get_random().draw_element(cluster.get_data_machines());
    machine.crash_process(CrashKind::kPowerLoss);
    simulator.run_for(simulator.get_random().draw_duration({0s, 2s}));
    machine.start_process();
  });
}

TEST_P(SpaceTest, GrantsSurviveRestartOfAllDataServers) {
  fill_concurrently([&] { interrupt_power_of_data_servers(); });
}

TEST_P(SpaceTest, WriteWaitsWhileTheLastInSyncReplicaLeavesAFullDisk) {
  Writer& writer = open_writer("/file", 1);
  ASSERT_THAT(simulator.run_task(write_bytes(writer, 0, kMiB)), is_ok());
  simulator.run_for(2s);
  for (const auto& machine : cluster.get_data_machines()) {
    SimulatedDisk& disk = machine->get_disk();
    if (disk.get_used_bytes() >= kMiB) {
      disk.get_options().capacity_bytes = 64 * kKiB;  // Still full without the replica.
    } else {
      disk.get_options().bytes_per_second = 300 * kKiB;
    }
  }
  simulator.run_for(1500ms);
  ASSERT_THAT(simulator.run_task(write_bytes(writer, kMiB, 2 * kMiB), 60s), is_ok());
  for (const auto& machine : cluster.get_data_machines()) {
    machine->get_disk().get_options().bytes_per_second = 0;
  }
  expect_saved(writer);
}

TEST_P(SpaceTest, ServersThatAreDownGrantOnlyTheirFreeSpace) {
  Writer& writer = open_writer("/file");
  ASSERT_THAT(simulator.run_task(write_bytes(writer, 0, 4 * kKiB), 1s), is_ok());
  for (const auto& machine : cluster.get_data_machines()) {
    machine->crash_process(CrashKind::kPowerLoss);
  }
  if (simulator.get_random().draw_boolean()) fail_over();
  simulator.run_for(5s);
  TaskGroup tasks(cluster.get_operator_node());
  tasks.spawn_task(write_bytes(writer, 4 * kKiB, kClusterBytes));
  simulator.run_for(2s);
  for (const auto& machine : cluster.get_data_machines()) machine->start_process();
  EXPECT_THAT(simulator.run_task(tasks.finish(), 30s), fails_with(ErrorCode::kNoSpace));
  expect_saved(writer);
}

TEST_P(SpaceTest, GrantsSurviveLossOfDataServer) {
  fill_concurrently(
      [&] { simulator.get_random().draw_element(cluster.get_data_machines())->crash_process(); });
}

TEST_P(SpaceTest, GrantsSurviveDrain) {
  fill_concurrently([&] {
    pb::SetDraining::Request request;
    request.set_server_name(
        simulator.get_random().draw_element(cluster.get_data_machines())->get_name());
    request.set_is_draining(true);
    // A drain that cannot finish may be refused.
    std::ignore = simulator.run_task(cluster.call_as_operator<pb::SetDraining>(request));
  });
}

TEST_P(SpaceTest, FilesLeaveServersWithSmallDisks) {
  fill_unequal_disks();
}

TEST_P(SpaceTest, FullClusterHasRoomToReplaceServer) {
  Writer& writer = open_writer("/file");
  expect_replacement_on_full_cluster(writer);
  EXPECT_GT(writer.content.size(), kClusterBytes / 2);
}

TEST_P(SpaceTest, ReopenedFileKeepsRoomToReplaceServer) {
  Writer& first = open_writer("/file");
  ASSERT_THAT(simulator.run_task(write_bytes(first, 0, kClusterBytes / 3), 10s), is_ok());
  expect_saved(first);
  simulator.run_for(3s);
  Writer& writer = open_writer("/file");
  writer.content = first.content;
  ASSERT_THAT(simulator.run_task(write_bytes(writer, writer.content.size(), 1), 1s), is_ok());
  expect_replacement_beside_other_files(writer);
}

// With seed 7, the surviving mirror is full too, and must not move to the spare first.
TEST_P(SpaceTest, FileWithOneStripeKeepsRoomOnSpare) {
  Writer& writer = open_writer("/file", 1);
  ASSERT_THAT(simulator.run_task(write_bytes(writer, 0, kDiskBytes / 3), 10s), is_ok());
  expect_replacement_beside_other_files(writer);
}

TEST_P(SpaceTest, FileWithOneStripeKeepsRoomOnSpareAfterFailover) {
  Writer& writer = open_writer("/file", 1);
  ASSERT_THAT(simulator.run_task(write_bytes(writer, 0, kDiskBytes / 3), 10s), is_ok());
  simulator.run_for(3s);
  fail_over();
  simulator.run_for(8s);
  expect_replacement_beside_other_files(writer);
}

TEST_P(SpaceTest, FilesWithOneStripeFillClusterAndSurviveLossOfServer) {
  std::vector<Writer*> writers(5);
  TaskGroup tasks(cluster.get_operator_node());
  for (size_t index = 0; index < writers.size(); ++index) {
    writers[index] = &open_writer(fmt::format("/file{}", index), 1);
  }
  for (Writer* writer : writers) tasks.spawn_task(fill_cluster(*writer));
  ASSERT_THAT(simulator.run_task(tasks.finish(), 30s), is_ok());
  simulator.get_random().draw_element(cluster.get_data_machines())->crash_process();
  uint64_t total_bytes = 0;
  for (Writer* writer : writers) {
    expect_saved(*writer);
    total_bytes += writer->content.size();
  }
  EXPECT_GT(total_bytes, kClusterBytes * 2 / 5);
}

TEST_P(SpaceTest, IdleFileKeepsRoomToReplaceServerAfterFailover) {
  Writer& writer = open_writer("/file");
  ASSERT_THAT(simulator.run_task(write_bytes(writer, 0, kClusterBytes / 3), 10s), is_ok());
  simulator.run_for(3s);
  fail_over();
  simulator.run_for(8s);
  expect_replacement_beside_other_files(writer);
}

TEST_P(SpaceTest, DrainLeavesRoomToReplaceServer) {
  lose_server_after_drain();
}

TEST_P(SpaceTest, WritesDuringDrainKeepRoomToReplaceServer) {
  Writer& first = open_writer("/first");
  ASSERT_THAT(simulator.run_task(write_bytes(first, 0, kClusterBytes / 3), 10s), is_ok());
  expect_saved(first);
  simulator.run_for(3s);
  pb::SetDraining::Request request;
  request.set_server_name(cluster.get_data_machines().back()->get_name());
  request.set_is_draining(true);
  request.set_copy_bytes_per_second(kMiB / 2);
  ASSERT_THAT(simulator.run_task(cluster.call_as_operator<pb::SetDraining>(request)), is_ok());
  simulator.run_for(simulator.get_random().draw_duration({0s, 100ms}));
  Writer& writer = open_writer("/file");
  ASSERT_THAT(simulator.run_task(fill_cluster(writer), 30s), is_ok());
  simulator.run_for(20s);
  cluster.get_data_machines().front()->crash_process();
  expect_saved(writer);
}

TEST_P(SpaceTest, DrainRecallsGrantsOfIdleHandles) {
  Writer& writer = open_writer("/file");
  ASSERT_THAT(simulator.run_task(write_bytes(writer, 0, kClusterBytes / 2), 10s), is_ok());
  expect_saved(writer);
  simulator.run_for(3s);
  for (int index = 0; index < 20; ++index) open_writer(fmt::format("/idle{}", index));
  DataMachine& machine = *cluster.get_data_machines().back();
  pb::SetDraining::Request request;
  request.set_server_name(machine.get_name());
  request.set_is_draining(true);
  ASSERT_THAT(simulator.run_task(cluster.call_as_operator<pb::SetDraining>(request)), is_ok());
  simulator.run_for(20s);
  EXPECT_LT(machine.get_disk().get_used_bytes(), kMiB);
}

TEST_P(SpaceTest, SpaceOfRemovedFileIsAvailableToNextWrite) {
  Writer& first = open_writer("/first");
  ASSERT_THAT(simulator.run_task(fill_cluster(first), 10s), is_ok());
  expect_saved(first);
  Writer& second = open_writer("/second");
  const uint64_t length = kClusterBytes / 2;
  EXPECT_THAT(simulator.run_task(write_bytes(second, 0, length), 1s),
              fails_with(ErrorCode::kNoSpace));
  remove_file(first);
  EXPECT_THAT(simulator.run_task(write_bytes(second, 0, length), 2s), is_ok());
  expect_saved(second);
}

TEST_P(SpaceTest, IdleHandlesGiveUpTheirGrants) {
  for (int index = 0; index < 20; ++index) open_writer(fmt::format("/idle{}", index));
  Writer& writer = open_writer("/file");
  EXPECT_THAT(simulator.run_task(write_bytes(writer, 0, kClusterBytes * 3 / 5), 2s), is_ok());
  expect_saved(writer);
}

TEST_P(SpaceTest, SpaceOfCrashedClientReturns) {
  Writer& crashed = open_writer("/crashed");
  ASSERT_THAT(simulator.run_task(write_bytes(crashed, 0, kMiB), 1s), is_ok());
  ASSERT_THAT(simulator.run_task(crashed.file->sync(), 1s), is_ok());
  ASSERT_THAT(simulator.run_task(fill_cluster(crashed), 10s), is_ok());
  crashed.machine.get_node().set_paused(true);
  if (simulator.get_random().draw_boolean()) fail_over();
  simulator.run_for(cluster.get_options().metadata.lease + 8s);
  Writer& writer = open_writer("/file");
  // The silent client is evicted once this write has waited a lease for its space.
  const Duration timeout = cluster.get_options().metadata.lease + 8s + 5s;
  EXPECT_THAT(simulator.run_task(write_bytes(writer, 0, kClusterBytes / 2), timeout), is_ok());
  expect_saved(writer);
}

TEST_P(SpaceTest, OverwritesWithoutPauseNeverFail) {
  Writer& writer = open_writer("/file");
  for (int round = 0; round < 12; ++round) {
    for (uint64_t offset = 0; offset < kClusterBytes / 4; offset += kMiB) {
      ASSERT_THAT(simulator.run_task(write_bytes(writer, offset, kMiB), 10s), is_ok());
    }
    ASSERT_THAT(simulator.run_task(writer.file->sync(), 10s), is_ok());
  }
  expect_saved(writer);
}

TEST_P(SpaceTest, MountsCommitOverwritesThatExceedTheFreeSpace) {
  cluster.get_session_options().commits_by_age = true;
  const std::array writers{&open_writer("/first"), &open_writer("/second")};
  TaskGroup tasks(cluster.get_operator_node());
  for (Writer* writer : writers) tasks.spawn_task(rewrite_file(*writer));
  ASSERT_THAT(simulator.run_task(tasks.finish(), 60s), is_ok());
  for (Writer* writer : writers) expect_saved(*writer);
}

TEST_P(SpaceTest, WriteWaitsForDelayedRemoval) {
  Writer& first = open_writer("/first");
  ASSERT_THAT(simulator.run_task(fill_cluster(first), 10s), is_ok());
  expect_saved(first);
  Writer& second = open_writer("/second");
  const LocalTime delivery_time = cluster.get_operator_node().get_time() + 2s;
  cluster.get_network().set_frame_filter([&, delivery_time](const FrameEvent& event) {
    const bool is_delayed = event.frame.method == pb::UpdateReplicas::ID &&
                            cluster.get_operator_node().get_time() < delivery_time;
    return is_delayed ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  remove_file(first);
  EXPECT_THAT(simulator.run_task(write_bytes(second, 0, kClusterBytes / 2), 20s), is_ok());
  expect_saved(second);
}

TEST_P(SpaceTest, ClusterWithRoomNeedsNoRequest) {
  for (const auto& machine : cluster.get_data_machines()) {
    machine->get_disk().get_options().capacity_bytes = 1024 * kGiB;
  }
  simulator.run_for(1s);
  Writer& writer = open_writer("/file");
  ASSERT_THAT(simulator.run_task(write_bytes(writer, 0, 8 * kMiB)), is_ok());
  fail_over();
  simulator.run_for(5s);
  ASSERT_THAT(simulator.run_task(write_bytes(writer, 8 * kMiB, 8 * kMiB)), is_ok());
  expect_saved(writer);
  EXPECT_EQ(request_count, 0);
}

class TwoRackSpaceTest : public SpaceTest {
 protected:
  TwoRackSpaceTest() : SpaceTest(2) {}
};

TEST_P(TwoRackSpaceTest, FileWithOneStripeKeepsRoomInEachRack) {
  Writer& writer = open_writer("/file", 1);
  ASSERT_THAT(simulator.run_task(write_bytes(writer, 0, kDiskBytes / 3), 10s), is_ok());
  expect_replacement_beside_other_files(writer);
}

TEST_P(TwoRackSpaceTest, FullClusterHasRoomToReplaceServerInItsRack) {
  expect_replacement_on_full_cluster(open_writer("/file"));
}

// The disks are large, and the `capacity` setting limits the servers.
TEST_P(TwoRackSpaceTest, CommitOfAMountFailsIfTheReturnedRackHasTooLittleSpace) {
  cluster.get_session_options().waits_through_outages = true;
  cluster.get_session_options().operation_timeout = 10s;
  const auto& servers = cluster.get_data_machines();
  for (const size_t index : {1, 3}) {
    servers[index]->crash_process();
    servers[index]->get_disk().get_options().capacity_bytes = 2 * kMiB;
  }
  simulator.run_for(5s);
  Writer& writer = open_writer("/file", 1);
  ASSERT_THAT(simulator.run_task(write_bytes(writer, 0, 3 * kMiB), 10s), is_ok());
  simulator.run_for(2s);
  for (const size_t index : {1, 3}) servers[index]->start_process();
  EXPECT_THAT(simulator.run_task(writer.file->close(), 60s), fails_with(ErrorCode::kNoSpace));
}

class CapacityTest : public SpaceTest {
 protected:
  CapacityTest() : SpaceTest(0, kDiskBytes) {}

  void SetUp() override {
    SpaceTest::SetUp();
    for (const auto& machine : cluster.get_data_machines()) {
      machine->get_disk().get_options().capacity_bytes = 1024 * kGiB;
    }
    simulator.run_for(2s);
  }
};

TEST_P(CapacityTest, GrantsSurviveRestartOfAllDataServers) {
  fill_concurrently([&] { interrupt_power_of_data_servers(); });
}

// The free space that remains beside "/first" differs by a factor of 30 or more.
class RemovalTest : public SpaceTest {
 protected:
  Writer& write_first_file(uint64_t min_free_bytes, size_t full_server_count) {
    Writer& first = open_writer("/first");
    EXPECT_THAT(simulator.run_task(write_bytes(first, 0, kClusterBytes / 2), 10s), is_ok());
    EXPECT_THAT(simulator.run_task(first.file->sync(), 10s), is_ok());
    simulator.run_for(3s);
    for (size_t index = 0; index < kSpaceServerCount; ++index) {
      SimulatedDisk& disk = cluster.get_data_machines()[index]->get_disk();
      const uint64_t free_bytes = index < full_server_count ? min_free_bytes : kMiB;
      // The server's reserve is 1/32 of the capacity.
      disk.get_options().capacity_bytes = (disk.get_used_bytes() + free_bytes) / 31 * 32;
    }
    simulator.run_for(2s);
    return first;
  }

  void expect_space_for_new_file(const std::function<void()>& after_create = [] {}) {
    Writer& second = open_writer("/second");
    after_create();
    // Each server gets 8 MiB back, so this needs all of them.
    for (uint64_t offset = 0; offset < 19 * kMiB / 2; offset += kMiB / 2) {
      ASSERT_THAT(simulator.run_task(write_bytes(second, offset, kMiB / 2), 10s), is_ok());
    }
    expect_saved(second);
  }

  void replace_closed_file(uint64_t min_free_bytes, size_t full_server_count) {
    Writer& first = write_first_file(min_free_bytes, full_server_count);
    ASSERT_THAT(simulator.run_task(first.file->close(), 1s), is_ok());
    remove_file(first);
    expect_space_for_new_file();
  }
};

TEST_P(RemovalTest, NewFileUsesNearlyFullServers) {
  replace_closed_file(16 * kKiB, 2);
}

TEST_P(RemovalTest, CreateWaitsForTwoFullServers) {
  replace_closed_file(0, 2);
}

TEST_P(RemovalTest, CreateWaitsIfAllServersAreFull) {
  replace_closed_file(0, kSpaceServerCount);
}

TEST_P(RemovalTest, NewFileUsesSpaceOfFileThatIsStillOpen) {
  Writer& first = write_first_file(16 * kKiB, 2);
  remove_file(first);
  expect_space_for_new_file(
      [&] { ASSERT_THAT(simulator.run_task(first.file->close(), 1s), is_ok()); });
}

TEST_P(RemovalTest, NewFileUsesSpaceOfTruncatedFile) {
  Writer& first = write_first_file(16 * kKiB, 2);
  ASSERT_THAT(simulator.run_task(first.file->close(), 1s), is_ok());
  pb::SetAttributes::Request request;
  *request.mutable_location() = client::make_location(first.path);
  request.set_size(0);
  ASSERT_THAT(simulator.run_task(first.machine.get_session()->call(request), 1s), is_ok());
  expect_space_for_new_file();
}

TEST_P(RemovalTest, CreateFailsIfRemovedFileStaysOpen) {
  const Writer& first = write_first_file(0, kSpaceServerCount);
  remove_file(first);
  client::Session& session = *connect_client().get_session();
  EXPECT_THAT(simulator.run_task(session.open(make_open_request("/second", true)), 10s),
              fails_with(ErrorCode::kNoSpace));
}

// With its seed, a server samples its free space while the appends of several copies are queued.
class QueuedCopyTest : public SpaceTest {};
// With its seed, the drain starts while heartbeats lack the latest writes and stripe records.
class EarlyDrainTest : public SpaceTest {};

TEST_P(QueuedCopyTest, SpaceOfCopiesIsNotGranted) {
  fill_unequal_disks();
}

TEST_P(EarlyDrainTest, DrainLeavesRoomToReplaceServer) {
  lose_server_after_drain();
}

INSTANTIATE_TEST_SUITE_P(Seeds, QueuedCopyTest, testing::Values(51));
INSTANTIATE_TEST_SUITE_P(Seeds, EarlyDrainTest, testing::Values(39));
INSTANTIATE_TEST_SUITE_P(Seeds, RemovalTest, testing::Range<uint64_t>(1, 9));
INSTANTIATE_TEST_SUITE_P(Seeds, CapacityTest, testing::Range<uint64_t>(1, 9));
INSTANTIATE_TEST_SUITE_P(Seeds, SpaceTest, testing::Range<uint64_t>(1, 9));
INSTANTIATE_TEST_SUITE_P(Seeds, TwoRackSpaceTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace leasefs::simulation
