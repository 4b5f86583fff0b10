#include "simulation/scenarios/shard_fixture.h"

#include "protocol/placement.h"
#include "unit/data/test_data.h"

namespace leasefs::simulation {
namespace {

ClusterOptions make_shard_options(size_t server_count, RedundancyScheme scheme) {
  ClusterOptions options{.data_server_count = server_count};
  options.erasure_coding = scheme;
  options.data.compaction_min_garbage_bytes = 64 * kKiB;
  return options;
}

}  // namespace

ShardScenario::ShardScenario(size_t server_count)
    : cluster(simulator, make_shard_options(server_count, kScheme)) {}

void ShardScenario::SetUp() {
  ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
  writer = open_file(true);
}

void ShardScenario::TearDown() {
  close_writer();
  EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
}

std::shared_ptr<client::File> ShardScenario::open_file(bool is_writable) {
  const ClientMachine& machine = cluster.add_client();
  EXPECT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
  pb::Open::Request request = make_open_request(kPath, is_writable);
  pb::StripingOptions& striping = *request.mutable_striping();
  striping.set_stripe_count(1);
  striping.set_stripe_unit(4 * kMiB);
  striping.set_compression(pb::COMPRESSION_ALWAYS);
  *striping.mutable_erasure_coding() = encode_scheme(kScheme);
  return data::get_value(simulator.run_task(machine.get_session()->open(request)));
}

void ShardScenario::write_bytes(uint64_t offset, size_t size, bool is_compressible) {
  const std::string bytes = is_compressible ? data::generate_field(size, offset)
                                            : simulator.get_random().draw_bytes(size);
  const std::array pieces{client::WritePiece{offset, bytes}};
  ASSERT_THAT(simulator.run_task(writer->write(pieces)), is_ok());
  content.resize(std::max(content.size(), offset + size));
  content.replace(offset, size, bytes);
}

void ShardScenario::commit_bytes(uint64_t offset, size_t size, bool is_compressible) {
  write_bytes(offset, size, is_compressible);
  ASSERT_THAT(simulator.run_task(writer->sync()), is_ok());
}

void ShardScenario::commit_mixed_content() {
  commit_bytes(0, 1500000);
  commit_bytes(1600000, 900000, true);
  commit_bytes(100001, 300000);
  commit_bytes(1700001, 200000, true);
  commit_bytes(777, 10);
  for (uint64_t offset = 500000; offset < 900000; offset += 4000) write_bytes(offset, 1000);
  ASSERT_THAT(simulator.run_task(writer->sync()), is_ok());
  content.resize(2400001);
  ASSERT_THAT(simulator.run_task(writer->truncate(content.size(), false)), is_ok());
}

void ShardScenario::close_writer() {
  if (!writer) return;
  EXPECT_THAT(simulator.run_task(writer->close()), is_ok());
  writer = nullptr;
}

Result<std::string> ShardScenario::read_range(client::File& file, ByteRange range) {
  std::string bytes(range.end - range.offset, '?');
  const std::array pieces{client::ReadPiece{range.offset, bytes}};
  ASSIGN_OR_RETURN(const uint64_t byte_count, simulator.run_task(file.read(pieces)));
  return bytes.substr(0, byte_count);
}

testing::AssertionResult ShardScenario::has_content() {
  const auto file = open_file(false);
  const Result<std::string> bytes = read_range(*file, {0, content.size() + 1});
  EXPECT_THAT(simulator.run_task(file->close()), is_ok());
  return data::has_bytes(bytes, content);
}

DataMachine& ShardScenario::find_shard(uint32_t shard_index) {
  pb::DescribeLayout::Request request;
  *request.mutable_location() = client::make_location(kPath);
  const auto layout = simulator.run_task(cluster.call_as_operator<pb::DescribeLayout>(request));
  const auto replicas = decode_placement(layout.value().placement()).value().stripes[0].replicas;
  const auto* replica = std::ranges::find_if(replicas, [&](const ReplicaPlacement& candidate) {
    return candidate.shard_index == shard_index && candidate.is_writable();
  });
  LEASEFS_CHECK(replica != replicas.end());
  const auto status = simulator.run_task(cluster.call_as_operator<pb::GetStatus>({})).value();
  const auto server = std::ranges::find(status.data_servers(), replica->server_id,
                                        &pb::DataServerStatus::server_id);
  return **std::ranges::find(cluster.get_data_machines(), server->name(), &Machine::get_name);
}

void ShardScenario::replace_disks(const std::vector<uint32_t>& shard_indexes) {
  std::vector<DataMachine*> machines;
  machines.reserve(shard_indexes.size());
  for (const uint32_t index : shard_indexes) machines.push_back(&find_shard(index));
  for (DataMachine* machine : machines) {
    machine->crash_process(CrashKind::kPowerLoss);
    machine->wipe_disks();
    machine->start_process();
  }
}

void ShardScenario::expect_content_without(const std::vector<uint32_t>& shard_indexes) {
  std::vector<DataMachine*> machines;
  machines.reserve(shard_indexes.size());
  for (const uint32_t index : shard_indexes) machines.push_back(&find_shard(index));
  for (DataMachine* machine : machines) machine->crash_process();
  EXPECT_TRUE(has_content()) << "without " << testing::PrintToString(shard_indexes);
  for (DataMachine* machine : machines) machine->start_process();
  simulator.run_for(2s);
  ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
}

pb::ScrubProgress ShardScenario::run_scrub() {
  const uint64_t scrub_id =
      simulator.run_task(cluster.call_as_operator<pb::StartScrub>({})).value().scrub_id();
  pb::ScrubProgress total;
  const auto is_done = [&](const pb::GetStatus::Reply& status) {
    total.Clear();
    for (const pb::DataServerStatus& server : status.data_servers()) {
      if (server.scrub().scrub_id() != scrub_id || !server.scrub().is_done()) return false;
      total.set_corrupt_count(total.corrupt_count() + server.scrub().corrupt_count());
      total.set_repaired_count(total.repaired_count() + server.scrub().repaired_count());
    }
    return true;
  };
  EXPECT_THAT(cluster.wait_for_status(is_done, 120s), is_ok());
  return total;
}

}  // namespace leasefs::simulation
