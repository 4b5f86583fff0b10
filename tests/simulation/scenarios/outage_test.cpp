// Checkpoints on 200 data servers while the cluster, a rack or the path to a rack fails.
#include "simulation/scenarios/checkpoint_fixture.h"

namespace leasefs::simulation {
namespace {

constexpr size_t kRackedServerCount = 200;
constexpr size_t kRankCount = 16;
constexpr auto kCheckpointPaths = std::to_array({"/first", "/second"});
constexpr uint64_t kRackedLinkRate = kMiB;
constexpr uint32_t kRackedStripeUnit = 128 * kKiB;
constexpr uint64_t kRankSegmentSize = 6400 * kKiB;
constexpr uint64_t kRankWriteSize = 256 * kKiB;
// With two mirrors.
constexpr uint64_t kMirroredBytes = 2 * kCheckpointPaths.size() * kRankCount * kRankSegmentSize;
constexpr Duration kLinkLimitedStall =
    Duration(1s) * kMirroredBytes / (kRackedServerCount * kRackedLinkRate);
// What an undisturbed checkpoint may take.
constexpr Duration kNormalStall = kLinkLimitedStall * 11 / 10;
constexpr Duration kFaultTime = kLinkLimitedStall / 2;

class OutageTest : public CheckpointFixture {
 protected:
  explicit OutageTest(size_t rack_count = 10)
      : CheckpointFixture({.server_count = kRackedServerCount,
                           .writer_count = kRankCount,
                           .disk_bytes_per_second = kGiB,
                           .failure_domain_count = rack_count,
                           .stripe_unit = kRackedStripeUnit}) {
    network.set_options({.queues_only_payloads = true});
    for (const auto& machine : cluster.get_data_machines()) {
      if (servers.size() % rack_count == 0) rack.push_back(machine.get());
      servers.push_back(machine.get());
      network.set_link_rate(machine->get_node(), kRackedLinkRate);
      received_bytes[machine->get_node().get_index()] = 0;
    }
    network.add_receive_observer([this](const FrameEvent& event) {
      const auto entry = received_bytes.find(event.destination.get_index());
      if (entry != received_bytes.end()) entry->second += get_total_size(event.frame.payload);
    });
  }

  // Each rank writes its segments of all files. Returns the stall, after it has verified the bytes.
  Duration write_checkpoint() {
    const SimulatedTime start_time = simulator.get_time();
    run_ranks(&OutageTest::write_segments);
    const Duration stall = simulator.get_time() - start_time;
    for (const auto& [index, byte_count] : received_bytes) {
      total_bytes += byte_count;
      max_server_bytes = std::max(max_server_bytes, byte_count);
    }
    for (const char* path : kCheckpointPaths) max_epoch = std::max(max_epoch, get_epoch(path));
    fmt::print("stall {:.2f} s, {:.2f} times the bytes, {:.2f} on the busiest link, epoch {}\n",
               convert_to_seconds(stall), 1.0 * total_bytes / kMirroredBytes,
               1.0 * max_server_bytes * kRackedServerCount / kMirroredBytes, max_epoch);
    run_ranks(&OutageTest::verify_segments);
    return stall;
  }

  void schedule_crashes(std::span<Machine* const> machines, CrashKind kind, Duration spread = 0s) {
    for (size_t index = 0; index < machines.size(); ++index) {
      simulator.schedule_event(kFaultTime + spread * index / machines.size(),
                               [machine = machines[index], kind] { machine->crash_process(kind); });
    }
  }
  // The machines start one by one, and the last one at `end_time`.
  void schedule_starts(std::span<Machine* const> machines, Duration end_time, Duration spread) {
    for (size_t index = 0; index < machines.size(); ++index) {
      simulator.schedule_event(end_time - spread * index / machines.size(),
                               [machine = machines[index]] { machine->start_process(); });
    }
  }
  void block_rack_from_clients(size_t client_count) {
    for (size_t index = 0; index < client_count; ++index) {
      const Node& client = cluster.get_client_machines()[index]->get_node();
      for (const Machine* server : rack) {
        network.set_blocked(client, server->get_node(), true);
        network.set_blocked(server->get_node(), client, true);
      }
    }
  }

  SimulatedNetwork& network = cluster.get_network();
  std::vector<Machine*> servers;
  std::vector<Machine*> rack;
  std::map<uint32_t, uint64_t> received_bytes;  // By the node index of a data server.
  // At the end of the checkpoint.
  uint64_t total_bytes = 0;
  uint64_t max_server_bytes = 0;
  uint64_t max_epoch = 0;

 private:
  static std::string generate_bytes(size_t file_index, uint64_t offset) {
    return Random(offset + file_index).draw_bytes(kRankWriteSize);
  }

  void run_ranks(Task<Status> (OutageTest::*function)(size_t rank)) {
    std::vector<Task<Status>> tasks;
    tasks.reserve(kRankCount);
    for (size_t rank = 0; rank < kRankCount; ++rank) tasks.push_back((this->*function)(rank));
    EXPECT_THAT(
        simulator.run_task(wait_for_all(cluster.get_operator_node(), std::move(tasks)), 10min),
        is_ok());
  }

  Task<Status> write_segments(size_t rank) {
    client::Session& session = *cluster.get_client_machines()[rank]->get_session();
    std::vector<std::shared_ptr<client::File>> files;
    for (const char* path : kCheckpointPaths) {
      CO_ASSIGN_OR_RETURN(auto file, co_await session.open(make_open_request(path, true)));
      files.push_back(std::move(file));
    }
    for (size_t index = 0; index < files.size(); ++index) {
      for (uint64_t offset = rank * kRankSegmentSize; offset < (rank + 1) * kRankSegmentSize;
           offset += kRankWriteSize) {
        const std::string bytes = generate_bytes(index, offset);
        const std::array pieces{client::WritePiece{offset, bytes}};
        CO_RETURN_IF_ERROR(co_await files[index]->write(pieces));
      }
    }
    std::vector<Task<Status>> closes;
    closes.reserve(files.size());
    for (const auto& file : files) closes.push_back(file->close());
    co_return co_await wait_for_all(cluster.get_operator_node(), std::move(closes));
  }

  Task<Status> verify_segments(size_t rank) {
    client::Session& session = *cluster.get_client_machines().back()->get_session();
    std::string bytes(kRankWriteSize, 0);
    for (size_t index = 0; index < kCheckpointPaths.size(); ++index) {
      CO_ASSIGN_OR_RETURN(const auto file,
                          co_await session.open(make_open_request(kCheckpointPaths[index], false)));
      for (uint64_t offset = rank * kRankSegmentSize; offset < (rank + 1) * kRankSegmentSize;
           offset += kRankWriteSize) {
        const std::array pieces{client::ReadPiece{offset, bytes}};
        CO_RETURN_IF_ERROR(co_await file->read(pieces));
        EXPECT_TRUE(bytes == generate_bytes(index, offset)) << "at offset " << offset;
      }
    }
    co_return Status();
  }
};

TEST_F(OutageTest, UndisturbedCheckpointMovesNothing) {
  EXPECT_LT(write_checkpoint(), kNormalStall);
  EXPECT_EQ(max_epoch, 1);
}

// It exceeds the failure timeout of congestion.
constexpr Duration kOutageDuration = 20s;
constexpr Duration kOutageEndTime = kFaultTime + kOutageDuration;

class ClusterOutageTest : public OutageTest {
 protected:
  void expect_checkpoint_to_wait() {
    EXPECT_LT(write_checkpoint(), kNormalStall + kOutageDuration + 5s);
    // The first receive windows, which hold half of this small checkpoint, may be sent twice.
    EXPECT_LE(total_bytes, kMirroredBytes + kRackedServerCount * (kMiB + kRackedStripeUnit));
    EXPECT_EQ(max_epoch, 1);
  }

  uint64_t last_connection_id = 0;
  uint64_t last_interrupted_id = 0;
};

// As in TCP's retransmission backoff, the clients' interrupted connections stay silent.
TEST_F(ClusterOutageTest, NetworkReturnsServerByServer) {
  network.set_frame_filter([this](const FrameEvent& event) {
    last_connection_id = std::max(last_connection_id, event.connection_id);
    const bool is_client_reply = received_bytes.contains(event.source.get_index()) &&
                                 event.destination.get_name().starts_with("client");
    return is_client_reply && event.connection_id <= last_interrupted_id ? FrameAction::kHold
                                                                         : FrameAction::kDeliver;
  });
  for (size_t index = 0; index < servers.size(); ++index) {
    const Node& node = servers[index]->get_node();
    simulator.schedule_event(kFaultTime, [&] { network.set_isolated(node, true); });
    simulator.schedule_event(kOutageEndTime - index * 10ms,
                             [&] { network.set_isolated(node, false); });
  }
  simulator.schedule_event(kOutageEndTime - 2s, [&] { last_interrupted_id = last_connection_id; });
  expect_checkpoint_to_wait();
}

TEST_F(ClusterOutageTest, DataServersRestartOneByOne) {
  schedule_crashes(servers, CrashKind::kPowerLoss);
  schedule_starts(servers, kOutageEndTime, kOutageDuration * 2 / 3);
  expect_checkpoint_to_wait();
}

TEST_F(ClusterOutageTest, AllServersRestart) {
  schedule_crashes(cluster.list_servers(), CrashKind::kKill);
  for (const auto& machine : cluster.get_metadata_machines()) {
    simulator.schedule_event(kFaultTime + 3s, [&] { machine->start_process(); });
  }
  schedule_starts(servers, kOutageEndTime, kOutageDuration / 2);
  expect_checkpoint_to_wait();
}

TEST_F(OutageTest, ServersThatMissTheEndOfAnOutageAreReplacedTogether) {
  schedule_crashes(servers, CrashKind::kKill);
  std::erase_if(servers, [&](Machine* server) { return std::ranges::count(rack, server) > 0; });
  schedule_starts(servers, kFaultTime + 10s, 5s);
  EXPECT_LT(write_checkpoint(), kNormalStall * 10 / 9 + 10s + 8s);
  EXPECT_EQ(max_epoch, 2);
}

TEST_F(OutageTest, ShutdownThatTakesTwoSecondsMovesNothing) {
  schedule_crashes(servers, CrashKind::kKill, 2s);
  schedule_starts(servers, kFaultTime + 10s, 5s);
  EXPECT_LT(write_checkpoint(), kNormalStall + 10s + 5s);
  EXPECT_EQ(max_epoch, 1);
}

// The first servers are replaced before the outage is evident, and need merges after it.
TEST_F(OutageTest, SlowShutdownDelaysNoRestart) {
  schedule_crashes(servers, CrashKind::kKill, 6s);
  schedule_starts(servers, kFaultTime + 15s, 5s);
  EXPECT_LT(write_checkpoint(), kNormalStall + 15s + 5s);
}

// The copies that replace the first servers have no source during the outage, and need merges.
TEST_F(OutageTest, OutageDuringARepairDelaysNoMerge) {
  for (size_t index = 1; index < servers.size(); index += 13) {
    simulator.schedule_event(kFaultTime - 400ms,
                             [server = servers[index]] { server->crash_process(); });
  }
  schedule_crashes(cluster.list_servers(), CrashKind::kPowerLoss);
  for (const auto& machine : cluster.get_metadata_machines()) {
    simulator.schedule_event(kFaultTime + 1s, [&] { machine->start_process(); });
  }
  schedule_starts(servers, kFaultTime + 20s, 18s);
  EXPECT_LT(write_checkpoint(), kNormalStall + 20s + 5s);
  EXPECT_LT(total_bytes, kMirroredBytes * 6 / 5);
}

TEST_F(OutageTest, RackThatRestartsLeavesAndRejoinsInOneStep) {
  schedule_crashes(rack, CrashKind::kKill);
  schedule_starts(rack, kFaultTime + 2s, 1s);
  EXPECT_LT(write_checkpoint(), kNormalStall + 2s + 5s);
  EXPECT_LE(max_epoch, 4);  // The third change drops the surplus replicas.
}

class UnreachableRackTest : public OutageTest, public testing::WithParamInterface<size_t> {};

TEST_P(UnreachableRackTest, FilesLeaveTheRackInOneEpoch) {
  simulator.schedule_event(kLinkLimitedStall / 8, [&] { block_rack_from_clients(GetParam()); });
  EXPECT_LT(write_checkpoint(), kNormalStall + 15s);
  EXPECT_EQ(max_epoch, 2);
}

INSTANTIATE_TEST_SUITE_P(ClientCounts, UnreachableRackTest, testing::Values(1, kRankCount));

class RackLossTest : public OutageTest, public testing::WithParamInterface<size_t> {
 protected:
  RackLossTest() : OutageTest(GetParam()) {}
};

TEST_P(RackLossTest, RemainingLinksShareTheReplacements) {
  schedule_crashes(rack, CrashKind::kPowerLoss);
  const size_t remaining_count = servers.size() - rack.size();
  EXPECT_LT(write_checkpoint(),
            kLinkLimitedStall * servers.size() / remaining_count * 115 / 100 + 3s);
  EXPECT_EQ(max_epoch, 2);
}

INSTANTIATE_TEST_SUITE_P(RackCounts, RackLossTest, testing::Values(10, 4, 3));

// The queue in front of the link bridges these pauses. LongTailTest has some that cost time.
TEST_F(OutageTest, ServerThatPausesRepeatedlyAndKeepsUpKeepsItsReplicas) {
  for (const Machine* server : servers) {
    network.set_link_rate(server->get_node(), kRackedLinkRate / 3);
  }
  Node& node = servers[0]->get_node();
  for (Duration time = kLinkLimitedStall / 10; time < 30s; time += 1500ms) {
    simulator.schedule_event(time, [&] { node.set_paused(true); });
    simulator.schedule_event(time + 1s, [&] { node.set_paused(false); });
  }
  EXPECT_LT(write_checkpoint(), 3 * kNormalStall);
  EXPECT_EQ(max_epoch, 1);
}

constexpr CheckpointShape kSlowRackShape{.server_count = 15,
                                         .writer_count = 8,
                                         .disk_bytes_per_second = kGiB,
                                         .file_size = 180 * kMiB,
                                         .failure_domain_count = 5};

// The receive windows need seconds of data to adapt, which 200 servers would make too large.
class SlowRackTest : public CheckpointFixture {
 protected:
  SlowRackTest() : CheckpointFixture(kSlowRackShape) {}

  void set_link_rates(size_t index_step, uint64_t bytes_per_second) {
    for (size_t index = 0; index < kSlowRackShape.server_count; index += index_step) {
      cluster.get_network().set_link_rate(cluster.get_data_machines()[index]->get_node(),
                                          bytes_per_second);
    }
  }
};

TEST_F(SlowRackTest, FileLeavesARackAtATenthOfItsSpeed) {
  set_link_rates(1, 8 * kMiB);
  simulator.schedule_event(
      1s, [&] { set_link_rates(kSlowRackShape.failure_domain_count, 8 * kMiB / 10); });
  // The 12 healthy links need 3.75 s, and the slow ones would need 21 s.
  EXPECT_LT(run_checkpoint(), 3750ms + 5s);
  EXPECT_EQ(get_epoch(), 2);
}

}  // namespace
}  // namespace leasefs::simulation
