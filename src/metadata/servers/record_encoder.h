// Encodes the stripe records of a pb::FileUpdate: each once, however many of the server's replicas
// need it. expand_shared_records() is the inverse.
#pragma once

#include "metadata/state/state.h"
#include "protocol/packed_counts.h"

namespace leasefs::metadata {

class RecordEncoder {
 public:
  // `records`, which must not be empty, are the last ones of the stripe of `update`. Both must stay
  // valid and unchanged until finish_file().
  void add_replica(std::span<const PendingRecord> records, pb::ReplicaUpdate& update) {
    replicas_.push_back({records, &update});
  }
  // Completes `update` and its added replicas.
  void finish_file(const File& file, pb::FileUpdate& update);
  void clear_cache() { serialized_rows_.clear(); }

 private:
  struct AddedReplica {
    std::span<const PendingRecord> records;
    pb::ReplicaUpdate* update;
  };
  struct SerializedRows {
    std::vector<StripeRecord> rows;
    std::string bytes;
  };

  std::vector<AddedReplica> replicas_;
  // The last result for each file. In a checkpoint, all servers get the same rows.
  absl::flat_hash_map<FileId, SerializedRows> serialized_rows_;
  // Reused for their capacity.
  std::vector<uint32_t> positions_;
  std::vector<StripeRecord> rows_;
  std::vector<IndexedCount> selection_;
};

}  // namespace leasefs::metadata
