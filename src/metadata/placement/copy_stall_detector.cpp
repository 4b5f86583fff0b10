#include "metadata/placement/copy_stall_detector.h"

#include <algorithm>

#include "metadata/placement/file_scan.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kCopyStallCheckInterval = 1s;
constexpr Duration kStallTimeout = 10s;

}  // namespace

CopyStallDetector::CopyStallDetector(Term& term, const DataServers& servers,
                                     const ReplicaTracker& tracker, Callback on_stall)
    : term_(term), servers_(servers), tracker_(tracker), on_stall_(std::move(on_stall)) {
  scope_.spawn(check_copies());
}

bool CopyStallDetector::has_stalled(ServerId server_id, Duration period) const {
  const LocalTime* stall_time = find_value(stall_times_, server_id);
  const RegisteredServer& server = servers_.get_server(server_id);
  return stall_time != nullptr && term_.runtime.get_time() - *stall_time < period &&
         std::max(server.last_copy_time, server.health_change_time) < *stall_time;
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
  const auto is_source = [&](const ReplicaPlacement& replica) {
    return replica.state == pb::REPLICA_IN_SYNC && servers_.get_server(replica.server_id).is_up();
  };
  std::map<ServerId, Duration> timeouts;
  for (const auto& [index, stripe] : file.placement.stripes.get_explicit_stripes()) {
    if (!has_enough_sources(file.placement.scheme, stripe.replicas, is_source)) continue;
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
          stall_times_[server_id] = now;
          on_stall_(file, server_id);
        }
      }
      if (pacer.count_stripes(count_planned_stripes(file))) co_await pacer.pause_scan();
    }
  }
}

}  // namespace leasefs::metadata
