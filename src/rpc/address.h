// The syntax of network addresses: "host:port" or "[host]:port".
#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace leasefs::rpc {

// Returns the host and the port.
Result<std::pair<std::string, std::string>> split_address(const std::string& address);
// Fails with a message that names the setting `key` unless each of `addresses` is well-formed.
Status check_addresses(std::string_view key, const std::vector<std::string>& addresses);

}  // namespace leasefs::rpc
