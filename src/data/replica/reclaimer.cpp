#include "data/replica/reclaimer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "data/replica/compaction.h"

namespace leasefs::data {
namespace {

constexpr Duration kPollInterval = 100ms;
// Space is low for a log once the free space is less than this multiple of its size.
constexpr uint64_t kMinFreeBytesPerLogByte = 4;
constexpr size_t kMaxScheduledLogCount = 256;

// Only a stripe record makes garbage, so a replica is scanned once per version, and again in a
// shortage, when less garbage is worth a compaction. A failed compaction is repeated once the free
// space has changed.
bool needs_garbage_scan(const ServerContext& server, const Replica& replica) {
  const auto found = server.compaction.garbage_scans.find(replica.get_key());
  const auto last = found != server.compaction.garbage_scans.end() ? found->second
                                                                   : CompactionState::GarbageScan();
  const uint64_t free_bytes = server.storage.get_disk_free_bytes();
  const auto [low_bytes, high_bytes] =
      std::minmax({free_bytes, last.free_bytes_at_failure.value_or(free_bytes)});
  return replica.get_store()->get_version() != last.version ||
         (server.compaction.is_short_of_space && !last.was_short_of_space) ||
         high_bytes - low_bytes > server.options.compaction_min_garbage_bytes;
}

std::vector<ReplicaPointer> find_candidates(ServerContext& server) {
  const bool is_short = server.compaction.is_short_of_space;
  const uint64_t min_bytes =
      std::max(server.options.compaction_min_garbage_bytes,
               is_short ? 0 : server.storage.get_free_bytes() / kMinFreeBytesPerLogByte);
  std::vector<ReplicaPointer> candidates;
  for (const ReplicaKey key : server.replicas.get_context().loaded) {
    ReplicaPointer replica = server.replicas.find_replica(key);
    if (!replica || replica->get_stored_bytes() <= min_bytes || replica->needs_copy()) continue;
    if (needs_garbage_scan(server, *replica)) candidates.push_back(std::move(replica));
  }
  return candidates;
}

}  // namespace

bool is_reclaiming_space(ServerContext& server) {
  return server.replicas.is_reclaiming() || server.compaction.is_running() ||
         (server.compaction.is_short_of_space && !find_candidates(server).empty());
}

Status postpone_full_disk(ServerContext& server, Status status) {
  if (!has_error(status, ErrorCode::kNoSpace) || !is_reclaiming_space(server)) return status;
  return make_error(ErrorCode::kNotReady, "{}; space is being reclaimed", status.error().message);
}

Reclaimer::Reclaimer(ServerContext& server) : server_(server) {
  scope_.spawn(run_reclaiming());
}

Task<> Reclaimer::run_reclaiming() {
  auto& garbage_scans = server_.compaction.garbage_scans;
  bool has_scheduled_logs = false;
  while (true) {
    co_await sleep_for(server_.runtime, kPollInterval);
    const bool is_short = server_.compaction.is_short_of_space;
    if (is_short && !std::exchange(has_scheduled_logs, true)) schedule_largest_logs();
    absl::erase_if(garbage_scans, [this](const auto& entry) {
      return !server_.replicas.get_context().loaded.contains(entry.first);
    });
    // Small logs first: each may free the space that a larger one needs.
    std::vector<ReplicaPointer> candidates = find_candidates(server_);
    std::ranges::sort(candidates, {}, &Replica::get_stored_bytes);
    for (ReplicaPointer& candidate : candidates) {
      const ReplicaPointer replica = std::move(candidate);
      StorePointer store = replica->get_store();
      if (!store) continue;
      const uint64_t version = store->get_version();
      const uint64_t free_bytes = server_.storage.get_disk_free_bytes();
      const Status status =
          co_await compact_replica(server_, *replica, std::move(store),
                                   is_short ? CompactionMode::kShortage : CompactionMode::kBusy);
      auto& scan = garbage_scans[replica->get_key()] = {version, is_short};
      if (status) continue;
      if (has_error(status, ErrorCode::kNoSpace) || has_error(status, ErrorCode::kRetryLater)) {
        scan.free_bytes_at_failure = free_bytes;
      }
      spdlog::debug("compaction of {} is postponed: {}", replica->get_key().get_log_name(),
                    status.error().message);
    }
  }
}

void Reclaimer::schedule_largest_logs() {
  std::vector<ReplicaPointer> replicas;
  for (ReplicaKey key; const ReplicaPointer replica = server_.replicas.find_next_replica(key);) {
    key = {replica->get_key().file_id, replica->get_key().stripe + 1};
    if (replica->get_stored_bytes() > server_.options.compaction_min_garbage_bytes) {
      replicas.push_back(replica);
    }
  }
  std::ranges::sort(replicas, std::greater(), &Replica::get_stored_bytes);
  replicas.resize(std::min(replicas.size(), kMaxScheduledLogCount));
  for (const ReplicaPointer& replica : replicas) replica->schedule_maintenance();
}

}  // namespace leasefs::data
