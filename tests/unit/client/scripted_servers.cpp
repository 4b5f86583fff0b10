#include "unit/client/scripted_servers.h"

#include <gtest/gtest.h>

#include "common/checksum.h"
#include "protocol/compression/batch_compression.h"
#include "protocol/packed_counts.h"

namespace leasefs::client {

ScriptedServer::ScriptedServer(simulation::SimulatedNetwork& network, simulation::Node& node)
    : node(node), server_(node, dispatcher_) {
  LEASEFS_CHECK(
      server_.listen(network.attach_node(node, rpc::Role::kServer), node.get_name()).has_value());
}

ScriptedDataServer::ScriptedDataServer(simulation::SimulatedNetwork& network,
                                       simulation::Node& node, const ScriptedFile& file,
                                       uint64_t first_incarnation)
    : ScriptedServer(network, node), incarnation(first_incarnation), file_(file) {
  add_method(&ScriptedDataServer::serve_write);
  add_method(&ScriptedDataServer::serve_confirm);
  add_method(&ScriptedDataServer::serve_read);
  add_method(&ScriptedDataServer::accept_request<pb::Reserve>);
  add_method(&ScriptedDataServer::accept_request<pb::Ping>);
}

Result<pb::Ticket> ScriptedDataServer::check_ticket(const std::string& bytes) const {
  pb::Ticket ticket;
  EXPECT_TRUE(ticket.ParseFromString(bytes));
  if (ticket.epoch() < file_.placement.epoch) return make_error(ErrorCode::kFenced, "old epoch");
  return ticket;
}

Status ScriptedDataServer::store_part(const std::string& ticket_bytes, const pb::Write::Part& part,
                                      const Buffer& payload) {
  ASSIGN_OR_RETURN(const pb::Ticket ticket, check_ticket(ticket_bytes));
  const pb::Batch& batch = part.batch();
  ASSIGN_OR_RETURN(auto extents, decode_batch(batch, payload.size()));
  const std::vector<uint32_t> checksums(batch.chunk_checksums().begin(),
                                        batch.chunk_checksums().end());
  EXPECT_TRUE(verify_chunk_checksums(payload.get_view(), checksums));
  const SegmentSet segments = SegmentSet::decode_segments(ticket.segments());
  for (const Extent& extent : extents) {
    EXPECT_TRUE(
        file_.placement.get_striping().is_in_stripe(part.stripe(), extent.offset, extent.length));
    EXPECT_TRUE(segments.covers({extent.offset, extent.offset + extent.length}, pb::IOMODE_WRITE));
  }
  EncodedBatch original{batch, {payload}};
  RETURN_IF_ERROR(decompress_encoded_batch(original));
  batches[{part.stripe(), get_batch_id(batch)}] = {
      std::move(extents), std::string(original.payload.front().get_view())};
  return {};
}

Result<rpc::Response<pb::Write>> ScriptedDataServer::serve_write(rpc::Call<pb::Write>& call) {
  pb::Write::Reply reply;
  for (int index = 0; index < call.request.parts_size(); ++index) {
    const pb::Write::Part& part = call.request.parts(index);
    const Status status = store_part(call.request.tickets(static_cast<int>(part.ticket_index())),
                                     part, call.payload.at(index));
    if (status) continue;
    pb::Write::Failure& failure = *reply.add_failures();
    failure.set_part_index(index);
    *failure.mutable_error() = rpc::encode_error_reply(status.error());
  }
  reply.set_incarnation(incarnation);
  reply.set_unreserved_bytes(unreserved_bytes);
  return reply;
}

Result<rpc::Response<pb::Confirm>> ScriptedDataServer::serve_confirm(rpc::Call<pb::Confirm>& call) {
  ASSIGN_OR_RETURN(const pb::Ticket ticket, check_ticket(call.request.ticket()));
  for (uint32_t sequence = 0; sequence < call.request.batch_count(); ++sequence) {
    const std::pair key(call.request.stripe(),
                        BatchId{ticket.layout_id(), call.request.transaction(), sequence});
    for (const ScriptedDataServer* peer : peers) {
      if (peer->batches.contains(key)) batches.insert(*peer->batches.find(key));
    }
    if (!batches.contains(key)) return make_error(ErrorCode::kDataLost, "no replica has the batch");
  }
  pb::Confirm::Reply reply;
  reply.set_incarnation(incarnation);
  return reply;
}

std::string ScriptedDataServer::read_range(uint32_t stripe, ByteRange range) const {
  std::multimap<std::pair<ClusterTime, LayoutId>, std::pair<uint64_t, std::string_view>> by_rank;
  for (const auto& [key, batch] : batches) {
    const BatchId id = key.second;
    if (key.first != stripe ||
        !file_.committed_transactions.contains({id.layout_id, id.transaction})) {
      continue;
    }
    size_t payload_offset = 0;
    for (const Extent& extent : batch.extents) {
      const ByteRange part = range.intersect({extent.offset, extent.offset + extent.length});
      if (!part.is_empty()) {
        const auto bytes =
            std::string_view(batch.payload)
                .substr(payload_offset + part.offset - extent.offset, part.end - part.offset);
        by_rank.insert({{extent.stamp, id.layout_id}, {part.offset, bytes}});
      }
      payload_offset += extent.length;
    }
  }
  std::string result(range.end - range.offset, '\0');
  for (const auto& [rank, part] : by_rank) {
    result.replace(part.first - range.offset, part.second.size(), part.second);
  }
  return result;
}

Result<rpc::Response<pb::Read>> ScriptedDataServer::serve_read(rpc::Call<pb::Read>& call) {
  const pb::Read::Request& request = call.request;
  RETURN_IF_ERROR(check_ticket(request.ticket()));
  std::string bytes;
  for (int index = 0; index < request.offsets_size(); ++index) {
    const uint64_t offset = request.offsets(index);
    EXPECT_TRUE(file_.placement.get_striping().is_in_stripe(request.stripe(), offset,
                                                            request.lengths(index)));
    bytes += read_range(request.stripe(), {offset, offset + request.lengths(index)});
  }
  rpc::Response<pb::Read> response({}, {Buffer::copy_from(bytes)});
  if (sends_invalid_blocks && request.accepts_blocks()) {
    pb::PieceMap& pieces = *response.reply.mutable_pieces();
    pieces.add_lengths(bytes.size());
    pieces.add_block_numbers(1);
    pieces.add_offsets(0);
    pieces.add_stored_sizes(bytes.size());
  }
  response.reply.set_version(file_.view.stripe_versions(static_cast<int>(request.stripe())));
  for (const uint32_t checksum : compute_chunk_checksums(response.payload)) {
    response.reply.add_chunk_checksums(checksum);
  }
  response.reply.set_is_scattered(has_scattered_reads);
  if (request.may_prefetch()) ++prefetch_request_count;
  if (corrupts_reads) response.payload.front().data()[bytes.size() / 2] ^= 1;
  return response;
}

ScriptedMetadataServer::ScriptedMetadataServer(simulation::SimulatedNetwork& network,
                                               simulation::Node& node, ScriptedFile& file,
                                               const std::deque<ScriptedDataServer>& data_servers)
    : ScriptedServer(network, node), file_(file), data_servers_(data_servers) {
  add_method(&ScriptedMetadataServer::serve_locate);
  add_method(&ScriptedMetadataServer::serve_probe);
  add_method(&ScriptedMetadataServer::serve_read_clocks);
  add_method(&ScriptedMetadataServer::serve_connect);
  add_method(&ScriptedMetadataServer::serve_renew);
  add_method(&ScriptedMetadataServer::serve_get_servers);
  add_method(&ScriptedMetadataServer::serve_open);
  add_method(&ScriptedMetadataServer::serve_get);
  add_method(&ScriptedMetadataServer::serve_commit);
  add_method(&ScriptedMetadataServer::serve_return);
  add_method(&ScriptedMetadataServer::serve_sync_read);
  add_method(&ScriptedMetadataServer::serve_set_lock);
  add_method(&ScriptedMetadataServer::accept_request<pb::LayoutError>);
}

ClusterTime ScriptedMetadataServer::get_cluster_time() const {
  return (node.get_time().time_since_epoch() + term * 1h).count();
}

Future<Result<rpc::Response<pb::LayoutRecall>>> ScriptedMetadataServer::send_recall(
    LayoutId layout_id, ByteRange range) {
  LayoutState& layout = layouts.at(layout_id);
  pb::LayoutRecall::Request request;
  request.set_layout_id(layout_id);
  request.set_term(term);
  request.set_seqid(++layout.seqid);
  *request.mutable_range() = encode_range(range);
  request.set_retained_iomode(pb::IOMODE_READ);
  request.set_recall_only_writer(layout.is_only_writer);
  return channels_.at(layout.client_id)->call<pb::LayoutRecall>(request, lease_duration);
}

Future<Result<rpc::Response<pb::LayoutFlush>>> ScriptedMetadataServer::send_flush(
    LayoutId layout_id, ByteRange range) {
  pb::LayoutFlush::Request request;
  request.set_layout_id(layout_id);
  *request.mutable_range() = encode_range(range);
  return channels_.at(layouts.at(layout_id).client_id)
      ->call<pb::LayoutFlush>(request, lease_duration);
}

void ScriptedMetadataServer::advance_epoch(bool notify) {
  pb::LayoutChanged::Request request;
  request.set_epoch(++file_.placement.epoch);
  for (auto& [layout_id, layout] : layouts) {
    ++layout.seqid;
    request.set_layout_id(layout_id);
    if (notify) std::ignore = channels_.at(layout.client_id)->call<pb::LayoutChanged>(request, 1s);
  }
}

void ScriptedMetadataServer::expire_client(ClientId client_id) {
  expired_clients_.insert(client_id);
  std::erase_if(layouts, [&](const auto& entry) { return entry.second.client_id == client_id; });
}

void ScriptedMetadataServer::start_next_term() {
  ++term;
  for (auto& [layout_id, layout] : layouts) layout.seqid = 1;
  close_channels();
}

pb::Layout ScriptedMetadataServer::encode_layout(LayoutId layout_id,
                                                 std::optional<uint64_t> known_epoch) const {
  const LayoutState& state = layouts.at(layout_id);
  pb::Layout layout;
  layout.set_layout_id(layout_id);
  layout.set_file_id(kFileId);
  layout.set_term(term);
  layout.set_seqid(state.seqid);
  layout.set_epoch(file_.placement.epoch);
  state.segments.encode_segments(*layout.mutable_segments());
  layout.set_is_only_writer(state.is_only_writer);
  layout.set_may_stamp(may_stamp);
  layout.set_ticket_expiry(get_cluster_time() + lease_duration.count());
  pb::Ticket ticket;
  ticket.set_layout_id(layout_id);
  ticket.set_epoch(layout.epoch());
  *ticket.mutable_segments() = layout.segments();
  layout.set_ticket(ticket.SerializeAsString());
  if (known_epoch) {
    *layout.mutable_view() = file_.view;
    layout.set_time(get_cluster_time());
    layout.set_view_lease_ns(Duration(500ms).count());
  }
  if (known_epoch && known_epoch != layout.epoch()) {
    *layout.mutable_placement() = encode_placement(file_.placement);
  }
  return layout;
}

pb::Lease ScriptedMetadataServer::encode_lease(ClientId client_id) const {
  pb::Lease lease;
  lease.set_client_id(client_id);
  lease.set_term(term);
  lease.set_duration_ns(lease_duration.count());
  for (const auto& [layout_id, layout] : layouts) {
    if (layout.client_id == client_id) *lease.add_layouts() = encode_layout(layout_id, {});
  }
  return lease;
}

Status ScriptedMetadataServer::check_client(const rpc::Channel& channel) const {
  if (!expired_clients_.contains(channel.get_owner_id())) return {};
  return make_error(ErrorCode::kExpired, "the lease has expired");
}

Result<ScriptedMetadataServer::LayoutState*> ScriptedMetadataServer::find_layout(
    const rpc::Channel& channel, LayoutId layout_id) {
  RETURN_IF_ERROR(check_client(channel));
  if (!layouts.contains(layout_id)) return make_error(ErrorCode::kBadStateid, "unknown layout");
  return &layouts.at(layout_id);
}

Result<rpc::Response<pb::Locate>> ScriptedMetadataServer::serve_locate(rpc::Call<pb::Locate>&) {
  pb::Locate::Reply reply;
  reply.set_term(term);
  return reply;
}

Result<rpc::Response<pb::Probe>> ScriptedMetadataServer::serve_probe(rpc::Call<pb::Probe>&) {
  pb::Probe::Reply reply;
  reply.set_term(term);
  reply.set_time(get_cluster_time());
  return reply;
}

Result<rpc::Response<pb::ReadClocks>> ScriptedMetadataServer::serve_read_clocks(
    rpc::Call<pb::ReadClocks>&) {
  pb::ReadClocks::Reply reply;
  pb::ReadClocks::Reading& reading = *reply.add_readings();
  reading.set_term(term - 1);
  reading.set_source(pb::CLOCK_SOURCE_SAME_MACHINE);
  reading.set_earliest(get_cluster_time() - Duration(1h).count());
  reading.set_latest(reading.earliest());
  return reply;
}

Result<rpc::Response<pb::Connect>> ScriptedMetadataServer::serve_connect(
    rpc::Call<pb::Connect>& call) {
  const ClientId client_id = call.request.client_id() != 0 ? call.request.client_id() : next_id_++;
  call.channel->set_owner_id(client_id);
  channels_[client_id] = call.channel;
  pb::Connect::Reply reply;
  *reply.mutable_lease() = encode_lease(client_id);
  reply.set_is_expired(expired_clients_.contains(client_id));
  return reply;
}

Result<rpc::Response<pb::Renew>> ScriptedMetadataServer::serve_renew(rpc::Call<pb::Renew>& call) {
  RETURN_IF_ERROR(check_client(*call.channel));
  pb::Renew::Reply reply;
  *reply.mutable_lease() = encode_lease(call.channel->get_owner_id());
  return reply;
}

Result<rpc::Response<pb::GetServers>> ScriptedMetadataServer::serve_get_servers(
    rpc::Call<pb::GetServers>&) {
  pb::GetServers::Reply reply;
  for (const ScriptedDataServer& data_server : data_servers_) {
    pb::ServerAddress& server = *reply.add_servers();
    server.set_server_id(reply.servers_size());
    server.set_name(data_server.node.get_name());
    server.set_address(data_server.node.get_name());
    server.set_is_up(true);
    server.set_domain_index(server.server_id());
  }
  return reply;
}

Result<rpc::Response<pb::Open>> ScriptedMetadataServer::serve_open(rpc::Call<pb::Open>& call) {
  RETURN_IF_ERROR(check_client(*call.channel));
  const LayoutId layout_id = next_id_++;
  LayoutState& layout = layouts[layout_id];
  layout.client_id = call.channel->get_owner_id();
  layout.segments.raise_iomode(kWholeFile, call.request.iomode());
  layout.is_only_writer = grants_only_writer && call.request.write();
  pb::Open::Reply reply;
  reply.mutable_attributes()->set_file_id(kFileId);
  *reply.mutable_layout() = encode_layout(layout_id, 0);
  return reply;
}

Result<rpc::Response<pb::LayoutGet>> ScriptedMetadataServer::serve_get(
    rpc::Call<pb::LayoutGet>& call) {
  ASSIGN_OR_RETURN(LayoutState * layout, find_layout(*call.channel, call.request.layout_id()));
  if (call.request.iomode() >= pb::IOMODE_WRITE && !may_stamp) {
    return make_error(ErrorCode::kRetryLater, "grace");
  }
  if (call.request.iomode() != pb::IOMODE_NONE) {
    layout->segments.raise_iomode(decode_range(call.request.desired()), call.request.iomode());
    ++layout->seqid;
  }
  pb::LayoutGet::Reply reply;
  *reply.mutable_layout() = encode_layout(call.request.layout_id(), call.request.known_epoch());
  return reply;
}

void ScriptedMetadataServer::check_evidence(const pb::LayoutCommit::Request& request,
                                            pb::LayoutCommit::Reply& reply) {
  for (int index = 0; index < request.server_ids_size(); ++index) {
    const ServerId server_id = request.server_ids(index);
    if (data_servers_.at(server_id - 1).incarnation != request.incarnations(index)) {
      reply.add_stale_server_ids(server_id);
    }
  }
  const auto batch_counts = unpack_counts(request.batch_counts(), kMaxStripeCount).value();
  reply.set_is_applied(reply.stale_server_ids().empty() &&
                       std::ranges::all_of(batch_counts, [&](IndexedCount entry) {
                         return file_.placement.stripes[entry.index].changed_epoch <=
                                request.known_epoch();
                       }));
  if (!reply.is_applied()) return;
  for (const auto [stripe, batch_count] : batch_counts) {
    for (const ReplicaPlacement& replica : file_.placement.stripes[stripe].replicas) {
      if (!replica.is_writable()) continue;
      EXPECT_EQ(std::ranges::count(request.server_ids(), replica.server_id), 1);
      for (uint32_t sequence = 0; sequence < batch_count; ++sequence) {
        EXPECT_TRUE(
            data_servers_.at(replica.server_id - 1)
                .batches.contains({stripe, {request.layout_id(), request.transaction(), sequence}}))
            << "server " << replica.server_id << " lacks batch " << sequence << " of stripe "
            << stripe;
      }
    }
  }
}

Result<rpc::Response<pb::LayoutCommit>> ScriptedMetadataServer::serve_commit(
    rpc::Call<pb::LayoutCommit>& call) {
  const pb::LayoutCommit::Request& request = call.request;
  const std::pair key(call.channel->get_owner_id(), request.context().request_id());
  if (commit_outcomes_.contains(key)) return commit_outcomes_[key];
  RETURN_IF_ERROR(find_layout(*call.channel, request.layout_id()));
  pb::LayoutCommit::Reply reply;
  check_evidence(request, reply);
  if (reply.is_applied() && request.transaction() != 0) {
    EXPECT_TRUE(
        file_.committed_transactions.emplace(request.layout_id(), request.transaction()).second);
    file_.view.set_change_count(file_.view.change_count() + 1);
    file_.view.set_size(std::max(file_.view.size(), request.end_offset()));
    const auto batch_counts = unpack_counts(request.batch_counts(), kMaxStripeCount).value();
    for (const auto [stripe, batch_count] : batch_counts) {
      ++file_.view.mutable_stripe_versions()->at(static_cast<int>(stripe));
    }
  }
  if (reply.is_applied() && request.close()) {
    layouts.erase(request.layout_id());
  } else {
    *reply.mutable_layout() = encode_layout(request.layout_id(), request.known_epoch());
  }
  return commit_outcomes_[key] = reply;
}

Result<rpc::Response<pb::LayoutReturn>> ScriptedMetadataServer::serve_return(
    rpc::Call<pb::LayoutReturn>& call) {
  ASSIGN_OR_RETURN(LayoutState * layout, find_layout(*call.channel, call.request.layout_id()));
  layout->segments.lower_iomode(decode_range(call.request.range()), call.request.retained_iomode());
  if (call.request.return_only_writer()) layout->is_only_writer = false;
  ++layout->seqid;
  pb::LayoutReturn::Reply reply;
  *reply.mutable_layout() = encode_layout(call.request.layout_id(), {});
  return reply;
}

Result<rpc::Response<pb::SyncRead>> ScriptedMetadataServer::serve_sync_read(
    rpc::Call<pb::SyncRead>& call) {
  RETURN_IF_ERROR(find_layout(*call.channel, call.request.layout_id()));
  pb::SyncRead::Reply reply;
  *reply.mutable_layout() = encode_layout(call.request.layout_id(), call.request.known_epoch());
  return reply;
}

Result<rpc::Response<pb::SetLock>> ScriptedMetadataServer::serve_set_lock(
    rpc::Call<pb::SetLock>& call) {
  RETURN_IF_ERROR(check_client(*call.channel));
  pb::SetLock::Reply reply;
  *reply.mutable_view() = file_.view;
  reply.set_epoch(file_.placement.epoch);
  return reply;
}

}  // namespace leasefs::client
