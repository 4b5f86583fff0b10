// Turns a batch into what each shard of its stripe receives.
#pragma once

#include "protocol/compression/batch_compression.h"
#include "protocol/redundancy_scheme.h"

namespace leasefs {

// Returns one batch per shard index: for mirrors `batch` itself, and else its fragments. The data
// fragments share the memory of `batch`, which must be valid; only a cell that spans two of its
// buffers is copied.
std::vector<EncodedBatch> split_batch(EncodedBatch batch, RedundancyScheme scheme);

}  // namespace leasefs
