#include "data/service/client_service.h"

#include "data/index/index_limits.h"
#include "data/service/data_map.h"
#include "data/service/lost_holes.h"
#include "data/service/read_planner.h"
#include "data/service/request_checks.h"

namespace leasefs::data {
namespace {

// How long a READ waits for the record stream.
constexpr Duration kVersionTimeout = 200ms;
// How long a CONFIRM waits for a copy.
constexpr Duration kConfirmTimeout = 2s;
constexpr size_t kFileIdPageSize = 4096;

// Returns the number of requested bytes.
Result<uint64_t> check_read(const pb::Ticket& ticket, const pb::Read::Request& request) {
  if (!ticket.may_read()) return make_error(ErrorCode::kBadTicket, "the ticket is write-only");
  const size_t range_count = request.offsets().size();
  if (request.lengths_size() != request.offsets_size() || range_count > kMaxExtentCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "READ has {} offsets and {} lengths; expected equal counts of at most {}",
                      range_count, request.lengths_size(), kMaxExtentCount);
  }
  if (request.has_map_offset() &&
      (request.map_offset() >= kMaxFileSize ||
       !SegmentSet::decode_segments(ticket.segments())
            .covers({request.map_offset(), kMaxFileSize}, pb::IOMODE_READ))) {
    return make_error(ErrorCode::kBadTicket,
                      "the ticket does not cover the file from map_offset {}",
                      request.map_offset());
  }
  const RangeChecker checker(ticket, pb::IOMODE_READ);
  uint64_t byte_count = 0;
  for (size_t i = 0; i < range_count; ++i) {
    RETURN_IF_ERROR(checker.check_range(request.stripe(), request.offsets(i), request.lengths(i)));
    byte_count += request.lengths(i);
  }
  if (byte_count > kMaxTransferSize) {
    return make_error(ErrorCode::kInvalidArgument, "READ of {} bytes exceeds the limit of {}",
                      byte_count, kMaxTransferSize);
  }
  return byte_count;
}

template <typename M>
Task<Result<rpc::Response<M>>> refuse_call(Error error) {
  co_return tl::unexpected(std::move(error));
}

}  // namespace

template <typename M>
ClientService::Outcome<M> ClientService::finish_ticket_request(Outcome<M> task) {
  Result<rpc::Response<M>> response = co_await task;
  if (has_error(response, ErrorCode::kFenced)) server_.metrics.fenced_requests.Increment();
  // A disk that hangs may return with the version or the chunk that this replica lacks.
  if (std::is_same_v<M, pb::Read> && has_error(response, ErrorCode::kCorrupt) &&
      server_.hung_disk_count > 0) {
    response.error().code = ErrorCode::kNotReady;
  }
  co_return response;
}

template <typename M>
void ClientService::add_ticket_handler(rpc::Dispatcher& dispatcher,
                                       Outcome<M> (ClientService::*function)(rpc::Call<M>)) {
  dispatcher.add_handler<M>(rpc::Role::kClient, [this, function](rpc::Call<M> call) {
    if (Status status = check_server_name(call.request.server_name(), server_.options.name);
        !status) {
      return refuse_call<M>(std::move(status.error()));
    }
    return finish_ticket_request<M>((this->*function)(std::move(call)));
  });
}

ClientService::ClientService(SharedContext& server, DiskRouter& router,
                             ExpiryVerifier& expiry_verifier, rpc::Dispatcher& dispatcher)
    : server_(server),
      router_(router),
      expiry_verifier_(expiry_verifier),
      read_budget_(server.runtime),
      reply_scheduler_(server.runtime, nullptr) {
  add_ticket_handler(dispatcher, &ClientService::handle_confirm);
  add_ticket_handler(dispatcher, &ClientService::handle_read);
  dispatcher.add_handler(rpc::Role::kClient, this, &ClientService::handle_finish_read);
  dispatcher.add_handler(rpc::Role::kClient, this, &ClientService::handle_ping);
  dispatcher.add_handler(rpc::Role::kClient, this, &ClientService::handle_read_clocks);
  dispatcher.add_handler(rpc::Role::kOperator, this, &ClientService::handle_inspect_replica);
  dispatcher.add_handler(rpc::Role::kOperator, this, &ClientService::handle_list_stored_files);
}

ClientService::Outcome<pb::Confirm> ClientService::handle_confirm(rpc::Call<pb::Confirm> call) {
  const pb::Confirm::Request& request = call.request;
  CO_ASSIGN_OR_RETURN(const pb::Ticket ticket,
                      server_.admission.admit_ticket(request.ticket(), request.stripe()));
  if (request.transaction() == 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "CONFIRM has transaction 0");
  }
  CO_RETURN_IF_ERROR(check_ticket_shard(ticket, request.shard_index()));
  const ReplicaKey key{ticket.file_id(), request.stripe(), request.shard_index()};
  if (router_.needs_update(key, ticket.epoch())) {
    co_await router_.wait_for_update(key, ticket.epoch());
    CO_RETURN_IF_ERROR(server_.admission.admit_ticket(request.ticket(), key.stripe));
  }
  const uint64_t incarnation = server_.admission.get_incarnation();
  CO_ASSIGN_OR_RETURN(const RoutedReplica target, router_.find_or_add_replica(key));
  CO_RETURN_IF_ERROR(target.disk->admit_write(key));
  const ReplicaPointer& replica = target.replica;
  if (replica->get_assignment().epoch < ticket.epoch()) {
    target.disk->get_replicas().request_update(ticket.file_id());
  }
  Future<ExpiryVerifier::TimeBound> time_bound = expiry_verifier_.request_time(ticket);
  const double copied_bytes = server_.metrics.copied_bytes.Value();
  Status status =
      co_await replica->confirm_batches({ticket.layout_id(), request.transaction(), 0},
                                        request.batch_count(), ticket.epoch(), kConfirmTimeout);
  // The copy of this replica may be queued behind the ones that advance.
  if (has_error(status, ErrorCode::kNotReady)) {
    status.error().is_progressing = server_.metrics.copied_bytes.Value() > copied_bytes;
  }
  // The store may be unloaded during the next suspension.
  if (status) status = check_record_fences(ticket, *replica->get_store());
  CO_RETURN_IF_ERROR(co_await expiry_verifier_.verify_expiry(ticket, co_await time_bound));
  // After a placement change, the peers that were asked prove nothing.
  CO_RETURN_IF_ERROR(server_.admission.check_ticket(ticket));
  CO_RETURN_IF_ERROR(status);
  pb::Confirm::Reply reply;
  reply.set_incarnation(incarnation);
  co_return reply;
}

// A READ is not drained by a fence. It checks its ticket again before it replies.
ClientService::Outcome<pb::Read> ClientService::handle_read(rpc::Call<pb::Read> call) {
  const pb::Read::Request& request = call.request;
  const LocalTime start_time = server_.runtime.get_time();
  CO_ASSIGN_OR_RETURN(const pb::Ticket ticket,
                      server_.admission.admit_ticket(request.ticket(), request.stripe()));
  CO_ASSIGN_OR_RETURN(const uint64_t byte_count, check_read(ticket, request));
  CO_ASSIGN_OR_RETURN(const RedundancyScheme scheme,
                      check_ticket_shard(ticket, request.shard_index()));
  Future<ExpiryVerifier::TimeBound> time_bound = expiry_verifier_.request_time(ticket);
  server_.write_scheduler.record_read(byte_count);
  CO_ASSIGN_OR_RETURN(
      const RoutedReplica target,
      router_.find_or_add_replica({ticket.file_id(), request.stripe(), request.shard_index()}));
  CO_RETURN_IF_ERROR(target.disk->check_responsive());
  const ReplicaPointer& replica = target.replica;
  target.disk->get_storage().get_write_throttle().record_read(
      byte_count, server_.write_load.get_bytes_per_second() / router_.get_disk_count());
  CO_RETURN_IF_ERROR(check_total_index_memory(target.disk->get_context(), *replica, false));
  CO_ASSIGN_OR_RETURN(const StorePointer store,
                      co_await replica->wait_for_version(request.min_version(), kVersionTimeout));
  if (store->get_version() < request.min_version()) {
    if (replica->is_next_version_lost(ticket.epoch())) {
      co_return make_error(ErrorCode::kCorrupt, "stripe {} cannot obtain version {} from a peer",
                           request.stripe(), store->get_version() + 1);
    }
    co_return make_error(ErrorCode::kNotReady, "stripe {} is at version {}; min_version is {}",
                         request.stripe(), store->get_version(), request.min_version());
  }
  CO_ASSIGN_OR_RETURN(
      std::optional<ReadBudget::Permit> permit,
      co_await read_budget_.acquire_permit(call.channel, byte_count, request.share().id()));
  // The budget is shared with the other disks.
  CO_RETURN_IF_ERROR(target.disk->check_responsive());
  const DiskStore::StallObserver stall_observer(*target.disk, [&permit] { permit.reset(); });
  ReplicaStore::View view = co_await store->get_view();
  CO_RETURN_IF_ERROR(check_record_fences(ticket, *store));
  pb::Read::Reply reply;
  CO_ASSIGN_OR_RETURN(DiskReadPlan plan,
                      plan_read(server_.runtime, *view.index, scheme, request, reply));
  const uint64_t original_size = plan.get_size();
  if (request.has_loss()) {
    reply.set_first_lost_offset(find_first_lost_offset(
        *view.index, store->get_state().get_summary().lost_extents.get(), request));
  }
  if (request.has_map_offset() && request.lists_extents()) {
    *reply.mutable_extent_list() = build_extent_list(
        server_.runtime, *view.index, store->get_state().get_summary(), request.map_offset());
  } else if (request.has_map_offset()) {
    *reply.mutable_data_map() = build_data_map(server_.runtime, *view.index, request.map_offset());
  }
  view.index = nullptr;
  LogRegions regions = find_scattered_regions(plan, scheme.data_shard_count);
  const bool is_scattered = !regions.empty();
  if (is_scattered && request.may_prefetch()) {
    co_await store->get_prefetcher().prefetch_regions(std::move(regions), request.offsets(0),
                                                      original_size);
  }
  CO_ASSIGN_OR_RETURN(
      ChecksummedData data,
      co_await store->read(std::move(plan),
                           request.accepts_blocks() ? OutputForm::kBlocks : OutputForm::kOriginal));
  const uint64_t payload_size = get_total_size(data.buffers);
  if (payload_size < original_size) *reply.mutable_pieces() = std::move(data.pieces.value());
  CO_RETURN_IF_ERROR(co_await expiry_verifier_.verify_expiry(ticket, co_await time_bound));
  CO_RETURN_IF_ERROR(server_.admission.check_ticket(ticket));
  server_.metrics.read_bytes.Increment(payload_size);
  server_.metrics.original_read_bytes.Increment(static_cast<double>(byte_count) /
                                                scheme.data_shard_count);
  server_.metrics.read_seconds.Observe(convert_to_seconds(server_.runtime.get_time() - start_time));
  reply.set_version(view.version);
  reply.set_is_scattered(is_scattered);
  reply.mutable_chunk_checksums()->Add(data.chunk_checksums.begin(), data.chunk_checksums.end());
  if (!call.channel->get_peer().is_local &&
      !reply_scheduler_.admit_unscheduled_reply(payload_size)) {
    pb::Reserve::Request reservation;
    reservation.set_reservation_id(server_.runtime.generate_random() | 1);
    reservation.set_byte_count(payload_size);
    *reservation.mutable_share() = request.share();
    CO_RETURN_IF_ERROR(co_await reply_scheduler_.reserve_bytes(reservation, call.channel));
    reply.set_transfer_id(reservation.reservation_id());
  }
  if (permit) read_budget_.attach_permit(std::move(*permit), data.buffers);
  co_return rpc::Response<pb::Read>(std::move(reply), std::move(data.buffers));
}

ClientService::Outcome<pb::FinishRead> ClientService::handle_finish_read(
    rpc::Call<pb::FinishRead> call) {
  reply_scheduler_.record_arrival(call.request.transfer_id(), server_.runtime.get_time());
  co_return pb::FinishRead::Reply();
}

ClientService::Outcome<pb::Ping> ClientService::handle_ping(rpc::Call<pb::Ping> /*call*/) {
  co_return pb::Ping::Reply();
}

ClientService::Outcome<pb::ReadClocks> ClientService::handle_read_clocks(
    rpc::Call<pb::ReadClocks> /*call*/) {
  CO_ASSIGN_OR_RETURN(pb::ReadClocks::Reply reply, server_.admission.read_clocks());
  co_return std::move(reply);
}

ClientService::Outcome<pb::InspectReplica> ClientService::handle_inspect_replica(
    rpc::Call<pb::InspectReplica> call) {
  CO_RETURN_IF_ERROR(server_.admission.check_key(call.channel->get_peer()));
  CO_RETURN_IF_ERROR(router_.check_started());
  pb::InspectReplica::Reply reply;
  const RoutedReplica target =
      router_.find_stripe_replica(call.request.file_id(), call.request.stripe());
  const ReplicaPointer& replica = target.replica;
  if (!replica) co_return reply;
  CO_RETURN_IF_ERROR(target.disk->check_responsive());
  CO_ASSIGN_OR_RETURN(const StorePointer store, co_await replica->load_store());
  if (replica->has_lost_bytes()) {
    co_return make_error(ErrorCode::kDataLost,
                         "some bytes are corrupt on every replica; rewrite or remove the file");
  }
  const ReplicaStore::View view = co_await store->get_view();
  reply.set_exists(replica->has_log() || view.version > 0);
  reply.set_readable_version(view.version);
  reply.set_end_offset(view.index->get_end_offset());
  const auto digest = std::make_shared<uint32_t>();
  co_await target.disk->get_storage().process_extents(
      view.index->get_extent_count(),
      [digest, index = view.index] { *digest = index->compute_digest(); });
  reply.set_index_digest(*digest);
  reply.set_stored_bytes(replica->get_stored_bytes());
  co_return reply;
}

ClientService::Outcome<pb::ListStoredFiles> ClientService::handle_list_stored_files(
    rpc::Call<pb::ListStoredFiles> call) {
  CO_RETURN_IF_ERROR(server_.admission.check_key(call.channel->get_peer()));
  CO_RETURN_IF_ERROR(router_.check_started());
  const std::vector<FileId> file_ids = router_.list_files(
      call.request.start_after(), kFileIdPageSize, ReplicaTable::FileFilter::kStored);
  pb::ListStoredFiles::Reply reply;
  reply.mutable_file_ids()->Add(file_ids.begin(), file_ids.end());
  co_return reply;
}

}  // namespace leasefs::data
