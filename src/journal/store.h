// The replicated storage under the journal: etcd in production, a model in the simulator.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "common/async.h"

namespace leasefs::journal {

struct Snapshot {
  uint64_t index = 0;  // The last entry that it includes; 0 if there is no snapshot.
  std::string bytes;
  // Each restore starts a journal with another id. Absent for the Store's current one.
  std::optional<uint64_t> journal_id;
};

struct SnapshotInfo {
  uint64_t index = 0;
  uint64_t size = 0;
};

// The largest quota that etcd recommends.
inline constexpr uint64_t kMaxStoreCapacity = 8 * kGiB;

// A Store accepts this multiple of its capacity. The excess is a reserve for the snapshots of a
// state that has outgrown its limit through changes that cannot be refused, or under an earlier
// release.
inline constexpr uint64_t kStoreReserveFactor = 3;

struct StoreUsage {
  uint64_t capacity_bytes = kMaxStoreCapacity;
  uint64_t used_bytes = 0;
  // The part of used_bytes that is only seconds old. It may be a snapshot whose predecessor the
  // Store has yet to report as free.
  uint64_t recent_bytes = 0;

  // At its peak, a Store holds two snapshots and the entries of two intervals between snapshots.
  // An interval may be three times overdue. These limits keep a Store below 70% of its capacity.
  [[nodiscard]] uint64_t get_state_limit() const {
    return std::min(capacity_bytes, kMaxStoreCapacity) / 4;
  }
  [[nodiscard]] uint64_t get_max_bytes() const { return capacity_bytes * kStoreReserveFactor; }
  [[nodiscard]] uint64_t get_interval_limit() const { return get_state_limit() / 8; }
};

// The last entry that a server has written or applied.
struct ServerReport {
  std::string name;
  std::string version;
  uint64_t term = 0;
  int64_t leader_time = 0;
  std::string problem;  // Why a client could not connect to it.
};

struct StoreMember {
  std::string address;
  std::string version;
  bool is_voting = false;  // It applies the log, knows a leader, and is no learner.
  bool is_leader = false;
  std::string problem;
};

struct StoreHealth {
  std::vector<StoreMember> members;
  std::vector<ServerReport> servers;  // By name.
  // Wall times. 0 stands for no backup, and for a Store that has not been read.
  int64_t backup_time_ns = 0;
  int64_t first_time_ns = 0;  // Since when backups are recorded.
};

// A linearizable log with indexes from 1. Every call completes, if need be with kTimeout or
// kDisconnected; a change may then still take effect at any later time. After a restore, appends
// and reads behave as if their index had been trimmed, until the next load_snapshot().
class Store {
 public:
  static constexpr size_t kMaxEntrySize = kMiB;

  virtual ~Store() = default;

  // Stores `entry` if the last index is `index - 1`. Returns true if entry `index` now equals
  // `entry`, so a retry is safe; false if it differs or has been trimmed.
  virtual Future<Result<bool>> append_entry(uint64_t index, std::string entry) = 0;
  // Returns consecutive entries from `first_index`, perhaps not all of them. If there are none,
  // waits up to `wait` for one. Fails with kTrimmed if a snapshot has replaced `first_index`.
  virtual Future<Result<std::vector<std::string>>> read_entries(uint64_t first_index,
                                                                Duration wait) = 0;
  // Stores `snapshot` atomically unless a later one exists, then trims the entries that the
  // previous snapshot included.
  virtual Future<Status> save_snapshot(Snapshot snapshot) = 0;
  virtual Future<Result<Snapshot>> load_snapshot() = 0;
  // Describes the latest snapshot. A Store overrides it if loading is expensive.
  virtual Task<Result<SnapshotInfo>> describe_snapshot() {
    CO_ASSIGN_OR_RETURN(Snapshot snapshot, co_await load_snapshot());
    co_return SnapshotInfo{snapshot.index, snapshot.bytes.size()};
  }
  // The latest read has returned corrupt bytes, so later reads prefer another replica.
  virtual void avoid_last_replica() {}
  // A recent measurement.
  [[nodiscard]] virtual StoreUsage get_usage() const { return {}; }
  // The source of this node's ServerReport.
  virtual void record_progress(uint64_t /*term*/, int64_t /*leader_time*/, bool /*is_leader*/) {}
  // A recent measurement, which only the leader keeps current.
  [[nodiscard]] virtual StoreHealth get_health() const { return {}; }
  // Waits until each member and server that get_health() shows without a problem has passed a probe
  // that was sent after this call.
  virtual Task<> verify_health() { co_return; }
};

}  // namespace leasefs::journal
