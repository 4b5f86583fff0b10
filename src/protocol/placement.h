// Striping arithmetic and the decoded form of a placement.
#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/limits.h"
#include "protocol/types.pb.h"

namespace leasefs {

struct Striping {
  uint32_t stripe_unit = kDefaultStripeUnit;
  uint32_t stripe_count = 1;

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

struct ReplicaPlacement {
  ServerId server_id = 0;
  pb::ReplicaState state = pb::REPLICA_IN_SYNC;

  [[nodiscard]] bool is_writable() const { return state != pb::REPLICA_RETIRED; }
  bool operator==(const ReplicaPlacement&) const = default;
};

struct StripePlacement {
  absl::InlinedVector<ReplicaPlacement, 2> replicas;
  // The last epoch in which a server started to receive this stripe's writes. Acknowledgements
  // under an earlier epoch must be confirmed again.
  uint64_t changed_epoch = 0;

  bool operator==(const StripePlacement&) const = default;
};

struct Placement {
  uint64_t epoch = 0;
  uint32_t stripe_unit = kDefaultStripeUnit;
  std::vector<StripePlacement> stripes;
  pb::Compression compression = pb::COMPRESSION_UNSPECIFIED;

  [[nodiscard]] Striping get_striping() const {
    return {stripe_unit, static_cast<uint32_t>(stripes.size())};
  }
  bool operator==(const Placement&) const = default;
};

pb::Placement encode_placement(const Placement& placement);
Result<Placement> decode_placement(const pb::Placement& message);

}  // namespace leasefs
