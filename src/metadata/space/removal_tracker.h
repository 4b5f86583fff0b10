// Estimates the space that removals and truncations are about to free on one data server.
#pragma once

#include <deque>

#include "common/cluster_clock.h"

namespace leasefs::metadata {

// Each `removed_bytes` is the current value of ServerReplicas::removed_bytes.
class RemovalTracker {
 public:
  // Counts a replica ahead of its deletion. That deletion must follow with `-byte_count`, unless it
  // is to count again.
  void add_unlinked_bytes(int64_t byte_count) { unlinked_bytes_ += byte_count; }
  void record_heartbeat(uint64_t removed_bytes, uint64_t free_bytes, uint64_t used_bytes,
                        ClusterTime now);
  // The recently removed bytes by which the reported free space has not risen yet.
  [[nodiscard]] uint64_t get_unreported_bytes(uint64_t removed_bytes) const {
    return unreported_bytes_ + count_new_bytes(removed_bytes);
  }

 private:
  struct Removal {
    ClusterTime expiry = 0;
    uint64_t byte_count = 0;
  };

  // Since the last heartbeat.
  [[nodiscard]] uint64_t count_new_bytes(uint64_t removed_bytes) const;

  std::deque<Removal> removals_;
  uint64_t unreported_bytes_ = 0;  // The sum of removals_.
  uint64_t unlinked_bytes_ = 0;    // Since the last heartbeat. A negative value wraps around.
  // As of the last heartbeat.
  uint64_t removed_bytes_ = 0;
  uint64_t free_bytes_ = 0;
  uint64_t used_bytes_ = 0;
};

}  // namespace leasefs::metadata
