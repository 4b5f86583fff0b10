// Decides when this node takes a snapshot, and saves it in the background.
//
// A snapshot costs processor time and memory, so standbys take them. The leader does only when they
// are long overdue.
#pragma once

#include "journal/format.h"
#include "journal/journal.h"

namespace leasefs::journal {

class Snapshotter {
 public:
  Snapshotter(Runtime& runtime, Store& store, const JournalOptions& options);

  [[nodiscard]] bool is_due_on_standby(const LogPosition& position) const;
  // Also polls the Store for the snapshots of standbys.
  bool is_due_on_leader(const LogPosition& position);

  Future<Result<std::string>> capture_state(StateMachine& state_machine);
  // `state` is the result of exactly the stored entries up to `position`.
  void start_saving(const LogPosition& position, Future<Result<std::string>> state);

  // The latest snapshot that this node has saved or seen while polling.
  [[nodiscard]] const SnapshotInfo& get_latest() const { return latest_; }

 private:
  // Returns the growth of the log since its snapshot; at 1, the next one is due.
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
