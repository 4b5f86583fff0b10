#include "metadata/placement/replica_lag.h"

#include <algorithm>
#include <ranges>

#include "common/arithmetic.h"
#include "metadata/placement/replica_tracker.h"

namespace leasefs::metadata {
namespace {

// Bounds the time of one measurement. Omitted files only lower the lag.
constexpr size_t kMaxLagFileCount = 8192;

FileLag measure_file_lag(const SpaceLedger& ledger, const File& file, ServerId server_id) {
  FileLag result{.file_id = file.id};
  for (const uint32_t stripe : file.placement.stripes.find_stripes(server_id)) {
    const StripePlacement placement = file.placement.stripes[stripe];
    const ReplicaPlacement& own = *find_replica(placement, server_id);
    if (!own.is_writable()) continue;
    uint64_t max_bytes = 0;
    for (const ReplicaPlacement& replica : placement.replicas) {
      max_bytes =
          std::max(max_bytes, ledger.get_reported_bytes(replica.server_id, file.id, stripe));
    }
    const uint64_t own_bytes = std::max(ledger.get_reported_bytes(server_id, file.id, stripe),
                                        SpaceLedger::kMinTrackedReplicaBytes);
    const uint32_t data_shard_count = file.placement.scheme.data_shard_count;
    const uint32_t in_sync_count =
        std::ranges::count_if(placement.replicas, &ReplicaPlacement::is_in_sync);
    // A shard that commits do not need is retired without a replacement.
    const bool needs_copy = !file.placement.scheme.is_erasure_coded() ||
                            in_sync_count <= file.placement.scheme.get_commit_count();
    const ReplicaLag lag{
        .stripe = stripe,
        .lag_bytes = own.is_in_sync() ? subtract_saturating(max_bytes, own_bytes) : 0,
        .copy_bytes = needs_copy ? max_bytes * data_shard_count : 0,
        .is_required = own.is_in_sync() && in_sync_count <= data_shard_count};
    result.replicas.push_back(lag);
    result.lag_bytes += lag.lag_bytes;
    result.max_copy_bytes = std::max(result.max_copy_bytes, lag.copy_bytes);
  }
  return result;
}

}  // namespace

ServerLag measure_server_lag(const Term& term, ServerId server_id, size_t up_count) {
  ServerLag result;
  double weighted_bytes = 0;
  double total_bytes = 0;
  for (const FileId file_id : term.state.written_file_ids | std::views::take(kMaxLagFileCount)) {
    const File& file = term.state.files.at(file_id);
    FileLag lag = measure_file_lag(term.space_ledger, file, server_id);
    result.step_count +=
        1 + lag.replicas.size() + file.placement.stripes.get_explicit_stripes().size();
    if (lag.replicas.empty()) continue;
    lag.mean_replica_count = std::max(
        1.0, static_cast<double>(file.stripes.size()) * file.get_replica_count() / up_count);
    for (const ReplicaLag& replica : lag.replicas) {
      weighted_bytes += static_cast<double>(replica.lag_bytes) * replica.copy_bytes;
      total_bytes += replica.copy_bytes;
    }
    result.total_replica_count += lag.replicas.size();
    if (lag.lag_bytes > 0) {
      result.lag_bytes += lag.lag_bytes;
      result.replica_count += lag.replicas.size();
      result.mean_replica_count += lag.mean_replica_count;
    }
    result.files.push_back(std::move(lag));
  }
  if (result.lag_bytes > 0) {
    result.move_bytes =
        std::max(weighted_bytes / result.lag_bytes, total_bytes / result.total_replica_count);
  }
  return result;
}

}  // namespace leasefs::metadata
