// What the data servers and the clients did during one checkpoint.
#pragma once

#include "bench/phase.h"
#include "bench/rank.h"

namespace leasefs::bench {

// Polls the status of the data servers until the barriers of `rank` are released.
Status record_server_timeline(Rank& rank, uint32_t generation);

// `write_phase` began `write_start_seconds` after the recording.
// docs/reference/benchmarks.md has the fields.
Json summarize_timeline(const RunRecord& record, uint32_t generation, const Phase& write_phase,
                        double write_start_seconds);

}  // namespace leasefs::bench
