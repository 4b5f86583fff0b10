// Places the stripes of files that use nearly all servers. Each server gets the same number of
// replicas, and its mirror peers differ from file to file, so the replicas of a failed server are
// copied from many sources.
#pragma once

#include "metadata/placement/placement_selection.h"

namespace leasefs::metadata {

// The servers form a ring in random order, with those of each failure domain adjacent. The replicas
// of a stripe are at the ring positions p, p + d, p + 2d and so on. The distance d is at least the
// size of the largest domain, so they are in different domains. A *round* of stripes uses each p
// once, with one d, and the next round or file uses the next d. A new order is drawn when the
// candidates change or every valid d has been used.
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
