#include "data/service/write_request.h"

#include "common/checksum.h"
#include "data/service/request_checks.h"

namespace leasefs::data {
namespace {

// A stamp far in the future would outrank the later writes of every other client.
constexpr Duration kMaxStampAfterExpiry = 10s;

// A lost write may span several stripes.
Status check_lost_writes(const pb::Ticket& ticket, const RangeChecker& checker,
                         const pb::LostWrites& message) {
  ASSIGN_OR_RETURN(const auto writes, decode_lost_writes(message));
  LostWrite hull;
  for (const LostWrite& write : writes) hull.include_write(write);
  if (hull.stamp <= ticket.expiry() + kMaxStampAfterExpiry.count() && checker.covers(hull.range)) {
    return {};
  }
  return make_error(ErrorCode::kBadTicket,
                    "the ticket does not permit lost writes to bytes {} to {} with stamp {}",
                    hull.range.offset, hull.range.end, hull.stamp);
}

Status check_scheme(const pb::Ticket& ticket, const pb::Batch& batch) {
  ASSIGN_OR_RETURN(const RedundancyScheme scheme,
                   check_ticket_shard(ticket, batch.fragment().shard_index()));
  const RedundancyScheme batch_scheme =
      batch.has_fragment() ? FragmentGeometry::from_message(batch.fragment()).scheme
                           : RedundancyScheme();
  if (batch_scheme == scheme) return {};
  return make_error(ErrorCode::kBadTicket, "a batch is encoded as {}; the ticket has {}",
                    format_erasure_coding(batch_scheme), format_erasure_coding(scheme));
}

Status check_permission(const pb::Ticket& ticket, const RangeChecker& checker,
                        const DecodedWrite::Part& part) {
  const pb::Batch& batch = part.batch;
  RETURN_IF_ERROR(check_ticket_stripe(ticket, part.stripe));
  RETURN_IF_ERROR(check_scheme(ticket, batch));
  if (batch.layout_id() != ticket.layout_id()) {
    return make_error(ErrorCode::kBadTicket, "a batch of layout {} has the ticket of layout {}",
                      batch.layout_id(), ticket.layout_id());
  }
  if (batch.has_lost_writes())
    RETURN_IF_ERROR(check_lost_writes(ticket, checker, batch.lost_writes()));
  for (const Extent& extent : part.extents) {
    RETURN_IF_ERROR(checker.check_range(part.stripe, extent.offset, extent.length));
    if (extent.stamp > ticket.expiry() + kMaxStampAfterExpiry.count()) {
      return make_error(ErrorCode::kBadTicket, "stamp {} is after the ticket's expiry {}",
                        extent.stamp, ticket.expiry());
    }
  }
  return {};
}

void check_permissions(DecodedWrite& write, size_t ticket_index) {
  const pb::Ticket& ticket = *write.tickets[ticket_index];
  const RangeChecker checker(ticket, pb::IOMODE_WRITE);
  for (DecodedWrite::Part& part : write.parts) {
    if (part.ticket_index == ticket_index && part.status)
      part.status = check_permission(ticket, checker, part);
  }
}

Status decode_part_extents(DecodedWrite::Part& part, std::span<const uint32_t> checksums) {
  ASSIGN_OR_RETURN(part.extents, decode_batch(part.batch, part.payload.size()));
  if (!std::ranges::equal(checksums, part.batch.chunk_checksums())) {
    return make_error(ErrorCode::kCorrupt, "checksum mismatch in a batch of {} bytes",
                      part.payload.size());
  }
  if (part.batch.transaction() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "a batch has transaction 0; expected 1 or more");
  }
  return {};
}

Status check_write_structure(const pb::Write::Request& request, size_t payload_part_count) {
  const auto has_ticket = [&](const pb::Write::Part& part) {
    return std::cmp_less(part.ticket_index(), request.tickets_size());
  };
  if (payload_part_count > 0 && std::cmp_equal(request.parts_size(), payload_part_count) &&
      request.tickets_size() <= request.parts_size() &&
      std::ranges::all_of(request.parts(), has_ticket)) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "malformed WRITE: {} parts, {} payload parts and {} tickets; expected a payload "
      "and a valid ticket_index for each part",
      request.parts_size(), payload_part_count, request.tickets_size());
}

}  // namespace

std::shared_ptr<DecodedWrite> decode_write(pb::Write::Request request, BufferList payload,
                                           std::span<const uint32_t> checksums,
                                           const TicketKey& key) {
  auto write = std::make_shared<DecodedWrite>();
  write->request = std::move(request);
  write->payload_size = get_total_size(payload);
  write->status = check_write_structure(write->request, payload.size());
  if (!write->status) return write;
  write->parts.reserve(payload.size());
  for (pb::Write::Part& message : *write->request.mutable_parts()) {
    Buffer& bytes = payload[write->parts.size()];
    const size_t checksum_count = round_up(bytes.size(), kChecksumChunkSize) / kChecksumChunkSize;
    DecodedWrite::Part& part =
        write->parts.emplace_back(message.ticket_index(), message.stripe(),
                                  std::move(*message.mutable_batch()), std::move(bytes));
    part.status = decode_part_extents(part, checksums.first(checksum_count));
    checksums = checksums.subspan(checksum_count);
  }
  // Unlike clear_parts(), this frees them on the present thread.
  write->request.mutable_parts()->DeleteSubrange(0, write->request.parts_size());
  write->tickets.reserve(write->request.tickets_size());
  for (const std::string& bytes : write->request.tickets()) {
    if (write->tickets.emplace_back(verify_ticket(bytes, key)))
      check_permissions(*write, write->tickets.size() - 1);
  }
  return write;
}

void replace_ticket(DecodedWrite& write, size_t ticket_index, const pb::Ticket& renewal) {
  write.tickets[ticket_index] = renewal;
  check_permissions(write, ticket_index);
}

}  // namespace leasefs::data
