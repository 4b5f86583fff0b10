// The setting `encryption`, which all servers and clients of a cluster must share.
#pragma once

#include "common/result.h"

namespace leasefs {

// The values are sent in the handshake. kTls protects against interception, and is off by default
// because of its CPU time; use it on any network that is not trusted. See journal/tls.md.
enum class Encryption : uint8_t { kNone = 0, kTls = 1 };

std::string_view get_encryption_name(Encryption encryption);
// Ignores case and surrounding spaces.
Result<Encryption> parse_encryption(std::string_view text);

}  // namespace leasefs
