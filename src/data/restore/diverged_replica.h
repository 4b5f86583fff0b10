// Reads the replicas that a restore has set aside, without a server.
#pragma once

#include <filesystem>
#include <map>
#include <span>

#include "common/result.h"
#include "data/disk/replica_key.h"

namespace leasefs::data {

// The `diverged-*.log` files of one stripe: one mirror, or shards.
using DivergedLogs = std::map<ReplicaKey, std::filesystem::path>;

// Fails unless all `paths` are of one file.
Result<std::vector<DivergedLogs>> group_diverged_logs(std::span<const std::filesystem::path> paths);

// Writes the committed bytes of the stripe to `output_descriptor`, at their offsets in the file,
// and returns their count. Shards give the latest version that k of them have. Loading a log may
// repair its tail, so the replicas' files are first copied to the new `scratch_directory`, which is
// then removed.
Result<uint64_t> export_diverged_stripe(const DivergedLogs& logs,
                                        const std::filesystem::path& scratch_directory,
                                        int output_descriptor);

}  // namespace leasefs::data
