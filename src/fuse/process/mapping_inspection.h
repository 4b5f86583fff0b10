// Finds the shared mappings of a file in another process, from /proc.
#pragma once

#include <optional>

#include "fuse/process/process_inspection.h"

namespace leasefs::fuse {

// Returns nothing if the process hides its mappings, has too many, or does not show them within a
// timeout. May block.
std::optional<bool> has_shared_mapping(pid_t thread_id, FileIdentity file);

}  // namespace leasefs::fuse
