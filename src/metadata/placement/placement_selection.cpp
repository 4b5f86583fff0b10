#include "metadata/placement/placement_selection.h"

#include <algorithm>
#include <tuple>

#include "metadata/placement/server_ring.h"

namespace leasefs::metadata {
namespace {

// A server with less than this share of the mean free space gets no stripes of new files.
constexpr double kMinFreeSpaceShare = 0.05;
// Limits the bandwidth that a file leaves unused to 2%.
constexpr size_t kServersPerSpare = 50;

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

uint32_t choose_stripe_count(const pb::StripingOptions& striping, size_t server_count) {
  if (striping.stripe_count() != 0) return striping.stripe_count();
  uint64_t count = std::min<uint64_t>(server_count, kMaxStripeCount);
  if (striping.size_hint() != 0) {
    count = std::min(count, (striping.size_hint() - 1) / striping.stripe_unit() + 1);
  }
  return count;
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
  if (!pb::Compression_IsValid(striping.compression())) {
    return make_error(ErrorCode::kInvalidArgument, "compression {} is outside 0 to {}",
                      static_cast<int>(striping.compression()),
                      static_cast<int>(pb::Compression_MAX));
  }
  return {};
}

Candidate* select_target(Runtime& runtime, std::span<Candidate> candidates,
                         absl::FunctionRef<bool(const Candidate&)> is_eligible) {
  const auto get_rank = [](const Candidate& candidate) {
    return std::tuple(candidate.is_suspected, candidate.copy_count, candidate.total_copy_count,
                      candidate.replica_count);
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

Placement select_placement(Runtime& runtime, ServerRing& ring, std::vector<Candidate> candidates,
                           const pb::StripingOptions& striping) {
  const uint32_t mirror_count = striping.mirror_count();
  drop_poor_candidates(candidates, mirror_count);
  Placement placement{
      .epoch = 1, .stripe_unit = striping.stripe_unit(), .compression = striping.compression()};
  const size_t spare_count = count_spares(candidates, mirror_count);
  const size_t full_width = candidates.size() - spare_count;
  placement.stripes.resize(choose_stripe_count(striping, full_width), {.changed_epoch = 1});
  // Each replica of a failed server needs its own target. One spare stripe leaves `mirror_count`
  // servers a replica short; idle servers also have the bandwidth to copy what was written.
  const size_t idle_count =
      placement.stripes.size() == full_width && spare_count == mirror_count ? spare_count : 0;
  if (placement.stripes.size() < full_width ||
      !ring.place_stripes(runtime, candidates, idle_count, mirror_count, placement)) {
    place_greedily(runtime, std::move(candidates), mirror_count, placement);
  }
  return placement;
}

}  // namespace leasefs::metadata
