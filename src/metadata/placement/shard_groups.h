// Divides servers into the groups that hold the stripes of erasure-coded files. See
// journal/erasure-coding-design.md.
#pragma once

#include <span>
#include <vector>

#include "metadata/placement/placement_selection.h"

namespace leasefs::metadata {

// Returns how many groups each slot is part of. `slot_counts` belongs to `candidates`.
uint32_t count_group_rounds(std::span<const Candidate> candidates,
                            std::span<const uint32_t> slot_counts, RedundancyScheme scheme);

// Returns the server ids of consecutive groups, each ordered by shard index. A candidate is in
// `round_count` groups for each of its slots, or in one fewer. No group has two servers of one
// domain, so no domain may have more than its share of the slots; see allocate_slots().
std::vector<ServerId> draw_shard_groups(Runtime& runtime, std::span<const Candidate> candidates,
                                        std::span<const uint32_t> slot_counts, uint32_t round_count,
                                        RedundancyScheme scheme);

}  // namespace leasefs::metadata
