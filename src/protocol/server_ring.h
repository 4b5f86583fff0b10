// An order of servers that many files share, from which the servers of each stripe are computed.
// See journal/placement-rings.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <vector>

#include "protocol/limits.h"
#include "protocol/redundancy_scheme.h"

namespace leasefs {

// Indexes of stripes in ascending order.
using StripeList = absl::InlinedVector<uint32_t, 16>;

// How one file uses a ring. pb::RingWindow gives the formula.
struct RingWindow {
  uint16_t first_slot = 0;
  uint16_t slot_step = 1;
  uint16_t first_round = 0;
  uint16_t replica_count = 0;

  bool operator==(const RingWindow&) const = default;
};

class ServerRing {
 public:
  static constexpr uint32_t kMaxSlotCount = 65'535;

  static Result<std::shared_ptr<const ServerRing>> decode_ring(const pb::ServerRing& message);
  void encode_ring(pb::ServerRing& message) const;
  [[nodiscard]] Result<RingWindow> decode_window(const pb::RingWindow& message) const;

  [[nodiscard]] uint64_t get_id() const { return id_; }
  [[nodiscard]] uint32_t get_slot_count() const { return slots_.size(); }
  [[nodiscard]] ServerId get_server_id(uint32_t slot) const { return slots_[slot].server_id; }
  // True for the ring of an erasure-coded file; see pb::ServerRing.
  [[nodiscard]] bool has_groups() const { return group_size_ != 0; }
  [[nodiscard]] uint32_t get_group_size() const { return group_size_; }
  // The distance between the replicas of a stripe is at least the size of the largest domain.
  [[nodiscard]] uint32_t get_min_distance() const { return min_distance_; }
  [[nodiscard]] uint32_t count_distances(uint32_t replica_count) const;

  // Calls `visit(server_id)` for each replica of `stripe`.
  template <typename Visitor>
  void visit_servers(RingWindow window, uint32_t stripe, Visitor visit) const {
    const uint32_t slot_count = slots_.size();
    if (has_groups()) {
      const uint32_t first_slot = (window.first_slot + stripe * group_size_) % slot_count;
      for (uint32_t index = 0; index < group_size_; ++index)
        visit(get_server_id(first_slot + index));
      return;
    }
    const Round round = describe_round(window, stripe / slot_count);
    uint32_t slot = (window.first_slot + stripe % slot_count * window.slot_step) % slot_count;
    for (uint32_t replica = 0; replica < window.replica_count; ++replica) {
      visit(slots_[rotate_slot(slot, round.cycle, replica, /*is_inverse=*/false)].server_id);
      slot += round.distance;
      if (slot >= slot_count) slot -= slot_count;
    }
  }
  // Returns the stripes below `stripe_count` for which visit_servers() names `server_id`.
  [[nodiscard]] StripeList find_stripes(RingWindow window, uint32_t stripe_count,
                                        ServerId server_id) const;

  bool operator==(const ServerRing&) const = default;

 private:
  struct Slot {
    ServerId server_id = 0;
    uint16_t domain_start = 0;  // The first slot of the server's failure domain.
    uint16_t domain_size = 0;

    bool operator==(const Slot&) const = default;
  };
  struct Round {
    uint32_t distance = 0;
    uint32_t cycle = 0;  // How often the rounds have used all distances.
  };

  [[nodiscard]] Round describe_round(RingWindow window, uint32_t round_index) const;
  [[nodiscard]] uint32_t rotate_slot(uint32_t slot, uint32_t cycle, uint32_t replica,
                                     bool is_inverse) const {
    const uint32_t start = slots_[slot].domain_start;
    const uint32_t size = slots_[slot].domain_size;
    if (size == 1 || replica == 0) return slot;
    const uint32_t shift = replica * (1 + cycle % std::max(1U, (size - 1) / 2)) % size;
    return start + (slot - start + (is_inverse ? size - shift : shift)) % size;
  }

  uint64_t id_ = 0;
  std::vector<Slot> slots_;
  uint32_t min_distance_ = 1;
  uint32_t group_size_ = 0;
};

pb::RingWindow encode_window(RingWindow window, uint32_t stripe_count);

}  // namespace leasefs
