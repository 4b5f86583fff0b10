#include "metadata/placement/ring_selector.h"

#include <algorithm>
#include <numeric>

#include "metadata/placement/slot_allocation.h"

namespace leasefs::metadata {
namespace {

// Unlike std::shuffle, gives the same order for one seed with every standard library.
template <typename T>
void shuffle_elements(Runtime& runtime, std::vector<T>& elements) {
  for (size_t count = elements.size(); count > 1; --count) {
    std::swap(elements[count - 1], elements[runtime.generate_random() % count]);
  }
}

}  // namespace

std::shared_ptr<const ServerRing> RingSelector::select_ring(std::span<const Candidate> candidates,
                                                            uint32_t replica_count) {
  const std::vector<uint32_t> slot_counts = allocate_slots(candidates, replica_count);
  std::vector<Member> members;
  members.reserve(candidates.size());
  for (const Candidate& candidate : candidates) {
    members.push_back({candidate.server_id, candidate.domain_index, slot_counts[members.size()]});
  }
  CurrentRing& current = current_rings_[replica_count];
  if (members != current.members) {
    current.ring = draw_ring(members);
    current.members = std::move(members);
  }
  return current.ring;
}

std::shared_ptr<const ServerRing> RingSelector::draw_ring(std::span<const Member> members) {
  std::vector<std::vector<ServerId>> domains;
  for (const Member& member : members) {
    if (member.domain_index >= domains.size()) domains.resize(member.domain_index + 1);
    std::vector<ServerId>& slots = domains[member.domain_index];
    slots.insert(slots.end(), member.slot_count, member.server_id);
  }
  std::erase(domains, std::vector<ServerId>());
  shuffle_elements(runtime_, domains);
  pb::ServerRing message;
  message.set_ring_id(++last_ring_id_);
  for (std::vector<ServerId>& slots : domains) {
    shuffle_elements(runtime_, slots);
    message.mutable_server_ids()->Add(slots.begin(), slots.end());
    message.add_domain_sizes(slots.size());
  }
  return ServerRing::decode_ring(message).value();
}

RingWindow RingSelector::select_window(const ServerRing& ring, uint32_t replica_count,
                                       uint32_t stripe_count) {
  const uint32_t slot_count = ring.get_slot_count();
  const uint32_t distance_count = ring.count_distances(replica_count);
  RingWindow window{.first_slot = static_cast<uint16_t>(runtime_.generate_random() % slot_count),
                    .replica_count = static_cast<uint16_t>(replica_count)};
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
