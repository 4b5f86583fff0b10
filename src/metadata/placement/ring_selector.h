// Chooses the server ring of a new file, and the file's window of it. Files share a ring until the
// candidates or their numbers of slots change.
#pragma once

#include <map>

#include "metadata/placement/placement_selection.h"

namespace leasefs::metadata {

class RingSelector {
 public:
  // New rings get ids above `last_ring_id`.
  RingSelector(Runtime& runtime, uint64_t last_ring_id)
      : runtime_(runtime), last_ring_id_(last_ring_id) {}

  // `candidates` must have a domain for each replica of `scheme`.
  std::shared_ptr<const ServerRing> select_ring(std::span<const Candidate> candidates,
                                                RedundancyScheme scheme);
  // Consecutive calls return windows that pair the servers differently.
  RingWindow select_window(const ServerRing& ring, uint32_t replica_count, uint32_t stripe_count);

 private:
  struct Member {
    ServerId server_id = 0;
    uint32_t domain_index = 0;
    uint32_t slot_count = 0;

    bool operator==(const Member&) const = default;
  };
  struct CurrentRings {
    std::vector<Member> members;  // In the order of the candidates.
    uint32_t round_count = 0;     // Of rings with groups.
    std::vector<std::shared_ptr<const ServerRing>> rings;
    size_t selection_count = 0;
  };

  void draw_domain_slots(std::span<const Member> members, pb::ServerRing& message);

  Runtime& runtime_;
  uint64_t last_ring_id_;
  std::map<RedundancyScheme, CurrentRings> current_rings_;
  uint16_t next_round_ = 0;
};

}  // namespace leasefs::metadata
