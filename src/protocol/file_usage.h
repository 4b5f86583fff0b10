// The space that a file takes, as its attributes give it.
#pragma once

#include "common/arithmetic.h"
#include "protocol/namespace.pb.h"

namespace leasefs {

// An upper bound of the bytes that are not holes, before compression and mirrors.
inline uint64_t get_allocated_bytes(const pb::Attributes& attributes) {
  return subtract_saturating(attributes.size(), attributes.hole_bytes());
}

// An estimate of their size on one mirror, after compression.
inline uint64_t estimate_compressed_bytes(const pb::Attributes& attributes) {
  return subtract_saturating(get_allocated_bytes(attributes), attributes.saved_bytes());
}

}  // namespace leasefs
