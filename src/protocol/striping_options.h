// Combines the pb::StripingOptions of a request, its directory and the cluster.
#pragma once

#include "protocol/namespace.pb.h"
#include "protocol/redundancy_scheme.h"

namespace leasefs {

// Fails with kInvalidArgument if erasure_coding is out of range, or is set beside mirror_count.
Status check_redundancy_options(const pb::StripingOptions& striping);
inline bool has_scheme(const pb::StripingOptions& striping) {
  return striping.mirror_count() != 0 || striping.has_erasure_coding();
}
// has_scheme() must hold.
RedundancyScheme get_scheme(const pb::StripingOptions& striping);
void set_scheme(pb::StripingOptions& striping, RedundancyScheme scheme);

// Returns `striping` with the fields that `changes` sets.
pb::StripingOptions merge_striping(pb::StripingOptions striping,
                                   const pb::StripingOptions& changes);
// Returns `striping` with a scheme and a stripe_unit. That of an erasure-coded file is larger,
// since its data shards divide each unit among them.
pb::StripingOptions apply_default_striping(pb::StripingOptions striping, uint32_t mirror_count,
                                           uint32_t stripe_unit);

}  // namespace leasefs
