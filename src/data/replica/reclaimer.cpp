#include "data/replica/reclaimer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace leasefs::data {
namespace {

constexpr Duration kReclaimPollInterval = 100ms;
constexpr Duration kShortagePollInterval = 5ms;
// Dead segments are freed after each commit once the free space is less than this multiple of the
// log's size,
constexpr uint64_t kMinFreeBytesPerLogByte = 4;
// and live bytes are relocated once it is less than the capacity divided by this.
constexpr uint64_t kMaxCapacityPerFreeByte = 8;
constexpr size_t kMaxCandidateCount = 64;

// Only a stripe record makes garbage, so a replica is scanned once per version, and again in a
// shortage, when less garbage is worth a compaction. A failed compaction is repeated once the free
// space has changed.
bool needs_garbage_scan(const DiskContext& server, const Replica& replica) {
  // Until a copy has finished, the data that it has fetched appears as garbage.
  if (replica.is_incomplete()) return false;
  const auto found = server.compaction.garbage_scans.find(replica.get_key());
  if (found == server.compaction.garbage_scans.end()) return true;
  const CompactionState::GarbageScan& last = found->second;
  const uint64_t free_bytes = server.storage.get_disk_free_bytes();
  const auto [low_bytes, high_bytes] =
      std::minmax({free_bytes, last.free_bytes_at_failure.value_or(free_bytes)});
  return replica.get_version() != last.version ||
         (server.compaction.is_short_of_space && !last.was_short_of_space) ||
         high_bytes - low_bytes > server.options.compaction_min_garbage_bytes ||
         (replica.get_store() && replica.get_store()->has_retired_segments());
}

// Prefers loaded replicas. The others are loaded only in a shortage.
std::vector<ReplicaPointer> find_candidates(DiskContext& server, size_t max_count) {
  const ReplicaContext& context = server.replicas.get_context();
  const bool is_short = server.compaction.is_short_of_space;
  const uint64_t min_bytes =
      is_short ? 0 : server.storage.get_free_bytes() / kMinFreeBytesPerLogByte;
  std::vector<ReplicaPointer> candidates;
  const auto add_candidates = [&](const auto& keys, bool is_loaded) {
    for (auto key = keys.begin(); key != keys.end() && candidates.size() < max_count; ++key) {
      if (!context.reclaimable.contains(*key)) continue;
      ReplicaPointer replica = server.replicas.find_replica(*key);
      if (replica && (replica->get_store() != nullptr) == is_loaded &&
          replica->get_stored_bytes() > min_bytes && needs_garbage_scan(server, *replica)) {
        candidates.push_back(std::move(replica));
      }
    }
  };
  add_candidates(context.loaded, true);
  if (is_short) add_candidates(context.reclaimable, false);
  return candidates;
}

}  // namespace

bool is_reclaiming_space(DiskContext& server) {
  return server.replicas.is_reclaiming() || server.storage.get_segment_pool().is_releasing() ||
         server.compaction.is_running() ||
         (server.compaction.is_short_of_space &&
          (!server.replicas.is_reconciled() || !find_candidates(server, 1).empty()));
}

Status postpone_full_disk(DiskContext& server, Status status) {
  if (!has_error(status, ErrorCode::kNoSpace) || !is_reclaiming_space(server)) return status;
  return make_error(ErrorCode::kNotReady, "{}; space is being reclaimed", status.error().message);
}

Reclaimer::Reclaimer(DiskContext& server) : server_(server) {
  server.replicas.get_context().min_garbage_bytes = server.options.compaction_min_garbage_bytes;
  scope_.spawn(run_reclaiming());
}

Task<> Reclaimer::run_reclaiming() {
  CompactionState& state = server_.compaction;
  while (true) {
    co_await state.shortage_started.wait(state.is_short_of_space ? kShortagePollInterval
                                                                 : kReclaimPollInterval);
    if (state.is_short_of_space) server_.storage.get_segment_pool().expire_spares();
    absl::erase_if(state.garbage_scans, [this](const auto& entry) {
      return !server_.replicas.get_context().reclaimable.contains(entry.first);
    });
    co_await compact_candidates(find_candidates(server_, kMaxCandidateCount));
  }
}

Task<> Reclaimer::compact_candidates(std::vector<ReplicaPointer> replicas) {
  const bool is_short = server_.compaction.is_short_of_space;
  std::vector<Candidate> candidates;
  for (ReplicaPointer& replica : replicas) {
    const uint64_t version = replica->get_version();
    candidates.push_back({std::move(replica), {version, is_short}});
  }
  std::vector modes = {CompactionMode::kDeadOnly};
  const Storage& storage = server_.storage;
  if (is_short ||
      storage.get_free_bytes() < storage.get_capacity_bytes() / kMaxCapacityPerFreeByte) {
    modes.push_back(CompactionMode::kBusy);
  }
  if (is_short) modes.push_back(CompactionMode::kShortage);
  for (const CompactionMode mode : modes) {
    uint64_t released_bytes = 0;
    for (Candidate& candidate : candidates) {
      released_bytes += co_await compact_candidate(candidate, mode);
    }
    if (is_short && released_bytes > 0) co_return;
  }
  for (const Candidate& candidate : candidates) {
    server_.compaction.garbage_scans[candidate.replica->get_key()] = candidate.scan;
  }
}

Task<uint64_t> Reclaimer::compact_candidate(Candidate& candidate, CompactionMode mode) {
  Replica& replica = *candidate.replica;
  // It may have been removed, or have lost its garbage in a cheaper mode.
  if (!server_.replicas.get_context().reclaimable.contains(replica.get_key())) co_return 0;
  Result<StorePointer> store = replica.get_store();
  if (!*store) store = co_await replica.load_store();
  if (!store) co_return 0;
  const Result<uint64_t> released_bytes =
      co_await compact_replica(server_, std::move(*store), mode);
  if (released_bytes) co_return *released_bytes;
  candidate.scan.free_bytes_at_failure = server_.storage.get_disk_free_bytes();
  spdlog::debug("compaction of {} is postponed: {}", replica.get_key().get_log_name(),
                released_bytes.error().message);
  co_return 0;
}

}  // namespace leasefs::data
