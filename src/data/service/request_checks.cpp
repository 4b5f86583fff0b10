#include "data/service/request_checks.h"

namespace leasefs::data {

Status RangeChecker::check_range(uint32_t stripe, uint64_t offset, uint64_t length) const {
  if (!striping_.is_in_stripe(stripe, offset, length)) {
    return make_error(ErrorCode::kBadTicket, "{} bytes at offset {} are not in a unit of stripe {}",
                      length, offset, stripe);
  }
  if (!covers({offset, offset + length})) {
    return make_error(ErrorCode::kBadTicket, "the ticket lacks {} for {} bytes at offset {}",
                      pb::Iomode_Name(iomode_), length, offset);
  }
  return {};
}

Status check_ticket_stripe(const pb::Ticket& ticket, uint32_t stripe) {
  if (stripe < ticket.stripe_count() && ticket.stripe_unit() > 0) return {};
  return make_error(ErrorCode::kBadTicket, "stripe {} is outside the ticket's {} stripes", stripe,
                    ticket.stripe_count());
}

Result<RedundancyScheme> check_ticket_shard(const pb::Ticket& ticket, uint32_t shard_index) {
  ASSIGN_OR_RETURN(RedundancyScheme scheme, decode_scheme(ticket.scheme()));
  if (!scheme.is_erasure_coded()) scheme = {};
  if (shard_index < scheme.get_replica_count()) return scheme;
  return make_error(ErrorCode::kBadTicket, "shard_index {} is outside the ticket's {} shards",
                    shard_index, scheme.get_replica_count());
}

Status check_server_name(const std::string& expected_name, const std::string& own_name) {
  if (expected_name.empty() || expected_name == own_name) return {};
  return make_error(ErrorCode::kDisconnected, "the address of {} now belongs to {}", expected_name,
                    own_name);
}

Status check_record_fences(const pb::Ticket& ticket, const ReplicaStore& store) {
  const RecordSummary& summary = store.get_state().get_summary();
  if (ticket.epoch() < summary.min_epoch) {
    return make_error(ErrorCode::kFenced, "ticket epoch {} precedes a truncate in epoch {}",
                      ticket.epoch(), summary.min_epoch);
  }
  if (summary.get_finished_transaction(ticket.layout_id()) == RecordSummary::kAborted) {
    return make_error(ErrorCode::kFenced, "layout {} was aborted", ticket.layout_id());
  }
  return {};
}

}  // namespace leasefs::data
