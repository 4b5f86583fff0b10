// Holds small WRITEs and releases them together, so that each log writes and syncs many at once.
//
// Group commit alone forms groups only while the disk is busy. With a fast disk and dozens of logs,
// each WRITE would cost a sync, and the syncs would take the processor from the network. A held
// WRITE is not admitted yet, so to all other rules it is still on its way.
#pragma once

#include "common/async.h"

namespace leasefs::data {

class WriteCoalescer {
 public:
  explicit WriteCoalescer(Runtime& runtime) : runtime_(runtime), released_(runtime) {}

  // Holds only a WRITE whose `grant_wait` was much longer than the hold. `is_link_saturated` says
  // that further WRITEs will follow; otherwise all are released.
  Task<> hold_write(uint64_t byte_count, Duration grant_wait, bool is_link_saturated);

 private:
  void release_writes();

  Runtime& runtime_;
  uint64_t held_bytes_ = 0;
  Condition released_;
  Timer timer_;
};

}  // namespace leasefs::data
