// Reads a replica that a restore has set aside, without a server.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace leasefs::data {

// Writes the committed bytes of the replica to `output_descriptor`, at their offsets in the file,
// and returns their count. `log_path` names its `diverged-*.log`. Loading a log may repair its
// tail, so the replica's files are first copied to the new `scratch_directory`, which is then
// removed.
Result<uint64_t> export_diverged_replica(const std::filesystem::path& log_path,
                                         const std::filesystem::path& scratch_directory,
                                         int output_descriptor);

}  // namespace leasefs::data
