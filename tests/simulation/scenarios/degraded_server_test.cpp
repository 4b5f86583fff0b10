// Checkpoints and reads while one data server is slow or cut off from the clients.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr uint64_t kDiskBytesPerSecond = 16 * kMiB;
constexpr size_t kServerCount = 6;
constexpr size_t kWriterCount = 2;
constexpr size_t kWriteSize = 256 * kKiB;
constexpr uint64_t kFileSize = 96 * kMiB;
// With two mirrors, as limited by healthy disks.
constexpr Duration kHealthyStall = 2s * kFileSize / (kServerCount * kDiskBytesPerSecond);

ClusterOptions make_options() {
  ClusterOptions options{.data_server_count = kServerCount};
  options.metadata.stripe_unit = 64 * kKiB;
  options.session.write_buffer_bytes = 8 * kMiB;
  return options;
}

class DegradedServerTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < kServerCount; ++index) set_slowdown(index, 1);
    ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
    for (size_t index = 0; index < kWriterCount; ++index) {
      ClientMachine& machine = cluster.add_client();
      ASSERT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
    }
  }
  void TearDown() override {
    EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
  }

  void set_slowdown(size_t server_index, double factor) {
    cluster.get_data_machines()[server_index]->get_disk().get_options().bytes_per_second =
        static_cast<uint64_t>(kDiskBytesPerSecond / factor);
  }

  Task<Status> write_segment(size_t rank) {
    client::Session& session = *cluster.get_client_machines()[rank]->get_session();
    CO_ASSIGN_OR_RETURN(const auto file, co_await session.open(make_open_request("/file", true)));
    const std::string bytes(kWriteSize, 'x');
    constexpr uint64_t kSegmentSize = kFileSize / kWriterCount;
    for (uint64_t offset = 0; offset < kSegmentSize; offset += kWriteSize) {
      const std::array pieces{client::WritePiece{rank * kSegmentSize + offset, bytes}};
      CO_RETURN_IF_ERROR(co_await file->write(pieces));
    }
    co_return co_await file->close();
  }

  // Returns the time from the first open to the last close.
  Duration run_checkpoint() {
    const SimulatedTime start_time = simulator.get_time();
    std::vector<Task<Status>> tasks;
    tasks.reserve(kWriterCount);
    for (size_t rank = 0; rank < kWriterCount; ++rank) tasks.push_back(write_segment(rank));
    EXPECT_THAT(simulator.run_task(wait_for_all(cluster.get_operator_node(), std::move(tasks))),
                is_ok());
    const Duration stall = simulator.get_time() - start_time;
    RecordProperty("stall_seconds", fmt::format("{:.2f}", convert_to_seconds(stall)));
    return stall;
  }

  uint64_t get_epoch() {
    pb::DescribeLayout::Request request;
    *request.mutable_location() = client::make_location("/file");
    return simulator.run_task(cluster.call_as_operator<pb::DescribeLayout>(request))
        ->placement()
        .epoch();
  }

  Simulator simulator{1};
  Cluster cluster{simulator, make_options()};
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
  for (int index = 0; index < kReadCount; ++index) {
    const uint64_t unit = simulator.get_random().draw_integer(0, kFileSize / bytes.size() - 1);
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
