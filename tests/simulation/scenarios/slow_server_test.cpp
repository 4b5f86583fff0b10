// Checkpoints that last much longer than a move, while some data servers are slower than the
// others. journal/slow-servers.md has the same scenarios on 200 servers.
#include <gtest/gtest-spi.h>

#include "simulation/scenarios/checkpoint_fixture.h"

namespace leasefs::simulation {
namespace {

constexpr size_t kTailRankCount = 16;
constexpr size_t kTailRackCount = 10;
constexpr auto kTailPaths = std::to_array({"/first", "/second"});
constexpr uint32_t kTailStripeUnit = 64 * kKiB;
constexpr uint64_t kDiskRatePerLinkRate = 64;
// Of each file, with the default stripe count.
constexpr size_t kUsualReplicaCount = 8;

class LongTailTest : public CheckpointFixture {
 protected:
  // The links of `server_count` healthy servers need `link_time` for the checkpoint.
  explicit LongTailTest(size_t server_count = 20, std::chrono::seconds link_time = 24s,
                        uint64_t link_rate = kMiB)
      : CheckpointFixture({.server_count = server_count,
                           .writer_count = kTailRankCount,
                           .disk_bytes_per_second = kDiskRatePerLinkRate * link_rate,
                           .failure_domain_count = kTailRackCount,
                           .stripe_unit = kTailStripeUnit}),
        server_count_(server_count),
        link_time_(link_time),
        link_rate_(link_rate) {
    cluster.get_network().set_options({.queues_only_payloads = true});
    for (size_t index = 0; index < server_count; ++index) set_link_share(index, 1);
  }

  DataMachine& get_server(size_t index) { return *cluster.get_data_machines()[index]; }
  void set_link_share(size_t index, double share) {
    cluster.get_network().set_link_rate(get_server(index).get_node(),
                                        static_cast<uint64_t>(link_rate_ * share));
  }
  void slow_down_rack() {
    for (size_t index = 0; index < server_count_; index += kTailRackCount) {
      set_link_share(index, 0.1);
    }
  }

  // Each rank opens all files, and writes them one after the other. Returns by how much the stall
  // exceeds the bytes divided by the sum of the rates, which lacks `missing_link_count` links.
  Duration measure_excess_stall(double missing_link_count) {
    const SimulatedTime start_time = simulator.get_time();
    std::vector<Task<Status>> tasks;
    tasks.reserve(kTailRankCount);
    for (size_t rank = 0; rank < kTailRankCount; ++rank) {
      tasks.push_back(write_segments(rank));
    }
    EXPECT_THAT(
        simulator.run_task(wait_for_all(cluster.get_operator_node(), std::move(tasks)), 10min),
        is_ok());
    const Duration stall = simulator.get_time() - start_time;
    const auto ideal_stall = std::chrono::round<Duration>(
        link_time_ * (server_count_ / (server_count_ - missing_link_count)));
    for (const char* path : kTailPaths) max_epoch = std::max(max_epoch, get_epoch(path));
    fmt::print("stall {:.2f} s, ideal {:.2f} s, epoch {}\n", convert_to_seconds(stall),
               convert_to_seconds(ideal_stall), max_epoch);
    return stall - ideal_stall;
  }

  void expect_replica_counts(size_t server_index, size_t min_count, size_t max_count) {
    for (const char* path : kTailPaths) {
      EXPECT_THAT(count_file_replicas(path, server_index),
                  testing::AllOf(testing::Ge(min_count), testing::Le(max_count)));
    }
  }

  uint64_t max_epoch = 0;

 private:
  Task<Status> write_segments(size_t rank) {
    client::Session& session = *cluster.get_client_machines()[rank]->get_session();
    std::vector<std::shared_ptr<client::File>> files;
    for (const char* path : kTailPaths) {
      CO_ASSIGN_OR_RETURN(auto file, co_await session.open(make_open_request(path, true)));
      files.push_back(std::move(file));
    }
    const uint64_t segment_size =
        server_count_ * link_rate_ * link_time_.count() / 2 / files.size() / kTailRankCount;
    const std::string bytes = Random(rank).draw_bytes(kTailStripeUnit);
    for (const auto& file : files) {
      for (uint64_t offset = 0; offset < segment_size; offset += bytes.size()) {
        const std::array pieces{client::WritePiece{rank * segment_size + offset, bytes}};
        CO_RETURN_IF_ERROR(co_await file->write(pieces));
      }
    }
    std::vector<Task<Status>> closes;
    closes.reserve(files.size());
    for (const auto& file : files) closes.push_back(file->close());
    co_return co_await wait_for_all(cluster.get_operator_node(), std::move(closes));
  }

  size_t server_count_;
  std::chrono::seconds link_time_;
  uint64_t link_rate_;
};

TEST_F(LongTailTest, ServerWithASteadyDeficitKeepsMostOfItsReplicas) {
  set_link_share(0, 0.69);
  EXPECT_LT(measure_excess_stall(0.31), 5s);
  EXPECT_EQ(max_epoch, 2);
  expect_replica_counts(0, 4, 6);
}

// With as many writers as a large job has for each server, no send window fills. So the other
// servers finish, and the writers then wait for the backlog of one.
class BacklogTailTest : public CheckpointFixture {
 protected:
  static constexpr size_t kServerCount = 20;

  BacklogTailTest()
      : CheckpointFixture({.server_count = kServerCount,
                           .writer_count = 80,
                           .disk_bytes_per_second = kGiB,
                           .file_size = 240 * kMiB}) {}
};

TEST_F(BacklogTailTest, LaggingReplicasMoveOnceTheOtherServersAreIdle) {
  SimulatedNetwork& network = cluster.get_network();
  network.set_options({.queues_only_payloads = true});
  for (const auto& server : cluster.get_data_machines())
    network.set_link_rate(server->get_node(), kMiB);
  // So many slow servers count as each other's noise. Their links need 41 s.
  simulator.schedule_event(3s, [&] {
    for (size_t index = 0; index < kServerCount; index += 4) {
      network.set_link_rate(cluster.get_data_machines()[index]->get_node(), kMiB * 55 / 100);
    }
  });
  const Duration stall = run_checkpoint();
  fmt::print("stall {:.2f} s, epoch {}\n", convert_to_seconds(stall), get_epoch());
  EXPECT_GT(get_epoch(), 1);
  EXPECT_LT(stall, 41s);
}

// At half of 1 MiB/s, single disk operations would outlast the failure timeout.
class HalfSpeedTailTest : public LongTailTest {
 protected:
  HalfSpeedTailTest() : LongTailTest(20, 16s, 2 * kMiB) {}
};

TEST_F(HalfSpeedTailTest, ServersAtHalfSpeedGetHalfOfTheirShareOfNewFiles) {
  for (size_t index = 0; index < 3; ++index) set_slowdown(index, 2 * kDiskRatePerLinkRate);
  EXPECT_LT(measure_excess_stall(1.5), 5s);
  expect_replica_counts(0, 2, 4);
  write_file("/next", 0);
  EXPECT_THAT(count_file_replicas("/next", 0), testing::AnyOf(3, 4, 5));
  EXPECT_EQ(get_epoch("/next"), 1);
  simulator.run_for(61s);
  write_file("/later", 0);
  EXPECT_EQ(count_file_replicas("/later", 0), kUsualReplicaCount);
}

class LargeReplicaTailTest : public LongTailTest {
 protected:
  LargeReplicaTailTest() : LongTailTest(6, 14s, 8 * kMiB) {}
};

// Each server has four replicas, and the copy of one would take longer than the slowdown.
TEST_F(LargeReplicaTailTest, BriefSlowdownOfADiskMovesNothing) {
  simulator.schedule_event(8s, [this] { set_slowdown(0, 6 * kDiskRatePerLinkRate); });
  simulator.schedule_event(11s, [this] { set_slowdown(0, 1); });
  EXPECT_LT(measure_excess_stall(0), 5s);
  EXPECT_EQ(max_epoch, 1);
}

// An expected failure: the same slowdown moves replicas if it starts early in the checkpoint.
TEST_F(LargeReplicaTailTest, KnownIssueEarlySlowdownOfADiskMovesNothing) {
  simulator.schedule_event(3s, [this] { set_slowdown(0, 6 * kDiskRatePerLinkRate); });
  simulator.schedule_event(6s, [this] { set_slowdown(0, 1); });
  measure_excess_stall(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(max_epoch, 1), "max_epoch");
}

TEST_F(LongTailTest, BriefDiskLatencyMovesNothing) {
  for (size_t index = 0; index < 4; ++index) {
    DiskOptions& disk = get_server(index).get_disk().get_options();
    simulator.schedule_event(8s + index * 2s, [&disk] { disk.latency = {400ms, 600ms}; });
    simulator.schedule_event(12s + index * 2s, [&disk] { disk.latency = DiskOptions().latency; });
  }
  EXPECT_LT(measure_excess_stall(0), 3s);
  EXPECT_EQ(max_epoch, 1);
}

TEST_F(LongTailTest, ServerThatPausesRepeatedlyLosesReplicas) {
  Node& node = get_server(0).get_node();
  for (Duration time = 2s; time < 60s; time += 1500ms) {
    simulator.schedule_event(time, [&] { node.set_paused(true); });
    simulator.schedule_event(time + 1s, [&] { node.set_paused(false); });
  }
  EXPECT_LT(measure_excess_stall(1), 5s);
  EXPECT_EQ(max_epoch, 2);
  expect_replica_counts(0, 0, 4);
}

// The writers block at their first servers of the rack, so only those have a queue. The reports of
// the writers are delayed.
class UnreachableRackTailTest : public CheckpointFixture, public testing::WithParamInterface<int> {
 protected:
  static constexpr size_t kServerCount = 16;
  static constexpr size_t kRackCount = 4;

  UnreachableRackTailTest()
      : CheckpointFixture({.server_count = kServerCount,
                           .writer_count = 2,
                           .disk_bytes_per_second = kGiB,
                           .file_size = 128 * kMiB,
                           .failure_domain_count = kRackCount,
                           .stripe_unit = kMiB}) {}
};

TEST_P(UnreachableRackTailTest, SilentServerAwaitsTheReportOfItsRack) {
  SimulatedNetwork& network = cluster.get_network();
  network.set_options({.queues_only_payloads = true});
  const auto& servers = cluster.get_data_machines();
  for (const auto& server : servers) network.set_link_rate(server->get_node(), 4 * kMiB);
  simulator.schedule_event(GetParam() * 1ms, [&] {
    for (const auto& client : cluster.get_client_machines()) {
      for (size_t index = 0; index < kServerCount; index += kRackCount) {
        network.set_blocked(client->get_node(), servers[index]->get_node(), true);
        network.set_blocked(servers[index]->get_node(), client->get_node(), true);
      }
    }
  });
  network.set_frame_filter([](const FrameEvent& event) {
    return event.frame.method == pb::LayoutError::ID ? FrameAction::kHold : FrameAction::kDeliver;
  });
  simulator.schedule_event(GetParam() * 1ms + 5s, [&] {
    network.set_frame_filter(nullptr);
    network.release_held_frames();
  });
  run_checkpoint();
  EXPECT_EQ(get_epoch(), 2);
}

INSTANTIATE_TEST_SUITE_P(FaultTimes, UnreachableRackTailTest, testing::Values(1000, 2100, 2200));

class FullSizeTailTest : public LongTailTest {
 protected:
  FullSizeTailTest() : LongTailTest(200, 4s) {}
};

TEST_F(FullSizeTailTest, FilesLeaveASlowRackInOneEpoch) {
  simulator.schedule_event(1s, [this] { slow_down_rack(); });
  EXPECT_LT(measure_excess_stall(20), 5s);
  EXPECT_EQ(max_epoch, 2);
}

}  // namespace
}  // namespace leasefs::simulation
