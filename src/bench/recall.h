// Recalls the layouts of one file from many writing clients, and checks the fence.
#pragma once

#include "bench/background_writers.h"
#include "bench/job.h"

namespace leasefs::bench {

struct RecallOptions {
  uint64_t file_size = 40 * kGiB;
  WriteLoadOptions load;
};

// docs/reference/benchmarks.md describes the fields of the result.
Result<Json> run_recall_benchmark(const JobOptions& job_options, const RecallOptions& options);

}  // namespace leasefs::bench
