// The names by which operators refer to keys: "client", "operator" or "user-UID", followed by
// "-SERIAL" unless the serial number is 0. `keygen` names a key's file so.
#pragma once

#include "common/result.h"
#include "rpc/network.h"

namespace leasefs::rpc {

inline constexpr uint16_t kMaxKeySerial = 32'767;

std::string format_key_name(Role role, std::optional<uint32_t> user_id, uint16_t serial);
inline std::string format_key_name(const Peer& peer) {
  return format_key_name(peer.role, peer.user_id, peer.key_serial);
}
// Fails unless format_key_name() gives `name` for some key other than the server key.
Status check_key_name(const std::string& name);

}  // namespace leasefs::rpc
