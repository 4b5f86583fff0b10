#include "data/service/space_monitor.h"

#include "common/arithmetic.h"
#include "data/replica/reclaimer.h"

namespace leasefs::data {
namespace {

constexpr Duration kMaxSampleInterval = 1s;
// While writes wait for this server's space.
constexpr Duration kShortageSampleInterval = 30ms;
// Above this, servers on one file system each count all of its free space. Dividing it would leave
// hundreds of servers on one test machine with grants that are too small for a single write.
constexpr uint64_t kMaxSharedFreeBytes = 4 * kGiB;
// Several heartbeats repeat a replica's size, in case one is lost.
constexpr Duration kSizeReportDuration = 1s;

}  // namespace

SpaceMonitor::SpaceMonitor(ServerContext& server)
    : server_(server), reply_received_(server.runtime) {
  scope_.spawn(run_sampling());
}

void SpaceMonitor::encode_report(pb::SpaceReport& report) const {
  report.set_sample_time(sample_time_);
  // The reported free space includes the allocations since the sample.
  report.set_is_reclaiming(is_reclaiming_ || is_reclaiming_space(server_));
  report.set_is_copy_blocked(server_.storage.take_blocked_copy());
  const DiskSpace& disk = server_.storage.get_disk_space();
  if (disk.free_bytes < kMaxSharedFreeBytes) {
    report.set_file_system_id(disk.file_system_id);
    report.set_file_system_free_bytes(
        subtract_saturating(disk.free_bytes, Storage::get_reserve_bytes(disk.capacity_bytes)));
  }
  const LocalTime now = server_.runtime.get_time();
  for (const ReplicaKey key : server_.replicas.get_context().loaded) {
    const ReplicaPointer replica = server_.replicas.find_replica(key);
    if (!replica || now - replica->get_last_change_time() > kSizeReportDuration) continue;
    pb::ReplicaSize& size = *report.add_resized_replicas();
    size.set_file_id(key.file_id);
    size.set_stripe(key.stripe);
    size.set_stored_bytes(replica->get_stored_bytes());
  }
}

void SpaceMonitor::apply_heartbeat_reply(const pb::Heartbeat::Reply& reply) {
  if (reply.space_time() < reply_time_ && reply.space_time() != 0) return;
  reply_time_ = reply.space_time();
  server_.storage.set_granted_bytes(reply.granted_bytes());
  server_.compaction.is_short_of_space = reply.is_short_of_space();
  reply_received_.notify_all();
}

Task<> SpaceMonitor::run_sampling() {
  while (true) {
    co_await reply_received_.wait(kMaxSampleInterval);
    const ClusterTime sample_time = reply_time_;
    const bool is_reclaiming = is_reclaiming_space(server_);
    co_await server_.storage.refresh_space();
    sample_time_ = sample_time;
    is_reclaiming_ = is_reclaiming;
    if (!server_.compaction.is_short_of_space) continue;
    co_await sleep_for(server_.runtime, kShortageSampleInterval);
    server_.replicas.get_context().report_urgent.notify_all();
  }
}

}  // namespace leasefs::data
