#include "metadata/state/replica_index.h"

#include <algorithm>

#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

// Divides once for all stripes of a file.
class SizeEstimator {
 public:
  explicit SizeEstimator(const File& file)
      : unit_(file.placement.stripe_unit),
        round_bytes_(file.size / (unit_ * file.stripes.size()) * unit_),
        remainder_(file.size - round_bytes_ * file.stripes.size()) {}

  [[nodiscard]] uint64_t estimate_bytes(uint32_t stripe) const {
    const uint64_t tail = std::min(unit_, remainder_ - std::min(remainder_, stripe * unit_));
    return std::max(4 * kKiB, round_bytes_ + tail);
  }

 private:
  uint64_t unit_;
  uint64_t round_bytes_;
  uint64_t remainder_;
};

// A negative `bytes` wraps around.
void add_bytes(ServerReplicas& server, const ReplicaPlacement& replica, absl::uint128 bytes) {
  server.estimated_bytes += bytes;
  if (replica.state == pb::REPLICA_SYNCING) server.syncing_bytes += bytes;
}

}  // namespace

uint64_t estimate_replica_bytes(const File& file, uint32_t stripe) {
  return file.stripes[stripe].version == 0 ? 0 : SizeEstimator(file).estimate_bytes(stripe);
}

void ReplicaIndex::count_file(const File& file, int sign) {
  for (const uint32_t stripe : list_used_stripes(file)) {
    const StripePlacement placement = file.placement.stripes[stripe];
    count_stripe(file, stripe, placement, sign);
    for (const ReplicaPlacement& replica : placement.replicas) {
      servers_[replica.server_id - 1].replicas.file_ids.set_membership(file.id, sign > 0);
    }
  }
  irregular_file_ids_.set_membership(file.id, sign > 0 && !is_file_regular(file));
}

void ReplicaIndex::update_stripe(const File& file, uint32_t stripe,
                                 absl::FunctionRef<void()> change) {
  const StripePlacement previous = file.placement.stripes[stripe];
  count_stripe(file, stripe, previous, -1);
  change();
  const StripePlacement current = file.placement.stripes[stripe];
  count_stripe(file, stripe, current, 1);
  const bool was_regular = is_stripe_regular(file, previous);
  if (was_regular != is_stripe_regular(file, current)) {
    irregular_file_ids_.set_membership(file.id, was_regular || !is_file_regular(file));
  }
  const auto is_used = [&](uint32_t index) { return is_stripe_used(file, index); };
  for (const ReplicaPlacement& replica : current.replicas) {
    servers_[replica.server_id - 1].replicas.file_ids.set_membership(
        file.id,
        is_used(stripe) ||
            std::ranges::any_of(file.placement.stripes.find_stripes(replica.server_id), is_used));
  }
}

void ReplicaIndex::resize_file(File& file, uint64_t size) {
  if (size == file.size) return;
  const SizeEstimator previous(file);
  file.size = size;
  const SizeEstimator current(file);
  for (const auto& entry : file.stripes.get_entries()) {
    const uint32_t stripe = entry.index;
    const absl::uint128 growth =
        absl::uint128(current.estimate_bytes(stripe)) - previous.estimate_bytes(stripe);
    if (growth == 0) continue;
    for (const ReplicaPlacement& replica : file.placement.stripes[stripe].replicas) {
      add_bytes(servers_[replica.server_id - 1].replicas, replica, growth);
    }
  }
}

void ReplicaIndex::count_stripe(const File& file, uint32_t stripe, const StripePlacement& placement,
                                int sign) {
  const auto& replicas = placement.replicas;
  const int64_t syncing_count =
      std::ranges::count(replicas, pb::REPLICA_SYNCING, &ReplicaPlacement::state);
  syncing_replica_count_ += sign * syncing_count;
  const uint64_t bytes = estimate_replica_bytes(file, stripe);
  if (bytes == 0) return;
  MirrorSet set{file.mirror_count, {}};
  for (const ReplicaPlacement& replica : replicas) {
    ServerReplicas& server = servers_[replica.server_id - 1].replicas;
    server.replica_count += sign;
    add_bytes(server, replica, absl::uint128(bytes) * sign);
    if (replica.state == pb::REPLICA_IN_SYNC) set.second.push_back(replica.server_id);
  }
  count_mirror_set(std::move(set), sign);
}

void ReplicaIndex::count_mirror_set(MirrorSet set, int sign) {
  if (set.second.size() < set.first) {
    underreplicated_stripe_count_ += sign;
    return;
  }
  std::ranges::sort(set.second);
  for (const ServerId server_id : set.second) {
    auto& counts = servers_[server_id - 1].stripe_counts;
    const auto entry = counts.try_emplace(set).first;
    entry->second += sign;
    if (entry->second == 0) counts.erase(entry);
  }
}

uint64_t ReplicaIndex::count_degraded_stripes(absl::FunctionRef<bool(ServerId)> is_up) const {
  uint64_t degraded_count = underreplicated_stripe_count_;
  for (ServerId id = 1; id <= servers_.size(); ++id) {
    if (is_up(id)) continue;
    for (const auto& [set, stripe_count] : servers_[id - 1].stripe_counts) {
      const auto& [mirror_count, server_ids] = set;
      // A set counts at the first of its servers that is not up.
      if (*std::ranges::find_if_not(server_ids, is_up) == id &&
          std::ranges::count_if(server_ids, is_up) < mirror_count) {
        degraded_count += stripe_count;
      }
    }
  }
  return degraded_count;
}

}  // namespace leasefs::metadata
