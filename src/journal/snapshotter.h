// Decides when this node takes a snapshot, and saves it in the background.
//
// A snapshot costs processor time and memory, so standbys take them. The leader does only when they
// are long overdue.
#pragma once

#include "journal/format.h"
#include "journal/journal.h"

namespace leasefs::journal {

// Applying an entry costs about as much as loading this much of a snapshot, and etcd needs about as
// much space for its keys.
inline constexpr uint64_t kEntryCostBytes = 256;

// Returns the growth of the log since a snapshot of `snapshot_size`; at 1, the next one is due.
double measure_log_growth(const JournalOptions& options, const StoreUsage& usage,
                          uint64_t snapshot_size, uint64_t entry_count, uint64_t byte_count);
// See JournalOptions::start_capture.
Future<Result<std::string>> start_capture(Runtime& runtime, const JournalOptions& options,
                                          const std::function<std::string()>& serialize_state);
// Fails with kNoSpace in place of filling `store`.
Task<Status> store_snapshot(Runtime& runtime, Store& store, Snapshot snapshot);

// With JournalOptions::checkpointer, it passes its calls on to that.
class Snapshotter {
 public:
  Snapshotter(Runtime& runtime, Store& store, const JournalOptions& options);

  [[nodiscard]] bool is_due_on_standby(const LogPosition& position) const;
  // Also polls the Store for the snapshots of standbys.
  bool is_due_on_leader(const LogPosition& position, bool is_idle);

  Future<Result<std::string>> capture_state(StateMachine& state_machine);
  // `state` is the result of exactly the stored entries up to `position`.
  void start_saving(const LogPosition& position, Future<Result<std::string>> state);

  // The latest snapshot that this node has saved or seen while polling.
  [[nodiscard]] const SnapshotInfo& get_latest() const { return latest_; }

 private:
  [[nodiscard]] double measure_growth(const LogPosition& position) const;
  void record_snapshot(const SnapshotInfo& info);
  Task<> save_snapshot(LogPosition position, Future<Result<std::string>> state);
  Task<Status> store_state(LogPosition position, Future<Result<std::string>> state);
  Task<> poll_store();

  Runtime& runtime_;
  Store& store_;
  JournalOptions options_;
  double standby_growth_limit_;
  SnapshotInfo latest_;
  bool is_saving_ = false;
  bool is_polling_ = false;
  TaskScope scope_;
};

}  // namespace leasefs::journal
