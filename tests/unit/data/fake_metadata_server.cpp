#include "unit/data/fake_metadata_server.h"

#include "protocol/link.pb.h"

namespace leasefs::data {
namespace {

template <typename M>
Task<Result<rpc::Response<M>>> return_reply(Result<typename M::Reply> reply) {
  if (!reply) co_return tl::unexpected(reply.error());
  co_return *reply;
}

}  // namespace

template <typename M>
void FakeMetadataServer::add_handler(
    std::function<Result<typename M::Reply>(rpc::Call<M>&)> handler) {
  dispatcher_.add_handler<M>(
      rpc::Role::kServer, [handler](rpc::Call<M> call) { return return_reply<M>(handler(call)); });
}

FakeMetadataServer::FakeMetadataServer(Runtime& runtime, rpc::Network& network)
    : runtime_(runtime) {
  add_handler<pb::Locate>([](auto&) {
    pb::Locate::Reply reply;
    reply.set_term(kTerm);
    return reply;
  });
  add_handler<pb::Probe>([this](auto&) {
    pb::Probe::Reply reply;
    reply.set_term(kTerm);
    reply.set_time(get_time());
    return reply;
  });
  add_handler<pb::Register>([this](auto& call) { return register_server(call); });
  add_handler<pb::Heartbeat>([this](auto& call) { return receive_heartbeat(call); });
  LEASEFS_CHECK(server_.listen(network, kAddress).has_value());
}

Result<pb::Register::Reply> FakeMetadataServer::register_server(rpc::Call<pb::Register>& call) {
  if (call.request.cluster_id() != 0 && call.request.cluster_id() != cluster_id) {
    return make_error(ErrorCode::kInvalidArgument, "the disk belongs to another cluster");
  }
  DataServerState& server = servers[call.request.name()];
  server = {.server_id = server.server_id != 0 ? server.server_id : ServerId(servers.size()),
            .channel = call.channel};
  pb::Register::Reply reply;
  reply.set_server_id(server.server_id);
  reply.set_incarnation(++last_incarnation_);
  reply.set_cluster_id(cluster_id);
  send_update(call.request.name());
  return reply;
}

pb::Heartbeat::Reply FakeMetadataServer::receive_heartbeat(rpc::Call<pb::Heartbeat>& call) {
  for (auto& [name, server] : servers) {
    if (server.channel != call.channel) continue;
    server.heartbeat = call.request;
    for (const pb::ReplicaReport& report : call.request.reports()) server.report = report;
    if (call.request.is_ready() && !server.was_incomplete_when_ready) {
      server.was_incomplete_when_ready = server.report && server.report->is_incomplete();
    }
    if (!call.request.stored_file_ids().empty()) send_update(name);
  }
  pb::Heartbeat::Reply reply;
  reply.set_term(kTerm);
  reply.set_serve_until(get_time() + kLease.count());
  reply.set_is_short_of_space(is_short_of_space);
  reply.set_scrub_id(scrub_id);
  reply.set_copy_bytes_per_second(copy_bytes_per_second);
  reply.set_scrub_bytes_per_second(scrub_bytes_per_second);
  return reply;
}

void FakeMetadataServer::send_updates() {
  for (const auto& [name, server] : servers) send_update(name);
}

void FakeMetadataServer::send_update(const std::string& name) {
  DataServerState& server = servers.at(name);
  pb::UpdateReplicas::Request request;
  request.set_update_number(++server.update_number);
  request.set_is_listing_complete(true);
  pb::FileUpdate& file = *request.add_files();
  file.set_file_id(kFileId);
  file.set_epoch(epoch);
  if (placement.contains(name)) {
    pb::ReplicaUpdate& replica = *file.add_replicas();
    replica.set_state(placement.at(name));
    replica.set_version(get_version());
    if (replica.state() == pb::REPLICA_SYNCING) {
      replica.set_copy_bytes(copy_bytes);
      replica.mutable_required_source_ids()->Add(required_source_ids.begin(),
                                                 required_source_ids.end());
    }
    replica.mutable_records()->set_first_version(trimmed_version + 1);
    for (const StripeRecord& record : std::span(records).subspan(trimmed_version)) {
      append_stripe_record(record, *replica.mutable_records());
    }
    for (const auto& [peer_name, peer] : servers) {
      if (peer_name == name || !placement.contains(peer_name)) continue;
      pb::ServerAddress& address = *replica.add_peers();
      address.set_server_id(peer.server_id);
      address.set_name(peer_name);
      address.set_address(peer_name);
      address.set_is_up(peer.channel->is_open());
    }
  }
  std::ignore = server.channel->call<pb::UpdateReplicas>(request, kLease);
}

}  // namespace leasefs::data
