// Finds the mappings of a file in another process, from /proc.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "fuse/process/process_inspection.h"
#include "protocol/segments.h"

namespace leasefs::fuse {

// Returns nothing if the process hides its mappings, has too many, or does not show them within a
// timeout. May block.
std::optional<bool> has_shared_mapping(pid_t thread_id, FileIdentity file);
// The same for any mapping of a file whose name is `library_name`.
std::optional<bool> has_loaded_library(pid_t thread_id, std::string_view library_name);

struct SharedMapping {
  ByteRange addresses;
  uint64_t inode_number = 0;
};

// Returns the shared mappings of files on `device` that overlap `addresses`. Returns nothing if the
// process hides them, and before Linux 6.11. May block.
std::optional<std::vector<SharedMapping>> list_shared_mappings(pid_t thread_id, dev_t device,
                                                               ByteRange addresses = {0,
                                                                                      UINT64_MAX});

}  // namespace leasefs::fuse
