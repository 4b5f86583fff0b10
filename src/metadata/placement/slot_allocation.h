// Decides each server's share of new files, as its number of slots in a server ring.
//
// Equal shares give the shortest checkpoint, so servers of any size have one slot each while that
// strands no space. Space is stranded once a failure domain has more than 1 / replica_count of all
// free space, because the other replicas of its stripes need room elsewhere. A domain near that
// limit gets slots in proportion to its free space. See journal/capacity-weights.md.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "metadata/placement/placement_selection.h"

namespace leasefs::metadata {

// Returns the slot count of each candidate. No failure domain gets more than 1 / `replica_count` of
// the slots. `candidates` must have at least `replica_count` domains.
std::vector<uint32_t> allocate_slots(std::span<const Candidate> candidates, uint32_t replica_count);

// Returns the size of the data that fits if each of `replica_count` replicas needs its own domain.
// With fewer domains than that, the others are presumed to be absent only for a while.
uint64_t compute_mirrored_bytes(const std::map<uint32_t, uint64_t>& bytes_by_domain,
                                uint32_t replica_count);

}  // namespace leasefs::metadata
