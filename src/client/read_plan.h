// Turns the pieces of a read call into READ requests.
#pragma once

#include "client/session.h"
#include "protocol/data.pb.h"
#include "protocol/placement.h"

namespace leasefs::client {

// One READ, and where its payload goes.
struct StripeRead {
  pb::Read::Request request;  // Without ticket and min_version.
  std::vector<std::span<char>> destinations;
  uint64_t byte_count = 0;
  ByteRange range;  // The hull.
};

// Covers the parts of `pieces` below `file_size`, with few requests of at most about 1 MiB.
std::vector<StripeRead> plan_reads(std::span<const ReadPiece> pieces, Striping striping,
                                   uint64_t file_size);

}  // namespace leasefs::client
