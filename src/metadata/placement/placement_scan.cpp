#include "metadata/placement/placement_scan.h"

#include "metadata/placement/file_scan.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kPollInterval = 50ms;

}  // namespace

uint64_t estimate_replica_bytes(const File& file, uint32_t stripe) {
  if (file.stripes[stripe].version == 0) return 0;
  const uint64_t unit = file.placement.stripe_unit;
  const uint64_t round_size = unit * file.stripes.size();
  const uint64_t remainder = file.size % round_size;
  const uint64_t tail = std::min(unit, remainder - std::min(remainder, stripe * unit));
  return std::max(4 * kKiB, file.size / round_size * unit + tail);
}

Task<> PlacementScan::refresh_result() {
  const auto permit = co_await scan_mutex_.acquire();
  if (term_.runtime.get_time() < next_scan_time_) co_return;
  uint64_t discard_count = 0;
  do {
    discard_count = discard_count_;
    co_await scan_placements();
  } while (discard_count != discard_count_);
}

Task<> PlacementScan::wait_for_new_result() {
  const uint64_t scan_count = started_scan_count_;
  while (true) {
    co_await refresh_result();
    if (started_scan_count_ > scan_count) co_return;
    co_await sleep_for(term_.runtime, kPollInterval);
  }
}

void PlacementScan::discard_result() {
  next_scan_time_ = LocalTime::min();
  ++discard_count_;
}

Task<> PlacementScan::scan_placements() {
  ++started_scan_count_;
  PlacementSummary result;
  std::vector<FileId> idle_file_ids;
  std::vector<FileId> written_file_ids;
  const size_t stripe_count = co_await scan_files(term_, [&](const File& file) {
    const FileCondition condition = count_file(file, result);
    if (condition.needs_repair) {
      result.irregular_file_ids.push_back(file.id);
    } else if (condition.needs_drain) {
      (file.writer_ids.empty() ? idle_file_ids : written_file_ids).push_back(file.id);
    }
    return true;
  });
  for (const auto* file_ids : {&idle_file_ids, &written_file_ids}) {
    result.irregular_file_ids.insert(result.irregular_file_ids.end(), file_ids->begin(),
                                     file_ids->end());
  }
  result_ = std::move(result);
  next_scan_time_ = term_.runtime.get_time() + get_scan_interval(stripe_count);
}

PlacementScan::FileCondition PlacementScan::count_file(const File& file,
                                                       PlacementSummary& result) const {
  result.loads.resize(term_.state.servers.size());
  FileCondition condition;
  for (uint32_t index = 0; index < file.stripes.size(); ++index) {
    const StripePlacement& stripe = file.placement.stripes[index];
    const uint64_t bytes = estimate_replica_bytes(file, index);
    for (const ReplicaPlacement& replica : stripe.replicas) {
      PlacementSummary::ServerLoad& load = result.loads[replica.server_id - 1];
      ++load.placed_count;
      if (bytes > 0) ++load.replica_count;
      load.estimated_bytes += static_cast<double>(bytes);
      if (replica.state == pb::REPLICA_SYNCING) ++result.syncing_replica_count;
      condition.needs_repair |= replica.state != pb::REPLICA_IN_SYNC;
      condition.needs_drain |= term_.state.servers[replica.server_id - 1].is_draining();
    }
    const bool is_degraded =
        bytes > 0 && servers_.count_available_replicas(stripe) < file.mirror_count;
    if (is_degraded) {
      ++result.degraded_stripe_count;
    } else if (stripe.replicas.size() > file.mirror_count) {
      ++result.moving_stripe_count;
    }
    condition.needs_repair |= is_degraded || stripe.replicas.size() != file.mirror_count;
  }
  return condition;
}

}  // namespace leasefs::metadata
