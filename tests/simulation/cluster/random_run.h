// One randomized run: a seed selects the cluster, the workload and the faults.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace leasefs::simulation {

struct RunResult {
  std::vector<std::string> violations;
  std::map<std::string, uint64_t> counters;
  uint64_t trace_hash = 0;
};

// Checks safety while faults occur; then progress, redundancy and the reclamation of space.
RunResult run_seed(uint64_t seed, bool has_erasure_coding = false, bool has_metadata_disks = false);

}  // namespace leasefs::simulation
