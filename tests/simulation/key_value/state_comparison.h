// Compares a state on disk with one in memory.
#pragma once

#include "metadata/state/state.h"

namespace leasefs::simulation {

// Returns the first part in which the states differ, or nothing. It includes what is derived from
// the snapshot: the totals, the indexes and the usage of each directory.
std::string find_state_difference(const metadata::State& left, const metadata::State& right);
// The same for the checkpoint in `disk`, if it has one, and `entries`, which start at index 1.
std::string compare_checkpoint_with_journal(metadata::KeyValueStore& disk,
                                            std::span<const std::string> entries);

}  // namespace leasefs::simulation
