// Decides what is wrong with the cluster. `leasefs status`, the gauge leasefs_metadata_problems and
// the alert rules all show this one result.
#pragma once

#include <span>

#include "journal/store.h"
#include "protocol/admin.pb.h"

namespace leasefs::metadata {

struct State;
class Term;

struct ProblemKind {
  const char* name;
  pb::Severity severity;
};

// What the problems depend on, besides the status.
struct HealthInputs {
  journal::StoreHealth store;
  journal::StoreUsage usage;
  int64_t cluster_time = 0;
  int64_t wall_time_ns = 0;
  uint64_t namespace_bytes = 0;
  uint64_t incomplete_file_count = 0;
};

std::span<const ProblemKind> list_problem_kinds();
// Counts those that `leasefs fsck` lists. Nobody can accept the loss of a file without a name.
uint64_t count_incomplete_files(const State& state);
HealthInputs collect_health_inputs(const Term& term);
// Adds the metadata servers, the etcd members, the age of the backup and the problems.
void add_health(const HealthInputs& inputs, pb::GetStatus::Reply& status);

}  // namespace leasefs::metadata
