#include "journal/snapshotter.h"

#include <spdlog/spdlog.h>

#include "common/background.h"

namespace leasefs::journal {
namespace {

constexpr double kLeaderGrowthLimit = 3;
// Applying an entry costs about as much as loading this much of a snapshot, and etcd needs about as
// much space for its keys.
constexpr uint64_t kEntryCostBytes = 256;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kSaveRetryDelay = 5s;

}  // namespace

// Standbys have different limits between 1 and 1.5, so that they seldom start at the same time.
Snapshotter::Snapshotter(Runtime& runtime, Store& store, const JournalOptions& options)
    : runtime_(runtime),
      store_(store),
      options_(options),
      standby_growth_limit_(1 + static_cast<double>(runtime.generate_random() % 500) / 1000) {}

bool Snapshotter::is_due_on_standby(const LogPosition& position) const {
  return !is_saving_ && measure_growth(position) >= standby_growth_limit_;
}

bool Snapshotter::is_due_on_leader(const LogPosition& position) {
  double growth = measure_growth(position);
  if (growth >= 1 && !is_polling_) scope_.spawn(poll_store());
  return !is_saving_ && growth >= kLeaderGrowthLimit;
}

Future<Result<std::string>> Snapshotter::capture_state(StateMachine& state_machine) {
  const auto serialize_state = [&state_machine] { return state_machine.serialize_state(); };
  if (options_.start_capture) return options_.start_capture(serialize_state);
  const Promise<Result<std::string>> promise(runtime_);
  promise.set_value(serialize_state());
  return promise.get_future();
}

void Snapshotter::start_saving(const LogPosition& position, Future<Result<std::string>> state) {
  scope_.spawn(save_snapshot(position, std::move(state)));
}

// The limits grow with the snapshot, so that the work per entry is constant, as far as the capacity
// of the Store allows.
double Snapshotter::measure_growth(const LogPosition& position) const {
  if (latest_.index > position.snapshot.index) return 0;
  const uint64_t size = position.snapshot.size;
  const uint64_t max_bytes = store_.get_usage().get_interval_limit();
  const uint64_t entry_limit = std::min(
      std::max(options_.snapshot_entry_count, size / kEntryCostBytes), max_bytes / kEntryCostBytes);
  const uint64_t byte_limit = std::min(std::max(options_.snapshot_bytes, size), max_bytes);
  return std::max(static_cast<double>(position.index - position.snapshot.index) / entry_limit,
                  static_cast<double>(position.bytes_since_snapshot) / byte_limit);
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
  // Filling the Store would stop the appends, also those of the deletions that shrink the state.
  const StoreUsage usage = store_.get_usage();
  if (usage.used_bytes + info.size > usage.get_max_bytes() - usage.get_max_bytes() / 8) {
    co_return make_error(
        ErrorCode::kNoSpace, "it has {}, and etcd uses {} of {}; delete files or raise `quota`",
        format_size(info.size), format_size(usage.used_bytes), format_size(usage.get_max_bytes()));
  }
  runtime_.reach_fault_point("snapshot_captured");
  CO_RETURN_IF_ERROR(co_await store_.save_snapshot(std::move(*snapshot)));
  runtime_.reach_fault_point("snapshot_saved");
  spdlog::info("saved journal snapshot {} ({})", info.index, format_size(info.size));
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
