// The space that the servers of a written file keep for the replicas of one that fails.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>

#include "protocol/stripe_map.h"

namespace leasefs::metadata {

// For the records and the file system's own blocks that a copy adds.
constexpr uint64_t kReplacementBytesPerMarginByte = 32;

// Returns the least number of servers among which the replicas of a failed one are spread, or 0 if
// no server can be replaced. `domain_indexes` has the failure domain of each server of the file.
size_t count_replacement_targets(std::span<const uint32_t> domain_indexes, uint32_t mirror_count);

// Returns, by server, the most replicas of `stripes` that it gets at one failure, if each is
// divided equally among its possible targets. `domain_indexes` has the servers of the writable
// replicas.
std::map<ServerId, double> count_incoming_replicas(
    const StripeMap& stripes, const std::map<ServerId, uint32_t>& domain_indexes);

// Returns the largest size of which `replica_count` replicas, at least 1, fit into `disk_sizes`.
uint64_t compute_max_replica_bytes(std::span<const uint64_t> disk_sizes, uint32_t replica_count);

// Returns a total by which `replica_count` replicas of at most `replica_bytes` can grow and still
// fit into `disk_sizes`, however the growth is distributed among them.
uint64_t compute_max_growth_bytes(std::span<const uint64_t> disk_sizes, uint32_t replica_count,
                                  uint64_t replica_bytes);

// Returns the part of `free_bytes` that a file with `target_count` may fill.
uint64_t get_usable_bytes(uint64_t free_bytes, double target_count);

}  // namespace leasefs::metadata
