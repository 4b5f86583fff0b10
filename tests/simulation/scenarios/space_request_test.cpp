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

// As in a large checkpoint, the write buffers hold a quarter of the data, and the links set the
// rate.
class SpaceBacklogTest : public testing::Test {
 protected:
  static constexpr uint64_t kServerCount = 6;
  static constexpr uint64_t kRankCount = 6;
  static constexpr uint64_t kFileCount = 4;
  static constexpr uint64_t kRecordsPerFile = 84;  // Of each rank.

  Task<Status> write_files(uint64_t rank) {
    client::Session& session = *cluster_.get_client_machines()[rank]->get_session();
    std::vector<std::shared_ptr<client::File>> files;
    while (files.size() < kFileCount) {
      pb::Open::Request request = make_open_request(fmt::format("/file{}", files.size()), true);
      request.mutable_striping()->set_stripe_count(4 * kServerCount);
      request.mutable_striping()->set_stripe_unit(512 * kKiB);
      CO_ASSIGN_OR_RETURN(files.emplace_back(), co_await session.open(request));
    }
    const std::string bytes = Random(rank).draw_bytes(kStridedRecordSize);
    for (const auto& file : files) {
      for (uint64_t index = 0; index < kRecordsPerFile; ++index) {
        const std::array pieces{
            client::WritePiece{(index * kRankCount + rank) * kStridedRecordSize, bytes}};
        CO_RETURN_IF_ERROR(co_await file->write(pieces));
      }
    }
    for (const auto& file : files) CO_RETURN_IF_ERROR(co_await file->close());
    co_return Status();
  }

  Simulator simulator_{1};
  Cluster cluster_{simulator_,
                   {.data_server_count = kServerCount,
                    .session = {.write_buffer_bytes = kRecordsPerFile * kStridedRecordSize,
                                .commits_by_age = true}}};
};

TEST_F(SpaceBacklogTest, WritersWithABacklogDoNotAskForEachRecord) {
  constexpr uint64_t kRecordCount = kRankCount * kFileCount * kRecordsPerFile;
  constexpr uint64_t kBytesPerServer = 2 * kRecordCount * kStridedRecordSize / kServerCount;
  for (const auto& machine : cluster_.get_data_machines()) {
    machine->get_disk().get_options().capacity_bytes = 2 * kBytesPerServer;
    cluster_.get_network().set_link_rate(machine->get_node(), kBytesPerServer / 20);
  }
  ASSERT_THAT(cluster_.wait_until_healthy(60s), is_ok());
  std::vector<Task<Status>> tasks;
  for (uint64_t rank = 0; rank < kRankCount; ++rank) {
    ClientMachine& machine = cluster_.add_client();
    ASSERT_TRUE(simulator_.run_until([&] { return machine.get_session() != nullptr; }));
    tasks.push_back(write_files(rank));
  }
  simulator_.run_for(2s);
  uint64_t request_count = 0;
  cluster_.get_monitor().observe_requests<pb::GetSpace>(
      [&](const auto&, const auto&) { ++request_count; });
  ASSERT_THAT(
      simulator_.run_task(wait_for_all(cluster_.get_operator_node(), std::move(tasks)), 600s),
      is_ok());
  EXPECT_LT(request_count, kRecordCount / 5);
  EXPECT_THAT(cluster_.get_report().get_violations(), testing::IsEmpty());
}

}  // namespace
}  // namespace leasefs::simulation
