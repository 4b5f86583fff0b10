// The two ways to count the replicas of a stripe: for its data, and for its protection.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bitset>
#include <span>

#include "protocol/stripe_map.h"

namespace leasefs::metadata {

// Counts the replicas that satisfy `predicate`. Two of one shard count once, and mirrors each.
template <typename Predicate>
uint32_t count_shards(RedundancyScheme scheme, std::span<const ReplicaPlacement> replicas,
                      Predicate predicate) {
  if (!scheme.is_erasure_coded()) return std::ranges::count_if(replicas, predicate);
  std::bitset<kMaxShardCount> indexes;
  for (const ReplicaPlacement& replica : replicas) {
    if (std::invoke(predicate, replica)) indexes.set(replica.shard_index);
  }
  return indexes.count();
}

// True if the replicas that satisfy `predicate` suffice to read or to rebuild the stripe.
template <typename Predicate>
bool has_enough_sources(RedundancyScheme scheme, std::span<const ReplicaPlacement> replicas,
                        Predicate predicate) {
  return count_shards(scheme, replicas, predicate) >= scheme.data_shard_count;
}

// Collects the replicas that count towards a full set: one for each shard index, and no more in a
// failure domain than the scheme allows. Of two that exclude each other, the first one counts.
class FullSetBuilder {
 public:
  explicit FullSetBuilder(RedundancyScheme scheme) : scheme_(scheme) {}

  // Returns false if the replica does not count.
  bool add_replica(uint32_t shard_index, uint32_t domain_index) {
    if (has_shard(shard_index) || is_domain_full(domain_index)) return false;
    if (scheme_.is_erasure_coded()) shard_indexes_.set(shard_index);
    domain_indexes_.push_back(domain_index);
    return true;
  }

  [[nodiscard]] uint32_t get_count() const { return domain_indexes_.size(); }
  [[nodiscard]] bool is_full() const { return get_count() >= scheme_.get_replica_count(); }
  // Always false for mirrors.
  [[nodiscard]] bool has_shard(uint32_t shard_index) const { return shard_indexes_[shard_index]; }
  [[nodiscard]] bool is_domain_full(uint32_t domain_index) const {
    return std::ranges::count(domain_indexes_, domain_index) >=
           scheme_.get_max_replicas_per_domain();
  }

 private:
  RedundancyScheme scheme_;
  std::bitset<kMaxShardCount> shard_indexes_;
  absl::InlinedVector<uint32_t, 16> domain_indexes_;
};

}  // namespace leasefs::metadata
