#include "unit/metadata/fake_data_server.h"

#include "protocol/stripe_record.h"

namespace leasefs::metadata {

FakeDataServer::FakeDataServer(simulation::SimulatedNetwork& network, simulation::Node& node,
                               std::vector<std::string> addresses)
    : node(node),
      network_(network),
      interface_(network.attach_node(node, rpc::Role::kServer)),
      addresses_(std::move(addresses)) {
  heartbeat.set_capacity_bytes(100 * kGiB);
  heartbeat.set_used_bytes(10 * kGiB);
  heartbeat.set_free_bytes(90 * kGiB);
  dispatcher_.add_handler(rpc::Role::kServer, this, &FakeDataServer::apply_fences);
  dispatcher_.add_handler(rpc::Role::kServer, this, &FakeDataServer::update_replicas);
  dispatcher_.add_handler(rpc::Role::kServer, this, &FakeDataServer::list_unversioned_replicas);
  dispatcher_.add_handler(rpc::Role::kServer, this, &FakeDataServer::exchange_key_policies);
}

void FakeDataServer::start_process() {
  boot_id_ = node.generate_random();
  has_listing_ = false;
  fences.clear();
  link_.emplace(node, interface_,
                rpc::MetadataLink::Options{addresses_, &dispatcher_,
                                           [this](rpc::ChannelPointer channel, uint64_t /*term*/) {
                                             return register_server(std::move(channel));
                                           }});
  scope_.spawn(send_heartbeats());
}

void FakeDataServer::kill_process() {
  network_.close_connections(node);
  scope_.cancel_all();
  link_.reset();
  node.crash();
}

void FakeDataServer::queue_report(pb::ReplicaReport report) {
  report.set_report_number(++report_number_);
  *heartbeat.add_reports() = std::move(report);
}

Task<Status> FakeDataServer::register_server(rpc::ChannelPointer channel) {
  pb::Register::Request request;
  request.set_name(name);
  request.set_address(node.get_name());
  request.set_failure_domain(failure_domain);
  request.set_boot_id(boot_id_);
  request.set_needs_listing(!has_listing_);
  request.set_cluster_id(has_lost_data ? 0 : cluster_id_);
  auto result = co_await channel->call<pb::Register>(request, 10s);
  refusal = result ? "" : result.error().message;
  CO_ASSIGN_OR_RETURN(const auto response, std::move(result));
  cluster_id_ = response.reply.cluster_id();
  id = response.reply.server_id();
  incarnation = response.reply.incarnation();
  co_return {};
}

// A real server sends two heartbeats for every five of this one.
Task<> FakeDataServer::receive_reply(Future<Result<rpc::Response<pb::Heartbeat>>> call) {
  auto response = co_await call;
  if (!response) co_return;
  heartbeat_reply = std::move(response->reply);
  listing_page_size_ = heartbeat_reply.listing_page_size() * 2 / 5;
}

Task<> FakeDataServer::send_heartbeats() {
  while (true) {
    if (const rpc::ChannelPointer channel = link_->get_channel()) {
      heartbeat.set_is_ready(has_listing_);
      heartbeat.set_disk_stall_ns(stall_start_time ? (node.get_time() - *stall_start_time).count()
                                                   : 0);
      while (!unlisted_file_ids.empty() &&
             std::cmp_less(heartbeat.stored_replicas_size(), listing_page_size_)) {
        pb::StoredReplica& replica = *heartbeat.add_stored_replicas();
        replica.set_file_id(unlisted_file_ids.front());
        replica.set_epoch(1);
        unlisted_file_ids.pop_front();
      }
      scope_.spawn(receive_reply(channel->call<pb::Heartbeat>(heartbeat, 1s)));
      heartbeat.clear_reports();
      heartbeat.clear_stored_file_ids();
      heartbeat.clear_stored_replicas();
    }
    co_await sleep_for(node, 100ms);
  }
}

Task<Result<rpc::Response<pb::ApplyFences>>> FakeDataServer::apply_fences(
    rpc::Call<pb::ApplyFences> call) {
  if (!acknowledges_fences) co_return make_error(ErrorCode::kRetryLater, "I/O is still running");
  if (!call.request.fences().empty()) ++fence_message_count;
  fences.insert(fences.end(), call.request.fences().begin(), call.request.fences().end());
  co_return pb::ApplyFences::Reply();
}

Task<Result<rpc::Response<pb::UpdateReplicas>>> FakeDataServer::update_replicas(
    rpc::Call<pb::UpdateReplicas> call) {
  ++update_count;
  for (pb::FileUpdate& file : *call.request.mutable_files()) {
    LEASEFS_CHECK(expand_shared_records(file).has_value());
    update_file(file);
  }
  file_update_count += call.request.files_size();
  if (!keeps_files) files.clear();
  has_listing_ |= call.request.is_listing_complete();
  co_return pb::UpdateReplicas::Reply();
}

Task<Result<rpc::Response<pb::ListUnversionedReplicas>>> FakeDataServer::list_unversioned_replicas(
    rpc::Call<pb::ListUnversionedReplicas> call) {
  pb::ListUnversionedReplicas::Reply reply;
  for (const FileId file_id : call.request.file_ids()) {
    for (uint32_t stripe = 0; stripe < batch_stripe_count; ++stripe) {
      reply.add_file_ids(file_id);
      reply.add_stripes(stripe);
    }
  }
  co_return reply;
}

void FakeDataServer::update_file(const pb::FileUpdate& file) {
  std::map<uint32_t, Replica> replicas = std::move(files[file.file_id()]);
  files.erase(file.file_id());
  if (file.replicas().empty()) deleted_file_ids.push_back(file.file_id());
  for (const pb::ReplicaUpdate& update : file.replicas()) {
    Replica& replica = files[file.file_id()][update.stripe()] = replicas[update.stripe()];
    replica.update = update;
    for (int kind : update.records().kinds()) {
      replica.record_kinds.push_back(static_cast<pb::RecordKind>(kind));
    }
    const bool is_syncing = update.state() == pb::REPLICA_SYNCING;
    if (update.version() == 0 && !is_syncing) continue;
    pb::ReplicaReport report;
    report.set_file_id(file.file_id());
    report.set_stripe(update.stripe());
    report.set_shard_index(update.shard_index());
    report.set_epoch(file.epoch());
    report.set_is_incomplete(is_syncing ? !finishes_copies : has_lost_data);
    report.set_durable_version(report.is_incomplete() ? 0 : update.version());
    if (is_syncing && finishes_copies) has_lost_data = false;
    queue_report(std::move(report));
  }
}

// It stores no copy.
Task<Result<rpc::Response<pb::ExchangeKeyPolicies>>> FakeDataServer::exchange_key_policies(
    rpc::Call<pb::ExchangeKeyPolicies> /*call*/) {
  co_return pb::ExchangeKeyPolicies::Reply();
}

}  // namespace leasefs::metadata
