// Compacts replicas, also under writes, while the server is low on space.
#pragma once

#include "data/replica/compaction.h"

namespace leasefs::data {

// True while a removal or a compaction may still raise the free space. In a shortage, that holds
// from the arrival of a stripe record until its garbage has been measured and freed.
bool is_reclaiming_space(DiskContext& server);

// Turns kNoSpace into kNotReady while space is being reclaimed. Relocated bytes may have taken the
// space that was granted to the write.
Status postpone_full_disk(DiskContext& server, Status status);

class Reclaimer {
 public:
  explicit Reclaimer(DiskContext& server);

 private:
  struct Candidate {
    ReplicaPointer replica;
    CompactionState::GarbageScan scan;
  };

  Task<> run_reclaiming();
  // Tries the cheaper modes on all candidates first. In a shortage, it ends after the first mode
  // that frees space, since that may suffice.
  Task<> compact_candidates(std::vector<ReplicaPointer> replicas);
  // Returns the size of the freed segments.
  Task<uint64_t> compact_candidate(Candidate& candidate, CompactionMode mode);

  DiskContext& server_;
  TaskScope scope_;
};

}  // namespace leasefs::data
