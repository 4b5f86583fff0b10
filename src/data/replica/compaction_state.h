// What the writes and the heartbeats of a server must know about its compactions.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "common/async.h"
#include "data/disk/replica_key.h"

namespace leasefs::data {

struct CompactionState {
  // A search for garbage after which the Reclaimer could free no more.
  struct GarbageScan {
    uint64_t version = 0;
    bool was_short_of_space = false;
    // The disk's free space after a compaction that failed and may succeed if it is repeated.
    std::optional<uint64_t> free_bytes_at_failure;
  };

  explicit CompactionState(Runtime& runtime)
      : shortage_started(runtime), relocation_mutex(runtime, 1) {}

  [[nodiscard]] bool is_running() const { return running_round_count > 0; }
  // `is_short` comes from the metadata server.
  void set_short_of_space(bool is_short) {
    if (!std::exchange(is_short_of_space, is_short) && is_short) shortage_started.notify_all();
  }

  bool is_short_of_space = false;
  Condition shortage_started;
  // Held while live bytes are stored twice, so that only one round at a time needs extra space.
  Semaphore relocation_mutex;
  size_t running_round_count = 0;
  absl::btree_map<ReplicaKey, GarbageScan> garbage_scans;  // The last of each reclaimable replica.
};

}  // namespace leasefs::data
