// Chooses the servers of a new file, and the targets of replicas that move.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "common/runtime.h"
#include "protocol/namespace.pb.h"
#include "protocol/placement.h"

namespace leasefs::metadata {

class RingSelector;

// The copies of one server that writers wait for.
struct CopyCount {
  uint32_t as_target = 0;
  uint32_t as_source = 0;
};

// A server that can take new replicas.
struct Candidate {
  ServerId server_id = 0;
  uint32_t domain_index = 0;
  uint64_t free_bytes = 0;
  bool is_suspected = false;   // Used only if no other server will do.
  double share = 1;            // Of the usual number of replicas; lower for a slow server.
  uint32_t replica_count = 0;  // Of the file that is being placed.
  CopyCount copy_count;        // Of that file.
  CopyCount total_copy_count;  // Of all files.
  uint32_t disk_count = 1;
};

// Returns the number of candidates for each domain index.
std::vector<uint32_t> count_domain_sizes(std::span<const Candidate> candidates);
size_t count_domains(std::span<const Candidate> candidates);

// Divides each failure domain into as many as it may hold replicas of one stripe, so that one
// replica for each domain_index of the result respects that limit.
template <typename Server>
std::vector<Server> split_domains(std::vector<Server> servers, RedundancyScheme scheme) {
  const uint32_t part_count = scheme.get_max_replicas_per_domain();
  if (part_count == 1) return servers;
  absl::flat_hash_map<uint32_t, uint32_t> sizes;
  for (Server& server : servers) {
    server.domain_index =
        server.domain_index * part_count + sizes[server.domain_index]++ % part_count;
  }
  return servers;
}

// Fails with kInvalidArgument if a field that is not 0 is out of range.
Status check_striping(const pb::StripingOptions& striping);

// Chooses among the eligible candidates with the fewest copies, and then replicas, at random in
// proportion to their free space, and counts the new replica. Returns null if none is eligible.
Candidate* select_target(Runtime& runtime, std::span<Candidate> candidates,
                         absl::FunctionRef<bool(const Candidate&)> is_eligible);

// Sets the replica_count of each candidate to what a new file with the default stripe count gets,
// and drops those that it avoids. `candidates` must be from split_domains(), with a domain for each
// replica.
void count_default_replicas(std::vector<Candidate>& candidates, RedundancyScheme scheme);

// Returns the placement of a new file. `candidates` must be from split_domains(), and `striping`
// from apply_default_striping(). With too few domains, stripes have fewer mirrors; shards need all.
Placement select_placement(Runtime& runtime, RingSelector& rings, std::vector<Candidate> candidates,
                           const pb::StripingOptions& striping);

}  // namespace leasefs::metadata
