#include "metadata/census.h"

namespace leasefs::metadata {

uint64_t estimate_replica_bytes(const File& file, uint32_t stripe) {
  if (file.stripes[stripe].version == 0) return 0;
  const uint64_t unit = file.placement.stripe_unit;
  const uint64_t round_size = unit * file.stripes.size();
  const uint64_t remainder = file.size % round_size;
  const uint64_t tail = std::min(unit, remainder - std::min(remainder, stripe * unit));
  return std::max(4 * kKiB, file.size / round_size * unit + tail);
}

const CensusResult& Census::refresh_result() {
  if (!may_scan()) return result_;
  result_ = {};
  result_.loads.resize(term_.state.servers.size());
  std::vector<FileId> idle_file_ids;
  std::vector<FileId> written_file_ids;
  size_t stripe_count = 0;
  for (const auto& [file_id, file] : term_.state.files) {
    stripe_count += file.stripes.size();
    const FileCondition condition = count_file(file);
    if (condition.needs_repair) {
      result_.irregular_file_ids.push_back(file_id);
    } else if (condition.needs_drain) {
      (file.writer_ids.empty() ? idle_file_ids : written_file_ids).push_back(file_id);
    }
  }
  for (const auto* file_ids : {&idle_file_ids, &written_file_ids}) {
    result_.irregular_file_ids.insert(result_.irregular_file_ids.end(), file_ids->begin(),
                                      file_ids->end());
  }
  next_scan_time_ = term_.runtime.get_time() + get_scan_interval(stripe_count);
  return result_;
}

Census::FileCondition Census::count_file(const File& file) {
  FileCondition condition;
  for (uint32_t index = 0; index < file.stripes.size(); ++index) {
    const StripePlacement& stripe = file.placement.stripes[index];
    const uint64_t bytes = estimate_replica_bytes(file, index);
    for (const ReplicaPlacement& replica : stripe.replicas) {
      CensusResult::ServerLoad& load = result_.loads[replica.server_id - 1];
      ++load.placed_count;
      if (bytes > 0) ++load.replica_count;
      load.estimated_bytes += static_cast<double>(bytes);
      if (replica.state == pb::REPLICA_SYNCING) ++result_.syncing_replica_count;
      condition.needs_repair |= replica.state != pb::REPLICA_IN_SYNC;
      condition.needs_drain |= term_.state.servers[replica.server_id - 1].is_draining();
    }
    const bool is_degraded =
        bytes > 0 && servers_.count_available_replicas(stripe) < file.mirror_count;
    if (is_degraded) {
      ++result_.degraded_stripe_count;
    } else if (stripe.replicas.size() > file.mirror_count) {
      ++result_.moving_stripe_count;
    }
    condition.needs_repair |= is_degraded || stripe.replicas.size() != file.mirror_count;
  }
  return condition;
}

}  // namespace leasefs::metadata
