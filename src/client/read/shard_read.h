// Obtains the bytes of one READ from the shards of an erasure-coded stripe.
#pragma once

#include "client/read/read_plan.h"
#include "client/session/layout.h"

namespace leasefs::client {

// Asks the data shards at once, and a parity shard in place of each one that fails or is slow; see
// protocol/erasure/fragment_map.h. Fills the destinations or the payload of `read` with verified
// bytes of one version, and sets its first_lost_offset. Returns that version.
Task<Result<uint64_t>> read_from_shards(Layout& layout, StripeRead& read);

}  // namespace leasefs::client
