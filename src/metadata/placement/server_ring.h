// Places files that span the cluster, so that every server has the same load and consecutive files
// give it different peers. The replicas of a failed server are then copied from different sources.
#pragma once

#include "metadata/placement/placement_selection.h"

namespace leasefs::metadata {

// The servers in a random order in which each failure domain is contiguous. Each round of stripes,
// one per server, has its mirrors at one distance on the ring, which no domain spans. The order
// changes with the candidates, and when the distances are used up.
class ServerRing {
 public:
  // Adds `mirror_count` replicas to each stripe of `placement`, and leaves `idle_count` servers
  // unused. Returns false, and adds none, if a domain has more than 1 / `mirror_count` of the rest.
  bool place_stripes(Runtime& runtime, std::span<const Candidate> candidates, size_t idle_count,
                     uint32_t mirror_count, Placement& placement);
  // Makes the next placement draw a new order, with every distance unused.
  void discard_order() { members_.clear(); }

 private:
  struct Member {
    ServerId server_id = 0;
    uint32_t domain_index = 0;
    bool operator==(const Member&) const = default;
  };

  void draw_order(Runtime& runtime, std::span<const uint32_t> domain_sizes);

  std::vector<Member> members_;  // In the order of the candidates.
  std::vector<ServerId> order_;
  size_t next_distance_index_ = 0;
};

}  // namespace leasefs::metadata
