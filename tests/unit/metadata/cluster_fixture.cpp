#include "unit/metadata/cluster_fixture.h"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>

#include "journal/backup.h"
#include "protocol/packed_counts.h"

namespace leasefs::metadata {
namespace {

std::vector<std::string> get_addresses() {
  return {"mds0", "mds1"};
}

Duration get_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

ClusterFixture::ClusterFixture(int data_server_count, journal::JournalOptions journal,
                               std::string snapshot) {
  if (!snapshot.empty()) {
    journal::Store& store = store_.attach_node(simulator_.add_node("loader"));
    LEASEFS_CHECK(
        simulator_.run_task(journal::initialize_store(store, 1, std::move(snapshot))).has_value());
  }
  options_.journal = journal;
  options_.allows_erasure_coding = true;
  for (const std::string& name : get_addresses()) {
    start_metadata_server(metadata_nodes_.emplace_back(simulator_.add_node(name)));
  }
  for (int index = 0; index < data_server_count; ++index) add_data_server().start_process();
  operator_ = &add_client(rpc::Role::kOperator);
  wait_for_data_servers();
}

void ClusterFixture::start_metadata_server(MetadataNode& node) {
  MetadataServerOptions options = options_;
  options.name = options.listen_address = node.node.get_name();
  // Runs any test with the metadata on disk, and with no cache.
  if (std::getenv("LEASEFS_TEST_METADATA_DISKS") != nullptr) {
    if (!node.disk) node.disk = std::make_shared<simulation::SimulatedKeyValueStore>();
    options.cached_inode_count = options.max_image_bytes = 0;
  }
  options.disk = node.disk;
  node.server = get_value(
      MetadataServer::start(node.node, network_.attach_node(node.node, rpc::Role::kServer),
                            store_.attach_node(node.node), node.metrics, options));
}

FakeDataServer& ClusterFixture::add_data_server() {
  return data_servers_.emplace_back(
      network_, simulator_.add_node(fmt::format("ds{}", data_servers_.size())), get_addresses());
}

FakeDataServer& ClusterFixture::get_data_server(ServerId id) {
  return *std::ranges::find(data_servers_, id, &FakeDataServer::id);
}

ScriptedClient& ClusterFixture::start_client(rpc::Role role, std::optional<uint32_t> key_user_id) {
  simulation::Node& node = simulator_.add_node(fmt::format("client{}", clients_.size()));
  return clients_.emplace_back(node, network_.attach_node(node, role, key_user_id),
                               get_addresses());
}

ScriptedClient& ClusterFixture::add_client(rpc::Role role, std::optional<uint32_t> key_user_id) {
  ScriptedClient& client = start_client(role, key_user_id);
  client.wait_for_channel();
  return client;
}

ScriptedClient& ClusterFixture::add_user(uint32_t user_id, std::vector<uint32_t> group_ids) {
  ScriptedClient& client = add_client();
  client.credentials.set_user_id(user_id);
  client.credentials.mutable_group_ids()->Assign(group_ids.begin(), group_ids.end());
  return client;
}

ClusterFixture::MetadataNode& ClusterFixture::get_active_node() {
  const auto is_active = [](const MetadataNode& node) {
    return node.server && node.server->is_active();
  };
  LEASEFS_CHECK(
      simulator_.run_until([&] { return std::ranges::any_of(metadata_nodes_, is_active); }));
  return *std::ranges::find_if(metadata_nodes_, is_active);
}

void ClusterFixture::fail_over() {
  MetadataNode& node = get_active_node();
  network_.close_connections(node.node);
  node.server.reset();
  node.node.crash();
  start_metadata_server(node);
  get_active_node();
  simulator_.run_for(10ms);
}

void ClusterFixture::wait_for_data_servers() {
  const auto count_up_servers = [&] {
    return std::ranges::count(get_status().data_servers(), "up", &pb::DataServerStatus::state);
  };
  for (int attempt = 0; count_up_servers() != std::ssize(data_servers_); ++attempt) {
    LEASEFS_CHECK(attempt < 100);
    simulator_.run_for(50ms);
  }
}

pb::LayoutCommit::Request ClusterFixture::make_commit_request(const pb::Layout& layout,
                                                              uint64_t transaction,
                                                              uint64_t end_offset) {
  pb::LayoutCommit::Request request;
  request.set_layout_id(layout.layout_id());
  request.set_transaction(transaction);
  request.set_end_offset(end_offset);
  request.set_known_epoch(layout.epoch());
  const pb::Ticket ticket = get_value(verify_ticket(layout.ticket(), options_.ticket_key));
  std::vector<IndexedCount> batch_counts(ticket.stripe_count());
  for (uint32_t stripe = 0; stripe < batch_counts.size(); ++stripe)
    batch_counts[stripe] = {stripe, 1};
  *request.mutable_batch_counts() = pack_counts(batch_counts);
  for (const FakeDataServer& server : data_servers_) {
    request.add_server_ids(server.id);
    request.add_incarnations(server.incarnation);
  }
  return request;
}

FileId ClusterFixture::write_file(std::string_view path, uint64_t size) {
  const pb::Layout layout = operator_->open_file(path);
  pb::LayoutCommit::Request request = make_commit_request(layout, 1, size);
  request.set_close(true);
  LEASEFS_CHECK(get_value(operator_->call<pb::LayoutCommit>(request)).is_applied());
  return layout.file_id();
}

pb::GetStatus::Reply ClusterFixture::get_status() {
  return get_value(operator_->call<pb::GetStatus>());
}

pb::DataServerStatus ClusterFixture::get_server_status(const FakeDataServer& server) {
  const pb::GetStatus::Reply status = get_status();
  return *std::ranges::find(status.data_servers(), server.id, &pb::DataServerStatus::server_id);
}

Placement ClusterFixture::get_placement(std::string_view path) {
  pb::DescribeLayout::Request request;
  *request.mutable_location() = make_location(path);
  return get_value(
      decode_placement(get_value(operator_->call<pb::DescribeLayout>(request)).placement()));
}

int ClusterFixture::count_replicas(std::string_view path, const FakeDataServer& server,
                                   pb::ReplicaState state) {
  int count = 0;
  for (const StripePlacement& stripe : get_placement(path).stripes) {
    count += std::ranges::count_if(stripe.replicas, [&](const ReplicaPlacement& replica) {
      return replica.server_id == server.id && replica.state == state;
    });
  }
  return count;
}

Duration ClusterFixture::measure_time(const std::function<void()>& action) {
  const Duration start_time = simulator_.get_time();
  action();
  return simulator_.get_time() - start_time;
}

std::vector<Duration> ClusterFixture::measure_step(std::string_view name,
                                                   const std::function<void()>& step) {
  std::vector<Duration> callback_times;
  Duration total_time{};
  Duration longest_time{};
  simulator_.set_event_runner([&](Callback& callback) {
    const bool is_measured = std::ranges::any_of(metadata_nodes_, [&](const MetadataNode& node) {
      return &node.node == simulator_.get_current_node() && node.server->is_active();
    });
    if (!is_measured) return callback();
    const Duration start_time = get_cpu_time();
    callback();
    const Duration time = get_cpu_time() - start_time;
    callback_times.push_back(time);
    total_time += time;
    longest_time = std::max(longest_time, time);
  });
  const Duration simulated_time = measure_time(step);
  simulator_.set_event_runner(nullptr);
  fmt::print("{}: {:.3f} s of CPU time in {:.1f} simulated s, longest callback {:.1f} ms\n", name,
             convert_to_seconds(total_time), convert_to_seconds(simulated_time),
             1000 * convert_to_seconds(longest_time));
  return callback_times;
}

}  // namespace leasefs::metadata
