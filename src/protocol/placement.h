// Striping arithmetic and the decoded form of a placement.
#pragma once

#include "protocol/limits.h"
#include "protocol/stripe_map.h"
#include "protocol/types.pb.h"

namespace leasefs {

struct Striping {
  uint32_t stripe_unit = kDefaultStripeUnit;
  uint32_t stripe_count = 1;
  uint32_t data_shard_count = 1;

  [[nodiscard]] uint32_t get_stripe(uint64_t offset) const {
    return offset / stripe_unit % stripe_count;
  }
  // Returns how many of the `length` bytes at `offset` lie in the unit that contains `offset`.
  [[nodiscard]] uint64_t get_length_in_unit(uint64_t offset, uint64_t length) const {
    return std::min(length, stripe_unit - offset % stripe_unit);
  }
  // Returns true if the range is not empty, and lies in one unit of `stripe` below kMaxFileSize.
  [[nodiscard]] bool is_in_stripe(uint32_t stripe, uint64_t offset, uint64_t length) const {
    return length > 0 && offset < kMaxFileSize && length <= kMaxFileSize - offset &&
           get_stripe(offset) == stripe && get_length_in_unit(offset, length) == length;
  }
};

// The epoch that data servers are told for a deleted file.
inline constexpr uint64_t kDeletedEpoch = UINT64_MAX;

struct Placement {
  uint64_t epoch = 0;
  uint32_t stripe_unit = kDefaultStripeUnit;
  pb::Compression compression = pb::COMPRESSION_UNSPECIFIED;
  RedundancyScheme scheme;
  StripeMap stripes;

  [[nodiscard]] Striping get_striping() const {
    return {stripe_unit, static_cast<uint32_t>(stripes.size()), scheme.data_shard_count};
  }
  bool operator==(const Placement&) const = default;
};

enum class PlacementForm : uint8_t {
  kExpanded,    // Lists every stripe.
  kCompact,     // Has the ring, and lists the explicit stripes.
  kWithRingId,  // As kCompact, for a receiver that knows the ring.
};

pb::Placement encode_placement(const Placement& placement,
                               PlacementForm form = PlacementForm::kExpanded);
// Uses `known_ring`, unless it is null, in place of the message's ring.
Result<Placement> decode_placement(const pb::Placement& message,
                                   std::shared_ptr<const ServerRing> known_ring = nullptr);

}  // namespace leasefs
