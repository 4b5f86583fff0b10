#include "journal/snapshotter.h"

#include <spdlog/spdlog.h>

#include "common/background.h"

namespace leasefs::journal {
namespace {

constexpr double kLeaderGrowthLimit = 3;
constexpr double kBusyLeaderCheckpointGrowth = 2;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kSaveRetryDelay = 5s;

}  // namespace

// The limits grow with the snapshot, so that the work per entry is constant, as far as the capacity
// of the Store allows.
double measure_log_growth(const JournalOptions& options, const StoreUsage& usage,
                          uint64_t snapshot_size, uint64_t entry_count, uint64_t byte_count) {
  const uint64_t max_bytes = usage.get_interval_limit();
  const uint64_t entry_limit =
      std::min(std::max(options.snapshot_entry_count, snapshot_size / kEntryCostBytes),
               max_bytes / kEntryCostBytes);
  const uint64_t byte_limit = std::min(std::max(options.snapshot_bytes, snapshot_size), max_bytes);
  return std::max(static_cast<double>(entry_count) / entry_limit,
                  static_cast<double>(byte_count) / byte_limit);
}

Future<Result<std::string>> start_capture(Runtime& runtime, const JournalOptions& options,
                                          const std::function<std::string()>& serialize_state) {
  if (options.start_capture) return options.start_capture(serialize_state);
  const Promise<Result<std::string>> promise(runtime);
  promise.set_value(serialize_state());
  return promise.get_future();
}

Task<Status> store_snapshot(Runtime& runtime, Store& store, Snapshot snapshot) {
  const SnapshotInfo info{snapshot.index, snapshot.bytes.size()};
  // Filling the Store would stop the appends, also those of the deletions that shrink the state.
  const StoreUsage usage = store.get_usage();
  if (usage.used_bytes + info.size > usage.capacity_bytes - usage.capacity_bytes / 8) {
    co_return make_error(
        ErrorCode::kNoSpace, "it has {}, and etcd uses {} of {}; delete files or raise `quota`",
        format_size(info.size), format_size(usage.used_bytes), format_size(usage.capacity_bytes));
  }
  runtime.reach_fault_point("snapshot_captured");
  CO_RETURN_IF_ERROR(co_await store.save_snapshot(std::move(snapshot)));
  runtime.reach_fault_point("snapshot_saved");
  spdlog::info("saved journal snapshot {} ({})", info.index, format_size(info.size));
  co_return {};
}

// Standbys have different limits between 1 and 1.5, so that they seldom start at the same time.
Snapshotter::Snapshotter(Runtime& runtime, Store& store, const JournalOptions& options)
    : runtime_(runtime),
      store_(store),
      options_(options),
      standby_growth_limit_(1 + static_cast<double>(runtime.generate_random() % 500) / 1000) {}

bool Snapshotter::is_due_on_standby(const LogPosition& position) const {
  return !is_saving_ && measure_growth(position) >= standby_growth_limit_;
}

bool Snapshotter::is_due_on_leader(const LogPosition& position, bool is_idle) {
  double growth = measure_growth(position);
  if (options_.checkpointer != nullptr)
    return growth >= (is_idle ? 1 : kBusyLeaderCheckpointGrowth);
  if (growth >= 1 && !is_polling_) scope_.spawn(poll_store());
  return !is_saving_ && growth >= kLeaderGrowthLimit;
}

Future<Result<std::string>> Snapshotter::capture_state(StateMachine& state_machine) {
  if (options_.checkpointer != nullptr) return options_.checkpointer->capture_state();
  return start_capture(runtime_, options_,
                       [&state_machine] { return state_machine.serialize_state(); });
}

void Snapshotter::start_saving(const LogPosition& position, Future<Result<std::string>> state) {
  if (options_.checkpointer != nullptr)
    return options_.checkpointer->start_saving(position, std::move(state));
  scope_.spawn(save_snapshot(position, std::move(state)));
}

double Snapshotter::measure_growth(const LogPosition& position) const {
  if (options_.checkpointer != nullptr) return options_.checkpointer->measure_growth(position);
  if (latest_.index > position.snapshot.index) return 0;
  return measure_log_growth(options_, store_.get_usage(), position.snapshot.size,
                            position.index - position.snapshot.index,
                            position.bytes_since_snapshot);
}

void Snapshotter::record_snapshot(const SnapshotInfo& info) {
  if (info.index > latest_.index) latest_ = info;
}

Task<> Snapshotter::save_snapshot(LogPosition position, Future<Result<std::string>> state) {
  is_saving_ = true;
  if (const Status status = co_await store_state(position, std::move(state)); !status) {
    spdlog::log(
        has_error(status, ErrorCode::kRetryLater) ? spdlog::level::info : spdlog::level::warn,
        "journal snapshot {} was not saved: {}", position.index, status.error().message);
    co_await sleep_for(runtime_, kSaveRetryDelay);
  }
  is_saving_ = false;
}

Task<Status> Snapshotter::store_state(LogPosition position, Future<Result<std::string>> state) {
  const auto snapshot = std::make_shared<Snapshot>();
  CO_ASSIGN_OR_RETURN(snapshot->bytes, co_await state);
  co_await run_in_background(runtime_, [snapshot, position] {
    *snapshot = encode_snapshot(position, std::move(snapshot->bytes));
  });
  const SnapshotInfo info{snapshot->index, snapshot->bytes.size()};
  CO_RETURN_IF_ERROR(co_await store_snapshot(runtime_, store_, std::move(*snapshot)));
  record_snapshot(info);
  co_return {};
}

Task<> Snapshotter::poll_store() {
  is_polling_ = true;
  if (Result<SnapshotInfo> info = co_await store_.describe_snapshot()) record_snapshot(*info);
  co_await sleep_for(runtime_, kPollInterval);
  is_polling_ = false;
}

}  // namespace leasefs::journal
