#include "protocol/server_ring.h"

#include <algorithm>
#include <numeric>

namespace leasefs {
namespace {

// Returns x with value * x = 1 modulo `modulus`, which must be coprime to `value`.
uint32_t compute_modular_inverse(int32_t value, int32_t modulus) {
  int32_t coefficient = 1;
  int32_t next_coefficient = 0;
  for (int32_t divisor = modulus; divisor != 0;) {
    const int32_t quotient = value / divisor;
    coefficient = std::exchange(next_coefficient, coefficient - quotient * next_coefficient);
    value = std::exchange(divisor, value - quotient * divisor);
  }
  return (coefficient % modulus + modulus) % modulus;
}

}  // namespace

Result<std::shared_ptr<const ServerRing>> ServerRing::decode_ring(const pb::ServerRing& message) {
  const uint32_t slot_count = message.server_ids_size();
  const auto& sizes = message.domain_sizes();
  if (slot_count == 0 || slot_count > kMaxSlotCount || std::ranges::count(sizes, 0U) > 0 ||
      (!sizes.empty() && std::accumulate(sizes.begin(), sizes.end(), uint64_t{0}) != slot_count) ||
      (message.group_size() != 0 && (!sizes.empty() || slot_count % message.group_size() != 0))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "malformed server ring: slot_count={}, domain_count={}, group_size={}",
                      slot_count, sizes.size(), message.group_size());
  }
  auto ring = std::make_shared<ServerRing>();
  ring->id_ = message.ring_id();
  ring->group_size_ = message.group_size();
  ring->slots_.reserve(slot_count);
  for (int domain = 0; ring->slots_.size() < slot_count; ++domain) {
    const auto start = static_cast<uint16_t>(ring->slots_.size());
    const auto size = static_cast<uint16_t>(sizes.empty() ? 1 : sizes[domain]);
    ring->min_distance_ = std::max<uint32_t>(ring->min_distance_, size);
    for (int slot = start; slot < start + size; ++slot) {
      ring->slots_.push_back({message.server_ids(slot), start, size});
    }
  }
  return ring;
}

void ServerRing::encode_ring(pb::ServerRing& message) const {
  message.set_ring_id(id_);
  message.set_group_size(group_size_);
  message.mutable_server_ids()->Reserve(static_cast<int>(slots_.size()));
  for (uint32_t index = 0; const Slot& slot : slots_) {
    message.add_server_ids(slot.server_id);
    if (min_distance_ > 1 && slot.domain_start == index) message.add_domain_sizes(slot.domain_size);
    ++index;
  }
}

Result<RingWindow> ServerRing::decode_window(const pb::RingWindow& message) const {
  const uint32_t slot_count = slots_.size();
  const bool has_valid_set = has_groups() ? message.replica_count() == group_size_ &&
                                                message.first_slot() % group_size_ == 0
                                          : message.replica_count() <= kMaxMirrorCount;
  if (message.first_slot() >= slot_count || message.slot_step() > slot_count ||
      std::gcd(message.slot_step(), slot_count) != 1 || message.first_round() > UINT16_MAX ||
      message.replica_count() == 0 || !has_valid_set ||
      message.replica_count() * min_distance_ > slot_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "first_slot={}, slot_step={}, first_round={} and replica_count={} do not fit "
                      "a server ring of {} slots",
                      message.first_slot(), message.slot_step(), message.first_round(),
                      message.replica_count(), slot_count);
  }
  return RingWindow{.first_slot = static_cast<uint16_t>(message.first_slot()),
                    .slot_step = static_cast<uint16_t>(message.slot_step()),
                    .first_round = static_cast<uint16_t>(message.first_round()),
                    .replica_count = static_cast<uint16_t>(message.replica_count())};
}

pb::RingWindow encode_window(RingWindow window, uint32_t stripe_count) {
  pb::RingWindow message;
  message.set_stripe_count(stripe_count);
  message.set_first_slot(window.first_slot);
  message.set_slot_step(window.slot_step);
  message.set_first_round(window.first_round);
  message.set_replica_count(window.replica_count);
  return message;
}

// At exactly slot_count / replica_count, all stripes of a server would have the same peers.
uint32_t ServerRing::count_distances(uint32_t replica_count) const {
  return std::max(min_distance_, (get_slot_count() - 1) / replica_count) - min_distance_ + 1;
}

ServerRing::Round ServerRing::describe_round(RingWindow window, uint32_t round_index) const {
  const uint32_t distance_count = count_distances(window.replica_count);
  const uint32_t number = window.first_round + round_index;
  return {.distance = min_distance_ + number % distance_count, .cycle = number / distance_count};
}

StripeList ServerRing::find_stripes(RingWindow window, uint32_t stripe_count,
                                    ServerId server_id) const {
  const uint32_t slot_count = slots_.size();
  StripeList stripes;
  for (uint32_t slot = 0; slot < slot_count; ++slot) {
    if (slots_[slot].server_id != server_id) continue;
    if (has_groups()) {
      for (uint32_t stripe = (slot + slot_count - window.first_slot) % slot_count / group_size_;
           stripe < stripe_count; stripe += slot_count / group_size_) {
        stripes.push_back(stripe);
      }
      continue;
    }
    const uint32_t inverse_step =
        compute_modular_inverse(window.slot_step, static_cast<int32_t>(slot_count));
    for (uint32_t first_stripe = 0; first_stripe < stripe_count; first_stripe += slot_count) {
      const Round round = describe_round(window, first_stripe / slot_count);
      for (uint32_t replica = 0; replica < window.replica_count; ++replica) {
        const uint32_t offset = rotate_slot(slot, round.cycle, replica, /*is_inverse=*/true) +
                                2 * slot_count - replica * round.distance - window.first_slot;
        const uint32_t stripe = first_stripe + offset % slot_count * inverse_step % slot_count;
        if (stripe < stripe_count) stripes.push_back(stripe);
      }
    }
  }
  std::ranges::sort(stripes);
  return stripes;
}

}  // namespace leasefs
