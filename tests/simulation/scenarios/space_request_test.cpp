// The number of GETSPACE requests of a checkpoint that nearly fills the cluster.
#include "protocol/striping_options.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr size_t kRequestServerCount = 12;
constexpr uint64_t kStridedRankCount = 48;
constexpr uint64_t kRecordsPerRank = 64;
constexpr uint64_t kStridedRecordSize = 47'008;
constexpr uint64_t kStridedFileSize = kStridedRankCount * kRecordsPerRank * kStridedRecordSize;

class SpaceRequestTest : public testing::TestWithParam<RedundancyScheme> {
 protected:
  Task<Status> write_records(uint64_t rank) {
    pb::Open::Request request = make_open_request("/file", true);
    set_scheme(*request.mutable_striping(), GetParam());
    request.mutable_striping()->set_stripe_count(GetParam().is_erasure_coded() ? 0 : 96);
    request.mutable_striping()->set_stripe_unit(256 * kKiB);
    ClientMachine& machine = *cluster_.get_client_machines()[rank];
    CO_ASSIGN_OR_RETURN(const auto file, co_await machine.get_session()->open(request));
    const std::string bytes = Random(rank).draw_bytes(kStridedRecordSize);
    for (uint64_t index = 0; index < kRecordsPerRank; ++index) {
      const std::array pieces{
          client::WritePiece{(index * kStridedRankCount + rank) * kStridedRecordSize, bytes}};
      CO_RETURN_IF_ERROR(co_await file->write(pieces));
      co_await sleep_for(machine.get_node(), 200ms);
    }
    co_return co_await file->close();
  }

  Simulator simulator_{1};
  Cluster cluster_{
      simulator_,
      {.data_server_count = kRequestServerCount,
       .erasure_coding = GetParam().is_erasure_coded() ? std::optional(GetParam()) : std::nullopt}};
};

TEST_P(SpaceRequestTest, StridedWritersDoNotAskForEachRecord) {
  const uint64_t stored_bytes =
      kStridedFileSize * GetParam().get_replica_count() / GetParam().data_shard_count;
  for (const auto& machine : cluster_.get_data_machines()) {
    machine->get_disk().get_options().capacity_bytes = stored_bytes / kRequestServerCount * 7 / 4;
  }
  ASSERT_THAT(cluster_.wait_until_healthy(60s), is_ok());
  std::vector<Task<Status>> tasks;
  for (uint64_t rank = 0; rank < kStridedRankCount; ++rank) {
    ClientMachine& machine = cluster_.add_client();
    ASSERT_TRUE(simulator_.run_until([&] { return machine.get_session() != nullptr; }));
    tasks.push_back(write_records(rank));
  }
  simulator_.run_for(2s);
  uint64_t request_count = 0;
  cluster_.get_monitor().observe_requests<pb::GetSpace>(
      [&](const auto&, const auto&) { ++request_count; });
  ASSERT_THAT(simulator_.run_task(wait_for_all(cluster_.get_operator_node(), std::move(tasks))),
              is_ok());
  EXPECT_LT(request_count, kStridedRankCount * kRecordsPerRank / 2);
  EXPECT_THAT(cluster_.get_report().get_violations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Schemes, SpaceRequestTest,
                         testing::Values(RedundancyScheme{1, 1}, RedundancyScheme{4, 2}));

}  // namespace
}  // namespace leasefs::simulation
