#include "metadata/placement_selection.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace leasefs::metadata {
namespace {

// A server with less than this share of the mean free space gets no stripes of new files.
constexpr double kMinFreeSpaceShare = 0.05;
// Limits the bandwidth that a file leaves unused to 2%.
constexpr size_t kServersPerSpare = 50;

// Unlike std::shuffle, gives the same order for one seed with every standard library.
template <typename T>
void shuffle_elements(Runtime& runtime, std::vector<T>& elements) {
  for (size_t count = elements.size(); count > 1; --count) {
    std::swap(elements[count - 1], elements[runtime.generate_random() % count]);
  }
}

// Returns the number of candidates for each domain index.
std::vector<uint32_t> count_domain_sizes(std::span<const Candidate> candidates) {
  std::vector<uint32_t> sizes;
  for (const Candidate& candidate : candidates) {
    if (candidate.domain_index >= sizes.size()) sizes.resize(candidate.domain_index + 1);
    ++sizes[candidate.domain_index];
  }
  return sizes;
}

size_t count_domains(std::span<const Candidate> candidates) {
  const std::vector<uint32_t> sizes = count_domain_sizes(candidates);
  return sizes.size() - std::ranges::count(sizes, 0U);
}

// Drops suspected and nearly full servers, unless too few failure domains would remain.
void drop_poor_candidates(std::vector<Candidate>& candidates, uint32_t mirror_count) {
  double total_free_bytes = 0;
  for (const Candidate& candidate : candidates) total_free_bytes += candidate.free_bytes;
  const double min_free_bytes = kMinFreeSpaceShare * total_free_bytes / candidates.size();
  std::vector<Candidate> preferred = candidates;
  std::erase_if(preferred, [&](const Candidate& candidate) {
    return candidate.is_suspected || static_cast<double>(candidate.free_bytes) < min_free_bytes;
  });
  if (count_domains(preferred) >= mirror_count) candidates = std::move(preferred);
}

// Returns by how much the default stripe count is below the number of candidates. Without spare
// bandwidth, a server that takes over a failed replica has three to write where all others have
// two, and the checkpoint waits for it. See journal/failure-stall.md.
size_t count_spares(std::span<const Candidate> candidates, uint32_t mirror_count) {
  if (mirror_count == 1 || candidates.size() < kServersPerSpare) return 0;
  // With no further domain, all replicas of a failed server would need the same spare.
  if (count_domains(candidates) <= mirror_count) return 0;
  return candidates.size() < kServersPerSpare * mirror_count ? 1 : mirror_count;
}

// Takes each spare from the largest domain, so that the other servers still form a ring.
void drop_spares(Runtime& runtime, std::vector<Candidate>& candidates, size_t spare_count) {
  shuffle_elements(runtime, candidates);
  std::vector<uint32_t> sizes = count_domain_sizes(candidates);
  for (; spare_count > 0; --spare_count) {
    const auto spare = std::ranges::max_element(
        candidates, {}, [&](const Candidate& candidate) { return sizes[candidate.domain_index]; });
    --sizes[spare->domain_index];
    candidates.erase(spare);
  }
}

uint32_t choose_stripe_count(const pb::StripingOptions& striping, size_t server_count) {
  if (striping.stripe_count() != 0) return striping.stripe_count();
  uint64_t count = std::min<uint64_t>(server_count, kMaxStripeCount);
  if (striping.size_hint() != 0) {
    count = std::min(count, (striping.size_hint() - 1) / striping.stripe_unit() + 1);
  }
  return count;
}

// Returns the servers in a random order in which each failure domain is contiguous.
std::vector<ServerId> make_ring(Runtime& runtime, std::vector<Candidate> candidates,
                                std::span<const uint32_t> domain_sizes) {
  shuffle_elements(runtime, candidates);
  std::vector<ServerId> ring(candidates.size());
  std::vector<std::optional<size_t>> next_positions(domain_sizes.size());
  size_t reserved_count = 0;
  for (const Candidate& candidate : candidates) {
    std::optional<size_t>& position = next_positions[candidate.domain_index];
    if (!position) {
      position = reserved_count;
      reserved_count += domain_sizes[candidate.domain_index];
    }
    ring[(*position)++] = candidate.server_id;
  }
  return ring;
}

// Puts the mirrors of each stripe at one distance on the ring, which no domain spans.
// Each round of stripes loads every server equally. It has its own distance, so that the replicas
// of a failed server are copied from different peers.
void place_on_ring(Runtime& runtime, std::vector<Candidate> candidates, uint32_t mirror_count,
                   std::span<const uint32_t> domain_sizes, Placement& placement) {
  const std::vector<ServerId> ring = make_ring(runtime, std::move(candidates), domain_sizes);
  const size_t min_distance = std::ranges::max(domain_sizes);
  // At exactly ring.size() / mirror_count, all stripes of a server would have the same peers.
  const size_t max_distance = std::max(min_distance, (ring.size() - 1) / mirror_count);
  const size_t distance_count = max_distance - min_distance + 1;
  const size_t first_distance_index = runtime.generate_random() % distance_count;

  std::vector<uint32_t> positions(ring.size());
  std::iota(positions.begin(), positions.end(), 0);
  shuffle_elements(runtime, positions);
  for (size_t stripe = 0; stripe < placement.stripes.size(); ++stripe) {
    const size_t distance =
        min_distance + (first_distance_index + stripe / ring.size()) % distance_count;
    for (uint32_t mirror = 0; mirror < mirror_count; ++mirror) {
      const size_t position = positions[stripe % ring.size()] + mirror * distance;
      placement.stripes[stripe].replicas.push_back({ring[position % ring.size()]});
    }
  }
}

void place_greedily(Runtime& runtime, std::vector<Candidate> candidates, uint32_t mirror_count,
                    Placement& placement) {
  for (StripePlacement& stripe : placement.stripes) {
    absl::InlinedVector<uint32_t, kMaxMirrorCount> used_domains;
    while (stripe.replicas.size() < mirror_count) {
      const Candidate* target = select_target(runtime, candidates, [&](const Candidate& candidate) {
        return std::ranges::count(used_domains, candidate.domain_index) == 0;
      });
      if (target == nullptr) break;
      used_domains.push_back(target->domain_index);
      stripe.replicas.push_back({target->server_id});
    }
  }
}

}  // namespace

Status check_striping(const pb::StripingOptions& striping) {
  const uint32_t unit = striping.stripe_unit();
  if (unit != 0 && (unit < kMinStripeUnit || unit > kMaxStripeUnit)) {
    return make_error(ErrorCode::kInvalidArgument, "stripe_unit {} is outside {} to {}", unit,
                      kMinStripeUnit, kMaxStripeUnit);
  }
  if (striping.stripe_count() > kMaxStripeCount) {
    return make_error(ErrorCode::kInvalidArgument, "stripe_count {} exceeds {}",
                      striping.stripe_count(), kMaxStripeCount);
  }
  if (striping.mirror_count() > kMaxMirrorCount) {
    return make_error(ErrorCode::kInvalidArgument, "mirror_count {} exceeds {}",
                      striping.mirror_count(), kMaxMirrorCount);
  }
  return {};
}

Candidate* select_target(Runtime& runtime, std::span<Candidate> candidates,
                         absl::FunctionRef<bool(const Candidate&)> is_eligible) {
  const auto get_rank = [](const Candidate& candidate) {
    return std::tuple(candidate.is_suspected, candidate.replica_count);
  };
  Candidate* target = nullptr;
  uint64_t total_weight = 0;
  for (Candidate& candidate : candidates) {
    if (target != nullptr && get_rank(candidate) > get_rank(*target)) continue;
    if (!is_eligible(candidate)) continue;
    if (target != nullptr && get_rank(candidate) < get_rank(*target)) total_weight = 0;
    const uint64_t weight = candidate.free_bytes / kMiB + 1;
    total_weight += weight;
    if (runtime.generate_random() % total_weight < weight) target = &candidate;
  }
  if (target != nullptr) ++target->replica_count;
  return target;
}

Placement select_placement(Runtime& runtime, std::vector<Candidate> candidates,
                           const pb::StripingOptions& striping) {
  const uint32_t mirror_count = striping.mirror_count();
  drop_poor_candidates(candidates, mirror_count);
  Placement placement{.epoch = 1, .stripe_unit = striping.stripe_unit()};
  const size_t spare_count = count_spares(candidates, mirror_count);
  const size_t full_width = candidates.size() - spare_count;
  placement.stripes.resize(choose_stripe_count(striping, full_width), {.changed_epoch = 1});
  // Each replica of a failed server needs its own target. One spare stripe leaves `mirror_count`
  // servers a replica short; idle servers also have the bandwidth to copy what was written.
  if (placement.stripes.size() == full_width && spare_count == mirror_count) {
    drop_spares(runtime, candidates, spare_count);
  }

  const std::vector<uint32_t> domain_sizes = count_domain_sizes(candidates);
  if (placement.stripes.size() >= full_width &&
      std::ranges::max(domain_sizes) * mirror_count <= candidates.size()) {
    place_on_ring(runtime, std::move(candidates), mirror_count, domain_sizes, placement);
  } else {
    place_greedily(runtime, std::move(candidates), mirror_count, placement);
  }
  return placement;
}

}  // namespace leasefs::metadata
