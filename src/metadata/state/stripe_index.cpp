#include "metadata/state/stripe_index.h"

#include <numeric>

namespace leasefs::metadata {

// A counting sort.
StripeIndex::StripeIndex(const Placement& placement, size_t server_count)
    : offsets_(server_count + 2) {
  for (const StripePlacement& stripe : placement.stripes) {
    for (const ReplicaPlacement& replica : stripe.replicas) ++offsets_[replica.server_id];
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  stripes_.resize(offsets_.back());
  for (uint32_t stripe = placement.stripes.size(); stripe-- > 0;) {
    for (const ReplicaPlacement& replica : placement.stripes[stripe].replicas) {
      stripes_[--offsets_[replica.server_id]] = stripe;
    }
  }
}

std::span<const uint32_t> StripeIndex::get_stripes(ServerId server_id) const {
  if (server_id + 1 >= offsets_.size()) return {};
  return {stripes_.begin() + offsets_[server_id], stripes_.begin() + offsets_[server_id + 1]};
}

}  // namespace leasefs::metadata
