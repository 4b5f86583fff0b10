// Erasure-coded files on small disks: `df`, and the commit of what was written before ENOSPC.
#include "protocol/striping_options.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

struct CodedCluster {
  RedundancyScheme scheme;
  size_t server_count = 0;
  size_t failure_domain_count = 0;
  size_t failure_count = 0;  // On the full cluster.
};

class ShardSpaceTest : public testing::TestWithParam<CodedCluster> {
 protected:
  Simulator simulator{1};
  Cluster cluster{simulator,
                  {.data_server_count = GetParam().server_count,
                   .failure_domain_count = GetParam().failure_domain_count,
                   .erasure_coding = GetParam().scheme,
                   .metadata = {.stripe_unit = 64 * kKiB}}};
};

TEST_P(ShardSpaceTest, AvailableSpaceFitsAndIsCommittedAfterFailures) {
  for (const auto& machine : cluster.get_data_machines()) {
    machine->get_disk().get_options().capacity_bytes = 8 * kMiB;
  }
  ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
  simulator.run_for(2s);
  ClientMachine& machine = cluster.add_client();
  ASSERT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
  client::Session& session = *machine.get_session();
  pb::MakeNode::Request creation;
  *creation.mutable_location() = client::make_location("/coded");
  creation.set_mode(S_IFDIR | 0755);
  set_scheme(*creation.mutable_striping(), GetParam().scheme);
  ASSERT_THAT(simulator.run_task(session.call(creation)), is_ok());
  pb::StatFileSystem::Request query;
  *query.mutable_location() = creation.location();
  const auto space = simulator.run_task(session.call(query)).value();
  const uint64_t available_bytes = space.free_bytes() - space.reserved_bytes();

  const auto file =
      simulator.run_task(session.open(make_open_request("/coded/file", true))).value();
  const std::string bytes = Random(1).draw_bytes(256 * kKiB);
  uint64_t size = 0;
  Status status;
  while (status) {
    // One call ends exactly at the available space.
    const size_t length = size < available_bytes ? available_bytes - size : bytes.size();
    const std::array pieces{client::WritePiece{size, std::string_view(bytes).substr(0, length)}};
    status = simulator.run_task(file->write(pieces));
    if (status) size += pieces[0].bytes.size();
  }
  EXPECT_THAT(status, fails_with(ErrorCode::kNoSpace));
  EXPECT_LE(available_bytes, size);
  EXPECT_GE(available_bytes, size * 3 / 4);
  for (size_t index = 0; index < GetParam().failure_count; ++index) {
    cluster.get_data_machines()[index]->crash_process();
  }
  EXPECT_THAT(simulator.run_task(file->close(), 60s), is_ok());
  EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Clusters, ShardSpaceTest,
                         testing::Values(CodedCluster{{4, 2}, 6, 0, 1},
                                         CodedCluster{{4, 2}, 9, 0, 2},
                                         CodedCluster{{8, 2}, 20, 10, 2},
                                         CodedCluster{{4, 3}, 12, 4, 2}));

}  // namespace
}  // namespace leasefs::simulation
