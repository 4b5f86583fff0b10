#include "data/replica/scrubber.h"

#include "common/task_group.h"
#include "data/copy/extent_cursor.h"

namespace leasefs::data {
namespace {

constexpr size_t kPipelineDepth = 4;
// A repair that takes longer continues, but the scrub does not count it.
constexpr Duration kRepairTimeout = 10s;
constexpr Duration kRepairPollInterval = 20ms;

// Always succeeds: the store remembers corrupt chunks.
Task<Status> verify_plan(DiskContext& server, ReplicaStore& store, DiskReadPlan plan,
                         pb::ScrubProgress& progress, uint64_t& corrupt_count) {
  const uint64_t byte_count = plan.get_size();
  co_await server.write_load.pace_scrub(byte_count);
  if (!store.get_log().is_closed() &&
      !co_await store.read(std::move(plan), OutputForm::kVerifiedBlocks))
    ++corrupt_count;
  progress.set_checked_bytes(progress.checked_bytes() + byte_count);
  co_return Status();
}

// Returns the number of transfers that met corruption.
Task<uint64_t> verify_payloads(DiskContext& server, ReplicaStore& store,
                               pb::ScrubProgress& progress) {
  uint64_t corrupt_count = 0;
  TaskGroup pipeline(server.runtime, kPipelineDepth);
  // Only the running transfers hold extents, so that a slow scrub keeps no dead segment. Batches
  // go first, because a commit moves their bytes to the index.
  const auto& batches = store.get_state().get_uncommitted_batches();
  for (auto next = batches.begin(); next != batches.end();) {
    const BatchId id = next->first;
    DiskReadPlan plan;
    plan.add_payload(next->second->payload);
    co_await pipeline.start_task(
        verify_plan(server, store, std::move(plan), progress, corrupt_count));
    next = batches.upper_bound(id);
  }
  const uint64_t end_offset = (co_await store.get_view()).index->get_end_offset();
  for (uint64_t offset = 0; offset < end_offset;) {
    DiskReadPlan plan;
    {
      const ReplicaStore::View view = co_await store.get_view();
      const StoredExtents extents = ExtentCursor(*view.index, offset).take_extents(kTransferSize);
      if (extents.empty()) break;
      offset = extents.back().get_range().end;
      plan.add_extents(extents);
    }
    co_await pipeline.start_task(
        verify_plan(server, store, std::move(plan), progress, corrupt_count));
  }
  std::ignore = co_await pipeline.finish();
  co_return corrupt_count;
}

Task<bool> wait_for_repair(Runtime& runtime, const Replica& replica, const ReplicaStore& store) {
  const LocalTime deadline = runtime.get_time() + kRepairTimeout;
  while (replica.is_behind() || store.get_corrupt_chunk_count() > 0) {
    if (runtime.get_time() >= deadline) co_return false;
    co_await sleep_for(runtime, kRepairPollInterval);
  }
  co_return true;
}

// Checks the stored descriptors and manifest of a loaded replica by recovering from them, if it is
// not in use.
Task<Result<StorePointer>> reload_store(Replica& replica) {
  if (const StorePointer store = replica.get_store(); store && co_await store->sync_records()) {
    // Unsealed, the last groups would pass for a torn tail if they were corrupt.
    co_await store->seal();
  }
  replica.try_unload();
  co_return co_await replica.load_store();
}

Task<> scrub_replica(DiskContext& server, Replica& replica, pb::ScrubProgress& progress) {
  // A reload would discard the only intact copy of a damaged index, which is the one in memory.
  if (const StorePointer store = replica.get_store()) {
    const size_t damaged_count = co_await store->verify_indexes();
    progress.set_corrupt_count(progress.corrupt_count() + damaged_count);
    if (damaged_count > 0 && co_await store->write_manifest()) {
      progress.set_repaired_count(progress.repaired_count() + damaged_count);
    }
  }
  const Result<StorePointer> loaded = co_await reload_store(replica);
  if (!loaded) {
    progress.set_corrupt_count(progress.corrupt_count() + 1);
    co_return;
  }
  ReplicaStore& store = **loaded;
  uint64_t corrupt_count = store.get_corrupt_region_count();
  corrupt_count += co_await verify_payloads(server, store, progress);
  if (corrupt_count == 0) co_return;
  progress.set_corrupt_count(progress.corrupt_count() + corrupt_count);
  if (!co_await wait_for_repair(server.runtime, replica, store)) co_return;
  if (store.get_corrupt_region_count() == 0 || co_await store.write_manifest()) {
    co_await store.seal();
    progress.set_repaired_count(progress.repaired_count() + corrupt_count);
  }
}

}  // namespace

Task<> scrub_replicas(DiskContext& server, pb::ScrubProgress& progress) {
  progress.set_total_bytes(server.storage.get_used_bytes());
  for (ReplicaKey key; const ReplicaPointer replica = server.replicas.find_next_replica(key);) {
    key = {replica->get_key().file_id, replica->get_key().stripe + 1};
    // Garbage and framing count as checked once the replica is done.
    const uint64_t checked_bytes = progress.checked_bytes() + replica->get_stored_bytes();
    if (replica->has_log()) co_await scrub_replica(server, *replica, progress);
    progress.set_checked_bytes(checked_bytes);
    progress.set_total_bytes(std::max(progress.total_bytes(), checked_bytes));
  }
  progress.set_total_bytes(progress.checked_bytes());
}

}  // namespace leasefs::data
