#include "simulation/scenarios/scenario.h"

#include "protocol/placement.h"

namespace leasefs::simulation {
namespace {

Task<> forward_result(Task<Status> task, Promise<Status> promise) {
  promise.set_value(co_await task);
}

ClusterOptions make_cluster_options(Duration lease, Duration eviction_timeout) {
  ClusterOptions options;
  options.metadata.lease = lease;
  options.metadata.eviction_timeout = eviction_timeout;
  return options;
}

}  // namespace

Scenario::Scenario(Duration eviction_timeout)
    : cluster(simulator, make_cluster_options(kLease, eviction_timeout)) {}

void Scenario::SetUp() {
  ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
}

void Scenario::TearDown() {
  simulator.run_for(1s);
  cluster.get_replica_checker().check_views_and_outcomes();
  recorder.get_history(kPath).check_history(cluster.get_report());
  EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
}

Scenario::Client& Scenario::connect_client() {
  ClientMachine& machine = cluster.add_client();
  EXPECT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
  return clients_.emplace_back(Client{machine});
}

Task<Status> Scenario::open_file(Client& client, pb::Iomode iomode, bool truncates) {
  pb::Open::Request request = make_open_request(kPath, true);
  request.set_iomode(iomode);
  request.set_truncate(truncates);
  CO_ASSIGN_OR_RETURN(client.file, co_await RecordedFile::open_file(
                                       {recorder, *client.machine.get_session()}, request));
  co_return {};
}

Scenario::Client& Scenario::add_client(pb::Iomode iomode) {
  Client& client = connect_client();
  const Status status = run_task(open_file(client, iomode));
  if (!status) throw std::runtime_error(status.error().message);
  return client;
}

Future<Status> Scenario::start_task(Task<Status> task, Duration duration) {
  const Promise<Status> promise(cluster.get_operator_node());
  scope_.spawn(forward_result(std::move(task), promise));
  simulator.run_for(duration);
  return promise.get_future();
}

void Scenario::hold_method_frames(const Client& client, uint16_t method, rpc::FrameKind kind) {
  const Node* node = &client.machine.get_node();
  cluster.get_network().set_frame_filter([=, this](const FrameEvent& event) {
    const bool is_match = (&event.source == node || &event.destination == node) &&
                          event.frame.kind == kind &&
                          cluster.get_monitor().get_call(event).method == method;
    return is_match ? FrameAction::kHold : FrameAction::kDeliver;
  });
}

void Scenario::stop_holding_frames() {
  EXPECT_GT(cluster.get_network().get_held_frame_count(), 0);
  cluster.get_network().set_frame_filter({});
}

void Scenario::release_frames() {
  stop_holding_frames();
  cluster.get_network().release_held_frames();
}

void Scenario::set_blocked_from_metadata_servers(const Machine& machine, bool is_blocked) {
  for (const auto& server : cluster.get_metadata_machines()) {
    cluster.get_network().set_blocked(machine.get_node(), server->get_node(), is_blocked);
    cluster.get_network().set_blocked(server->get_node(), machine.get_node(), is_blocked);
  }
}

void Scenario::fail_over() {
  MetadataMachine* active = cluster.find_active_server();
  ASSERT_NE(active, nullptr);
  active->crash_process();
  active->start_process();
  ASSERT_TRUE(simulator.run_until([&] { return cluster.find_active_server() != nullptr; }, 10s));
}

std::string Scenario::read_file() {
  client::Session& session = *connect_client().machine.get_session();
  const auto file = run_task(session.open(make_open_request(kPath, false))).value();
  std::string content(file->get_attributes().size(), '?');
  const std::array pieces{client::ReadPiece{0, content}};
  EXPECT_EQ(run_task(file->read(pieces)), content.size());
  EXPECT_THAT(run_task(file->close()), is_ok());
  return content;
}

pb::GetStatus::Reply Scenario::get_status() {
  return run_task(cluster.call_as_operator<pb::GetStatus>({})).value();
}

pb::DescribeLayout::Reply Scenario::describe_layout() {
  pb::DescribeLayout::Request request;
  *request.mutable_location() = client::make_location(kPath);
  return run_task(cluster.call_as_operator<pb::DescribeLayout>(request)).value();
}

DataMachine& Scenario::find_first_replica() {
  const Placement placement = decode_placement(describe_layout().placement()).value();
  const ServerId server_id = placement.stripes[0].replicas.at(0).server_id;
  const auto servers = get_status().data_servers();
  const auto server = std::ranges::find(servers, server_id, &pb::DataServerStatus::server_id);
  return **std::ranges::find(cluster.get_data_machines(), server->name(), &Machine::get_name);
}

Status Scenario::replay_ticket(const std::string& ticket, const DataMachine& server) {
  const pb::Ticket fields = verify_ticket(ticket, cluster.get_options().data.ticket_key).value();
  Node& node = cluster.get_operator_node();
  rpc::Network& network = cluster.get_network().attach_node(node, rpc::Role::kClient);
  const auto channel = rpc::Channel::create(node, network.connect(server.get_name()), nullptr);
  const auto [request, payload] = make_replayed_write(ticket, fields, 0);
  RETURN_IF_ERROR(run_task(channel->call<pb::Write>(request, 10s, payload)));
  return {};
}

Task<Status> Scenario::recall_file() {
  pb::Recall::Request request;
  request.mutable_location()->set_base_id(clients_.front().file->get_file().get_file_id());
  CO_ASSIGN_OR_RETURN(const auto reply, co_await cluster.call_as_operator<pb::Recall>(request));
  EXPECT_EQ(reply.revoked_count(), 0);
  co_return {};
}

}  // namespace leasefs::simulation
