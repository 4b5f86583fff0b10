// An 8+2 checkpoint on 200 data servers in 10 racks, with failures, in simulated time.
#include "protocol/striping_options.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr RedundancyScheme kCheckpointScheme{8, 2};
constexpr uint64_t kCodedFileSize = 50 * kMiB;
constexpr uint64_t kCodedRecordSize = 47'008;
constexpr uint64_t kCodedWriterCount = 4;

class ShardCheckpointTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const auto& machine : cluster.get_data_machines()) {
      machine->get_disk().get_options().bytes_per_second = 256 * kKiB;
    }
    ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
  }
  void TearDown() override {
    EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
  }

  Task<Status> write_strided_records(client::Session& session, uint64_t rank) {
    pb::Open::Request request = make_open_request("/file", true);
    set_scheme(*request.mutable_striping(), kCheckpointScheme);
    CO_ASSIGN_OR_RETURN(const auto file, co_await session.open(request));
    for (uint64_t offset = rank * kCodedRecordSize; offset < kCodedFileSize;
         offset += kCodedWriterCount * kCodedRecordSize) {
      const std::array pieces{
          client::WritePiece{offset, std::string_view(content).substr(offset, kCodedRecordSize)}};
      CO_RETURN_IF_ERROR(co_await file->write(pieces));
    }
    co_return co_await file->close();
  }
  client::Session& connect_session() {
    ClientMachine& machine = cluster.add_client();
    EXPECT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
    return *machine.get_session();
  }
  Status verify_checkpoint() {
    ASSIGN_OR_RETURN(const auto file,
                     simulator.run_task(connect_session().open(make_open_request("/file", false))));
    std::string bytes(kCodedFileSize, '?');
    const std::array pieces{client::ReadPiece{0, bytes}};
    RETURN_IF_ERROR(simulator.run_task(file->read(pieces)));
    if (bytes != content) return make_error(ErrorCode::kCorrupt, "the file has wrong bytes");
    return simulator.run_task(file->close());
  }

  // Runs `fault` during a strided checkpoint. Returns the bytes that the servers have fetched
  // from each other by its end.
  uint64_t run_checkpoint_with_fault(std::function<void()> fault) {
    std::vector<Task<Status>> tasks;
    tasks.reserve(kCodedWriterCount);
    for (uint64_t rank = 0; rank < kCodedWriterCount; ++rank) {
      tasks.push_back(write_strided_records(connect_session(), rank));
    }
    simulator.schedule_event(500ms, std::move(fault));
    EXPECT_THAT(simulator.run_task(wait_for_all(cluster.get_operator_node(), std::move(tasks))),
                is_ok());
    uint64_t copied_bytes = 0;
    const pb::GetStatus::Reply status = get_status();
    for (const auto& server : status.data_servers()) copied_bytes += server.copied_bytes();
    return copied_bytes;
  }
  pb::GetStatus::Reply get_status() {
    return simulator.run_task(cluster.call_as_operator<pb::GetStatus>({})).value();
  }
  // Servers 0 to 9 are in different racks.
  void crash_servers(size_t count, size_t step = 1) {
    for (size_t index = 0; index < count; ++index) {
      cluster.get_data_machines()[index * step]->crash_process(CrashKind::kPowerLoss);
    }
  }

  const std::string content = Random(1).draw_bytes(kCodedFileSize);
  Simulator simulator{1};
  Cluster cluster{simulator,
                  {.data_server_count = 200,
                   .failure_domain_count = 10,
                   .erasure_coding = kCheckpointScheme,
                   .metadata = {.stripe_unit = 32 * kKiB}}};
};

TEST_F(ShardCheckpointTest, HungServerCausesNoCopyUntilTheEndAndIsRebuiltOnSeveralServers) {
  EXPECT_EQ(run_checkpoint_with_fault(
                [&] { cluster.get_data_machines()[0]->get_node().set_paused(true); }),
            0);
  EXPECT_THAT(cluster.wait_for_status(
                  [](const auto& status) { return status.degraded_stripe_count() == 0; }, 20s),
              is_ok());
  simulator.run_for(1s);
  const pb::GetStatus::Reply status = get_status();
  EXPECT_EQ(std::ranges::count_if(status.data_servers(), &pb::DataServerStatus::copied_bytes), 5);
  crash_servers(3);
  EXPECT_THAT(verify_checkpoint(), is_ok());
}

TEST_F(ShardCheckpointTest, LostRackCausesNoCopy) {
  EXPECT_EQ(run_checkpoint_with_fault([&] { crash_servers(20, 10); }), 0);
  EXPECT_EQ(get_status().degraded_stripe_count(), 100);
  crash_servers(2);
  EXPECT_THAT(verify_checkpoint(), is_ok());
}

TEST_F(ShardCheckpointTest, LostRackAndServerNeedARebuildOnlyInThatServersStripes) {
  const uint64_t copied_bytes = run_checkpoint_with_fault([&] {
    crash_servers(20, 10);
    crash_servers(2);
  });
  EXPECT_GT(copied_bytes, 0);
  EXPECT_LE(copied_bytes, 5 * kCodedFileSize / 100 / 8);
  EXPECT_THAT(verify_checkpoint(), is_ok());
}

}  // namespace
}  // namespace leasefs::simulation
