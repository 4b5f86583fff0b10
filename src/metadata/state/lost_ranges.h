// Records that change the lost ranges of a file. A file with lost ranges is incomplete.
#pragma once

#include "metadata/state/state.h"

namespace leasefs::metadata {

// Adds a mutation that gives `file` a bounded superset of `ranges`, and adds `writes` to its lost
// writes, unless it has them already.
void add_lost_range_change(stored::Record& record, const File& file, RangeSet ranges,
                           std::vector<pb::LostWrite> writes = {});
// Adds the mutation for a commit that writes all of `rewritten_ranges`. It precedes the commit's.
void add_rewritten_ranges(stored::Record& record, const File& file,
                          const RangeSet::Messages& rewritten_ranges);

}  // namespace leasefs::metadata
