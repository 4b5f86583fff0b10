// Finds the mappings of a file in another process, from /proc.
#pragma once

#include <optional>
#include <string_view>

#include "fuse/process/process_inspection.h"

namespace leasefs::fuse {

// Returns nothing if the process hides its mappings, has too many, or does not show them within a
// timeout. May block.
std::optional<bool> has_shared_mapping(pid_t thread_id, FileIdentity file);
// The same for any mapping of a file whose name is `library_name`.
std::optional<bool> has_loaded_library(pid_t thread_id, std::string_view library_name);

}  // namespace leasefs::fuse
