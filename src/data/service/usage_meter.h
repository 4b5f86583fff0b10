// Tells the metadata server how many bytes of a file the replicas hold, for its quota.
#pragma once

#include "data/service/disk_router.h"
#include "protocol/usage.pb.h"
#include "rpc/channel.h"

namespace leasefs::data {

class UsageMeter {
 public:
  UsageMeter(Runtime& runtime, const DiskRouter& router) : runtime_(runtime), router_(router) {}

  Task<Result<rpc::Response<pb::MeasureReplicas>>> measure_replicas(
      rpc::Call<pb::MeasureReplicas> call);

 private:
  Task<pb::MeasureReplicas::Measurement> measure_replica(pb::MeasureReplicas::Query query,
                                                         LocalTime deadline);

  Runtime& runtime_;
  const DiskRouter& router_;
};

}  // namespace leasefs::data
