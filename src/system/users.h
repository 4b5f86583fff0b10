// The user database of this machine.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/result.h"

namespace leasefs::system {

// Returns the groups of `user_id`, the primary one first; none for an unknown user. Thread-safe.
// May block on a directory service.
Result<std::vector<uint32_t>> look_up_groups(uint32_t user_id);

// The following are not thread-safe. A decimal `name` is the id itself.
Result<uint32_t> resolve_user(const std::string& name);
Result<uint32_t> resolve_group(const std::string& name);
std::optional<std::string> look_up_user_name(uint32_t user_id);
std::optional<std::string> look_up_group_name(uint32_t group_id);

}  // namespace leasefs::system
