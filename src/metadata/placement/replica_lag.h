// Measures how far the replicas of one data server lag behind the other replicas of their stripes.
// A slow client delays all replicas of a stripe alike, so only a slow server causes such a lag.
#pragma once

#include <vector>

#include "metadata/term.h"

namespace leasefs::metadata {

struct ReplicaLag {
  uint32_t stripe = 0;
  uint64_t lag_bytes = 0;    // 0 for a syncing replica, whose source may be the cause.
  uint64_t copy_bytes = 0;   // What a replacement would have to receive.
  bool is_required = false;  // The other replicas in sync do not suffice, so it cannot retire.
};

struct FileLag {
  FileId file_id = 0;
  double mean_replica_count = 0;  // Of the servers that the file uses.
  uint64_t lag_bytes = 0;
  uint64_t max_copy_bytes = 0;
  std::vector<ReplicaLag> replicas;  // The writable ones on the server; not empty.
};

struct ServerLag {
  std::vector<FileLag> files;
  uint64_t lag_bytes = 0;
  size_t total_replica_count = 0;
  // These two cover the files with a lag.
  size_t replica_count = 0;
  double mean_replica_count = 0;
  // The expected cost of moving one replica: the mean of copy_bytes, weighted by the lag. It is at
  // least the unweighted mean, to which a replica that is still small will probably grow.
  double move_bytes = 0;
  size_t step_count = 0;  // The files and stripes that were visited.
};

// Covers the files with writers, as of the last heartbeats. `up_count` servers are up.
ServerLag measure_server_lag(const Term& term, ServerId server_id, size_t up_count);

}  // namespace leasefs::metadata
