// Verifies every stored byte that is still needed, and has the corrupt ones repaired.
#pragma once

#include "data/server_context.h"

namespace leasefs::data {

// Scrubs all replicas once and updates `progress` as it goes, except for is_done. A replica that
// cannot be checked, or stays below its version, counts as a corruption that was not repaired.
Task<> scrub_replicas(DiskContext& server, pb::ScrubProgress& progress);

}  // namespace leasefs::data
