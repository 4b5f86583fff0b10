// Each client creates its own files; another client then stats, reads and removes them.
#pragma once

#include "bench/job.h"

namespace leasefs::bench {

struct SmallFileOptions {
  uint32_t files_per_client = 100;
  uint64_t file_size = 3901;
};

// docs/reference/benchmarks.md describes the fields of the result.
Result<Json> run_small_file_benchmark(const JobOptions& job_options,
                                      const SmallFileOptions& options);

}  // namespace leasefs::bench
