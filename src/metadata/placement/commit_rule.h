// Decides whether a stripe has enough replicas for a commit. The result depends only on the
// stripe's placement and on its servers.
#pragma once

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

// After this wait for a repair, the client is told the reason and retries.
inline constexpr Duration kRedundancyTimeout = 2s;

// True if RedundancyScheme::get_commit_count() replicas are in sync and up.
inline bool has_commit_quorum(const DataServers& servers, const File& file,
                              const StripePlacement& stripe) {
  return servers.count_available_replicas(file, stripe) >= file.placement.scheme.get_commit_count();
}

// Without has_commit_quorum(), fails with the reason: kNoSpace if only full servers prevent the
// repair, kCorrupt if the stripe may be lost, and otherwise kRetryLater.
Status check_commit_quorum(const Term& term, const DataServers& servers, const File& file,
                           uint32_t stripe_index);

}  // namespace leasefs::metadata
