// The writes of one layout between two commits, and the proof that they are durable.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "client/write/batch_builder.h"
#include "client/write/written_ranges.h"
#include "protocol/segments.h"

namespace leasefs::client {

// A batch from its first extent until every writable replica has acknowledged it.
struct PendingBatch {
  PendingBatch(Runtime& runtime, WriteBuffer& buffer, Callback seal)
      : builder(buffer, std::move(seal)), changed(runtime) {}

  BatchBuilder builder;
  size_t running_copy_count = 0;
  Condition changed;
};

// `batch_count` batches of a stripe are durable on one server, all acknowledged under one
// incarnation and with tickets of at least `epoch`.
struct Acknowledgements {
  uint64_t incarnation = 0;
  uint64_t epoch = 0;
  uint32_t batch_count = 0;
};

struct StripeWrites {
  std::shared_ptr<PendingBatch> partial_batch;
  uint32_t sealed_count = 0;
  absl::btree_map<ServerId, Acknowledgements> acknowledgements;
};

struct Transaction {
  uint64_t number = 0;
  ByteRange written_range;  // The hull of its extents.
  WrittenRanges ranges;
  std::map<uint32_t, StripeWrites> stripes;  // Only those that it has written.
  size_t unacknowledged_count = 0;           // Of sealed batches.
};

}  // namespace leasefs::client
