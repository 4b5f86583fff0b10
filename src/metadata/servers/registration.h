// The checks of a data server's REGISTER.
#pragma once

#include "metadata/state/state.h"

namespace leasefs::metadata {

// Fails if the request is malformed, or if the server's disks belong to another cluster or do not
// fit the last restore.
Status check_registration(const pb::Register::Request& request, const stored::Settings& settings);
// An empty mount point looks like a new disk, and may hide an identity from before the first mount.
// A directory that was copied off its disk has that disk's depth in its identity.
Status update_directories(const pb::Register::Request& request, stored::Server& server);
// Spellings that differ only in case or in surrounding white space name the same domain.
std::string select_failure_domain(const pb::Register::Request& request, const State& state);

}  // namespace leasefs::metadata
