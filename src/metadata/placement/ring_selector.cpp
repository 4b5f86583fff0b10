#include "metadata/placement/ring_selector.h"

#include <algorithm>
#include <numeric>

#include "metadata/placement/shard_groups.h"
#include "metadata/placement/slot_allocation.h"

namespace leasefs::metadata {
namespace {

// Erasure-coded files take turns on this many rings. More of them spread a rebuild over more
// servers, and let more combinations of failures lose data.
constexpr size_t kGroupRingCount = 4;

// Unlike std::shuffle, gives the same order for one seed with every standard library.
template <typename T>
void shuffle_elements(Runtime& runtime, std::vector<T>& elements) {
  for (size_t count = elements.size(); count > 1; --count) {
    std::swap(elements[count - 1], elements[runtime.generate_random() % count]);
  }
}

}  // namespace

std::shared_ptr<const ServerRing> RingSelector::select_ring(std::span<const Candidate> candidates,
                                                            RedundancyScheme scheme) {
  const std::vector<uint32_t> slot_counts = allocate_slots(candidates, scheme.get_replica_count());
  std::vector<Member> members;
  members.reserve(candidates.size());
  for (const Candidate& candidate : candidates) {
    members.push_back({candidate.server_id, candidate.domain_index, slot_counts[members.size()]});
  }
  const bool has_groups = scheme.is_erasure_coded();
  const uint32_t round_count = has_groups ? count_group_rounds(candidates, slot_counts, scheme) : 0;
  CurrentRings& current = current_rings_[scheme];
  if (members != current.members || round_count != current.round_count) {
    current = {.members = std::move(members), .round_count = round_count};
  }
  const size_t index = current.selection_count++ % (has_groups ? kGroupRingCount : 1);
  if (index < current.rings.size()) return current.rings[index];
  pb::ServerRing message;
  message.set_ring_id(++last_ring_id_);
  if (has_groups) {
    const std::vector<ServerId> server_ids =
        draw_shard_groups(runtime_, candidates, slot_counts, round_count, scheme);
    message.mutable_server_ids()->Add(server_ids.begin(), server_ids.end());
    message.set_group_size(scheme.get_replica_count());
  } else {
    draw_domain_slots(current.members, message);
  }
  return current.rings.emplace_back(ServerRing::decode_ring(message).value());
}

void RingSelector::draw_domain_slots(std::span<const Member> members, pb::ServerRing& message) {
  std::vector<std::vector<ServerId>> domains;
  for (const Member& member : members) {
    if (member.domain_index >= domains.size()) domains.resize(member.domain_index + 1);
    std::vector<ServerId>& slots = domains[member.domain_index];
    slots.insert(slots.end(), member.slot_count, member.server_id);
  }
  std::erase(domains, std::vector<ServerId>());
  shuffle_elements(runtime_, domains);
  for (std::vector<ServerId>& slots : domains) {
    shuffle_elements(runtime_, slots);
    message.mutable_server_ids()->Add(slots.begin(), slots.end());
    message.add_domain_sizes(slots.size());
  }
}

RingWindow RingSelector::select_window(const ServerRing& ring, uint32_t replica_count,
                                       uint32_t stripe_count) {
  const uint32_t slot_count = ring.get_slot_count();
  const uint32_t distance_count = ring.count_distances(replica_count);
  RingWindow window{.first_slot = static_cast<uint16_t>(runtime_.generate_random() % slot_count),
                    .replica_count = static_cast<uint16_t>(replica_count)};
  if (ring.has_groups()) {
    window.first_slot -= window.first_slot % replica_count;
    return window;
  }
  if (stripe_count < slot_count) {
    // With consecutive slots and a distance of at least `stripe_count`, no slot is used twice.
    const uint32_t min_round = std::min(
        distance_count - 1, stripe_count - std::min(stripe_count, ring.get_min_distance()));
    window.first_round = min_round + runtime_.generate_random() % (distance_count - min_round);
    return window;
  }
  do {
    window.slot_step = 1 + runtime_.generate_random() % slot_count;
  } while (std::gcd<uint32_t>(window.slot_step, slot_count) != 1);
  window.first_round = next_round_;
  const uint32_t round_count = (stripe_count + slot_count - 1) / slot_count;
  next_round_ += round_count;
  // Small files use only their first round, which must not always have the same few distances.
  if (next_round_ % distance_count < round_count) {
    next_round_ += runtime_.generate_random() % round_count;
  }
  return window;
}

}  // namespace leasefs::metadata
