// The user database of this machine.
#pragma once

#include <vector>

#include "common/result.h"

namespace leasefs::system {

// Returns the groups of `user_id`, the primary one first; none for an unknown user. Thread-safe.
// May block on a directory service.
Result<std::vector<uint32_t>> look_up_groups(uint32_t user_id);

}  // namespace leasefs::system
