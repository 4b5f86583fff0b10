// Data servers know a migrated file by its storage id; see File::get_storage_id().
#pragma once

#include "metadata/state/state.h"

namespace leasefs::metadata {

// Replaces the storage ids of the reports and sizes by file ids, and removes the entries of storage
// that a migration has replaced. The listings of stored files keep their storage ids.
void translate_storage_ids(const State& state, pb::Heartbeat::Request& request);

}  // namespace leasefs::metadata
