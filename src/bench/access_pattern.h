// Decompositions of a shared file among ranks.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "protocol/segments.h"

namespace leasefs::bench {

enum class PatternKind {
  kSegmented,   // One uneven segment per rank, in calls of 1 to 16 MiB.
  kStrided,     // Interleaved records.
  kGrid,        // Tiles of a 3D array whose rows end in unwritten padding.
  kMesh,        // Pieces of random lengths, which the ranks own in no regular order.
  kContiguous,  // One equal segment per rank, in calls of `record_size`.
};

struct PatternOptions {
  PatternKind kind = PatternKind::kSegmented;
  ByteRange extent;  // The part of the file to decompose.
  uint32_t rank_count = 1;
  uint64_t record_size = 0;  // The mean length of a record or row; 0 selects the kind's default.
  double skew = 0;           // The Zipf exponent of the ranks' shares.
  uint64_t seed = 0;
};

using RangeVisitor = absl::FunctionRef<Status(ByteRange)>;

// Each byte of the extent belongs to exactly one rank or to a hole. Ranges are visited in ascending
// order until the visitor fails, and have 1 to FileContent::kMaxRangeLength bytes.
class AccessPattern {
 public:
  virtual ~AccessPattern() = default;

  virtual Status visit_ranges(uint32_t rank, RangeVisitor visit) const = 0;
  // Visits the parts of `range` that are holes.
  virtual Status visit_holes(ByteRange /*range*/, RangeVisitor /*visit*/) const { return {}; }
};

std::unique_ptr<AccessPattern> create_access_pattern(const PatternOptions& options);

// Visits `range` in consecutive parts of at most `max_length` bytes.
Status visit_parts(ByteRange range, uint64_t max_length, RangeVisitor visit);

// Returns the weights of `count` items under a Zipf distribution, in an order that `seed` selects.
std::vector<double> compute_zipf_weights(size_t count, double exponent, uint64_t seed);

}  // namespace leasefs::bench
