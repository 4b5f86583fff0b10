#include "data/replica/compaction.h"

#include <spdlog/spdlog.h>

#include "common/task_group.h"
#include "data/copy/extent_cursor.h"

namespace leasefs::data {
namespace {

// Garbage must make up this fraction of a log, which bounds the write amplification.
constexpr uint64_t kLogBytesPerGarbageByte = 5;
constexpr size_t kPipelineDepth = 4;

// An upper bound, so that a compacted log is never found to hold garbage.
uint64_t estimate_compacted_size(const ReplicaImage& image) {
  constexpr uint64_t kFixedBytes = 5 * kBlockSize;
  constexpr uint64_t kBytesPerExtent = 64;
  constexpr uint64_t kBytesPerLayout = 20;
  constexpr uint64_t kDataBytesPerOverheadByte = 128;
  uint64_t size =
      image.index->get_visible_bytes() + image.index->get_extent_count() * kBytesPerExtent;
  for (const auto& [id, batch] : image.state.get_uncommitted_batches()) {
    size += batch->payload->size + batch->extents.size() * kBytesPerExtent + 2 * kBlockSize;
  }
  const RecordSummary& summary = image.state.get_summary();
  size += (summary.finished_transactions.size() + summary.aborted_ranges.size()) * kBytesPerLayout;
  return kFixedBytes + size + size / kDataBytesPerOverheadByte;
}

class Compaction {
 public:
  Compaction(ServerContext& server, ReplicaStore& source, uint64_t change_count, LogFile log)
      : server_(server),
        source_(source),
        change_count_(change_count),
        target_(server.storage, {.log = std::move(log)}) {}

  // Writes and seals the new log.
  Task<Status> write_log(const ReplicaImage& image) {
    TaskGroup pipeline(server_.runtime, kPipelineDepth);
    for (ExtentCursor cursor(*image.index); cursor.has_extents() && !pipeline.has_failed();) {
      co_await pipeline.start_task(copy_extents(cursor.take_extents(kTransferSize)));
    }
    for (const auto& [id, batch] : image.state.get_uncommitted_batches()) {
      co_await pipeline.start_task(copy_batch(batch));
    }
    Status status = co_await pipeline.finish();
    if (status) status = co_await target_.install_image(image.state.get_summary(), index_);
    if (status) co_await target_.seal();
    target_.close();
    co_await target_.get_log().wait_until_stopped();
    co_return status;
  }

 private:
  Task<Result<ChecksummedData>> read_source(DiskReadPlan plan) {
    co_await server_.write_load.pace_maintenance(plan.get_size());
    CO_RETURN_IF_ERROR(source_.check_unchanged(change_count_));
    co_return co_await source_.read(std::move(plan));
  }

  Task<Status> copy_extents(StoredExtents extents) {
    DiskReadPlan plan;
    plan.add_extents(extents);
    CO_ASSIGN_OR_RETURN(ChecksummedData data, co_await read_source(std::move(plan)));
    CO_ASSIGN_OR_RETURN(extents,
                        co_await target_.append_extents(std::move(extents), std::move(data)));
    for (const StoredExtent& extent : extents) index_->insert(extent);
    co_return Status();
  }

  Task<Status> copy_batch(BatchPointer batch) {
    DiskReadPlan plan;
    plan.add_payload(batch->payload);
    CO_ASSIGN_OR_RETURN(const ChecksummedData data, co_await read_source(std::move(plan)));
    co_return co_await target_.append_batch(batch->encode(), batch->extents, data.buffers.front());
  }

  ServerContext& server_;
  ReplicaStore& source_;
  uint64_t change_count_;  // Of the source, before its image was captured.
  ReplicaStore target_;
  std::shared_ptr<ExtentIndex> index_ = std::make_shared<ExtentIndex>();
};

}  // namespace

Task<Status> compact_replica(ServerContext& server, Replica& replica, StorePointer store,
                             Semaphore& mutex) {
  const uint64_t old_size = store->get_log().get_size();
  const uint64_t min_garbage_bytes =
      std::max(server.options.compaction_min_garbage_bytes, old_size / kLogBytesPerGarbageByte);
  if (old_size <= min_garbage_bytes) co_return Status();
  const uint64_t change_count = store->get_change_count();
  const ReplicaImage image = co_await store->capture_image();
  const uint64_t max_new_size = estimate_compacted_size(image);
  if (max_new_size + min_garbage_bytes > old_size) co_return Status();
  const auto permit = co_await mutex.acquire();
  if (max_new_size > server.storage.get_disk_free_bytes()) {
    co_return make_error(ErrorCode::kNoSpace, "the new log needs {}", format_size(max_new_size));
  }

  LogFile log = LogFile::make_empty(server.runtime, replica.get_key());
  log.name += kTemporarySuffix;
  Status status = co_await Compaction(server, *store, change_count, log).write_log(image);
  if (status) status = co_await replica.replace_log(*store, change_count, log.name);
  if (status) {
    const uint64_t new_size = std::min(replica.get_stored_bytes(), old_size);
    server.metrics.reclaimed_bytes.Increment(old_size - new_size);
    spdlog::info("compacted {} from {} to {}", replica.get_key().get_log_name(),
                 format_size(old_size), format_size(new_size));
  } else {
    CO_RETURN_IF_ERROR(co_await server.storage.remove_file(log.name));
  }
  co_return status;
}

}  // namespace leasefs::data
