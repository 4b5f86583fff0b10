// Marks restored files as incomplete once the disks that may hold their stripes are given up.
#pragma once

#include "metadata/restore/deleted_file_detector.h"
#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class LostStripeMarker {
 public:
  LostStripeMarker(Term& term, const DataServers& servers);

  // Call it after an inventory.
  void request_scan() { scanned_server_ids_.clear(); }
  DeletedFileDetector& get_deleted_file_detector() { return deleted_file_detector_; }

 private:
  Task<> scan_after_changes();
  Task<> mark_files(ServerId server_id);

  Term& term_;
  const DataServers& servers_;
  absl::btree_set<ServerId> scanned_server_ids_;  // The unreported ones at the last scan.
  DeletedFileDetector deleted_file_detector_;
  TaskScope scope_;
};

// True if a server that has not reported all replicas from before a restore still can: it has not
// reported at all, or is not draining and lacks a disk.
bool is_report_expected(const State& state, const DataServers& servers);

}  // namespace leasefs::metadata
