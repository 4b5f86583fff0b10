#include "metadata/placement/placement_selection.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <tuple>

#include "metadata/placement/ring_selector.h"
#include "metadata/placement/shard_groups.h"
#include "metadata/placement/slot_allocation.h"
#include "protocol/striping_options.h"

namespace leasefs::metadata {
namespace {

// A server with less than this share of the mean free space gets no stripes of new files.
constexpr double kMinFreeSpaceShare = 0.05;
// A failed server is rebuilt over `mirror_count` links per round of stripes. More rounds shorten
// that, but multiply the commit records of interleaved writes. See journal/failure-stall.md.
constexpr size_t kMaxRoundCount = 4;
constexpr size_t kMaxDiskRoundCount = 8;
// Up to this many stripes, a file that does not use all servers is placed stripe by stripe.
constexpr uint32_t kMaxExplicitStripeCount = 8;

// Drops suspected and nearly full servers, unless too few failure domains would remain.
void drop_poor_candidates(std::vector<Candidate>& candidates, RedundancyScheme scheme) {
  double total_free_bytes = 0;
  for (const Candidate& candidate : candidates) total_free_bytes += candidate.free_bytes;
  const double min_free_bytes = kMinFreeSpaceShare * total_free_bytes / candidates.size();
  std::vector<Candidate> preferred = candidates;
  std::erase_if(preferred, [&](const Candidate& candidate) {
    return candidate.is_suspected || static_cast<double>(candidate.free_bytes) < min_free_bytes;
  });
  if (count_domains(preferred) >= scheme.get_replica_count()) candidates = std::move(preferred);
}

// Further rounds help only while each replica of a failed server has its own source and target.
size_t count_rounds(size_t server_count, uint32_t mirror_count) {
  if (mirror_count == 1) return 1;
  return std::clamp<size_t>((server_count - 1) / (size_t{2} * mirror_count), 1, kMaxRoundCount);
}

// A replica lies on one disk, and each round gives a server `mirror_count` of them.
size_t count_rounds_for_disks(std::span<const Candidate> candidates, uint32_t mirror_count) {
  size_t disk_count = 0;
  for (const Candidate& candidate : candidates) disk_count += candidate.disk_count;
  return std::min((disk_count - 1) / (candidates.size() * mirror_count) + 1, kMaxDiskRoundCount);
}

uint32_t count_mirrored_stripes(std::span<const Candidate> candidates, uint32_t mirror_count,
                                size_t slot_count) {
  const size_t round_count = std::min(std::max(count_rounds(candidates.size(), mirror_count),
                                               count_rounds_for_disks(candidates, mirror_count)),
                                      kMaxStripeCount / slot_count);
  return round_count > 0 ? round_count * slot_count : kMaxStripeCount;
}

uint32_t choose_stripe_count(const pb::StripingOptions& striping, uint64_t default_count) {
  if (striping.stripe_count() != 0) return striping.stripe_count();
  if (striping.size_hint() == 0) return default_count;
  return std::min(default_count, (striping.size_hint() - 1) / striping.stripe_unit() + 1);
}

StripeMap place_greedily(Runtime& runtime, std::vector<Candidate> candidates,
                         uint32_t replica_count, uint32_t stripe_count) {
  std::vector<StripePlacement> stripes(stripe_count, {.changed_epoch = 1});
  for (StripePlacement& stripe : stripes) {
    absl::InlinedVector<uint32_t, kMaxMirrorCount> used_domains;
    while (stripe.replicas.size() < replica_count) {
      const Candidate* target = select_target(runtime, candidates, [&](const Candidate& candidate) {
        return std::ranges::count(used_domains, candidate.domain_index) == 0;
      });
      used_domains.push_back(target->domain_index);
      stripe.replicas.push_back({target->server_id});
    }
  }
  return StripeMap(stripes);
}

// A ring has whole slots, so the replicas beyond a server's share are placed one by one.
void apply_shares(Runtime& runtime, std::vector<Candidate>& candidates, StripeMap& stripes) {
  const auto has_full_share = [](const Candidate& candidate) { return candidate.share == 1; };
  if (std::ranges::all_of(candidates, has_full_share)) return;
  const std::vector<uint32_t> replica_counts = stripes.count_writable_replicas();
  absl::flat_hash_map<ServerId, uint32_t> domain_indexes;
  for (Candidate& candidate : candidates) {
    const ServerId id = candidate.server_id;
    domain_indexes[id] = candidate.domain_index;
    candidate.replica_count = id < replica_counts.size() ? replica_counts[id] : 0;
  }
  for (const Candidate& source : candidates) {
    if (has_full_share(source)) continue;
    const StripeList placed = stripes.find_stripes(source.server_id);
    const double rounding = static_cast<double>(runtime.generate_random()) / 0x1p64;
    const auto kept_count = static_cast<size_t>(source.share * placed.size() + rounding);
    for (const uint32_t stripe : placed | std::views::drop(kept_count)) {
      StripePlacement placement = stripes[stripe];
      const Candidate* target = select_target(runtime, candidates, [&](const Candidate& candidate) {
        return has_full_share(candidate) &&
               std::ranges::none_of(placement.replicas, [&](const ReplicaPlacement& replica) {
                 return replica.server_id != source.server_id &&
                        domain_indexes.at(replica.server_id) == candidate.domain_index;
               });
      });
      if (target == nullptr) continue;
      std::ranges::find(placement.replicas, source.server_id, &ReplicaPlacement::server_id)
          ->server_id = target->server_id;
      stripes.set_stripe(stripe, std::move(placement));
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
  RETURN_IF_ERROR(check_redundancy_options(striping));
  if (!pb::Compression_IsValid(striping.compression())) {
    return make_error(ErrorCode::kInvalidArgument, "compression {} is outside 0 to {}",
                      static_cast<int>(striping.compression()),
                      static_cast<int>(pb::Compression_MAX));
  }
  return {};
}

Candidate* select_target(Runtime& runtime, std::span<Candidate> candidates,
                         absl::FunctionRef<bool(const Candidate&)> is_eligible) {
  // A target receives the whole replica over the link that the writers fill; a source only sends.
  const auto get_rank = [](const Candidate& candidate) {
    return std::tuple(candidate.is_suspected, candidate.share < 1, candidate.copy_count.as_target,
                      candidate.total_copy_count.as_target, candidate.copy_count.as_source,
                      candidate.total_copy_count.as_source, candidate.replica_count);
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

void count_default_replicas(std::vector<Candidate>& candidates, RedundancyScheme scheme) {
  drop_poor_candidates(candidates, scheme);
  const uint32_t replica_count = scheme.get_replica_count();
  const std::vector<uint32_t> slot_counts = allocate_slots(candidates, replica_count);
  const uint32_t slot_count = std::reduce(slot_counts.begin(), slot_counts.end());
  const uint32_t count_per_slot =
      scheme.is_erasure_coded()
          ? count_group_rounds(candidates, slot_counts, scheme)
          : replica_count *
                std::max(
                    1U, count_mirrored_stripes(candidates, replica_count, slot_count) / slot_count);
  for (size_t index = 0; index < candidates.size(); ++index) {
    candidates[index].replica_count = slot_counts[index] * count_per_slot;
  }
}

Placement select_placement(Runtime& runtime, RingSelector& rings, std::vector<Candidate> candidates,
                           const pb::StripingOptions& striping) {
  const RedundancyScheme scheme = get_scheme(striping);
  drop_poor_candidates(candidates, scheme);
  Placement placement{.epoch = 1,
                      .stripe_unit = striping.stripe_unit(),
                      .compression = striping.compression(),
                      .scheme = scheme};
  const uint32_t replica_count =
      std::min<size_t>(scheme.get_replica_count(), count_domains(candidates));
  const std::shared_ptr<const ServerRing> ring = rings.select_ring(
      candidates,
      scheme.is_erasure_coded() ? scheme : RedundancyScheme::create_mirrored(replica_count));
  const uint32_t slot_count = ring->get_slot_count();
  const uint32_t stripe_count = choose_stripe_count(
      striping, ring->has_groups()
                    ? slot_count / replica_count
                    : count_mirrored_stripes(candidates, scheme.get_replica_count(), slot_count));
  if (!ring->has_groups() && stripe_count <= kMaxExplicitStripeCount && stripe_count < slot_count) {
    placement.stripes = place_greedily(runtime, std::move(candidates), replica_count, stripe_count);
  } else {
    placement.stripes =
        StripeMap(ring, rings.select_window(*ring, replica_count, stripe_count), stripe_count);
    apply_shares(runtime, candidates, placement.stripes);
  }
  return placement;
}

}  // namespace leasefs::metadata
