#include "metadata/placement/shard_groups.h"

#include <algorithm>
#include <numeric>
#include <queue>
#include <random>

namespace leasefs::metadata {
namespace {

// With 8+2, each server then has one parity shard of a file, which healthy reads do not use.
constexpr uint32_t kMinGroupRoundCount = 5;
constexpr uint32_t kMaxGroupRoundCount = 16;
// At most one in this many slots is left over after the last group.
constexpr uint32_t kSlotsPerUnusedSlot = 50;
constexpr size_t kSwapsPerSlot = 100;
constexpr size_t kMaxSwapCount = 500'000;  // A few milliseconds.

// The greatest one has the most slots left to assign. Equal ones are in random order.
struct Demand {
  uint32_t remaining_count = 0;
  uint64_t random_rank = 0;
  uint32_t index = 0;  // Of a domain or a candidate.

  auto operator<=>(const Demand&) const = default;
};
using DemandQueue = std::priority_queue<Demand>;

Demand take_greatest_demand(DemandQueue& queue) {
  const Demand demand = queue.top();
  queue.pop();
  return demand;
}

// Healthy reads use only data shards. Swaps within groups that make nothing worse move a surplus of
// parity shards at random until it meets a deficit.
void balance_parity_shards(Runtime& runtime, std::span<uint32_t> members, size_t candidate_count,
                           RedundancyScheme scheme) {
  const uint32_t group_size = scheme.get_replica_count();
  // The parity shards of each candidate less the expected number, times the group size.
  std::vector<int64_t> surpluses(candidate_count);
  for (size_t slot = 0; slot < members.size(); ++slot) {
    surpluses[members[slot]] -= scheme.parity_shard_count;
    if (slot % group_size >= scheme.data_shard_count) surpluses[members[slot]] += group_size;
  }
  std::minstd_rand random(runtime.generate_random());
  for (size_t count = std::min(members.size() * kSwapsPerSlot, kMaxSwapCount); count > 0; --count) {
    const auto group = members.subspan(random() % (members.size() / group_size) * group_size);
    uint32_t& data = group[random() % scheme.data_shard_count];
    uint32_t& parity = group[scheme.data_shard_count + random() % scheme.parity_shard_count];
    if (surpluses[parity] - surpluses[data] < group_size) continue;
    surpluses[parity] -= group_size;
    surpluses[data] += group_size;
    std::swap(data, parity);
  }
}

}  // namespace

uint32_t count_group_rounds(std::span<const Candidate> candidates,
                            std::span<const uint32_t> slot_counts, RedundancyScheme scheme) {
  const uint32_t slot_count = std::reduce(slot_counts.begin(), slot_counts.end());
  size_t disk_count = 0;
  for (const Candidate& candidate : candidates) disk_count += candidate.disk_count;
  // A shard lies on one disk.
  uint32_t round_count = std::clamp<size_t>((disk_count - 1) / candidates.size() + 1,
                                            kMinGroupRoundCount, kMaxGroupRoundCount);
  while (round_count * slot_count % scheme.get_replica_count() * kSlotsPerUnusedSlot >
         round_count * slot_count) {
    ++round_count;
  }
  const uint32_t max_slot_count =
      std::min(ServerRing::kMaxSlotCount, kMaxStripeCount * scheme.get_replica_count());
  return std::clamp(max_slot_count / slot_count, 1U, round_count);
}

// Each group takes the domains with the most slots left, so none is left with more than there are
// groups to come.
std::vector<ServerId> draw_shard_groups(Runtime& runtime, std::span<const Candidate> candidates,
                                        std::span<const uint32_t> slot_counts, uint32_t round_count,
                                        RedundancyScheme scheme) {
  const auto add_demand = [&](DemandQueue& queue, uint32_t count, uint32_t index) {
    if (count > 0) queue.push({count, runtime.generate_random(), index});
  };
  std::vector<uint32_t> domain_counts(count_domain_sizes(candidates).size());
  std::vector<DemandQueue> servers_by_domain(domain_counts.size());
  for (uint32_t index = 0; index < candidates.size(); ++index) {
    const uint32_t domain_index = candidates[index].domain_index;
    add_demand(servers_by_domain[domain_index], slot_counts[index] * round_count, index);
    domain_counts[domain_index] += slot_counts[index] * round_count;
  }
  DemandQueue domains;
  for (uint32_t index = 0; index < domain_counts.size(); ++index) {
    add_demand(domains, domain_counts[index], index);
  }

  std::vector<uint32_t> members;  // Indexes of candidates.
  const uint32_t group_size = scheme.get_replica_count();
  while (domains.size() >= group_size && members.size() < kMaxStripeCount * group_size) {
    std::vector<Demand> chosen_domains(group_size);
    std::ranges::generate(chosen_domains, [&] { return take_greatest_demand(domains); });
    for (const Demand& domain : chosen_domains) {
      const Demand server = take_greatest_demand(servers_by_domain[domain.index]);
      add_demand(servers_by_domain[domain.index], server.remaining_count - 1, server.index);
      add_demand(domains, domain.remaining_count - 1, domain.index);
      members.push_back(server.index);
    }
  }
  balance_parity_shards(runtime, members, candidates.size(), scheme);
  std::vector<ServerId> server_ids(members.size());
  std::ranges::transform(members, server_ids.begin(),
                         [&](uint32_t index) { return candidates[index].server_id; });
  return server_ids;
}

}  // namespace leasefs::metadata
