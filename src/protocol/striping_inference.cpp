#include "protocol/striping_inference.h"

#include <numeric>

namespace leasefs {

void StripingConstraint::add_extent(uint32_t stripe, uint64_t offset, uint64_t length) {
  const uint64_t unit_index = offset / stripe_unit;
  const bool fits_unit = unit_index >= stripe && offset % stripe_unit + length <= stripe_unit;
  add_multiple(fits_unit ? unit_index - stripe : kUnsatisfiable);
}

void StripingConstraint::add_multiple(uint64_t other_multiple) {
  multiple = multiple == kUnsatisfiable || other_multiple == kUnsatisfiable
                 ? kUnsatisfiable
                 : std::gcd(multiple, other_multiple);
}

std::optional<Striping> StripingConstraint::find_striping(uint32_t last_stripe) const {
  if (multiple == kUnsatisfiable) return std::nullopt;
  for (uint32_t count = last_stripe + 1; count <= kMaxStripeCount; ++count) {
    if (multiple % count == 0) return Striping{stripe_unit, count};
  }
  return std::nullopt;
}

}  // namespace leasefs
