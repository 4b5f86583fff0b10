#include "rpc/address.h"

#include <absl/strings/numbers.h>

namespace leasefs::rpc {

Result<std::pair<std::string, std::string>> split_address(const std::string& address) {
  const size_t colon = address.rfind(':');
  uint32_t port = 0;
  if (colon == std::string::npos || colon == 0 ||
      address.find_first_of(" \t,/") != std::string::npos ||
      !absl::SimpleAtoi(address.substr(colon + 1), &port) || port > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "invalid address '{}': expected host:port",
                      address);
  }
  const bool has_brackets = address.front() == '[' && address[colon - 1] == ']';
  return std::pair(has_brackets ? address.substr(1, colon - 2) : address.substr(0, colon),
                   std::to_string(port));
}

Status check_addresses(std::string_view key, const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) {
    if (auto parsed = split_address(address); !parsed) {
      return make_error(ErrorCode::kInvalidArgument, "{}: {}", key, parsed.error().message);
    }
  }
  return {};
}

}  // namespace leasefs::rpc
