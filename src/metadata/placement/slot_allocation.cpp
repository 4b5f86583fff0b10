#include "metadata/placement/slot_allocation.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace leasefs::metadata {
namespace {

// A domain is weighted from this fraction of the limit on its share of the free space.
constexpr double kWeightingThreshold = 0.8;
// A change of free space below about 3% changes no choice of a server, and thus starts no new ring.
constexpr int kSignificantBits = 6;

uint64_t round_free_bytes(const Candidate& candidate) {
  const int width = static_cast<int>(std::bit_width(candidate.free_bytes));
  const int shift = std::max(0, width - kSignificantBits);
  return candidate.free_bytes >> shift << shift;
}

class SlotAllocator {
 public:
  SlotAllocator(std::span<const Candidate> candidates, uint32_t replica_count)
      : candidates_(candidates),
        replica_count_(replica_count),
        slot_counts_(candidates.size(), 1),
        domain_sizes_(count_domain_sizes(candidates)),
        total_count_(candidates.size()) {}

  void add_slots_for_free_space() {
    std::vector<double> free_bytes(domain_sizes_.size());
    for (const Candidate& candidate : candidates_) {
      free_bytes[candidate.domain_index] += static_cast<double>(candidate.free_bytes);
    }
    const double total_bytes = std::accumulate(free_bytes.begin(), free_bytes.end(), 1.0);
    for (uint32_t previous_count = 0; std::exchange(previous_count, total_count_) < total_count_;) {
      for (uint32_t domain = 0; domain < domain_sizes_.size(); ++domain) {
        if (free_bytes[domain] * replica_count_ <= kWeightingThreshold * total_bytes) continue;
        while (domain_sizes_[domain] * total_bytes < free_bytes[domain] * total_count_ &&
               (domain_sizes_[domain] + 1) * replica_count_ <= total_count_ + 1 &&
               total_count_ < kMaxStripeCount) {
          change_slot_count(domain, 1);
        }
      }
    }
  }

  // The other domains limit the bandwidth, so their servers keep equal shares, and the largest
  // domain leaves its fullest servers out.
  void limit_largest_domain() {
    const uint32_t largest = find_largest_domain();
    const uint32_t factor =
        domain_sizes_[largest] * (replica_count_ - 1) / (total_count_ - domain_sizes_[largest]);
    for (size_t index = 0; factor > 1 && index < candidates_.size(); ++index) {
      if (candidates_[index].domain_index == largest) continue;
      if (total_count_ + slot_counts_[index] * factor > ServerRing::kMaxSlotCount) break;
      add_slots(index, static_cast<int>(slot_counts_[index] * (factor - 1)));
    }
    while (domain_sizes_[find_largest_domain()] * replica_count_ > total_count_) {
      change_slot_count(find_largest_domain(), -1);
    }
  }

  std::vector<uint32_t> take_slot_counts() { return std::move(slot_counts_); }

 private:
  [[nodiscard]] uint32_t find_largest_domain() const {
    return std::ranges::max_element(domain_sizes_) - domain_sizes_.begin();
  }

  void add_slots(size_t index, int count) {
    slot_counts_[index] += count;
    domain_sizes_[candidates_[index].domain_index] += count;
    total_count_ += count;
  }

  // `sign` is 1 to add a slot to the server with the most free space per slot, and -1 to remove one
  // from the server with the least.
  void change_slot_count(uint32_t domain, int sign) {
    const auto get_rank = [&](size_t index) {
      return sign * static_cast<double>(round_free_bytes(candidates_[index])) / slot_counts_[index];
    };
    size_t best_index = candidates_.size();
    for (size_t index = 0; index < candidates_.size(); ++index) {
      if (candidates_[index].domain_index != domain || slot_counts_[index] == 0) continue;
      if (best_index == candidates_.size() || get_rank(index) > get_rank(best_index)) {
        best_index = index;
      }
    }
    add_slots(best_index, sign);
  }

  std::span<const Candidate> candidates_;
  uint32_t replica_count_;
  std::vector<uint32_t> slot_counts_;
  std::vector<uint32_t> domain_sizes_;  // In slots.
  uint32_t total_count_;
};

}  // namespace

std::vector<uint32_t> allocate_slots(std::span<const Candidate> candidates,
                                     uint32_t replica_count) {
  SlotAllocator allocator(candidates, replica_count);
  if (replica_count > 1) {
    allocator.add_slots_for_free_space();
    allocator.limit_largest_domain();
  }
  return allocator.take_slot_counts();
}

// If the `count` largest domains hold one replica of everything each, the others hold the rest.
uint64_t compute_mirrored_bytes(const std::map<uint32_t, uint64_t>& bytes_by_domain,
                                uint32_t replica_count) {
  std::vector<uint64_t> sizes;
  sizes.reserve(bytes_by_domain.size());
  for (const auto& entry : bytes_by_domain) sizes.push_back(entry.second);
  std::ranges::sort(sizes, std::greater());
  uint64_t other_bytes = std::reduce(sizes.begin(), sizes.end(), uint64_t{0});
  if (sizes.size() < replica_count) return other_bytes / replica_count;
  uint64_t mirrored_bytes = other_bytes;
  for (uint32_t count = 0; count < replica_count; ++count) {
    mirrored_bytes = std::min(mirrored_bytes, other_bytes / (replica_count - count));
    other_bytes -= sizes[count];
  }
  return mirrored_bytes;
}

}  // namespace leasefs::metadata
