#include "metadata/space/replacement_space.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

namespace leasefs::metadata {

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

// A server has at least two replicas of a file with the default striping, so with several targets,
// two written bytes add at most one to the size of a replacement.
uint64_t get_usable_bytes(uint64_t free_bytes, size_t target_count) {
  if (target_count == 0) return free_bytes;
  return target_count == 1 ? free_bytes / 2 : free_bytes / 3 * 2;
}

}  // namespace leasefs::metadata
