#include "data/service/usage_meter.h"

#include "common/arithmetic.h"

namespace leasefs::data {
namespace {

// For the stripe records of all queries of a request.
constexpr Duration kMeasuredVersionTimeout = 1s;

uint64_t count_uncommitted_bytes(const ReplicaState& state, uint64_t min_offset) {
  uint64_t byte_count = 0;
  for (const auto& [id, batch] : state.get_uncommitted_batches()) {
    if (min_offset == 0 && !batch->extents.empty()) {
      byte_count += batch->payload->get_described_size();
      continue;
    }
    for (const Extent& extent : batch->extents) {
      byte_count +=
          subtract_saturating(extent.offset + extent.length, std::max(extent.offset, min_offset));
    }
  }
  return byte_count;
}

}  // namespace

Task<Result<rpc::Response<pb::MeasureReplicas>>> UsageMeter::measure_replicas(
    rpc::Call<pb::MeasureReplicas> call) {
  CO_RETURN_IF_ERROR(router_.check_started());
  const LocalTime deadline = runtime_.get_time() + kMeasuredVersionTimeout;
  pb::MeasureReplicas::Reply reply;
  for (const pb::MeasureReplicas::Query& query : call.request.queries()) {
    auto measurement = co_await measure_replica(query, deadline);
    *reply.add_measurements() = std::move(measurement);
  }
  co_return reply;
}

Task<Result<rpc::Response<pb::ListUnversionedReplicas>>> UsageMeter::list_unversioned_replicas(
    rpc::Call<pb::ListUnversionedReplicas> call) {
  CO_RETURN_IF_ERROR(router_.check_started());
  pb::ListUnversionedReplicas::Reply reply;
  for (const DiskPointer& disk : router_.list_disks()) {
    const ReplicaTable& replicas = disk->get_replicas();
    for (const FileId file_id : call.request.file_ids()) {
      for (ReplicaPointer replica = replicas.find_next_replica({file_id, 0});
           replica && replica->get_key().file_id == file_id;
           replica = replicas.find_next_replica(replica->get_key().get_successor())) {
        if (replica->get_version() > 0 || !replica->may_have_batches()) continue;
        reply.add_file_ids(file_id);
        reply.add_stripes(replica->get_key().stripe);
      }
    }
  }
  co_return reply;
}

Task<pb::MeasureReplicas::Measurement> UsageMeter::measure_replica(pb::MeasureReplicas::Query query,
                                                                   LocalTime deadline) {
  pb::MeasureReplicas::Measurement measurement;
  const RoutedReplica target = router_.find_stripe_replica(query.file_id(), query.stripe());
  measurement.set_is_valid(!target.replica && query.min_version() == 0);
  if (!target.replica || !target.disk->check_responsive()) co_return measurement;
  const Result<StorePointer> store = co_await target.replica->wait_for_version(
      query.min_version(), deadline - runtime_.get_time());
  if (!store || (*store)->get_version() < query.min_version()) co_return measurement;
  const uint64_t committed_bytes = co_await (*store)->count_visible_bytes(query.is_exact());
  measurement.set_is_valid(true);
  measurement.set_committed_bytes(committed_bytes);
  measurement.set_uncommitted_bytes(
      count_uncommitted_bytes((*store)->get_state(), query.allocated_end()));
  co_return measurement;
}

}  // namespace leasefs::data
