// Tells the metadata server what the replicas of a file hold, for its quota and its abort records.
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
  Task<Result<rpc::Response<pb::ListUnversionedReplicas>>> list_unversioned_replicas(
      rpc::Call<pb::ListUnversionedReplicas> call);

 private:
  Task<pb::MeasureReplicas::Measurement> measure_replica(pb::MeasureReplicas::Query query,
                                                         LocalTime deadline);

  Runtime& runtime_;
  const DiskRouter& router_;
};

}  // namespace leasefs::data
