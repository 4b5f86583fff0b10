// Estimates how large a new file with the default striping can grow, for `df`.
#pragma once

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

// Returns what fits into `max_bytes` beside its overhead, or less if one of the file's servers
// becomes full earlier and the others have too little space to take its replicas.
uint64_t limit_file_size(const Term& term, const DataServers& servers, uint64_t max_bytes);

}  // namespace leasefs::metadata
