// The writes of one layout between two commits, and the proof that they are durable.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <optional>

#include "client/write/batch_builder.h"
#include "client/write/space_grant.h"
#include "common/cluster_clock.h"
#include "protocol/range_set.h"
#include "protocol/segments.h"

namespace leasefs::client {

// A batch from its first extent until every writable replica has acknowledged it.
struct PendingBatch {
  PendingBatch(Runtime& runtime, WriteBuffer& buffer, Callback seal, uint32_t data_shard_count = 1)
      : builder(buffer, std::move(seal), data_shard_count), changed(runtime) {}

  BatchBuilder builder;
  std::optional<pb::LostWrites> lost_writes;  // In place of the builder's extents.
  SpaceGrant::Charge space_charge;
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
  ByteRange written_range;       // The hull of its extents.
  RangeSet ranges;               // A superset of its extents, with a bounded number of ranges.
  std::deque<LostWrite> writes;  // What to report if it is lost, with `marks_lost_writes`.
  uint64_t report_id = 0;        // See pb::LayoutCommit.
  // Of the acknowledged batches, before and after compression.
  uint64_t written_bytes = 0;
  uint64_t compressed_bytes = 0;
  uint64_t quota_bytes = 0;                  // See QuotaAllowance.
  std::map<uint32_t, StripeWrites> stripes;  // Only those that it has written.
  ClusterTime last_stamp = 0;                // Set when its commit starts.
  // StampClock::get_violation_count() at its first stamp that competes with other clients' stamps.
  std::optional<uint64_t> clock_violation_count;
  size_t unacknowledged_count = 0;  // Of sealed batches.

  void depend_on_clock(uint64_t violation_count) {
    clock_violation_count = std::min(violation_count, clock_violation_count.value_or(UINT64_MAX));
  }
};

}  // namespace leasefs::client
