// What clients and data servers agree on for the flow control of WRITEs.
#pragma once

#include <algorithm>

#include "common/units.h"

namespace leasefs {

// A batch counts as at least this many bytes, which is about the memory of its tasks and calls.
// Limits on bytes thereby also limit the number of batches.
inline constexpr uint64_t kMinBatchCost = 4 * kKiB;

constexpr uint64_t get_write_cost(uint64_t payload_size) {
  return std::max(payload_size, kMinBatchCost);
}

// From this cost on, a WRITE gains little from further parts. A smaller one grows after its
// RESERVE.
inline constexpr uint64_t kLargeWriteCost = 256 * kKiB;

// Write::Reply::unreserved_bytes holds for this long.
inline constexpr Duration kUnreservedBytesLifetime = 1s;
// A client may have this much more in flight to all servers together, unless the latest reply has
// allowed it nothing. It is small, because all clients of a job start at once.
inline constexpr uint64_t kSharedUnreservedBytes = 32 * kKiB;

// The reply to a larger READ waits for its turn, and is confirmed with FINISHREAD.
inline constexpr uint64_t kMaxUnscheduledReplyBytes = 128 * kKiB;

}  // namespace leasefs
