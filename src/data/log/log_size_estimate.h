// What the offsets of a log's first batches reveal about its final size.
#pragma once

#include "protocol/batch.h"
#include "protocol/placement.h"

namespace leasefs::data {

struct LogSizeEstimate {
  void record_batch(std::span<const Extent> extents, Striping striping);

  // The size that the log will reach if the file has no holes below the batches so far.
  uint64_t min_size = 0;
  // True while no batch has started far beyond the earlier ones, as with sequential, strided and
  // grid writes. If it is false, ranks write at offsets throughout the file, and `min_size` is soon
  // near the final size.
  bool is_ascending = true;
};

}  // namespace leasefs::data
