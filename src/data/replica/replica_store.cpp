#include "data/replica/replica_store.h"

#include <spdlog/spdlog.h>

#include "common/arithmetic.h"
#include "common/checksum.h"
#include "data/log/log_verification.h"
#include "data/log/stored_parts.h"
#include "data/replica/state_codec.h"
#include "protocol/compression/piece_map.h"

namespace leasefs::data {
namespace {

// The metadata server keeps records until they are reported durable, so they can wait for a batch
// to share a sync with.
constexpr Duration kRecordFlushDelay = 1s;

// A manifest is due after this many entries, provided that replaying them, at one block each,
// reads at least half as much as the last manifest has. That bounds the space of all manifests.
constexpr uint64_t kMinEntriesPerManifest = 64;

// The peak, while the index is built from batches or a manifest.
constexpr uint64_t kMemoryBytesPerExtent = 64;
constexpr uint64_t kMemoryBytesPerEntry = 256;

// Compressing a byte takes about as long as verifying and copying this many.
constexpr uint64_t kWorkBytesPerCompressedByte = 16;

uint64_t count_extents(const std::vector<IndexChange>& changes) {
  uint64_t extent_count = 0;
  for (const IndexChange& change : changes) {
    const auto* batch = std::get_if<BatchPointer>(&change);
    extent_count += batch != nullptr ? (*batch)->extents.size() : 1;
  }
  return extent_count;
}

Task<Result<CompressedPayload>> make_payload(Storage& storage, ChecksummedData data,
                                             uint64_t original_size) {
  if (!data.pieces) {
    co_return CompressedPayload{make_contiguous(data.buffers), {}, std::move(data.chunk_checksums)};
  }
  const auto payload = std::make_shared<Result<CompressedPayload>>();
  co_await storage.run_computation(
      original_size * kWorkBytesPerCompressedByte,
      [payload, original_size, data = std::move(data)] {
        *payload =
            repack_pieces(*data.pieces, make_contiguous(data.buffers).get_view(), original_size);
      });
  co_return std::move(*payload);
}

pb::LogEntry make_batch_entry(pb::Batch batch) {
  pb::LogEntry entry;
  *entry.mutable_batch() = std::move(batch);
  return entry;
}

}  // namespace

PreparedBatch::PreparedBatch(pb::Batch batch, std::vector<Extent> extents, Buffer payload)
    : location(make_stored_payload(batch, {}, payload.size())),
      stored(StoredBatch::create(batch, std::move(extents), location)),
      entry(make_batch_entry(std::move(batch)), std::move(payload)) {}

ReplicaStore::ReplicaStore(Storage& storage, RecoveredReplica recovered,
                           std::function<void()> on_change)
    : storage_(storage),
      on_change_(std::move(on_change)),
      state_(std::move(recovered.state)),
      index_(std::move(recovered.index)),
      index_changes_(std::move(recovered.index_changes)),
      extent_count_(index_->get_extent_count() + count_extents(index_changes_) +
                    state_.count_uncommitted_extents()),
      durable_version_(state_.get_version()),
      appended_version_(durable_version_),
      blocked_records_(std::move(recovered.blocked_records)),
      unreferenced_extents_(std::move(recovered.unreferenced_extents)),
      manifest_(std::move(recovered.manifest)),
      entry_count_(recovered.replayed_entry_count),
      replay_segments_(std::move(recovered.record_segments)),
      corrupt_region_count_(recovered.corrupt_region_count),
      has_new_damage_(recovered.has_missing_bytes && index_->has_lost_extents()),
      needs_verification_(recovered.log.header.has_damage),
      has_lost_bytes_(recovered.log.header.has_lost_bytes),
      has_unlocated_loss_(has_lost_bytes_),
      index_mutex_(storage.get_runtime(), 1),
      manifest_mutex_(storage.get_runtime(), 1),
      records_flushed_(storage.get_runtime()),
      log_(storage, std::move(recovered.log), on_change_) {
  record_committed_segments(0);
  register_lost_extents();
}

ReplicaStore::~ReplicaStore() {
  const uint64_t extent_count = index_->get_extent_count();
  storage_.release_extents(extent_count, std::move(index_));
}

void ReplicaStore::register_lost_extents() {
  if (index_->has_lost_extents()) corrupt_chunks_.insert(StoredPayload::kLostPosition);
}

void ReplicaStore::append_batch(PreparedBatch batch, AppendCallback on_end) {
  AppendingBatch& appending = appending_batches_[batch.stored->id];
  appending.callbacks.push_back(std::move(on_end));
  if (appending.stored) return;
  appending.location = std::move(batch.location);
  appending.stored = std::move(batch.stored);
  ++entry_count_;
  log_.append(std::move(batch.entry),
              [this, &id = appending.stored->id](Result<LogLocation> location) {
                finish_append(id, std::move(location));
              });
}

Future<Status> ReplicaStore::append_batch(pb::Batch batch, std::vector<Extent> extents,
                                          Buffer payload) {
  const Promise<Status> promise(storage_.get_runtime());
  append_batch({std::move(batch), std::move(extents), std::move(payload)},
               [promise](Status status) { promise.set_value(std::move(status)); });
  return promise.get_future();
}

void ReplicaStore::finish_append(BatchId id, Result<LogLocation> location) {
  auto node = appending_batches_.extract(id);
  AppendingBatch& batch = node.mapped();
  if (location) {
    batch.location->position = location->position;
    batch.location->segment = std::move(location->segment);
    extent_count_ += batch.stored->extents.size();
    state_.add_batch(std::move(batch.stored));
  }
  for (AppendCallback& callback : batch.callbacks)
    callback(location ? Status() : tl::unexpected(location.error()));
}

Task<Result<StoredExtents>> ReplicaStore::append_extents(StoredExtents extents,
                                                         ChecksummedData data) {
  CO_ASSIGN_OR_RETURN(CompressedPayload payload,
                      co_await make_payload(storage_, std::move(data), get_total_length(extents)));
  ++entry_count_;
  pb::LogEntry entry;
  *entry.mutable_extents() = encode_extents(extents);
  CO_ASSIGN_OR_RETURN(
      const PayloadPointer location,
      co_await log_.append_payload(std::move(entry), std::move(payload.bytes),
                                   std::move(payload.chunk_checksums), std::move(payload.blocks)));
  assign_payload(location, extents);
  co_return extents;
}

Task<Result<PayloadPointer>> ReplicaStore::append_data(Buffer bytes,
                                                       std::vector<uint32_t> chunk_checksums) {
  ++entry_count_;
  return log_.append_payload({}, std::move(bytes), std::move(chunk_checksums));
}

bool ReplicaStore::apply_record(const StripeRecord& record) {
  const size_t change_count = index_changes_.size();
  if (!state_.apply_record(record, index_changes_)) return false;
  record_committed_segments(change_count);
  unsynced_records_.push_back(record);
  schedule_record_flush();
  return true;
}

void ReplicaStore::apply_blocked_records(uint64_t max_version) {
  blocked_records_.erase(blocked_records_.upper_bound(max_version), blocked_records_.end());
  auto next = blocked_records_.upper_bound(get_version());
  while (next != blocked_records_.end() && next->first == get_version() + 1 &&
         apply_record(next->second)) {
    ++next;
  }
  blocked_records_.erase(blocked_records_.begin(), next);
}

void ReplicaStore::record_committed_segments(size_t first_index) {
  for (const IndexChange& change : std::span(index_changes_).subspan(first_index)) {
    if (const auto* batch = std::get_if<BatchPointer>(&change)) {
      replay_segments_.insert(get_segment_start((*batch)->payload));
    }
  }
}

void ReplicaStore::schedule_record_flush() {
  if (log_.is_closed() || std::exchange(is_flush_scheduled_, true)) return;
  flush_timer_ = Timer(storage_.get_runtime(), kRecordFlushDelay, [this] {
    is_flush_scheduled_ = false;
    flush_records();
  });
}

void ReplicaStore::flush_records() {
  const uint64_t version = get_version();
  if (appended_version_ == version) return;
  if (storage_.is_out_of_blocks()) return schedule_record_flush();
  pb::LogEntry entry;
  for (size_t i = appended_version_ - durable_version_; i < unsynced_records_.size(); ++i) {
    append_stripe_record(unsynced_records_[i], *entry.mutable_records());
  }
  entry.mutable_records()->set_first_version(std::exchange(appended_version_, version) + 1);
  ++entry_count_;
  log_.append({std::move(entry), {}}, [this, version](Result<LogLocation> location) {
    records_flushed_.notify_all();
    if (location) {
      replay_segments_.insert(location->segment->id.start);
      return advance_durable_version(version);
    }
    appended_version_ = durable_version_;
    schedule_record_flush();
  });
}

Task<Status> ReplicaStore::sync_records() {
  const uint64_t version = get_version();
  while (durable_version_ < version) {
    CO_RETURN_IF_ERROR(log_.get_status());
    if (appended_version_ < version && storage_.is_out_of_blocks()) {
      co_return make_error(ErrorCode::kNoSpace, "the disk has no block for the records of log {}",
                           log_.get_name());
    }
    flush_records();
    co_await records_flushed_.wait();
  }
  co_return Status();
}

void ReplicaStore::advance_durable_version(uint64_t version) {
  if (version <= durable_version_) return;
  const size_t count = std::min(version - durable_version_, unsynced_records_.size());
  unsynced_records_.erase(unsynced_records_.begin(), unsynced_records_.begin() + count);
  durable_version_ = version;
  appended_version_ = std::max(appended_version_, version);
}

Task<> ReplicaStore::update_index() {
  if (index_changes_.empty()) co_return;
  const bool is_shared = index_.use_count() > 1;
  const uint64_t extent_count =
      count_extents(index_changes_) + (is_shared ? index_->get_extent_count() : 0);
  // Every index is created non-const, and one that is not shared can change in place.
  auto index =
      is_shared ? std::make_shared<ExtentIndex>() : const_pointer_cast<ExtentIndex>(index_);
  co_await storage_.process_extents(
      extent_count,
      [source = index_, index, changes = std::exchange(index_changes_, {})]() mutable {
        if (index != source) *index = *source;
        apply_index_changes(changes, *index);
        source = index = nullptr;
      });
  index_ = std::move(index);
}

Task<ReplicaStore::View> ReplicaStore::get_view() {
  if (index_changes_.empty() && index_mutex_.can_acquire(1)) co_return View{get_version(), index_};
  const auto permit = co_await index_mutex_.acquire();
  const uint64_t version = get_version();
  co_await update_index();
  co_return View{version, index_};
}

Task<uint64_t> ReplicaStore::count_visible_bytes(bool is_exact) {
  const auto permit = co_await index_mutex_.acquire();
  if (is_exact) co_await update_index();
  uint64_t byte_count = index_->get_visible_bytes();
  if (is_exact) co_return byte_count;
  for (const IndexChange& change : index_changes_) {
    const auto* batch = std::get_if<BatchPointer>(&change);
    if (batch != nullptr) byte_count += (*batch)->payload->get_described_size();
  }
  co_return byte_count;
}

Task<ReplicaImage> ReplicaStore::capture_image() {
  const auto permit = co_await index_mutex_.acquire();
  ReplicaImage image{.state = state_};
  co_await update_index();
  image.index = index_;
  extent_count_ = index_->get_extent_count() + count_extents(index_changes_) +
                  state_.count_uncommitted_extents();
  co_return image;
}

Task<Result<ChecksummedData>> ReplicaStore::read(DiskReadPlan plan, OutputForm form,
                                                 ReadSource source) {
  ReadOutcome outcome = co_await execute_read_plan(storage_, std::move(plan), form, source);
  CO_RETURN_IF_ERROR(record_damage(outcome));
  co_return std::move(outcome.data);
}

Status ReplicaStore::record_damage(const ReadOutcome& outcome) {
  if (outcome.corrupt_chunks.empty()) return {};
  const std::string message =
      fmt::format("log {} has {} corrupt chunks from position {}", log_.get_name(),
                  outcome.corrupt_chunks.size(), outcome.corrupt_chunks.front());
  const size_t known_count = corrupt_chunks_.size();
  corrupt_chunks_.insert(outcome.corrupt_chunks.begin(), outcome.corrupt_chunks.end());
  has_unreadable_chunks_ |= outcome.has_read_error;
  if (corrupt_chunks_.size() > known_count) {
    has_new_damage_ |= needs_verification_ || !has_unlocated_loss_;
    spdlog::error("{}", message);
    on_change_();
  }
  return make_error(ErrorCode::kCorrupt, "{}", message);
}

Task<Status> ReplicaStore::retain_blocked_records() {
  std::vector<pb::LogEntry> entries;
  for (auto next = blocked_records_.begin(); next != blocked_records_.end();) {
    pb::LogEntry entry;
    uint64_t version = next->first;
    entry.mutable_records()->set_first_version(version);
    for (; next != blocked_records_.end() && next->first == version; ++next, ++version) {
      append_stripe_record(next->second, *entry.mutable_records());
    }
    entries.push_back(std::move(entry));
  }
  for (pb::LogEntry& entry : entries) {
    CO_ASSIGN_OR_RETURN(const PayloadPointer location,
                        co_await log_.append_payload(std::move(entry), {}, {}));
    replay_segments_.insert(get_segment_start(location));
  }
  co_return Status();
}

Task<Status> ReplicaStore::save_image(ReplicaImage image, uint64_t replay_position,
                                      SegmentStarts evacuated) {
  const uint64_t entry_count = entry_count_;
  CO_ASSIGN_OR_RETURN(manifest_, co_await append_manifest(storage_, log_, std::exchange(image, {}),
                                                          replay_position, manifest_, evacuated));
  entry_count_ -= entry_count;
  corrupt_region_count_ = 0;
  co_return Status();
}

Task<Status> ReplicaStore::write_manifest(SegmentStarts evacuated) {
  const auto permit = co_await manifest_mutex_.acquire();
  const uint64_t replay_position = log_.get_durable_size();
  SegmentStarts superseded_segments = std::exchange(replay_segments_, {});
  Status status = co_await retain_blocked_records();
  ReplicaImage image = co_await capture_image();
  const uint64_t version = image.state.get_version();
  if (status) {
    status = co_await save_image(std::exchange(image, {}), replay_position, std::move(evacuated));
  }
  if (!status) {
    replay_segments_.merge(superseded_segments);
    co_return status;
  }
  advance_durable_version(version);
  on_change_();
  co_return Status();
}

Task<Status> ReplicaStore::install_image(RecordSummary summary,
                                         std::shared_ptr<const ExtentIndex> index) {
  const auto manifest_permit = co_await manifest_mutex_.acquire();
  const uint64_t version = summary.version;
  if (version < get_version()) co_return Status();
  ReplicaImage image{state_, index};
  image.state.set_summary(summary);
  // The revisions of `index` and index_ are unrelated.
  manifest_.forget_revisions();
  replay_segments_.insert(kNoSegment);
  const uint64_t replay_position = log_.get_durable_size();
  CO_RETURN_IF_ERROR(co_await retain_blocked_records());
  CO_RETURN_IF_ERROR(co_await save_image(std::move(image), replay_position, {}));
  const auto index_permit = co_await index_mutex_.acquire();
  if (version >= get_version()) {
    state_.set_summary(std::move(summary));
    index_ = std::move(index);
    index_changes_.clear();
    replay_segments_.erase(kNoSegment);
    register_lost_extents();
    extent_count_ = index_->get_extent_count() + state_.count_uncommitted_extents();
  } else {
    manifest_.forget_revisions();
  }
  advance_durable_version(version);
  on_change_();
  co_return Status();
}

Task<Status> ReplicaStore::relocate_extents(StoredExtents extents, SegmentStarts evacuated) {
  index_changes_.emplace_back(Relocation{std::move(extents)});
  replay_segments_.insert(kNoSegment);
  return write_manifest(std::move(evacuated));
}

Task<Status> ReplicaStore::replace_payloads(PayloadReplacements replacements,
                                            SegmentStarts evacuated) {
  index_changes_.emplace_back(std::move(replacements));
  replay_segments_.insert(kNoSegment);
  return write_manifest(std::move(evacuated));
}

bool ReplicaStore::is_manifest_due() const {
  return corrupt_region_count_ > 0 ||
         entry_count_ >= std::max(kMinEntriesPerManifest, manifest_.get_size() / 2 / kBlockSize);
}

Task<size_t> ReplicaStore::verify_indexes() {
  size_t damaged_count = 0;
  for (uint64_t start = 0;; ++start) {
    const auto permit = co_await manifest_mutex_.acquire();
    const auto next = manifest_.segments.lower_bound(start);
    if (next == manifest_.segments.end()) co_return damaged_count;
    start = next->first;
    if (!next->second.payload) continue;
    DiskReadPlan plan;
    plan.add_payload(next->second.payload);
    const ReadOutcome outcome = co_await execute_read_plan(
        storage_, std::move(plan), OutputForm::kOriginal, ReadSource::kDevice);
    if (outcome.corrupt_chunks.empty()) continue;
    next->second.revision.reset();
    ++corrupt_region_count_;
    ++damaged_count;
  }
}

Task<size_t> ReplicaStore::verify_structure() {
  const size_t known_count = corrupt_region_count_;
  const size_t index_count = co_await verify_indexes();
  const auto permit = co_await manifest_mutex_.acquire();
  const Status status = co_await verify_log(storage_, log_.get_file(), manifest_.replay_position);
  // The files of a closed log may have been removed with the replica.
  if (!status && !log_.is_closed()) {
    spdlog::error("log {} is damaged: {}", log_.get_name(), status.error().message);
    corrupt_region_count_ = std::max<size_t>(corrupt_region_count_, 1);
  }
  co_return index_count + std::max<size_t>(known_count, status ? 0 : 1);
}

Task<Status> ReplicaStore::repair_structure() {
  // The file of the last segment may be the one that is missing or short.
  CO_RETURN_IF_ERROR(co_await log_.finish_segment());
  CO_RETURN_IF_ERROR(co_await write_manifest());
  co_return co_await log_.restore_header(get_sealed_state());
}

void ReplicaStore::finish_verification() {
  if (!needs_verification()) return;
  needs_verification_ = has_unlocated_loss_ = false;
  has_lost_bytes_ &= !corrupt_chunks_.empty();
  on_change_();
}

LogWriter::SealedState ReplicaStore::get_sealed_state() const {
  return {durable_version_, manifest_.replay_position, get_max_reclaimable_bytes(),
          has_pending_damage(), has_lost_bytes_};
}

Task<std::vector<SegmentUsage>> ReplicaStore::measure_segments() {
  const View view = co_await get_view();
  std::vector<SegmentUsage> usages =
      measure_segment_usage(log_.get_segments(), *view.index, state_, manifest_);
  Measurement& measurement = measurement_.emplace(view.version, log_.get_durable_size());
  for (const SegmentUsage& usage : usages) {
    measurement.live_bytes += usage.size - usage.get_garbage_bytes();
    measurement.has_retired_segments |= usage.is_retired && usage.size > 0;
    if (usage.has_garbage_fraction(kMinGarbageDivisor)) {
      measurement.reclaimable_bytes += usage.get_garbage_bytes();
    }
  }
  on_change_();
  co_return usages;
}

uint64_t ReplicaStore::get_max_reclaimable_bytes() const {
  const bool is_measured = measurement_ && measurement_->version == get_version();
  return is_measured ? measurement_->reclaimable_bytes : log_.get_stored_bytes();
}

uint64_t ReplicaStore::estimate_live_bytes() const {
  if (!measurement_) return log_.get_stored_bytes();
  return std::min(
      log_.get_stored_bytes(),
      measurement_->live_bytes + subtract_saturating(log_.get_size(), measurement_->log_size));
}

Task<uint64_t> ReplicaStore::release_segments() {
  return log_.release_segments(
      [this](const LogSegment& segment) { return !manifest_.needs_segment(segment); });
}

Task<uint64_t> ReplicaStore::release_segments_without_manifest() {
  const auto permit = co_await manifest_mutex_.acquire();
  // Recovery takes a missing segment for the start of the torn tail unless it is proved durable.
  const uint64_t sealed_size = log_.get_durable_size();
  if (!co_await log_.sync_header(get_sealed_state())) co_return 0;
  co_return co_await log_.release_segments([&](const LogSegment& segment) {
    const ByteRange range{segment.id.start, segment.get_end()};
    return range.end <= sealed_size && !range.overlaps(manifest_.log_range) &&
           !replay_segments_.contains(range.offset) && !replay_segments_.contains(kNoSegment);
  });
}

void ReplicaStore::close() {
  on_change_ = [] {};
  flush_timer_ = {};
  log_.close();
}

void ReplicaStore::find_corrupt_parts(const StoredExtent& extent, StoredExtents& parts) const {
  find_dependent_parts(corrupt_chunks_, extent, parts);
}

Task<StoredExtents> ReplicaStore::find_corrupt_extents() {
  const auto suspects = corrupt_chunks_;
  if (suspects.empty()) co_return StoredExtents();
  const ReplicaImage image = co_await capture_image();
  const auto visible = std::make_shared<StoredExtents>();
  const auto plan = std::make_shared<DiskReadPlan>();
  co_await storage_.process_extents(
      image.count_extents(), [image, chunks = corrupt_chunks_, visible, plan] {
        for (const StoredExtent& extent : *image.index)
          find_dependent_parts(chunks, extent, *visible);
        StoredExtents needed = *visible;
        for (const auto& [id, batch] : image.state.get_uncommitted_batches()) {
          for (const auto& extent : batch->get_stored_extents()) {
            find_dependent_parts(chunks, extent, needed);
          }
        }
        // One byte of each part is enough to have its chunk or block verified.
        for (StoredExtent& part : needed) {
          if (!part.payload->fragment) part.length = 1;
        }
        plan->add_extents(needed);
      });
  const auto cached = co_await execute_read_plan(storage_, *plan);
  const auto stored = co_await execute_read_plan(storage_, std::move(*plan), OutputForm::kOriginal,
                                                 ReadSource::kDevice);
  for (const uint64_t chunk : suspects) corrupt_chunks_.erase(chunk);
  for (const ReadOutcome* outcome : {&cached, &stored}) {
    corrupt_chunks_.insert(outcome->corrupt_chunks.begin(), outcome->corrupt_chunks.end());
    has_unreadable_chunks_ |= outcome->has_read_error;
  }
  has_unreadable_chunks_ &= !corrupt_chunks_.empty();
  has_new_damage_ &= !corrupt_chunks_.empty();
  has_lost_bytes_ &= has_unlocated_loss_ || !corrupt_chunks_.empty();
  on_change_();
  StoredExtents corrupt;
  for (const StoredExtent& extent : *visible) find_corrupt_parts(extent, corrupt);
  co_return corrupt;
}

bool ReplicaStore::has_batch(BatchId id) const {
  const auto found = state_.get_uncommitted_batches().find(id);
  if (found == state_.get_uncommitted_batches().end()) return state_.is_finished(id);
  return is_intact(*found->second->payload);
}

bool ReplicaStore::is_intact(const StoredPayload& payload) const {
  return is_intact(ByteRange{payload.position, payload.position + payload.size});
}

bool ReplicaStore::is_intact(ByteRange log_range) const {
  const auto chunk = corrupt_chunks_.lower_bound(log_range.offset);
  return chunk == corrupt_chunks_.end() || *chunk >= log_range.end;
}

bool ReplicaStore::is_cell_damaged(const StoredPayload& payload, uint32_t row) const {
  return data::is_cell_damaged(corrupt_chunks_, payload, row);
}

uint64_t ReplicaStore::estimate_memory_bytes() const {
  return extent_count_ * kMemoryBytesPerExtent + entry_count_ * kMemoryBytesPerEntry +
         log_.get_stored_bytes() / kChecksumChunkSize * sizeof(uint32_t);
}

}  // namespace leasefs::data
