// Builds a WRITE without the client's links, for tools and tests.
#pragma once

#include "protocol/data.pb.h"

namespace leasefs {

// Appends a part with its own ticket.
inline void add_write_part(pb::Write::Request& request, std::string ticket, uint32_t stripe,
                           pb::Batch batch) {
  pb::Write::Part& part = *request.add_parts();
  part.set_ticket_index(request.tickets_size());
  part.set_stripe(stripe);
  *part.mutable_batch() = std::move(batch);
  request.add_tickets(std::move(ticket));
}

}  // namespace leasefs
