// A rate-limited scan of every placement, for status, repair and rebalance.
#pragma once

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

// Estimates the size of one replica from the size of its file; 0 for a stripe without data.
uint64_t estimate_replica_bytes(const File& file, uint32_t stripe);

struct PlacementSummary {
  struct ServerLoad {
    uint64_t placed_count = 0;
    uint64_t replica_count = 0;  // With data.
    double estimated_bytes = 0;
  };

  // Returns a zero load for a server that has registered since the scan.
  [[nodiscard]] ServerLoad get_load(ServerId id) const {
    return id <= loads.size() ? loads[id - 1] : ServerLoad();
  }

  std::vector<ServerLoad> loads;
  uint64_t degraded_stripe_count = 0;
  uint64_t syncing_replica_count = 0;
  uint64_t moving_stripe_count = 0;  // With a full set of replicas, and more.
  // Files whose placement may have to change, the most urgent first: those with missing or extra
  // replicas, then idle files on draining servers, then written ones.
  std::vector<FileId> irregular_file_ids;
};

class PlacementScan {
 public:
  PlacementScan(const Term& term, const DataServers& servers)
      : term_(term), servers_(servers), scan_mutex_(term.runtime, 1) {}

  // Scans, unless the last scan was too recent. Waits for a scan that is running.
  Task<> refresh_result();
  // Returns when the result is from a scan that started after the call, whoever started it.
  Task<> wait_for_new_result();
  [[nodiscard]] const PlacementSummary& get_last_result() const { return result_; }
  // Lets the next refresh_result() scan in any case, and repeats a scan that is running.
  void discard_result();

 private:
  struct FileCondition {
    bool needs_repair = false;
    bool needs_drain = false;
  };

  Task<> scan_placements();
  FileCondition count_file(const File& file, PlacementSummary& result) const;

  const Term& term_;
  const DataServers& servers_;
  PlacementSummary result_;
  LocalTime next_scan_time_ = LocalTime::min();
  uint64_t discard_count_ = 0;
  uint64_t started_scan_count_ = 0;
  Semaphore scan_mutex_;
};

}  // namespace leasefs::metadata
