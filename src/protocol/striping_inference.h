// Finds a striping under which the extents of a file's replicas are readable. Replicas store their
// striping only since metadata format 6.
#pragma once

#include <optional>

#include "protocol/placement.h"

namespace leasefs {

// The stripe counts with which one stripe unit maps some extents to their stripes. They are the
// divisors of `multiple` that exceed those stripes; every number divides 0.
struct StripingConstraint {
  static constexpr uint64_t kUnsatisfiable = UINT64_MAX;

  uint32_t stripe_unit = 0;
  uint64_t multiple = 0;

  void add_extent(uint32_t stripe, uint64_t offset, uint64_t length);
  // Adds the extents of another constraint with the same unit.
  void add_multiple(uint64_t other_multiple);
  [[nodiscard]] std::optional<Striping> find_striping(uint32_t last_stripe) const;
};

}  // namespace leasefs
