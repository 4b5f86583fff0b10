// No input passes as a ticket unless it was signed, and signing preserves any ticket.
#include "protocol/ticket.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace leasefs;
  const TicketKey key = {1, 2, 3};
  std::string bytes(data, data + size);
  LEASEFS_CHECK(has_error(verify_ticket(bytes, key), ErrorCode::kBadTicket));

  pb::Ticket ticket;
  if (!ticket.ParseFromString(bytes)) return 0;
  std::string signed_bytes = sign_ticket(ticket, key);
  Result<pb::Ticket> verified = verify_ticket(signed_bytes, key);
  LEASEFS_CHECK(verified && verified->SerializeAsString() == ticket.SerializeAsString());
  signed_bytes[std::hash<std::string>()(bytes) % signed_bytes.size()] ^= 1;
  LEASEFS_CHECK(!verify_ticket(signed_bytes, key));
  return 0;
}
