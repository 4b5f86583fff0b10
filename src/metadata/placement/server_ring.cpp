#include "metadata/placement/server_ring.h"

#include <algorithm>
#include <numeric>

namespace leasefs::metadata {
namespace {

// Unlike std::shuffle, gives the same order for one seed with every standard library.
template <typename T>
void shuffle_elements(Runtime& runtime, std::vector<T>& elements) {
  for (size_t count = elements.size(); count > 1; --count) {
    std::swap(elements[count - 1], elements[runtime.generate_random() % count]);
  }
}

// Takes each server from the largest of `domain_sizes`, so that the others still form a ring.
std::vector<ServerId> select_idle_servers(Runtime& runtime, std::span<const Candidate> candidates,
                                          size_t idle_count, std::span<uint32_t> domain_sizes) {
  if (idle_count == 0) return {};
  std::vector<Candidate> remaining(candidates.begin(), candidates.end());
  shuffle_elements(runtime, remaining);
  std::vector<ServerId> idle_ids;
  while (idle_ids.size() < idle_count) {
    const auto idle = std::ranges::max_element(remaining, {}, [&](const Candidate& candidate) {
      return domain_sizes[candidate.domain_index];
    });
    --domain_sizes[idle->domain_index];
    idle_ids.push_back(idle->server_id);
    remaining.erase(idle);
  }
  return idle_ids;
}

}  // namespace

bool ServerRing::place_stripes(Runtime& runtime, std::span<const Candidate> candidates,
                               size_t idle_count, uint32_t mirror_count, Placement& placement) {
  const std::vector<uint32_t> domain_sizes = count_domain_sizes(candidates);
  std::vector<uint32_t> active_domain_sizes = domain_sizes;
  const std::vector<ServerId> idle_ids =
      select_idle_servers(runtime, candidates, idle_count, active_domain_sizes);
  const size_t ring_size = candidates.size() - idle_count;
  const size_t min_distance = std::ranges::max(active_domain_sizes);
  if (min_distance * mirror_count > ring_size) return false;
  // At exactly ring_size / mirror_count, all stripes of a server would have the same peers.
  const size_t max_distance = std::max(min_distance, (ring_size - 1) / mirror_count);
  const size_t distance_count = max_distance - min_distance + 1;
  const size_t round_count = (placement.stripes.size() + ring_size - 1) / ring_size;

  std::vector<Member> members;
  members.reserve(candidates.size());
  for (const Candidate& candidate : candidates) {
    members.push_back({candidate.server_id, candidate.domain_index});
  }
  if (members != members_ || next_distance_index_ + round_count > distance_count) {
    members_ = std::move(members);
    draw_order(runtime, domain_sizes);
  }
  std::vector<ServerId> ring = order_;
  for (const ServerId idle_id : idle_ids) std::erase(ring, idle_id);

  std::vector<uint32_t> positions(ring_size);
  std::iota(positions.begin(), positions.end(), 0);
  shuffle_elements(runtime, positions);
  for (size_t stripe = 0; stripe < placement.stripes.size(); ++stripe) {
    const size_t distance =
        min_distance + (next_distance_index_ + stripe / ring_size) % distance_count;
    for (uint32_t mirror = 0; mirror < mirror_count; ++mirror) {
      const size_t position = positions[stripe % ring_size] + mirror * distance;
      placement.stripes[stripe].replicas.push_back({ring[position % ring_size]});
    }
  }
  // In `order_`, each idle server between two mirrors adds one to their distance.
  next_distance_index_ += round_count + idle_count;
  return true;
}

void ServerRing::draw_order(Runtime& runtime, std::span<const uint32_t> domain_sizes) {
  std::vector<Member> members = members_;
  shuffle_elements(runtime, members);
  order_.resize(members.size());
  next_distance_index_ = 0;
  std::vector<std::optional<size_t>> next_positions(domain_sizes.size());
  size_t reserved_count = 0;
  for (const Member& member : members) {
    std::optional<size_t>& position = next_positions[member.domain_index];
    if (!position) {
      position = reserved_count;
      reserved_count += domain_sizes[member.domain_index];
    }
    order_[(*position)++] = member.server_id;
  }
}

}  // namespace leasefs::metadata
