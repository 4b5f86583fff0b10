#include "data/replica/compaction.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/task_group.h"
#include "data/copy/extent_cursor.h"
#include "data/replica/fragment_io.h"

namespace leasefs::data {
namespace {

constexpr size_t kCompactionPipelineDepth = 4;
// A round relocates at most as many bytes as this many segments hold. It shares one manifest.
constexpr uint64_t kSegmentsPerRound = 4;

// Garbage must make up a fraction of a segment, which bounds the write amplification.
uint64_t get_garbage_divisor(CompactionMode mode) {
  if (mode == CompactionMode::kShortage) return kMinGarbageDivisor;
  return mode == CompactionMode::kIdle ? 5 : 2;
}

class Compaction {
 public:
  Compaction(DiskContext& server, ReplicaStore& store, CompactionMode mode)
      : server_(server), store_(store), mode_(mode), end_position_(store.get_log().get_size()) {}

  Task<Result<uint64_t>> run_rounds() {
    const uint64_t version = store_.get_version();
    count_released_bytes(co_await store_.release_segments());
    while (true) {
      const std::vector<SegmentUsage> candidates =
          select_candidates(co_await store_.measure_segments());
      if (candidates.empty()) break;
      if (mode_ == CompactionMode::kShortage && released_bytes_ > 0) break;
      if (mode_ == CompactionMode::kIdle && store_.get_version() != version) break;
      CO_RETURN_IF_ERROR(co_await run_round(candidates));
    }
    co_return released_bytes_;
  }

 private:
  // Returns the segments that are worth reclaiming, with the largest share of garbage first.
  [[nodiscard]] std::vector<SegmentUsage> select_candidates(
      std::vector<SegmentUsage> usages) const {
    // The last segment, which is all of a small replica, gains garbage with every record.
    if (usages.back().get_garbage_bytes() < server_.options.compaction_min_garbage_bytes) {
      usages.pop_back();
    }
    std::erase_if(usages, [this](const SegmentUsage& usage) {
      if (usage.is_retired || usage.start >= end_position_ || attempted_.contains(usage.start) ||
          !usage.has_garbage_fraction(get_garbage_divisor(mode_))) {
        return true;
      }
      // A corrupt chunk cannot be relocated until it has been repaired.
      return usage.data_bytes > 0 &&
             (mode_ == CompactionMode::kDeadOnly || !store_.is_intact(usage.get_log_range()));
    });
    uint64_t garbage_bytes = 0;
    for (const SegmentUsage& usage : usages) garbage_bytes += usage.get_garbage_bytes();
    // A round turns the last manifest into garbage, which must not justify the next round.
    if (garbage_bytes < 2 * store_.estimate_manifest_bytes()) return {};
    std::ranges::sort(usages, {}, [](const SegmentUsage& usage) {
      const double live_share = static_cast<double>(usage.live_bytes) / usage.size;
      return std::tuple(usage.data_bytes > 0, live_share, usage.start);
    });
    return usages;
  }

  // Returns all candidates without data, if there are any, and else the first few.
  [[nodiscard]] SegmentStarts select_victims(const std::vector<SegmentUsage>& candidates) const {
    const uint64_t free_bytes = server_.storage.get_disk_free_bytes();
    const uint64_t max_bytes =
        std::min(free_bytes / 2,
                 kSegmentsPerRound * server_.storage.get_segment_pool().get_max_segment_size());
    SegmentStarts victims;
    uint64_t byte_count = 0;
    for (const SegmentUsage& usage : candidates) {
      if (usage.data_bytes > 0) {
        if (candidates.front().data_bytes == 0) break;
        if (byte_count + usage.live_bytes > (victims.empty() ? free_bytes : max_bytes)) continue;
        byte_count += usage.live_bytes;
      }
      victims.insert(usage.start);
    }
    return victims;
  }

  Task<Status> run_round(const std::vector<SegmentUsage>& candidates) {
    const bool has_data = candidates.front().data_bytes > 0;
    Semaphore::Permit permit;
    if (has_data) permit = co_await server_.compaction.relocation_mutex.acquire();
    const SegmentStarts victims = select_victims(candidates);
    if (victims.empty()) {
      co_return make_error(ErrorCode::kNoSpace, "the live bytes of a segment need {}",
                           format_size(candidates.front().live_bytes));
    }
    attempted_.insert(victims.begin(), victims.end());
    ++server_.compaction.running_round_count;
    const absl::Cleanup finish = [this] { --server_.compaction.running_round_count; };
    Status status = co_await evacuate_segments(victims, has_data);
    if (has_error(status, ErrorCode::kNoSpace)) {
      const uint64_t byte_count = co_await store_.release_segments_without_manifest();
      count_released_bytes(byte_count);
      if (byte_count > 0) status = co_await store_.write_manifest();
    }
    count_released_bytes(co_await store_.release_segments());
    co_await server_.storage.refresh_space();
    co_return status;
  }

  // Makes `victims` unnecessary for recovery, unless they gain live bytes meanwhile.
  Task<Status> evacuate_segments(const SegmentStarts& victims, bool has_data) {
    LogWriter& log = store_.get_log();
    if (victims.contains(log.get_segments().rbegin()->first)) {
      CO_RETURN_IF_ERROR(co_await log.finish_segment());
    }
    if (!has_data) co_return co_await store_.write_manifest(victims);
    // Batches go first, so that the extents include those that are committed meanwhile.
    CO_RETURN_IF_ERROR(co_await relocate_batches(victims));
    std::shared_ptr<const ExtentIndex> index = (co_await store_.get_view()).index;
    FragmentRowsList fragments;
    for (const uint64_t start : victims) {
      std::ranges::move(index->list_fragments(start), std::back_inserter(fragments));
    }
    if (!fragments.empty()) {
      index = nullptr;
      co_return co_await relocate_fragments(std::move(fragments), victims);
    }
    CO_ASSIGN_OR_RETURN(StoredExtents extents,
                        co_await copy_visible_extents(std::move(index), victims));
    server_.runtime.reach_fault_point("segments_relocated");
    co_return co_await store_.relocate_extents(std::move(extents), victims);
  }

  Task<Status> relocate_batches(const SegmentStarts& victims) {
    std::vector<BatchPointer> batches;
    for (const auto& [id, batch] : store_.get_state().get_uncommitted_batches()) {
      if (victims.contains(get_segment_start(batch->payload))) batches.push_back(batch);
    }
    TaskGroup pipeline(server_.runtime, kCompactionPipelineDepth);
    for (const BatchPointer& batch : batches) co_await pipeline.start_task(relocate_batch(batch));
    co_return co_await pipeline.finish();
  }

  // A later duplicate replaces a batch.
  Task<Status> relocate_batch(BatchPointer batch) {
    DiskReadPlan plan;
    plan.add_payload(batch->payload);
    CO_ASSIGN_OR_RETURN(const ChecksummedData data, co_await read_source(std::move(plan)));
    co_return co_await store_.append_batch(batch->encode(), batch->extents,
                                           make_contiguous(data.buffers));
  }

  // Keeps only their live rows.
  Task<Status> relocate_fragments(FragmentRowsList fragments, const SegmentStarts& victims) {
    PayloadReplacements replacements;
    TaskGroup pipeline(server_.runtime, kCompactionPipelineDepth);
    for (FragmentRowsList& transfer : divide_fragments(std::move(fragments), get_transfer_size())) {
      co_await pipeline.start_task(copy_fragments(std::move(transfer), replacements));
    }
    CO_RETURN_IF_ERROR(co_await pipeline.finish());
    server_.runtime.reach_fault_point("segments_relocated");
    co_return co_await store_.replace_payloads(std::move(replacements), victims);
  }

  Task<Status> copy_fragments(FragmentRowsList fragments, PayloadReplacements& replacements) {
    uint64_t byte_count = 0;
    for (const FragmentRows& fragment : fragments) byte_count += fragment.get_size();
    CO_RETURN_IF_ERROR(co_await admit_read(byte_count));
    FragmentDrafts drafts = create_drafts(std::move(fragments));
    co_await add_original_cells(store_, drafts);
    if (!std::ranges::all_of(drafts, &FragmentDraft::has_all_original_cells)) {
      co_return make_error(ErrorCode::kCorrupt, "log {} has corrupt chunks",
                           store_.get_log().get_name());
    }
    relocated_bytes_ += byte_count;
    co_return co_await append_drafts(store_, std::move(drafts), replacements);
  }

  // A transfer of at most one segment keeps the new segments within their limit.
  [[nodiscard]] uint64_t get_transfer_size() const {
    return std::min(kTransferSize, server_.storage.get_segment_pool().get_max_segment_size());
  }

  // Appends the visible bytes of `victims` in offset order, and returns their new locations.
  Task<Result<StoredExtents>> copy_visible_extents(std::shared_ptr<const ExtentIndex> index,
                                                   const SegmentStarts& victims) {
    const auto extents = std::make_shared<StoredExtents>();
    uint64_t extent_count = 0;
    for (const uint64_t start : victims) extent_count += index->get_segment_use(start).extent_count;
    Callback collect = [extents, victims, index = std::move(index)]() mutable {
      std::exchange(index, nullptr)->visit_segments(victims, [&](const StoredExtent& extent) {
        extents->push_back(extent);
      });
    };
    co_await server_.storage.process_extents(extent_count, std::move(collect));
    StoredExtents copies;
    TaskGroup pipeline(server_.runtime, kCompactionPipelineDepth);
    for (ExtentCursor cursor(*extents); cursor.has_extents() && !pipeline.has_failed();) {
      co_await pipeline.start_task(copy_extents(cursor.take_extents(get_transfer_size()), copies));
    }
    CO_RETURN_IF_ERROR(co_await pipeline.finish());
    extents->clear();
    co_return copies;
  }

  Task<Status> copy_extents(StoredExtents extents, StoredExtents& copies) {
    DiskReadPlan plan;
    plan.add_extents(extents);
    CO_ASSIGN_OR_RETURN(ChecksummedData data, co_await read_source(std::move(plan)));
    CO_ASSIGN_OR_RETURN(extents,
                        co_await store_.append_extents(std::move(extents), std::move(data)));
    std::ranges::move(extents, std::back_inserter(copies));
    co_return Status();
  }

  Task<Status> admit_read(uint64_t byte_count) {
    if (mode_ == CompactionMode::kIdle && !server_.compaction.is_short_of_space) {
      co_await server_.write_load.pace_maintenance(byte_count);
    }
    co_return store_.get_log().get_status();
  }

  Task<Result<ChecksummedData>> read_source(DiskReadPlan plan) {
    CO_RETURN_IF_ERROR(co_await admit_read(plan.get_size()));
    Result<ChecksummedData> data =
        co_await store_.read(std::move(plan), OutputForm::kVerifiedBlocks);
    if (data) relocated_bytes_ += get_total_size(data->buffers);
    co_return data;
  }

  void count_released_bytes(uint64_t byte_count) {
    if (byte_count == 0) return;
    released_bytes_ += byte_count;
    server_.metrics.reclaimed_bytes.Increment(subtract_saturating(byte_count, relocated_bytes_));
    spdlog::debug("freed {} of {} after relocating {}", format_size(byte_count),
                  store_.get_log().get_name(), format_size(relocated_bytes_));
    relocated_bytes_ = 0;
  }

  DiskContext& server_;
  ReplicaStore& store_;
  CompactionMode mode_;
  // Later segments, and those that were victims already, are left to the next compaction.
  uint64_t end_position_;
  SegmentStarts attempted_;
  uint64_t released_bytes_ = 0;
  uint64_t relocated_bytes_ = 0;  // Since the last release.
};

}  // namespace

Task<Result<uint64_t>> compact_replica(DiskContext& server, StorePointer store,
                                       CompactionMode mode) {
  if (store->get_log().get_stored_bytes() <= server.options.compaction_min_garbage_bytes) {
    co_return 0;
  }
  co_return co_await Compaction(server, *store, mode).run_rounds();
}

}  // namespace leasefs::data
