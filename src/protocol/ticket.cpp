#include "protocol/ticket.h"

#include <sodium.h>

#include <algorithm>

namespace leasefs {
namespace {

using Mac = std::array<unsigned char, crypto_shorthash_siphashx24_BYTES>;
static_assert(sizeof(Mac) == 16 && sizeof(TicketKey) >= crypto_shorthash_siphashx24_KEYBYTES);

// SipHash with 128-bit output: a data server checks one ticket per request, so it must be fast.
Mac compute_mac(std::string_view bytes, const TicketKey& key) {
  Mac mac;
  crypto_shorthash_siphashx24(mac.data(), reinterpret_cast<const unsigned char*>(bytes.data()),
                              bytes.size(), key.data());
  return mac;
}

}  // namespace

std::string sign_ticket(const pb::Ticket& ticket, const TicketKey& key) {
  const size_t body_size = ticket.ByteSizeLong();
  std::string bytes(body_size + sizeof(Mac), '\0');
  uint8_t* body_end =
      ticket.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data()));
  std::ranges::copy(compute_mac({bytes.data(), body_size}, key), body_end);
  return bytes;
}

Result<pb::Ticket> verify_ticket(std::string_view bytes, const TicketKey& key) {
  if (bytes.size() >= sizeof(Mac)) {
    const std::string_view body = bytes.substr(0, bytes.size() - sizeof(Mac));
    pb::Ticket ticket;
    if (sodium_memcmp(compute_mac(body, key).data(), bytes.data() + body.size(), sizeof(Mac)) ==
            0 &&
        ticket.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
      return ticket;
    }
  }
  return make_error(ErrorCode::kBadTicket, "the ticket's MAC does not match");
}

}  // namespace leasefs
