#include "metadata/state/replica_index.h"

#include <algorithm>

#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

constexpr uint64_t kMinReplicaBytes = 4 * kKiB;
constexpr size_t kMaxGrownFileCount = 64;

// A negative value wraps around.
struct ReplicaSize {
  absl::uint128 logical_bytes;
  absl::uint128 stored_bytes;
};

// Divides once for all stripes of a file.
class SizeEstimator {
 public:
  explicit SizeEstimator(const File& file) : SizeEstimator(file, file.size, file.allocation) {}
  SizeEstimator(const File& file, uint64_t size, const Allocation& allocation)
      : unit_(file.placement.stripe_unit),
        data_shard_count_(file.placement.scheme.data_shard_count),
        round_bytes_(size / (unit_ * file.stripes.size()) * unit_),
        remainder_(size - round_bytes_ * file.stripes.size()),
        stored_fraction_((absl::uint128(allocation.get_stored_bytes(size)) << 64) /
                         std::max<uint64_t>(size, 1)) {}

  [[nodiscard]] ReplicaSize estimate_size(uint32_t stripe) const {
    const uint64_t tail = std::min(unit_, remainder_ - std::min(remainder_, stripe * unit_));
    const uint64_t bytes = (round_bytes_ + tail) / data_shard_count_;
    return {std::max(kMinReplicaBytes, bytes),
            std::max(kMinReplicaBytes, absl::Uint128High64(stored_fraction_ * bytes))};
  }

 private:
  uint64_t unit_;
  uint64_t data_shard_count_;
  uint64_t round_bytes_;
  uint64_t remainder_;
  absl::uint128 stored_fraction_;  // With 64 fractional bits.
};

void add_size(ServerReplicas& server, const File& file, const ReplicaPlacement& replica,
              ReplicaSize size) {
  server.logical_bytes += size.logical_bytes;
  server.estimated_bytes += size.stored_bytes;
  const uint32_t mirror_count =
      file.placement.scheme.is_erasure_coded() ? 0 : file.get_replica_count();
  server.estimated_bytes_by_mirror_count[std::min(mirror_count, kMaxMirrorCount)] +=
      size.stored_bytes;
  if (replica.state == pb::REPLICA_SYNCING) server.syncing_bytes += size.stored_bytes;
}

bool accept_server(ServerId /*id*/) {
  return true;
}

}  // namespace

uint64_t estimate_replica_bytes(const File& file, uint32_t stripe) {
  if (file.stripes[stripe].version == 0) return 0;
  return absl::Uint128Low64(SizeEstimator(file).estimate_size(stripe).stored_bytes);
}

void ReplicaIndex::set_failure_domain(ServerId id, const std::string& name) {
  while (servers_.size() < id) {
    ServerFileSet& file_ids = servers_.emplace_back().replicas.file_ids;
    if (pager_ != nullptr) file_ids.attach_pager(*pager_, servers_.size());
  }
  ServerEntry& server = servers_[id - 1];
  const uint32_t index =
      name.empty() ? UINT32_MAX - id
                   : domain_indexes_.try_emplace(name, domain_indexes_.size()).first->second;
  if (index == server.domain_index) return;
  for (const auto& [set, count] : server.stripe_counts)
    count_colocation(set, -static_cast<int64_t>(count));
  server.domain_index = index;
  for (const auto& [set, count] : server.stripe_counts)
    count_colocation(set, static_cast<int64_t>(count));
  ring_states_.clear();
}

void ReplicaIndex::count_file(const File& file, int sign) {
  count_growth(file.id);
  for (const uint32_t stripe : list_used_stripes(file)) {
    const StripePlacement placement = file.placement.stripes[stripe];
    count_stripe(file, stripe, placement, sign);
    for (const ReplicaPlacement& replica : placement.replicas) {
      servers_[replica.server_id - 1].replicas.file_ids.set_membership(file.id, sign > 0);
    }
  }
  irregular_file_ids_.set_membership(file.id, sign > 0 && !is_file_regular(file));
}

void ReplicaIndex::record_deletion(const File& file) {
  for (const auto& entry : file.stripes.get_entries()) {
    const uint64_t byte_count = estimate_replica_bytes(file, entry.index);
    for (const ReplicaPlacement& replica : file.placement.stripes[entry.index].replicas) {
      servers_[replica.server_id - 1].replicas.removed_bytes += byte_count;
    }
  }
}

void ReplicaIndex::update_stripe(const File& file, uint32_t stripe,
                                 absl::FunctionRef<void()> change) {
  count_growth(file.id);
  const StripePlacement previous = file.placement.stripes[stripe];
  count_stripe(file, stripe, previous, -1);
  change();
  const StripePlacement current = file.placement.stripes[stripe];
  count_stripe(file, stripe, current, 1);
  const bool was_regular = is_stripe_regular(file, previous);
  if (was_regular != is_stripe_regular(file, current)) {
    irregular_file_ids_.set_membership(file.id, was_regular || !is_file_regular(file, stripe));
  }
  const bool is_used = is_stripe_used(file, stripe);
  for (const ReplicaPlacement& replica : current.replicas) {
    servers_[replica.server_id - 1].replicas.file_ids.set_membership(
        file.id, is_used || has_used_stripe(file, replica.server_id, stripe));
  }
}

void ReplicaIndex::resize_file(File& file, uint64_t size, Allocation allocation) {
  if (size == file.size && allocation == file.allocation) return;
  const bool is_truncated = size < file.size;
  if (is_truncated) count_growth(file.id);
  if (grown_files_.size() > kMaxGrownFileCount) count_growths();
  grown_files_.try_emplace(file.id, CountedSize{&file, file.size, file.allocation});
  file.size = size;
  file.allocation = allocation;
  if (is_truncated) count_growth(file.id);
}

void ReplicaIndex::count_growth(FileId file_id) const {
  if (const auto entry = grown_files_.extract(file_id)) count_resize(entry.mapped());
}

void ReplicaIndex::count_growths() const {
  if (grown_files_.empty()) return;
  for (const auto& entry : std::exchange(grown_files_, {})) count_resize(entry.second);
}

void ReplicaIndex::count_resize(const CountedSize& counted) const {
  const File& file = *counted.file;
  const bool is_truncated = file.size < counted.size;
  const SizeEstimator previous(file, counted.size, counted.allocation);
  const SizeEstimator current(file);
  for (const auto& entry : file.stripes.get_entries()) {
    const ReplicaSize old_size = previous.estimate_size(entry.index);
    const ReplicaSize new_size = current.estimate_size(entry.index);
    const ReplicaSize growth{new_size.logical_bytes - old_size.logical_bytes,
                             new_size.stored_bytes - old_size.stored_bytes};
    if (growth.logical_bytes == 0 && growth.stored_bytes == 0) continue;
    for (const ReplicaPlacement& replica : file.placement.stripes[entry.index].replicas) {
      ServerReplicas& server = servers_[replica.server_id - 1].replicas;
      add_size(server, file, replica, growth);
      if (is_truncated) server.removed_bytes -= absl::Uint128Low64(growth.stored_bytes);
    }
  }
}

void ReplicaIndex::count_stripe(const File& file, uint32_t stripe, const StripePlacement& placement,
                                int sign) {
  const auto& replicas = placement.replicas;
  const int64_t syncing_count =
      std::ranges::count(replicas, pb::REPLICA_SYNCING, &ReplicaPlacement::state);
  syncing_replica_count_ += sign * syncing_count;
  const bool has_data = file.stripes[stripe].version > 0;
  if (!has_data && is_stripe_regular(file, placement)) return;
  for (const ReplicaPlacement& replica : replicas) {
    servers_[replica.server_id - 1].replicas.used_stripe_count += sign;
  }
  if (!has_data) return;
  const ReplicaSize size = SizeEstimator(file).estimate_size(stripe);
  ReplicaSet set{.scheme = file.placement.scheme};
  for (const ReplicaPlacement& replica : replicas) {
    ServerReplicas& server = servers_[replica.server_id - 1].replicas;
    server.replica_count += sign;
    if (replica.state == pb::REPLICA_SYNCING) server.syncing_count += sign;
    add_size(server, file, replica, {size.logical_bytes * sign, size.stored_bytes * sign});
    if (replica.is_in_sync()) set.replicas.push_back(replica);
  }
  count_replica_set(std::move(set), sign);
}

void ReplicaIndex::count_replica_set(ReplicaSet set, int64_t stripe_count) {
  if (!set.scheme.is_erasure_coded())
    std::ranges::sort(set.replicas, {}, &ReplicaPlacement::server_id);
  const auto add_to = [&](absl::flat_hash_map<ReplicaSet, uint64_t>& counts) {
    const auto entry = counts.try_emplace(set).first;
    entry->second += stripe_count;
    if (entry->second == 0) counts.erase(entry);
  };
  if (count_shards(set.scheme, set.replicas, &ReplicaPlacement::is_in_sync) <
      set.scheme.get_replica_count()) {
    underreplicated_stripe_count_ += stripe_count;
    add_to(underreplicated_counts_);
    return;
  }
  count_colocation(set, stripe_count);
  for (const ReplicaPlacement& replica : set.replicas) {
    add_to(servers_[replica.server_id - 1].stripe_counts);
  }
}

void ReplicaIndex::count_colocation(const ReplicaSet& set, int64_t stripe_count) {
  if (count_set_members(set.scheme, set.replicas, accept_server) >= set.scheme.get_replica_count())
    return;
  colocated_stripe_count_ += stripe_count;
  for (const ReplicaPlacement& replica : set.replicas) {
    servers_[replica.server_id - 1].replicas.colocated_stripe_count += stripe_count;
  }
}

uint32_t ReplicaIndex::count_set_members(RedundancyScheme scheme,
                                         std::span<const ReplicaPlacement> replicas,
                                         absl::FunctionRef<bool(ServerId)> is_up) const {
  FullSetBuilder set(scheme);
  for (const auto& [id, state, shard_index] : replicas) {
    if (state == pb::REPLICA_IN_SYNC && is_up(id)) {
      set.add_replica(shard_index, servers_[id - 1].domain_index);
    }
  }
  return set.get_count();
}

bool ReplicaIndex::are_groups_current(const ServerRing& ring, RedundancyScheme scheme) const {
  FullSetBuilder set(scheme);
  for (uint32_t slot = 0; slot < ring.get_slot_count(); ++slot) {
    if (set.is_full()) set = FullSetBuilder(scheme);
    const uint32_t domain_index = servers_[ring.get_server_id(slot) - 1].domain_index;
    if (!set.add_replica(set.get_count(), domain_index)) return false;
  }
  return true;
}

bool ReplicaIndex::is_ring_current(const ServerRing& ring, RedundancyScheme scheme) const {
  if (const bool* is_current = find_value(ring_states_, ring.get_id())) return *is_current;
  if (ring.has_groups()) return ring_states_[ring.get_id()] = are_groups_current(ring, scheme);
  pb::ServerRing message;
  ring.encode_ring(message);
  absl::flat_hash_map<uint32_t, int> ring_domains;  // By current domain index.
  bool is_current = true;
  for (int domain = 0, slot = 0; slot < message.server_ids_size(); ++domain) {
    const int end =
        slot + static_cast<int>(message.domain_sizes().empty() ? 1 : message.domain_sizes(domain));
    for (; slot < end; ++slot) {
      const uint32_t index = servers_[message.server_ids(slot) - 1].domain_index;
      is_current &= ring_domains.try_emplace(index, domain).first->second == domain;
    }
  }
  return ring_states_[ring.get_id()] = is_current;
}

uint64_t ReplicaIndex::count_degraded_stripes(absl::FunctionRef<bool(ServerId)> is_up) const {
  uint64_t degraded_count = underreplicated_stripe_count_ + colocated_stripe_count_;
  for (ServerId id = 1; id <= servers_.size(); ++id) {
    if (is_up(id)) continue;
    for (const auto& [set, stripe_count] : servers_[id - 1].stripe_counts) {
      const uint32_t full_count = set.scheme.get_replica_count();
      // A set counts at the first of its servers that is not up.
      if (std::ranges::find_if_not(set.replicas, is_up, &ReplicaPlacement::server_id)->server_id ==
              id &&
          count_set_members(set.scheme, set.replicas, is_up) < full_count &&
          count_set_members(set.scheme, set.replicas, accept_server) >= full_count) {
        degraded_count += stripe_count;
      }
    }
  }
  return degraded_count;
}

uint64_t ReplicaIndex::count_unreadable_stripes(absl::FunctionRef<bool(ServerId)> is_up) const {
  const auto is_readable = [&](const ReplicaSet& set) {
    return has_enough_sources(set.scheme, set.replicas, [&](const ReplicaPlacement& replica) {
      return is_up(replica.server_id);
    });
  };
  uint64_t unreadable_count = 0;
  for (const auto& [set, stripe_count] : underreplicated_counts_) {
    if (!is_readable(set)) unreadable_count += stripe_count;
  }
  for (ServerId id = 1; id <= servers_.size(); ++id) {
    if (is_up(id)) continue;
    for (const auto& [set, stripe_count] : servers_[id - 1].stripe_counts) {
      const auto first =
          std::ranges::find_if_not(set.replicas, is_up, &ReplicaPlacement::server_id);
      if (first->server_id == id && !is_readable(set)) unreadable_count += stripe_count;
    }
  }
  return unreadable_count;
}

}  // namespace leasefs::metadata
