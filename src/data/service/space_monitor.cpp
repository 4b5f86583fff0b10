#include "data/service/space_monitor.h"

#include <algorithm>

#include "common/task_group.h"
#include "data/replica/reclaimer.h"

namespace leasefs::data {
namespace {

constexpr Duration kMaxSampleInterval = 1s;
// While writes wait for this server's space.
constexpr Duration kShortageSampleInterval = 30ms;
// Above this, servers on one file system each count all of its free space. Dividing it would leave
// hundreds of servers on one test machine with grants that are too small for a single write.
constexpr uint64_t kMaxSharedFreeBytes = 4 * kGiB;
constexpr uint64_t kMaxSharedFreeInodeCount = 16'384;
// Several heartbeats repeat a replica's size, in case one is lost.
constexpr Duration kSizeReportDuration = 1s;
// A disk that does not answer in this time is about to count as stalled.
constexpr Duration kSampleTimeout = 2s;

void encode_replica_size(const Replica& replica, pb::SpaceReport& report) {
  pb::ReplicaSize& size = *report.add_resized_replicas();
  size.set_file_id(replica.get_key().file_id);
  size.set_stripe(replica.get_key().stripe);
  size.set_stored_bytes(replica.get_copy_bytes());
}

// A new metadata server can estimate only the committed bytes.
void encode_resized_replicas(DiskContext& disk, LocalTime term_change_time,
                             pb::SpaceReport& report) {
  const LocalTime min_time = disk.runtime.get_time() - kSizeReportDuration;
  for (const ReplicaKey key : disk.replicas.get_context().loaded) {
    const ReplicaPointer replica = disk.replicas.find_replica(key);
    if (!replica) continue;
    const bool is_unknown = term_change_time >= min_time && replica->get_store() &&
                            !replica->get_store()->get_state().get_uncommitted_batches().empty();
    if (!is_unknown && replica->get_last_change_time() < min_time) continue;
    encode_replica_size(*replica, report);
  }
}

uint64_t count_pending_bytes(DiskContext& disk) {
  uint64_t byte_count = disk.storage.get_unsampled_bytes();
  for (const ReplicaKey key : disk.replicas.get_context().loaded) {
    const ReplicaPointer replica = disk.replicas.find_replica(key);
    const StorePointer store = replica ? replica->get_store() : nullptr;
    if (store && store->get_durable_version() < store->get_version()) byte_count += kBlockSize;
  }
  return byte_count;
}

void encode_file_replicas(const ReplicaTable& replicas, FileId file_id, pb::SpaceReport& report) {
  for (ReplicaPointer replica = replicas.find_next_replica({file_id, 0});
       replica && replica->get_key().file_id == file_id;
       replica = replicas.find_next_replica(replica->get_key().get_successor())) {
    if (replica->has_log()) encode_replica_size(*replica, report);
  }
}

// A disk without a free inode is full, and new replicas avoid it.
void encode_free_inodes(const std::vector<DiskPointer>& disks, pb::SpaceReport& report) {
  std::optional<uint64_t> min_count;
  bool has_unlimited_disk = false;
  for (const DiskPointer& disk : disks) {
    const std::optional<uint64_t> count = disk->get_storage().get_free_inode_count();
    has_unlimited_disk |= !count;
    if (count && *count > 0) min_count = std::min(*count, min_count.value_or(UINT64_MAX));
  }
  if (min_count || !has_unlimited_disk) report.set_free_inode_count(min_count.value_or(0));
}

Task<Status> refresh_space(DiskPointer disk) {
  co_await disk->get_storage().refresh_space();
  co_return Status();
}

}  // namespace

SpaceMonitor::SpaceMonitor(SharedContext& server, DiskRouter& router)
    : server_(server), router_(router), reply_received_(server.runtime) {
  scope_.spawn(run_sampling());
}

bool SpaceMonitor::is_any_disk_reclaiming() const {
  return std::ranges::any_of(router_.list_disks(), [](const DiskPointer& disk) {
    return !disk->is_stalled() && is_reclaiming_space(disk->get_context());
  });
}

void SpaceMonitor::encode_report(pb::SpaceReport& report) const {
  report.set_sample_time(sample_time_);
  // The reported free space includes the allocations since the sample.
  report.set_is_reclaiming(is_reclaiming_ || is_any_disk_reclaiming());
  const std::vector<DiskPointer> disks = router_.list_disks();
  if (disks.empty()) return;
  const Storage& first = disks.front()->get_storage();
  bool has_one_file_system = true;
  for (const DiskPointer& disk : disks) {
    if (disk->get_storage().take_blocked_copy()) report.set_is_copy_blocked(true);
    has_one_file_system &= disk->get_storage().get_disk_space().file_system_id ==
                           first.get_disk_space().file_system_id;
    if (!disk->is_stalled()) {
      report.set_pending_bytes(report.pending_bytes() + count_pending_bytes(disk->get_context()));
    }
    encode_resized_replicas(disk->get_context(), term_change_time_, report);
    for (const FileId file_id : unsized_file_ids_) {
      encode_file_replicas(disk->get_replicas(), file_id, report);
    }
  }
  encode_free_inodes(disks, report);
  if (has_one_file_system &&
      (first.get_disk_free_bytes() < kMaxSharedFreeBytes ||
       first.get_free_inode_count().value_or(UINT64_MAX) < kMaxSharedFreeInodeCount)) {
    report.set_file_system_id(first.get_disk_space().file_system_id);
    report.set_file_system_free_bytes(first.get_file_system_free_bytes());
  }
  router_.reserve_space(reserve_);
  if (disks.size() > 1) encode_disk_limits(report);
}

void SpaceMonitor::encode_disk_limits(pb::SpaceReport& report) const {
  router_.encode_free_space(report);
  report.set_reserved_bytes(reserve_.total_bytes());
  report.set_min_disk_free_bytes(router_.get_min_free_bytes());
  report.set_is_unbalanced(router_.is_unbalanced());
  for (const FileId file_id : granted_file_ids_) {
    pb::FileFreeSpace& limit = *report.add_file_limits();
    limit.set_file_id(file_id);
    limit.set_free_bytes(router_.get_min_free_bytes(file_id));
  }
}

void SpaceMonitor::apply_heartbeat_reply(const pb::Heartbeat::Reply& reply) {
  if (reply.space_time() < reply_time_ && reply.space_time() != 0) return;
  reply_time_ = reply.space_time();
  if (std::exchange(term_, reply.term()) != reply.term()) {
    term_change_time_ = server_.runtime.get_time();
    server_.heartbeat_urgent.notify_all();
  }
  is_short_of_space_ = reply.is_short_of_space();
  reserve_ = reply.replacement_reserve();
  // A write may be waiting for the limit of a new file.
  if (!std::ranges::includes(granted_file_ids_, reply.granted_file_ids())) {
    server_.heartbeat_urgent.notify_all();
  }
  unsized_file_ids_.assign(reply.unsized_file_ids().begin(), reply.unsized_file_ids().end());
  granted_file_ids_.assign(reply.granted_file_ids().begin(), reply.granted_file_ids().end());
  for (const DiskPointer& disk : router_.list_disks()) {
    disk->get_storage().set_granted_bytes(reply.granted_bytes());
    disk->get_context().compaction.set_short_of_space(is_short_of_space_);
  }
  reply_received_.notify_all();
}

Task<> SpaceMonitor::run_sampling() {
  while (true) {
    co_await reply_received_.wait(kMaxSampleInterval);
    const ClusterTime sample_time = reply_time_;
    const bool is_reclaiming = is_any_disk_reclaiming();
    {
      TaskGroup tasks(server_.runtime);
      for (DiskPointer& disk : router_.list_disks()) {
        if (!disk->is_stalled()) tasks.spawn_task(refresh_space(std::move(disk)));
      }
      const Duration timeout = router_.get_disk_count() > 1 ? kSampleTimeout : kNoTimeout;
      while (tasks.is_running() && co_await tasks.wait_for_task(timeout)) {
      }
    }
    router_.divide_capacity();
    sample_time_ = sample_time;
    is_reclaiming_ = is_reclaiming;
    if (!is_short_of_space_) continue;
    co_await sleep_for(server_.runtime, kShortageSampleInterval);
    server_.heartbeat_urgent.notify_all();
  }
}

}  // namespace leasefs::data
