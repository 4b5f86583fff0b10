#include "unit/data/server_fixture.h"

#include "protocol/segments.h"

namespace leasefs::data {
namespace {

constexpr LayoutId kCommittingLayoutId = 100;
constexpr LayoutId kReadingLayoutId = 101;

}  // namespace

ServerFixture::ServerFixture() {
  metadata_.placement = {{"ds0", pb::REPLICA_IN_SYNC}, {"ds1", pb::REPLICA_IN_SYNC}};
  for (size_t host = 0; host < 3; ++host) {
    simulation::Node& node = simulator_.add_node(get_name(host));
    hosts_.emplace_back(node, network_.attach_node(node, rpc::Role::kServer)).options = {
        .name = get_name(host),
        .listen_address = get_name(host),
        .metadata_addresses = {FakeMetadataServer::kAddress},
        .ticket_key = kTicketKey};
    get_value(start_server(host));
  }
}

Status ServerFixture::start_server(size_t host) {
  Host& target = hosts_[host];
  target.options.directories = target.disks.list_paths();
  target.metrics = std::make_unique<prometheus::Registry>();
  ASSIGN_OR_RETURN(target.server, DataServer::start(target.node, target.network, target.disks,
                                                    *target.metrics, target.options));
  return simulator_.run_task(target.server->wait_until_ready());
}

void ServerFixture::cut_power(size_t host) {
  hosts_[host].server.reset();
  hosts_[host].node.crash();
  simulation::SimulatedDiskProvider& disks = hosts_[host].disks;
  for (size_t index = 0; index < disks.get_disk_count(); ++index)
    disks.get_disk(index).lose_power();
  simulator_.run_for(10ms);
}

void ServerFixture::place_replica(size_t host, std::optional<pb::ReplicaState> state) {
  metadata_.placement.erase(get_name(host));
  if (state) metadata_.placement[get_name(host)] = *state;
  ++metadata_.epoch;
  metadata_.send_updates();
}

bool ServerFixture::wait_until_complete(size_t host, Duration timeout) {
  const auto& report = get_state(host).report;
  return simulator_.run_until(
      [&] {
        return report && report->epoch() == metadata_.epoch && !report->is_incomplete() &&
               report->durable_version() == metadata_.get_version();
      },
      timeout);
}

pb::Ticket ServerFixture::make_ticket(LayoutId layout_id) {
  pb::Ticket ticket;
  ticket.set_file_id(kFileId);
  ticket.set_client_id(kClientId);
  ticket.set_layout_id(layout_id);
  ticket.set_epoch(metadata_.epoch);
  ticket.set_term(FakeMetadataServer::kTerm);
  ticket.set_expiry(metadata_.get_time() + FakeMetadataServer::kLease.count());
  ticket.set_stripe_unit(kMaxStripeUnit);
  ticket.set_stripe_count(2);
  ticket.set_may_read(true);
  pb::Segment& segment = *ticket.add_segments();
  *segment.mutable_range() = encode_range(kWholeFile);
  segment.set_iomode(pb::IOMODE_WRITE);
  return ticket;
}

Future<Result<rpc::Response<pb::Write>>> ServerFixture::start_write(
    size_t host, const TestBatch& batch, std::optional<pb::Ticket> ticket) {
  pb::Write::Request request;
  add_write_part(request,
                 sign_ticket(ticket.value_or(make_ticket(batch.message.layout_id())), kTicketKey),
                 0, batch.message);
  return start_call<pb::Write>(host, request, {batch.payload});
}

Status ServerFixture::write_batch(size_t host, const TestBatch& batch,
                                  std::optional<pb::Ticket> ticket) {
  RETURN_IF_ERROR(simulator_.run_task(start_write(host, batch, std::move(ticket))));
  return {};
}

Status ServerFixture::confirm_batches(size_t host, BatchId id, uint32_t batch_count) {
  pb::Confirm::Request request;
  request.set_ticket(sign_ticket(make_ticket(id.layout_id), kTicketKey));
  request.set_transaction(id.transaction);
  request.set_batch_count(batch_count);
  RETURN_IF_ERROR(simulator_.run_task(start_call<pb::Confirm>(host, request)));
  return {};
}

Result<std::string> ServerFixture::read_bytes(size_t host, uint64_t offset, uint32_t length,
                                              std::optional<pb::Ticket> ticket) {
  pb::Read::Request request;
  request.set_ticket(sign_ticket(ticket.value_or(make_ticket(kReadingLayoutId)), kTicketKey));
  request.set_min_version(metadata_.get_version());
  request.add_offsets(offset);
  request.add_lengths(length);
  ASSIGN_OR_RETURN(const auto response, simulator_.run_task(start_call<pb::Read>(host, request)));
  if (response.reply.transfer_id() != 0) {
    pb::FinishRead::Request receipt;
    receipt.set_transfer_id(response.reply.transfer_id());
    std::ignore = simulator_.run_task(start_call<pb::FinishRead>(host, receipt));
  }
  EXPECT_TRUE(std::ranges::equal(response.reply.chunk_checksums(),
                                 compute_chunk_checksums(response.payload)));
  return std::string(concatenate_buffers(response.payload).get_view());
}

pb::InspectReplica::Reply ServerFixture::inspect_replica(size_t host) {
  pb::InspectReplica::Request request;
  request.set_file_id(kFileId);
  return get_value(simulator_.run_task(start_call<pb::InspectReplica>(host, request))).reply;
}

void ServerFixture::add_record(const StripeRecord& record) {
  metadata_.records.push_back(record);
  metadata_.send_updates();
}

void ServerFixture::commit_bytes(uint64_t offset, size_t size) {
  const uint64_t transaction = ++last_transaction_;
  const std::string bytes = generate_bytes(size, transaction);
  const TestBatch batch({kCommittingLayoutId, transaction, 0}, offset, bytes, transaction);
  for (const auto& [name, state] : metadata_.placement) {
    if (state != pb::REPLICA_RETIRED) get_value(write_batch(name.back() - '0', batch));
  }
  add_record({pb::RECORD_COMMIT, 1, kCommittingLayoutId, transaction});
  content_.resize(std::max(content_.size(), offset + size));
  content_.replace(offset, size, bytes);
}

void ServerFixture::trim_records() {
  for (const auto& [name, state] : metadata_.placement) {
    if (state != pb::REPLICA_RETIRED) EXPECT_TRUE(wait_until_complete(name.back() - '0'));
  }
  metadata_.trimmed_version = metadata_.get_version();
}

}  // namespace leasefs::data
