#include "metadata/placement/copy_stall_detector.h"

#include <algorithm>

#include "metadata/placement/file_scan.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kCopyStallCheckInterval = 1s;
constexpr Duration kStallTimeout = 10s;

}  // namespace

CopyStallDetector::CopyStallDetector(Term& term, const DataServers& servers,
                                     const ReplicaTracker& tracker, Callback on_target_stall,
                                     Callback on_source_stall)
    : term_(term),
      servers_(servers),
      tracker_(tracker),
      on_target_stall_(std::move(on_target_stall)),
      on_source_stall_(std::move(on_source_stall)) {
  scope_.spawn(check_copies());
}

bool CopyStallDetector::has_stalled(ServerId server_id, Duration period) const {
  const LocalTime* stall_time = find_value(stall_times_, server_id);
  const RegisteredServer& server = servers_.get_server(server_id);
  return stall_time != nullptr && term_.runtime.get_time() - *stall_time < period &&
         std::max(server.last_copy_time, server.health_change_time) < *stall_time;
}

bool CopyStallDetector::is_source(const ReplicaPlacement& replica) const {
  return replica.state == pb::REPLICA_IN_SYNC && servers_.get_server(replica.server_id).is_up();
}

// A rate-limited copy is idle between two transfers.
Duration CopyStallDetector::get_stall_timeout(const File& file,
                                              const StripePlacement& stripe) const {
  const uint64_t rate_limit = term_.state.settings.copy_bytes_per_second();
  if (rate_limit == 0 || !file.writer_ids.empty() ||
      servers_.count_available_replicas(file, stripe) < file.get_replica_count()) {
    return kStallTimeout;
  }
  return kStallTimeout + std::chrono::seconds(rpc::kMaxPayloadSize / rate_limit);
}

// A copy may be queued behind others of its server, so the progress of any of them counts.
std::map<ServerId, Duration> CopyStallDetector::list_idle_targets(const File& file) const {
  const LocalTime min_copy_time = term_.runtime.get_time() - kCopyStallCheckInterval;
  std::map<ServerId, Duration> timeouts;
  for (const auto& [index, stripe] : file.placement.stripes.get_explicit_stripes()) {
    if (!has_enough_sources(file.placement.scheme, stripe.replicas,
                            std::bind_front(&CopyStallDetector::is_source, this))) {
      continue;
    }
    for (const ReplicaPlacement& replica : stripe.replicas) {
      const RegisteredServer& server = servers_.get_server(replica.server_id);
      if (replica.state == pb::REPLICA_SYNCING && server.is_up() &&
          server.last_copy_time < min_copy_time && server.report.copy_backlog_bytes() == 0 &&
          !tracker_.is_awaiting_merge(file.id, index, server.id)) {
        Duration& timeout = timeouts.try_emplace(server.id, Duration::max()).first->second;
        timeout = std::min(timeout, get_stall_timeout(file, stripe));
      }
    }
  }
  return timeouts;
}

std::optional<ServerId> CopyStallDetector::find_only_source(const File& file,
                                                            ServerId target_id) const {
  if (file.placement.scheme.is_erasure_coded()) return std::nullopt;
  std::optional<ServerId> source_id;
  for (const auto& [index, stripe] : file.placement.stripes.get_explicit_stripes()) {
    const ReplicaPlacement* target = find_replica(stripe, target_id);
    if (target == nullptr || target->state != pb::REPLICA_SYNCING) continue;
    for (const ReplicaPlacement& replica : stripe.replicas) {
      if (!is_source(replica)) continue;
      if (source_id.value_or(replica.server_id) != replica.server_id) return std::nullopt;
      source_id = replica.server_id;
    }
  }
  return source_id;
}

void CopyStallDetector::record_stall(const File& file, ServerId target_id) {
  const LocalTime now = term_.runtime.get_time();
  const std::optional<ServerId> source_id = find_only_source(file, target_id);
  // Once the source is marked, a further stall counts against the target again.
  if (source_id && now >= servers_.get_server(*source_id).unusable_source_until) {
    const SourceStall previous = std::exchange(source_stalls_[*source_id], {target_id, now});
    if (previous.target_id != 0 && now - previous.time < kAvoidanceDuration &&
        servers_.get_server(previous.target_id).domain_index !=
            servers_.get_server(target_id).domain_index) {
      stall_times_.erase(previous.target_id);
      return on_source_stall_(file, *source_id);
    }
  }
  stall_times_[target_id] = now;
  on_target_stall_(file, target_id);
}

Task<> CopyStallDetector::check_copies() {
  // A change of the timeout restarts the measurement.
  std::map<std::tuple<FileId, ServerId, Duration>, LocalTime> idle_times;
  const FileIdSet& file_ids = term_.state.replicas.get_irregular_file_ids();
  while (true) {
    co_await sleep_for(term_.runtime, kCopyStallCheckInterval);
    const auto previous_times = std::exchange(idle_times, {});
    if (servers_.is_in_outage()) continue;  // A copy may need a peer that has yet to return.
    ScanPacer pacer(term_.runtime);
    for (FileId id = file_ids.find_next(0); id != 0; id = file_ids.find_next(id)) {
      const File& file = term_.state.files.at(id);
      const LocalTime now = term_.runtime.get_time();
      for (const auto& [server_id, timeout] : list_idle_targets(file)) {
        const auto previous = previous_times.find({id, server_id, timeout});
        const LocalTime idle_time = previous != previous_times.end() ? previous->second : now;
        if (now - idle_time < timeout) {
          idle_times[{id, server_id, timeout}] = idle_time;
        } else {
          record_stall(file, server_id);
        }
      }
      if (pacer.count_stripes(count_planned_stripes(file))) co_await pacer.pause_scan();
    }
  }
}

}  // namespace leasefs::metadata
