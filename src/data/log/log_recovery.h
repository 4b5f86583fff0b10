// Rebuilds a replica's state from its log: the latest intact snapshot, then the later entries.
#pragma once

#include "data/log/log_writer.h"
#include "data/replica/replica_state.h"

namespace leasefs::data {

// What a recovery of the log would have to read.
struct ReplayCost {
  uint64_t position = kFirstGroupPosition;  // The replay_position of the latest snapshot.
  uint64_t snapshot_size = 0;
  uint64_t entry_count = 0;  // Since that snapshot.
};

struct RecoveredReplica {
  LogFile log;
  ReplicaState state;
  std::shared_ptr<const ExtentIndex> index = std::make_shared<ExtentIndex>();
  std::vector<IndexChange> index_changes;  // Not yet applied to `index`.
  ReplayCost replay_cost;
  size_t corrupt_region_count = 0;
};

// Removes the torn tail and makes the rest durable. Corruption is not an error: the state stops at
// the last version whose records and batches are all there, and later batches stay uncommitted.
Task<Result<RecoveredReplica>> recover_replica(Storage& storage, ReplicaKey key);

// Returns the version of a log that has not changed since it was sealed, else nullopt. Reads only
// the header.
Task<Result<std::optional<uint64_t>>> read_sealed_version(Storage& storage, ReplicaKey key);

}  // namespace leasefs::data
