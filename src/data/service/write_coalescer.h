// Holds bulk WRITEs with small parts and releases them together, so that they share a clock query
// and each log writes and syncs many at once.
//
// Group commit alone forms groups only while the disk is busy. With a fast disk and dozens of logs,
// each part would cost a sync, and the syncs would take the processor from the network. A held
// WRITE is not admitted yet, so to all other rules it is still on its way.
#pragma once

#include "common/async.h"

namespace leasefs::data {

// How long a bulk WRITE may wait for others. With few writing connections, few would join it.
Duration get_bulk_delay(uint64_t channel_count);

class WriteCoalescer {
 public:
  explicit WriteCoalescer(Runtime& runtime) : runtime_(runtime), released_(runtime) {}

  // Returns false if the WRITE was not held.
  Task<bool> hold_write(uint64_t byte_count, size_t part_count, Duration max_delay);

 private:
  void release_writes();

  Runtime& runtime_;
  uint64_t held_bytes_ = 0;
  Condition released_;
  Timer timer_;
};

}  // namespace leasefs::data
