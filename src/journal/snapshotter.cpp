#include "journal/snapshotter.h"

#include <spdlog/spdlog.h>

namespace leasefs::journal {
namespace {

constexpr double kLeaderGrowthLimit = 4;
// Applying an entry costs about as much as loading this much of a snapshot.
constexpr uint64_t kEntryCostBytes = 256;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kSaveRetryDelay = 5s;

}  // namespace

// Standbys have different limits between 1 and 1.5, so that they seldom block at the same time.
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

void Snapshotter::start_saving(const LogPosition& position, std::string state) {
  scope_.spawn(save_snapshot(encode_snapshot(position, std::move(state))));
}

// The limits grow with the snapshot, so that the work per entry is constant.
double Snapshotter::measure_growth(const LogPosition& position) const {
  if (latest_.index > position.snapshot.index) return 0;
  uint64_t size = position.snapshot.size;
  return std::max(
      static_cast<double>(position.index - position.snapshot.index) /
          std::max(options_.snapshot_entry_count, size / kEntryCostBytes),
      static_cast<double>(position.bytes_since_snapshot) / std::max(options_.snapshot_bytes, size));
}

void Snapshotter::record_snapshot(const SnapshotInfo& info) {
  if (info.index > latest_.index) latest_ = info;
}

Task<> Snapshotter::save_snapshot(Snapshot snapshot) {
  is_saving_ = true;
  SnapshotInfo info{snapshot.index, snapshot.bytes.size()};
  if (Status status = co_await store_.save_snapshot(std::move(snapshot))) {
    spdlog::info("saved journal snapshot {} ({})", info.index, format_size(info.size));
    record_snapshot(info);
  } else {
    spdlog::info("journal snapshot {} was not saved: {}", info.index, status.error().message);
    co_await sleep_for(runtime_, kSaveRetryDelay);
  }
  is_saving_ = false;
}

Task<> Snapshotter::poll_store() {
  is_polling_ = true;
  if (Result<SnapshotInfo> info = co_await store_.describe_snapshot()) record_snapshot(*info);
  co_await sleep_for(runtime_, kPollInterval);
  is_polling_ = false;
}

}  // namespace leasefs::journal
