// Stops the active metadata server under write load, and measures the takeover.
#pragma once

#include "bench/background_writers.h"
#include "bench/job.h"

namespace leasefs::bench {

struct FailoverOptions {
  uint64_t layout_count = 0;  // Of all writers together, and at least one for each.
  WriteLoadOptions load{.interval = 1s};
  // Both run in the controller's process, with the name of the active metadata server.
  std::function<Status(const std::string& node_name)> stop_node;
  std::function<Status(const std::string& node_name)> restore_node;
};

// docs/reference/benchmarks.md describes the fields of the result.
Result<Json> run_failover_benchmark(const JobOptions& job_options, const FailoverOptions& options);

}  // namespace leasefs::bench
