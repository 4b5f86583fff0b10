// Tells a reader where a READ returns zeros or older bytes for writes that were lost.
#pragma once

#include "data/index/extent_index.h"
#include "protocol/data.pb.h"

namespace leasefs::data {

// Returns pb::Read::Reply::first_lost_offset.
uint64_t find_first_lost_offset(const ExtentIndex& index, const pb::Ticket& ticket,
                                const pb::Read::Request& request);

}  // namespace leasefs::data
