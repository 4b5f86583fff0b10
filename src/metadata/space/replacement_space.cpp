#include "metadata/space/replacement_space.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <ranges>
#include <vector>

#include "common/arithmetic.h"

namespace leasefs::metadata {
namespace {

std::vector<ServerId> list_targets(const StripePlacement& stripe, ServerId failed_id,
                                   const std::map<ServerId, uint32_t>& domain_indexes) {
  absl::InlinedVector<uint32_t, kMaxMirrorCount> used_domains;
  for (const ReplicaPlacement& replica : stripe.replicas) {
    if (replica.server_id == failed_id) {
      if (!replica.is_writable()) return {};
    } else if (replica.is_writable()) {
      used_domains.push_back(domain_indexes.at(replica.server_id));
    }
  }
  std::vector<ServerId> target_ids;
  for (const auto& [id, domain_index] : domain_indexes) {
    if (id != failed_id && std::ranges::count(used_domains, domain_index) == 0) {
      target_ids.push_back(id);
    }
  }
  return target_ids;
}

}  // namespace

size_t count_replacement_targets(std::span<const uint32_t> domain_indexes, uint32_t mirror_count) {
  if (mirror_count < 2 || domain_indexes.size() <= mirror_count) return 0;
  std::vector<size_t> sizes(std::ranges::max(domain_indexes) + 1);
  for (const uint32_t index : domain_indexes) ++sizes[index];
  std::erase(sizes, 0);
  if (sizes.size() < mirror_count) return 0;
  const auto largest_end = sizes.begin() + (mirror_count - 1);
  std::ranges::partial_sort(sizes, largest_end, std::greater());
  if (sizes.size() == mirror_count) {
    // A replica stays in its domain. The only server of a domain has no replacement.
    std::erase(sizes, 1);
    return std::ranges::min(sizes) - 1;
  }
  // A replica avoids the domains of its mirrors. If that leaves just one target, the replicas of
  // a server have different mirrors, and thus different targets.
  return std::max<size_t>(std::accumulate(largest_end, sizes.end(), size_t{0}) - 1, 2);
}

std::map<ServerId, double> count_incoming_replicas(
    const StripeMap& stripes, const std::map<ServerId, uint32_t>& domain_indexes) {
  std::map<ServerId, double> max_counts;
  for (const ServerId failed_id : std::views::keys(domain_indexes)) {
    std::map<ServerId, double> counts;
    for (const uint32_t stripe : stripes.find_stripes(failed_id)) {
      const std::vector<ServerId> target_ids =
          list_targets(stripes[stripe], failed_id, domain_indexes);
      for (const ServerId id : target_ids) counts[id] += 1.0 / target_ids.size();
    }
    for (const auto& [id, count] : counts) max_counts[id] = std::max(max_counts[id], count);
  }
  return max_counts;
}

uint64_t compute_max_replica_bytes(std::span<const uint64_t> disk_sizes, uint32_t replica_count) {
  // Each disk loses less than one replica, so this size fits.
  const uint64_t min_size =
      std::reduce(disk_sizes.begin(), disk_sizes.end()) / (replica_count + disk_sizes.size());
  if (min_size == 0) return 0;
  std::vector<uint64_t> sizes;
  for (const uint64_t disk_bytes : disk_sizes) {
    for (uint64_t count = disk_bytes / min_size; count > 0; --count) {
      sizes.push_back(disk_bytes / count);
    }
  }
  const auto size = sizes.end() - replica_count;
  std::ranges::nth_element(sizes, size);
  return *size;
}

uint64_t compute_max_growth_bytes(std::span<const uint64_t> disk_sizes, uint32_t replica_count,
                                  uint64_t replica_bytes) {
  const uint64_t replica_growth_bytes =
      subtract_saturating(compute_max_replica_bytes(disk_sizes, replica_count), replica_bytes);
  // Replicas also fit if the total space exceeds their sum by the largest one for each disk but
  // one. A byte of growth raises that requirement by at most one byte per disk.
  const uint64_t surplus_bytes =
      subtract_saturating(std::reduce(disk_sizes.begin(), disk_sizes.end()),
                          (replica_count + disk_sizes.size() - 1) * replica_bytes);
  return std::max(replica_growth_bytes, surplus_bytes / disk_sizes.size());
}

// A server has at least two replicas of a file with the default striping, so with several targets,
// two written bytes add at most one to the size of a replacement.
uint64_t get_usable_bytes(uint64_t free_bytes, double target_count) {
  if (target_count == 0) return free_bytes;
  return target_count >= 2 ? free_bytes / 3 * 2
                           : static_cast<uint64_t>(free_bytes * target_count / (target_count + 1));
}

}  // namespace leasefs::metadata
