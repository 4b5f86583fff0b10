// Tickets: a serialized pb::Ticket followed by a 16-byte MAC under a key that only servers have.
#pragma once

#include <array>

#include "common/result.h"
#include "protocol/types.pb.h"

namespace leasefs {

using TicketKey = std::array<unsigned char, 32>;

std::string sign_ticket(const pb::Ticket& ticket, const TicketKey& key);
// Checks only the MAC. Fails with kBadTicket.
Result<pb::Ticket> verify_ticket(std::string_view bytes, const TicketKey& key);

// The ticket's file_id is the id under which data servers store that file.
inline uint64_t get_ticket_file_id(const pb::Ticket& ticket) {
  return ticket.migrated_file_id() != 0 ? ticket.migrated_file_id() : ticket.file_id();
}

}  // namespace leasefs
