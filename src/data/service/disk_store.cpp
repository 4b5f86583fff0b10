#include "data/service/disk_store.h"

#include "data/disk/directory.h"
#include "data/replica/scrubber.h"

namespace leasefs::data {

DiskStore::RunningWrite::RunningWrite(DiskStore& disk, ReplicaKey key, const pb::Ticket& ticket,
                                      rpc::Channel& channel, uint64_t byte_count,
                                      AbandonCallback on_abandon)
    : disk_(disk),
      key_(key),
      byte_count_(byte_count),
      on_abandon_(std::move(on_abandon)),
      start_time_(disk.context_.runtime.get_time()),
      guard_(std::in_place, disk.context_.shared.admission, ticket, key.stripe),
      position_(disk.running_writes_.insert(disk.running_writes_.end(), this)) {
  disk.context_.write_load.start_write(channel, byte_count);
}

void DiskStore::RunningWrite::release_counts() {
  if (!guard_) return;
  guard_.reset();
  disk_.running_writes_.erase(position_);
  disk_.context_.write_load.cancel_write(byte_count_);
}

bool DiskStore::RunningWrite::finish_write() {
  if (!guard_) return false;
  guard_.reset();
  disk_.running_writes_.erase(position_);
  SharedContext& shared = disk_.context_.shared;
  const Duration latency = shared.runtime.get_time() - start_time_;
  shared.write_load.finish_write(byte_count_, latency);
  shared.write_scheduler.record_completion();
  shared.local_write_scheduler.record_completion();
  return true;
}

DiskStore::DiskStore(SharedContext& shared, std::string path, std::shared_ptr<Disk> disk)
    : path_(std::move(path)),
      disk_(std::move(disk)),
      context_{shared, Storage(shared.runtime, *disk_,
                               shared.options.capacity_bytes / shared.options.directories.size())} {
  scrub_progress_.set_is_done(true);
  scope_.spawn(forward_urgent_reports());
}

Task<Status> DiskStore::load_directory() {
  CO_ASSIGN_OR_RETURN(DirectoryContents contents,
                      co_await open_directory(context_.storage, context_.options.name));
  generation_ = contents.identity.generation();
  probe_.set_stored_identity(std::move(contents.identity));
  context_.replicas.add_stored_logs(contents.files);
  co_await context_.storage.refresh_space();
  co_return Status();
}

Task<> DiskStore::forward_urgent_reports() {
  while (true) {
    co_await context_.replicas.get_context().report_urgent.wait();
    context_.shared.heartbeat_urgent.notify_all();
  }
}

void DiskStore::set_stalled(bool is_stalled) {
  if (std::exchange(is_stalled_, is_stalled) == is_stalled) return;
  if (!is_stalled) {
    context_.replicas.get_context().unreported.insert(refused_keys_.begin(), refused_keys_.end());
    refused_keys_.clear();
    return;
  }
  for (Callback& on_stall : stall_callbacks_) on_stall();
  while (!running_writes_.empty()) {
    RunningWrite& write = *running_writes_.front();
    record_refused_write(write.key_);
    write.release_counts();
    write.on_abandon_(check_responsive());
  }
  context_.shared.write_scheduler.record_completion();
  context_.shared.local_write_scheduler.record_completion();
}

void DiskStore::record_refused_write(ReplicaKey key) {
  if (!refused_keys_.insert(key).second) return;
  context_.replicas.get_context().unreported.insert(key);
  context_.shared.heartbeat_urgent.notify_all();
}

Status DiskStore::check_responsive() const {
  if (!is_stalled_) return {};
  return make_error(ErrorCode::kNotReady, "disk {} of {} has stalled", path_,
                    context_.options.name);
}

Status DiskStore::admit_write(ReplicaKey key) {
  if (is_stalled_) record_refused_write(key);
  return check_responsive();
}

std::optional<pb::ReplicaReport> DiskStore::make_report(const Replica& replica,
                                                        bool has_other_space) const {
  std::optional<pb::ReplicaReport> report = replica.make_report();
  const ReplicaKey key = replica.get_key();
  // The metadata server knows only whether the whole server can complete a copy.
  const bool is_copy_blocked = report && report->is_incomplete() &&
                               (is_stalled_ || (has_other_space && context_.storage.is_full()));
  if (!is_copy_blocked && !refused_keys_.contains(key)) return report;
  if (!report) {
    report.emplace().set_file_id(key.file_id);
    report->set_stripe(key.stripe);
    report->set_shard_index(key.shard_index);
    report->set_epoch(replica.get_assignment().epoch);
  }
  report->set_has_failed(true);
  return report;
}

void DiskStore::start_scrub() {
  scrub_progress_ = {};
  scope_.spawn(run_scrub());
}

Task<> DiskStore::run_scrub() {
  co_await scrub_replicas(context_, scrub_progress_);
  scrub_progress_.set_is_done(true);
}

}  // namespace leasefs::data
