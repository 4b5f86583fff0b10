#include "data/service/write_service.h"

#include "data/service/part_writer.h"
#include "data/service/request_checks.h"

namespace leasefs::data {
namespace {

Task<> keep_until_appended(std::shared_ptr<PartWriter> writer) {
  co_await writer->wait_for_appends();
}

}  // namespace

WriteService::WriteService(SharedContext& server, DiskRouter& router,
                           ExpiryVerifier& expiry_verifier, rpc::Dispatcher& dispatcher)
    : server_(server), router_(router), expiry_verifier_(expiry_verifier) {
  dispatcher.add_handler(rpc::Role::kClient, this, &WriteService::handle_reserve);
  dispatcher.add_handler(rpc::Role::kClient, this, &WriteService::handle_write);
  dispatcher.add_handler(rpc::Role::kClient, this, &WriteService::handle_renew_ticket);
  server.network.set_request_decoder(
      pb::Write::ID, [key = server.options.ticket_key](rpc::Frame& frame) -> std::shared_ptr<void> {
        pb::Write::Request request;
        if (!request.ParseFromString(frame.body)) return nullptr;
        return decode_write(std::move(request), std::exchange(frame.payload, {}),
                            std::exchange(frame.payload_checksums, {}), key);
      });
}

TransferScheduler& WriteService::get_write_scheduler(const rpc::Channel& channel) {
  return channel.get_peer().is_local ? server_.local_write_scheduler : server_.write_scheduler;
}

WriteService::Outcome<pb::Reserve> WriteService::handle_reserve(rpc::Call<pb::Reserve> call) {
  const uint64_t byte_count = call.request.byte_count();
  if (byte_count > kMaxTransferSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "RESERVE of {} bytes exceeds the limit of {}",
                         byte_count, kMaxTransferSize);
  }
  if (byte_count > 0) {
    CO_RETURN_IF_ERROR(
        co_await get_write_scheduler(*call.channel).reserve_bytes(call.request, call.channel));
  } else if (call.request.is_urgent()) {
    get_write_scheduler(*call.channel).expedite_reservation(call.request.reservation_id());
  } else {
    get_write_scheduler(*call.channel).release_reservation(call.request.reservation_id());
  }
  co_return pb::Reserve::Reply();
}

WriteService::Outcome<pb::RenewTicket> WriteService::handle_renew_ticket(
    rpc::Call<pb::RenewTicket> call) {
  CO_RETURN_IF_ERROR(
      server_.admission.renew_ticket(call.request.old_ticket(), call.request.new_ticket()));
  co_return pb::RenewTicket::Reply();
}

WriteService::Outcome<pb::Write> WriteService::handle_write(rpc::Call<pb::Write> call) {
  const auto write = call.decoded_request
                         ? std::static_pointer_cast<DecodedWrite>(call.decoded_request)
                         : decode_write(std::move(call.request), std::move(call.payload),
                                        call.payload_checksums, server_.options.ticket_key);
  CO_RETURN_IF_ERROR(check_server_name(write->request.server_name(), server_.options.name));
  TransferScheduler& scheduler = get_write_scheduler(*call.channel);
  scheduler.record_arrival(write->request.reservation_id(), call.payload_start_time,
                           write->payload_size);
  CO_RETURN_IF_ERROR(write->status);
  Duration max_delay =
      write->request.is_bulk() ? get_bulk_delay(server_.write_load.get_channel_count()) : 0s;
  if (co_await write_coalescer_.hold_write(write->payload_size, write->parts.size(), max_delay))
    max_delay = 0s;
  admit_tickets(*write);
  if (std::vector<Task<Status>> waits = list_update_waits(*write); !waits.empty()) {
    std::ignore = co_await wait_for_all(server_.runtime, std::move(waits));
    // A fence may have arrived meanwhile.
    admit_tickets(*write);
  }
  TimeBounds time_bounds = request_times(*write, max_delay);
  pb::Write::Reply reply;
  // A later incarnation may lack a disk.
  reply.set_incarnation(server_.admission.get_incarnation());
  co_await store_parts(write, *call.channel);
  // After a refusal, a batch is like one whose reply was lost: invisible without a commit.
  co_await verify_expiries(*write, std::move(time_bounds));
  CO_RETURN_IF_ERROR(list_failures(*write, reply));
  reply.set_unreserved_bytes(scheduler.get_unreserved_bytes());
  co_return reply;
}

void WriteService::admit_tickets(DecodedWrite& write) {
  for (size_t index = 0; index < write.tickets.size(); ++index) {
    Result<pb::Ticket>& ticket = write.tickets[index];
    if (!ticket) continue;
    Status status = server_.admission.admit_write_ticket(*ticket);
    if (has_error(status, ErrorCode::kFenced)) {
      // Every fence that covers the old ticket also covers its renewal.
      if (const pb::Ticket* renewal =
              server_.admission.find_renewal(write.request.tickets(static_cast<int>(index)))) {
        replace_ticket(write, index, *renewal);
        status = server_.admission.admit_write_ticket(*ticket);
      }
    }
    if (!status) ticket = tl::unexpected(std::move(status.error()));
  }
  for (DecodedWrite::Part& part : write.parts) {
    if (const auto& ticket = write.tickets[part.ticket_index]; !ticket) {
      part.status = tl::unexpected(ticket.error());
    } else if (part.status) {
      part.status = admit_part(*ticket, part.key);
    }
  }
}

Status WriteService::admit_part(const pb::Ticket& ticket, ReplicaKey key) const {
  if (ticket.epoch() >= server_.admission.get_epoch(key.file_id)) return {};
  RETURN_IF_ERROR(server_.admission.check_stripe_fence(ticket, key.stripe));
  // An update can remove a replica before the fence arrives, and nothing would remove a new one.
  const ReplicaPointer replica = router_.find_replica(key).replica;
  return replica && replica->has_log() ? Status() : server_.admission.check_ticket(ticket);
}

std::vector<Task<Status>> WriteService::list_update_waits(const DecodedWrite& write) {
  std::vector<Task<Status>> waits;
  for (const DecodedWrite::Part& part : write.parts) {
    if (!part.status) continue;
    const pb::Ticket& ticket = *write.tickets[part.ticket_index];
    if (router_.needs_update(part.key, ticket.epoch()))
      waits.push_back(wait_for_update(part.key, ticket.epoch()));
  }
  return waits;
}

Task<Status> WriteService::wait_for_update(ReplicaKey key, uint64_t epoch) {
  co_await router_.wait_for_update(key, epoch);
  co_return Status();
}

WriteService::TimeBounds WriteService::request_times(const DecodedWrite& write,
                                                     Duration max_delay) {
  TimeBounds time_bounds;
  for (const Result<pb::Ticket>& ticket : write.tickets) {
    if (ticket && !time_bounds.contains(ticket->term())) {
      time_bounds.emplace(ticket->term(), expiry_verifier_.request_time(*ticket, max_delay));
    }
  }
  return time_bounds;
}

Task<> WriteService::store_parts(std::shared_ptr<DecodedWrite> write, rpc::Channel& channel) {
  auto writer = std::make_shared<PartWriter>(server_, std::move(write));
  co_await writer->store_parts(router_, channel);
  if (writer->has_running_appends()) scope_.spawn(keep_until_appended(std::move(writer)));
}

Task<> WriteService::verify_expiries(DecodedWrite& write, TimeBounds time_bounds) {
  std::vector<Task<Status>> checks;
  if (std::ranges::none_of(write.parts, [](const auto& part) { return part.status.has_value(); }))
    co_return;
  for (auto& [term, future] : time_bounds) {
    const ExpiryVerifier::TimeBound time_bound = co_await future;
    for (size_t index = 0; index < write.tickets.size(); ++index) {
      const Result<pb::Ticket>& ticket = write.tickets[index];
      if (ticket && ticket->term() == term && (!time_bound || *time_bound >= ticket->expiry())) {
        checks.push_back(verify_expiry(write, index, time_bound));
      }
    }
  }
  if (!checks.empty()) std::ignore = co_await wait_for_all(server_.runtime, std::move(checks));
}

Task<Status> WriteService::verify_expiry(DecodedWrite& write, size_t ticket_index,
                                         ExpiryVerifier::TimeBound time_bound) {
  const Status status =
      co_await expiry_verifier_.verify_expiry(*write.tickets[ticket_index], std::move(time_bound));
  for (DecodedWrite::Part& part : write.parts) {
    if (part.ticket_index == ticket_index && part.status) part.status = status;
  }
  co_return status;
}

// Fails if all parts have the same error.
Status WriteService::list_failures(const DecodedWrite& write, pb::Write::Reply& reply) {
  const Status& first_status = write.parts.front().status;
  bool has_one_error = !first_status;
  for (size_t index = 0; index < write.parts.size(); ++index) {
    const Status& status = write.parts[index].status;
    has_one_error = has_one_error && has_error(status, first_status.error().code) &&
                    status.error().message == first_status.error().message;
    if (status) continue;
    if (has_error(status, ErrorCode::kFenced)) server_.metrics.fenced_requests.Increment();
    pb::Write::Failure& failure = *reply.add_failures();
    failure.set_part_index(index);
    *failure.mutable_error() = rpc::encode_error_reply(status.error());
  }
  return has_one_error ? first_status : Status();
}

}  // namespace leasefs::data
