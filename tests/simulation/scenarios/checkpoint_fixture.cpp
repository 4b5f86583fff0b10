#include "simulation/scenarios/checkpoint_fixture.h"

namespace leasefs::simulation {
namespace {

constexpr const char* kPath = "/file";
constexpr size_t kWriteSize = 256 * kKiB;

ClusterOptions make_options(const CheckpointShape& shape) {
  ClusterOptions options{.data_server_count = shape.server_count,
                         .failure_domain_count = shape.failure_domain_count};
  options.metadata.stripe_unit = shape.stripe_unit;
  options.session.write_buffer_bytes = 8 * kMiB;
  return options;
}

}  // namespace

CheckpointFixture::CheckpointFixture(CheckpointShape shape)
    : cluster(simulator, make_options(shape)), shape_(shape) {}

void CheckpointFixture::SetUp() {
  for (size_t index = 0; index < shape_.server_count; ++index) set_slowdown(index, 1);
  ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
  for (size_t index = 0; index < shape_.writer_count; ++index) {
    ClientMachine& machine = cluster.add_client();
    ASSERT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
  }
}

void CheckpointFixture::TearDown() {
  EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
}

void CheckpointFixture::set_slowdown(size_t server_index, double factor) {
  cluster.get_data_machines()[server_index]->get_disk().get_options().bytes_per_second =
      static_cast<uint64_t>(static_cast<double>(shape_.disk_bytes_per_second) / factor);
}

Task<Status> CheckpointFixture::write_segment(size_t rank, std::string path,
                                              uint64_t segment_size) {
  client::Session& session = *cluster.get_client_machines()[rank]->get_session();
  CO_ASSIGN_OR_RETURN(const auto file, co_await session.open(make_open_request(path, true)));
  const std::string bytes = Random(rank).draw_bytes(kWriteSize);  // Incompressible.
  for (uint64_t offset = 0; offset < segment_size; offset += kWriteSize) {
    const std::array pieces{client::WritePiece{rank * segment_size + offset, bytes}};
    CO_RETURN_IF_ERROR(co_await file->write(pieces));
  }
  co_return co_await file->close();
}

Duration CheckpointFixture::write_file(const std::string& path, uint64_t size) {
  const SimulatedTime start_time = simulator.get_time();
  std::vector<Task<Status>> tasks;
  tasks.reserve(shape_.writer_count);
  for (size_t rank = 0; rank < shape_.writer_count; ++rank) {
    tasks.push_back(write_segment(rank, path, size / shape_.writer_count));
  }
  EXPECT_THAT(simulator.run_task(wait_for_all(cluster.get_operator_node(), std::move(tasks))),
              is_ok());
  return simulator.get_time() - start_time;
}

Duration CheckpointFixture::run_checkpoint() {
  const Duration stall = write_file(kPath, shape_.file_size);
  RecordProperty("stall_seconds", fmt::format("{:.2f}", convert_to_seconds(stall)));
  return stall;
}

Placement CheckpointFixture::fetch_placement(const std::string& path) {
  pb::DescribeLayout::Request request;
  *request.mutable_location() = client::make_location(path);
  const auto reply = simulator.run_task(cluster.call_as_operator<pb::DescribeLayout>(request));
  return decode_placement(reply.value().placement()).value();
}

uint64_t CheckpointFixture::get_epoch(const std::string& path) {
  return fetch_placement(path).epoch;
}

size_t CheckpointFixture::count_file_replicas(const std::string& path, size_t server_index) {
  const auto status = simulator.run_task(cluster.call_as_operator<pb::GetStatus>({})).value();
  const auto server = std::ranges::find(status.data_servers(),
                                        cluster.get_data_machines()[server_index]->get_name(),
                                        &pb::DataServerStatus::name);
  return fetch_placement(path).stripes.find_stripes(server->server_id()).size();
}

}  // namespace leasefs::simulation
