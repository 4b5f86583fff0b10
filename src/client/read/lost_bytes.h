// Keeps a read of an incomplete file from returning lost writes as zeros, as older bytes or as the
// end of the file. The data servers find the holes, and the bytes that a lost write outranks.
#pragma once

#include "client/read/read_plan.h"
#include "client/session/layout.h"

namespace leasefs::client {

// Returns the lowest lost offset of `read`, or kMaxFileSize. `reply` is null for a stripe without
// data.
uint64_t find_first_lost_offset(const StripeRead& read, const pb::Read::Reply* reply);

// Returns the result of a read of `pieces` that has executed `plan` at `file_size`. Fails with
// kDataLost if a piece has a lost byte, unless it has `may_stop_at_lost_byte` and starts before
// that byte. From `file_size` on, every byte below the highest lost offset counts as lost.
Result<uint64_t> count_readable_bytes(const Layout& layout, std::span<const ReadPiece> pieces,
                                      const ReadPlan& plan, uint64_t file_size);

}  // namespace leasefs::client
