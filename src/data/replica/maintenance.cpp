#include "data/replica/maintenance.h"

#include <spdlog/spdlog.h>

#include "common/task_group.h"
#include "data/replica/compaction.h"

namespace leasefs::data {
namespace {

constexpr Duration kPollInterval = 1s;
// A replica that never becomes idle still gets a manifest this often, if one is due.
constexpr Duration kMaxMaintenanceDelay = 1min;
constexpr size_t kMaxRunningMaintenanceCount = 8;

constexpr Duration kUnloadDelay = 1min;
constexpr uint64_t kMemoryTargetBytes = 384 * kMiB;
// A replica that is in use stays loaded even above the target, since it would be reloaded.
constexpr Duration kMinUnusedTime = 2s;
constexpr size_t kMaxRunningUnloadCount = 64;
constexpr Duration kShortageUnloadInterval = 10ms;

}  // namespace

Maintenance::Maintenance(DiskContext& server)
    : server_(server), context_(server.replicas.get_context()) {
  scope_.spawn(run_idle_maintenance());
  scope_.spawn(run_unloading());
}

Task<> Maintenance::run_idle_maintenance() {
  const Duration idle_delay = server_.options.compaction_delay;
  TaskGroup tasks(server_.runtime, kMaxRunningMaintenanceCount);
  while (true) {
    co_await sleep_for(server_.runtime, std::clamp<Duration>(idle_delay, 10ms, kPollInterval));
    const auto keys = context_.unmaintained;
    for (const ReplicaKey key : keys) {
      const ReplicaPointer replica = server_.replicas.find_replica(key);
      const LocalTime now = server_.runtime.get_time();
      const Duration waiting_time = now - waiting_since_.try_emplace(key, now).first->second;
      if (replica && now - replica->get_last_change_time() < idle_delay &&
          waiting_time < kMaxMaintenanceDelay) {
        continue;
      }
      if (running_.contains(key)) continue;
      waiting_since_.erase(key);
      context_.unmaintained.erase(key);
      if (replica) co_await tasks.start_task(maintain_replica(replica));
    }
  }
}

// Always succeeds, so that the pipeline goes on; a failed replica is tried again later.
Task<Status> Maintenance::maintain_replica(ReplicaPointer replica) {
  const ReplicaKey key = replica->get_key();
  // Unloading has sealed the log, and it is too small to hold enough garbage.
  const bool is_done = !replica->get_store() && !replica->has_failed() &&
                       !replica->has_unsynced_records() &&
                       replica->get_stored_bytes() <= server_.options.compaction_min_garbage_bytes;
  if (is_done) co_return Status();
  if (replica->has_unsynced_records() && server_.storage.is_out_of_blocks()) {
    replica->schedule_maintenance();
    co_return Status();
  }
  running_.insert(key);
  const Duration idle_time = server_.runtime.get_time() - replica->get_last_change_time();
  const Status status =
      co_await maintain_store(*replica, idle_time >= server_.options.compaction_delay);
  running_.erase(key);
  if (!status) {
    spdlog::debug("maintenance of {} is postponed: {}", key.get_log_name(), status.error().message);
    replica->schedule_maintenance();
  }
  co_return Status();
}

Task<Status> Maintenance::maintain_store(Replica& replica, bool is_idle) {
  CO_ASSIGN_OR_RETURN(StorePointer store, co_await replica.load_store());
  context_.unmaintained.erase(replica.get_key());
  CO_RETURN_IF_ERROR(co_await store->sync_records());
  // Until a copy has finished, the data that it has fetched appears as garbage.
  Result<uint64_t> released_bytes = make_error(ErrorCode::kRetryLater, "the replica is incomplete");
  if (!replica.is_incomplete()) {
    released_bytes = co_await compact_replica(
        server_, store, is_idle ? CompactionMode::kIdle : CompactionMode::kBusy);
  }
  // The entries after a corrupt region may hold bytes that a copy can reuse, also after a restart.
  const bool is_recovering = replica.is_behind() && store->get_corrupt_region_count() > 0;
  if (store->is_manifest_due() && !is_recovering) {
    CO_RETURN_IF_ERROR(co_await store->write_manifest());
  }
  co_await store->seal();
  CO_RETURN_IF_ERROR(released_bytes);
  if (is_idle && !store->has_retired_segments()) co_return Status();
  co_return make_error(ErrorCode::kRetryLater, "the replica is busy");
}

Task<> Maintenance::run_unloading() {
  while (true) {
    if (server_.storage.is_short_of_descriptors()) {
      server_.shared.descriptor_shortage_end_time = server_.runtime.get_time() + 2 * kPollInterval;
    }
    const bool is_short =
        context_.has_many_open_logs() || is_short_of_index_memory() || is_short_of_descriptors();
    co_await context_.unload_needed.wait(is_short ? kShortageUnloadInterval : kPollInterval);
    co_await unload_replicas(select_replicas_to_unload());
  }
}

bool Maintenance::is_short_of_index_memory() const {
  return server_.runtime.get_time() < server_.shared.index_shortage_end_time;
}

bool Maintenance::is_short_of_descriptors() const {
  return server_.runtime.get_time() < server_.shared.descriptor_shortage_end_time;
}

std::vector<ReplicaPointer> Maintenance::select_replicas_to_unload() {
  std::vector<ReplicaPointer> replicas;
  uint64_t memory_bytes = 0;
  for (const ReplicaKey key : context_.loaded) {
    const ReplicaPointer& replica = replicas.emplace_back(server_.replicas.find_replica(key));
    memory_bytes += replica->get_store()->estimate_memory_bytes();
  }
  server_.shared.loaded_index_bytes += memory_bytes - std::exchange(index_bytes_, memory_bytes);
  memory_bytes = server_.shared.loaded_index_bytes;
  const uint64_t target_bytes = std::min(kMemoryTargetBytes, server_.options.index_memory_bytes);
  std::ranges::sort(replicas, {}, &Replica::get_last_use_time);
  size_t max_count =
      context_.has_many_open_logs() ? context_.open_logs.get_capacity() / 2 : replicas.size();
  if (is_short_of_descriptors()) max_count = 0;
  context_.evicting.clear();
  std::vector<ReplicaPointer> selected;
  for (const ReplicaPointer& replica : replicas) {
    const Duration unused_time = server_.runtime.get_time() - replica->get_last_use_time();
    const Duration max_unused_time = memory_bytes > target_bytes ? kMinUnusedTime : kUnloadDelay;
    if (memory_bytes > server_.options.index_memory_bytes && is_short_of_index_memory()) {
      context_.evicting.insert(replica->get_key());
    } else if (unused_time < max_unused_time && replicas.size() - selected.size() <= max_count) {
      break;
    } else if (replica->is_store_in_use()) {
      continue;
    }
    memory_bytes -= replica->get_store()->estimate_memory_bytes();
    selected.push_back(replica);
  }
  return selected;
}

Task<> Maintenance::unload_replicas(std::vector<ReplicaPointer> replicas) {
  TaskGroup tasks(server_.runtime, kMaxRunningUnloadCount);
  for (ReplicaPointer& replica : replicas) {
    co_await tasks.start_task(unload_replica(std::move(replica)));
  }
  std::ignore = co_await tasks.finish();
}

// Always succeeds; a replica that is in use, or whose log has an I/O error, stays loaded.
Task<Status> Maintenance::unload_replica(ReplicaPointer replica) {
  if (const StorePointer store = replica->get_store()) {
    std::ignore = co_await store->sync_records();
    co_await store->seal();
  }
  replica->try_unload();
  co_return Status();
}

Task<> Maintenance::seal_all_logs() {
  std::vector<ReplicaPointer> replicas;
  for (const ReplicaKey key : context_.loaded)
    replicas.push_back(server_.replicas.find_replica(key));
  return unload_replicas(std::move(replicas));
}

}  // namespace leasefs::data
