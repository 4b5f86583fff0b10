// Commits a handle's writes by age, for programs that never call fsync.
#pragma once

#include <functional>
#include <optional>

#include "common/async.h"

namespace leasefs::client {

// Starts a commit when the handle has been idle for at most kMaxIdleTime, or its oldest uncommitted
// write is at most kMaxWriteAge old. Both limits are lowered at random for each transaction, so
// that the ranks of a job do not commit at the same time. See journal/commit-by-age.md.
class CommitScheduler {
 public:
  static constexpr Duration kMaxIdleTime = 1s;
  static constexpr Duration kMaxWriteAge = 15s;

  // `is_busy` returns true while writes are in progress or wait for the network. `commit` returns
  // once the writes before it are committed or lost.
  CommitScheduler(Runtime& runtime, std::function<bool()> is_busy, std::function<Task<>()> commit)
      : runtime_(runtime), is_busy_(std::move(is_busy)), commit_(std::move(commit)) {}

  // Call it after bytes were added to the open transaction.
  void record_write();
  // Call it when a commit takes over the open transaction.
  void record_seal() { deadline_.reset(); }
  // Commits the open transaction at the next short pause of its writes.
  void shorten_idle_time();
  // Commits at once, and then calls `on_end`.
  void start_commit(Callback on_end) { immediate_scope_.spawn(run_commit(std::move(on_end))); }

 private:
  Duration draw_duration(Duration minimum, Duration maximum);
  Task<> run_commits();
  Task<> run_commit(Callback on_end);

  Runtime& runtime_;
  std::function<bool()> is_busy_;
  std::function<Task<>()> commit_;
  std::optional<LocalTime> deadline_;  // By age. Set while the open transaction has writes.
  LocalTime last_busy_time_;
  Duration idle_time_{};
  Condition idle_time_changed_{runtime_};
  TaskScope scope_;
  TaskScope immediate_scope_;
};

}  // namespace leasefs::client
