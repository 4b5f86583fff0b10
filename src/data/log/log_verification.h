// Checks on the device what a recovery of a loaded log would read, apart from indexes and file
// data.
#pragma once

#include "data/log/log_file.h"

namespace leasefs::data {

// Fails unless the stored header of `log` is intact, and its groups from `replay_position` to
// log.size. The log may be appended to meanwhile.
Task<Status> verify_log(Storage& storage, LogFile log, uint64_t replay_position);

}  // namespace leasefs::data
