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

Status check_permission(const pb::Ticket& ticket, const RangeChecker& checker, uint32_t stripe,
                        const pb::Batch& batch, std::span<const Extent> extents) {
  RETURN_IF_ERROR(check_ticket_stripe(ticket, stripe));
  RETURN_IF_ERROR(check_scheme(ticket, batch));
  if (batch.layout_id() != ticket.layout_id()) {
    return make_error(ErrorCode::kBadTicket, "a batch of layout {} has the ticket of layout {}",
                      batch.layout_id(), ticket.layout_id());
  }
  if (batch.has_lost_writes())
    RETURN_IF_ERROR(check_lost_writes(ticket, checker, batch.lost_writes()));
  for (const Extent& extent : extents) {
    RETURN_IF_ERROR(checker.check_range(stripe, extent.offset, extent.length));
    if (extent.stamp > ticket.expiry() + kMaxStampAfterExpiry.count()) {
      return make_error(ErrorCode::kBadTicket, "stamp {} is after the ticket's expiry {}",
                        extent.stamp, ticket.expiry());
    }
  }
  return {};
}

Status decode_part(pb::Write::Part& message, Buffer payload, std::span<const uint32_t> checksums,
                   const pb::Ticket& ticket, const RangeChecker& checker,
                   DecodedWrite::Part& part) {
  pb::Batch& batch = *message.mutable_batch();
  ASSIGN_OR_RETURN(std::vector<Extent> extents, decode_batch(batch, payload.size()));
  if (!std::ranges::equal(checksums, batch.chunk_checksums())) {
    return make_error(ErrorCode::kCorrupt, "checksum mismatch in a batch of {} bytes",
                      payload.size());
  }
  if (batch.transaction() == 0) {
    return make_error(ErrorCode::kInvalidArgument, "a batch has transaction 0; expected 1 or more");
  }
  RETURN_IF_ERROR(check_permission(ticket, checker, message.stripe(), batch, extents));
  part.key = {ticket.file_id(), message.stripe(), batch.fragment().shard_index()};
  for (const Extent& extent : extents) part.original_size += extent.length;
  if (batch.has_fragment()) part.original_size /= batch.fragment().data_shard_count();
  // A compressed block spans several fragments, so only a reader can verify it.
  if (batch.has_blocks() && !batch.has_fragment()) {
    part.blocks_to_verify = std::make_unique<pb::BlockTable>(batch.blocks());
  }
  part.batch.emplace(std::move(batch), std::move(extents), std::move(payload));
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
  std::vector<RangeChecker> checkers;
  checkers.reserve(write->request.tickets_size());
  write->tickets.reserve(write->request.tickets_size());
  for (const std::string& bytes : write->request.tickets()) {
    const Result<pb::Ticket>& ticket = write->tickets.emplace_back(verify_ticket(bytes, key));
    checkers.emplace_back(ticket ? *ticket : pb::Ticket::default_instance(), pb::IOMODE_WRITE);
  }
  write->parts.resize(payload.size());
  for (size_t index = 0; pb::Write::Part & message : *write->request.mutable_parts()) {
    DecodedWrite::Part& part = write->parts[index];
    Buffer& bytes = payload[index++];
    const size_t checksum_count = round_up(bytes.size(), kChecksumChunkSize) / kChecksumChunkSize;
    part.ticket_index = message.ticket_index();
    const Result<pb::Ticket>& ticket = write->tickets[part.ticket_index];
    part.status = ticket ? decode_part(message, std::move(bytes), checksums.first(checksum_count),
                                       *ticket, checkers[part.ticket_index], part)
                         : tl::unexpected(ticket.error());
    checksums = checksums.subspan(checksum_count);
  }
  // Unlike clear_parts(), this frees them on the present thread.
  write->request.mutable_parts()->DeleteSubrange(0, write->request.parts_size());
  return write;
}

void replace_ticket(DecodedWrite& write, size_t ticket_index, const pb::Ticket& renewal) {
  write.tickets[ticket_index] = renewal;
  const RangeChecker checker(renewal, pb::IOMODE_WRITE);
  for (DecodedWrite::Part& part : write.parts) {
    if (part.ticket_index != ticket_index || !part.status) continue;
    const StoredBatch& batch = *part.batch->stored;
    part.status =
        check_permission(renewal, checker, part.key.stripe, batch.encode(), batch.extents);
  }
}

}  // namespace leasefs::data
