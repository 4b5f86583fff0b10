// What the writes and the heartbeats of a server must know about its compactions.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "common/async.h"
#include "data/replica/replica_key.h"

namespace leasefs::data {

struct CompactionState {
  // One search for garbage by the Reclaimer.
  struct GarbageScan {
    uint64_t version = 0;
    bool was_short_of_space = false;
    // The disk's free space before a compaction that failed and may succeed if it is repeated.
    std::optional<uint64_t> free_bytes_at_failure;
  };

  explicit CompactionState(Runtime& runtime) : mutex(runtime, 1), writes_resumed(runtime) {}

  bool is_short_of_space = false;  // From the metadata server.
  // Held while a new log exists, so that only one at a time needs extra space.
  Semaphore mutex;
  // The replica that takes no writes, because its compaction copies the last changes.
  std::optional<ReplicaKey> paused_key;
  Condition writes_resumed;
  absl::btree_map<ReplicaKey, GarbageScan> garbage_scans;  // The last of each loaded replica.

  [[nodiscard]] bool is_running() const { return !mutex.can_acquire(1); }
  // A waiting write delays fences and holds a receive buffer, so it soon fails with kNotReady.
  Task<Status> wait_until_resumed() {
    constexpr Duration kTimeout = 200ms;
    if (co_await writes_resumed.wait(kTimeout)) co_return Status();
    co_return make_error(ErrorCode::kNotReady, "the replica is being compacted");
  }
};

}  // namespace leasefs::data
