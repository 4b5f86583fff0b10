// Samples the free space for the metadata server's space grants.
#pragma once

#include "data/server_context.h"
#include "protocol/control.pb.h"

namespace leasefs::data {

class SpaceMonitor {
 public:
  explicit SpaceMonitor(ServerContext& server);

  void encode_report(pb::SpaceReport& report) const;
  void apply_heartbeat_reply(const pb::Heartbeat::Reply& reply);

 private:
  Task<> run_sampling();

  ServerContext& server_;
  ClusterTime reply_time_ = 0;
  // The values of `reply_time_` and is_reclaiming_space() just before the free space was last read.
  ClusterTime sample_time_ = 0;
  bool is_reclaiming_ = false;
  Condition reply_received_;
  TaskScope scope_;
};

}  // namespace leasefs::data
