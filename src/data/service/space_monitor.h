// Samples the free space for the metadata server's space grants.
#pragma once

#include "data/service/disk_router.h"
#include "protocol/control.pb.h"

namespace leasefs::data {

class SpaceMonitor {
 public:
  SpaceMonitor(SharedContext& server, DiskRouter& router);

  void encode_report(pb::SpaceReport& report) const;
  void apply_heartbeat_reply(const pb::Heartbeat::Reply& reply);

 private:
  [[nodiscard]] bool is_any_disk_reclaiming() const;
  void encode_disk_limits(pb::SpaceReport& report) const;
  Task<> run_sampling();

  SharedContext& server_;
  DiskRouter& router_;
  std::vector<FileId> granted_file_ids_;
  std::vector<FileId> unsized_file_ids_;
  pb::ReplacementReserve reserve_;
  ClusterTime reply_time_ = 0;
  uint64_t term_ = 0;
  LocalTime term_change_time_ = LocalTime::min();
  // The values of `reply_time_` and is_reclaiming_space() just before the free space was last read.
  ClusterTime sample_time_ = 0;
  bool is_reclaiming_ = false;
  bool is_short_of_space_ = false;
  Condition reply_received_;
  TaskScope scope_;
};

}  // namespace leasefs::data
