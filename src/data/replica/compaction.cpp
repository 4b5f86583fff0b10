#include "data/replica/compaction.h"

#include <spdlog/spdlog.h>

#include "common/task_group.h"
#include "data/copy/extent_cursor.h"

namespace leasefs::data {
namespace {

constexpr size_t kPipelineDepth = 4;
// Writes continue for this many passes over a changing replica, each of which copies less.
constexpr int kUnpausedPassCount = 2;
// Stripe records are not paused, and may need further passes.
constexpr int kMaxPassCount = 16;

// Garbage must make up a fraction of a log, which bounds the write amplification.
uint64_t get_log_bytes_per_garbage_byte(CompactionMode mode) {
  if (mode == CompactionMode::kShortage) return 16;
  return mode == CompactionMode::kIdle ? 5 : 2;
}

uint64_t count_uncommitted_bytes(const ReplicaState& state) {
  uint64_t byte_count = 0;
  for (const auto& [id, batch] : state.get_uncommitted_batches())
    byte_count += batch->payload->size;
  return byte_count;
}

// Exceeds the size of a compacted log, so that it is never found to hold garbage.
uint64_t estimate_compacted_size(const ReplicaImage& image) {
  constexpr uint64_t kFixedBytes = 5 * kBlockSize;
  constexpr uint64_t kBytesPerExtent = 64;
  constexpr uint64_t kBytesPerLayout = 20;
  constexpr uint64_t kDataBytesPerOverheadByte = 128;
  uint64_t size =
      image.index->estimate_stored_bytes() + image.index->get_extent_count() * kBytesPerExtent;
  for (const auto& [id, batch] : image.state.get_uncommitted_batches()) {
    size += batch->payload->size + batch->extents.size() * kBytesPerExtent + 2 * kBlockSize;
  }
  const RecordSummary& summary = image.state.get_summary();
  size += (summary.finished_transactions.size() + summary.aborted_ranges.size()) * kBytesPerLayout;
  return kFixedBytes + size + size / kDataBytesPerOverheadByte;
}

class Compaction {
 public:
  Compaction(ServerContext& server, Replica& replica, ReplicaStore& source, CompactionMode mode,
             LogFile log)
      : server_(server),
        replica_(replica),
        source_(source),
        mode_(mode),
        target_(server.storage, {.log = std::move(log)}) {}
  Compaction(const Compaction&) = delete;
  Compaction& operator=(const Compaction&) = delete;
  ~Compaction() {
    server_.compaction.paused_key.reset();
    server_.compaction.writes_resumed.notify_all();
  }

  Task<Status> replace_log() {
    const Status status = co_await write_log();
    if (status) co_await target_.seal();
    target_.close();
    co_await target_.get_log().wait_until_stopped();
    CO_RETURN_IF_ERROR(status);
    co_return co_await replica_.replace_log(source_, change_count_, target_.get_log().get_name());
  }

 private:
  Task<Status> write_log() {
    for (int pass = 0; pass < kMaxPassCount; ++pass) {
      const bool may_pause = mode_ != CompactionMode::kIdle;
      // Unless writes are paused in time, one can arrive between the last pass and the rename.
      if (may_pause && (pass == kUnpausedPassCount || (pass > 0 && is_source_unchanged()))) {
        server_.compaction.paused_key = replica_.get_key();
      }
      if (pass > 0 && is_source_unchanged()) co_return Status();
      CO_RETURN_IF_ERROR(co_await copy_changes());
      if (!may_pause) co_return Status();
      CO_RETURN_IF_ERROR(co_await source_.sync_records());
    }
    co_return make_error(ErrorCode::kRetryLater, "the log has changed in each of {} passes",
                         kMaxPassCount);
  }

  [[nodiscard]] bool is_source_unchanged() const {
    return source_.check_unchanged(change_count_).has_value();
  }

  // Brings the new log to the present state of the source.
  Task<Status> copy_changes() {
    change_count_ = source_.get_change_count();
    const ReplicaImage image = co_await source_.capture_image();
    const std::shared_ptr<const ExtentIndex> previous_index =
        std::exchange(index_, std::make_shared<ExtentIndex>());
    TaskGroup pipeline(server_.runtime, kPipelineDepth);
    for (ExtentCursor cursor(*image.index); cursor.has_extents() && !pipeline.has_failed();) {
      StoredExtents extents = cursor.take_extents(kTransferSize);
      extents = adopt_extents(batch_extents_, adopt_extents(*previous_index, std::move(extents)));
      co_await pipeline.start_task(copy_extents(std::move(extents)));
    }
    for (const auto& [id, batch] : image.state.get_uncommitted_batches()) {
      if (!target_.has_batch(id)) co_await pipeline.start_task(copy_batch(batch));
    }
    CO_RETURN_IF_ERROR(co_await pipeline.finish());
    co_return co_await target_.install_image(image.state.get_summary(), index_);
  }

  // Takes over the parts of `extents` that `copied` holds, and returns the others.
  StoredExtents adopt_extents(const ExtentIndex& copied, StoredExtents extents) {
    if (copied.get_extent_count() == 0) return extents;
    StoredExtents present;
    StoredExtents missing;
    for (const StoredExtent& extent : extents) copied.match_extent(extent, present, missing);
    for (const StoredExtent& extent : present) index_->insert(extent);
    return missing;
  }

  Task<Result<ChecksummedData>> read_source(DiskReadPlan plan) {
    if (mode_ == CompactionMode::kIdle) {
      if (!server_.compaction.is_short_of_space) {
        co_await server_.write_load.pace_maintenance(plan.get_size());
      }
      CO_RETURN_IF_ERROR(source_.check_unchanged(change_count_));
    }
    CO_RETURN_IF_ERROR(source_.get_log().get_status());
    co_return co_await source_.read(std::move(plan), OutputForm::kVerifiedBlocks);
  }

  Task<Status> copy_extents(StoredExtents extents) {
    if (extents.empty()) {
      co_await sleep_for(server_.runtime, 0s);  // Bounds the length of one step.
      co_return Status();
    }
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
    CO_RETURN_IF_ERROR(co_await target_.append_batch(batch->encode(), batch->extents,
                                                     make_contiguous(data.buffers)));
    const BatchPointer copy = target_.get_state().get_uncommitted_batches().at(batch->id);
    for (const StoredExtent& extent : copy->get_stored_extents()) batch_extents_.insert(extent);
    co_return Status();
  }

  ServerContext& server_;
  Replica& replica_;
  ReplicaStore& source_;
  CompactionMode mode_;
  uint64_t change_count_ = 0;  // Of the source, before its last image was captured.
  ReplicaStore target_;
  std::shared_ptr<ExtentIndex> index_ = std::make_shared<ExtentIndex>();
  ExtentIndex batch_extents_;  // Of the copied batches, which a later pass may find committed.
};

}  // namespace

Task<Status> compact_replica(ServerContext& server, Replica& replica, StorePointer store,
                             CompactionMode mode) {
  const uint64_t old_size = store->get_log().get_size();
  const uint64_t min_garbage_bytes = std::max(server.options.compaction_min_garbage_bytes,
                                              old_size / get_log_bytes_per_garbage_byte(mode));
  if (old_size <= min_garbage_bytes + count_uncommitted_bytes(store->get_state())) {
    co_return Status();
  }
  const uint64_t durable_size = store->get_log().get_durable_size();
  const uint64_t max_new_size = estimate_compacted_size(co_await store->capture_image());
  if (max_new_size + min_garbage_bytes > durable_size) co_return Status();
  const auto permit = co_await server.compaction.mutex.acquire();
  CO_RETURN_IF_ERROR(store->get_log().get_status());
  if (max_new_size > server.storage.get_disk_free_bytes()) {
    co_return make_error(ErrorCode::kNoSpace, "the new log needs {}", format_size(max_new_size));
  }

  LogFile log = LogFile::make_empty(server.runtime, replica.get_key());
  log.name += kTemporarySuffix;
  Status status = co_await Compaction(server, replica, *store, mode, log).replace_log();
  if (status) {
    const uint64_t final_size = store->get_log().get_size();
    const uint64_t new_size = std::min(replica.get_stored_bytes(), final_size);
    server.metrics.reclaimed_bytes.Increment(final_size - new_size);
    spdlog::info("compacted {} from {} to {}", replica.get_key().get_log_name(),
                 format_size(final_size), format_size(new_size));
  } else {
    CO_RETURN_IF_ERROR(co_await server.storage.remove_file(log.name));
  }
  store = nullptr;  // The blocks of the old log are free once it is closed.
  co_await server.storage.refresh_space();
  co_return status;
}

}  // namespace leasefs::data
