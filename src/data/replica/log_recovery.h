// Rebuilds a replica's state from its log: the latest intact manifest, then the later entries.
#pragma once

#include "data/replica/manifest.h"

namespace leasefs::data {

struct RecoveredReplica {
  LogFile log;
  ReplicaState state;
  std::shared_ptr<const ExtentIndex> index = std::make_shared<ExtentIndex>();
  std::vector<IndexChange> index_changes;  // Not yet applied to `index`.
  Manifest manifest;
  uint64_t replayed_entry_count = 0;  // After manifest.replay_position.
  SegmentStarts record_segments;      // Those that hold replayed records.
  size_t corrupt_region_count = 0;
  bool has_missing_bytes = false;  // See DecodedImage.
  // By version: the stored records that corruption keeps from being applied.
  absl::btree_map<uint64_t, StripeRecord> blocked_records;
  // Copied or relocated bytes whose manifest was never written, or is damaged.
  ExtentIndex unreferenced_extents;
};

// Removes the torn tail and makes the rest durable. Corruption is not an error: the state stops at
// the last version whose records and batches are all there, and later batches stay uncommitted.
// The extents of a missing segment become lost extents.
Task<Result<RecoveredReplica>> recover_replica(Storage& storage, ReplicaKey key);

}  // namespace leasefs::data
