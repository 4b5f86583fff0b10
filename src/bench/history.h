// A growing file: writers append a record, commit it and rewrite the record count in the header,
// while readers follow the count.
#pragma once

#include "bench/job.h"

namespace leasefs::bench {

struct HistoryOptions {
  uint32_t record_count = 100;
  uint64_t record_size = kMiB;  // Each writer writes an equal slice of it.
};

// docs/reference/benchmarks.md describes the fields of the result.
Result<Json> run_history_benchmark(const JobOptions& job_options, const HistoryOptions& options);

}  // namespace leasefs::bench
