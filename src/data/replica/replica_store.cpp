#include "data/replica/replica_store.h"

#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "data/log/snapshot.h"
#include "data/log/stored_parts.h"
#include "protocol/compression/piece_map.h"

namespace leasefs::data {
namespace {

// The metadata server keeps records until they are reported durable, so they can wait for a batch
// to share a sync with.
constexpr Duration kRecordFlushDelay = 1s;

// A snapshot is due after this many entries, provided that replaying them, at one block each,
// reads at least half as much as the last snapshot has. That bounds the space of all snapshots.
constexpr uint64_t kMinEntriesPerSnapshot = 64;

// The peak, while the index is built from batches or a snapshot.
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

pb::LogEntry make_entry(const std::vector<uint32_t>& chunk_checksums) {
  pb::LogEntry entry;
  entry.mutable_chunk_checksums()->Add(chunk_checksums.begin(), chunk_checksums.end());
  return entry;
}

}  // namespace

ReplicaStore::ReplicaStore(Storage& storage, RecoveredReplica recovered,
                           std::function<void()> on_change, Semaphore::Permit permit)
    : storage_(storage),
      on_change_(std::move(on_change)),
      permit_(std::move(permit)),
      state_(std::move(recovered.state)),
      index_(std::move(recovered.index)),
      index_changes_(std::move(recovered.index_changes)),
      extent_count_(index_->get_extent_count() + count_extents(index_changes_) +
                    state_.count_uncommitted_extents()),
      durable_version_(state_.get_version()),
      appended_version_(durable_version_),
      replay_cost_(recovered.replay_cost),
      corrupt_region_count_(recovered.corrupt_region_count),
      index_mutex_(storage.get_runtime(), 1),
      snapshot_mutex_(storage.get_runtime(), 1),
      records_flushed_(storage.get_runtime()),
      log_(storage, std::move(recovered.log), on_change_) {
  register_lost_extents();
}

ReplicaStore::~ReplicaStore() {
  const uint64_t extent_count = index_->get_extent_count();
  storage_.release_extents(extent_count, std::move(index_));
}

void ReplicaStore::register_lost_extents() {
  if (index_->has_lost_extents()) corrupt_chunks_.insert(StoredPayload::kLostPosition);
}

Future<Status> ReplicaStore::append_batch(pb::Batch batch, std::vector<Extent> extents,
                                          Buffer payload) {
  auto& promises = appending_batches_[get_batch_id(batch)];
  Future<Status> future = promises.emplace_back(storage_.get_runtime()).get_future();
  if (promises.size() > 1) return future;
  auto location = make_stored_payload(batch, 0, payload.size());
  auto stored = std::make_shared<StoredBatch>(get_batch_id(batch), std::move(extents), location);
  pb::LogEntry entry;
  *entry.mutable_batch() = std::move(batch);
  ++replay_cost_.entry_count;
  log_.append(std::move(entry), std::move(payload),
              [this, location, stored](Result<uint64_t> position) {
                Status status;
                if (position) {
                  location->position = *position;
                  extent_count_ += stored->extents.size();
                  state_.add_batch(stored);
                  ++change_count_;
                } else {
                  status = tl::unexpected(position.error());
                }
                const auto waiters = appending_batches_.extract(stored->id);
                for (const Promise<Status>& promise : waiters.mapped()) promise.set_value(status);
              });
  return future;
}

Future<Result<uint64_t>> ReplicaStore::append_entry(pb::LogEntry entry, Buffer payload) {
  Promise<Result<uint64_t>> promise(storage_.get_runtime());
  ++replay_cost_.entry_count;
  log_.append(std::move(entry), std::move(payload),
              [promise](Result<uint64_t> position) { promise.set_value(std::move(position)); });
  return promise.get_future();
}

Task<Result<StoredExtents>> ReplicaStore::append_extents(StoredExtents extents,
                                                         ChecksummedData data) {
  CO_ASSIGN_OR_RETURN(CompressedPayload payload,
                      co_await make_payload(storage_, std::move(data), get_total_length(extents)));
  pb::LogEntry entry = make_entry(payload.chunk_checksums);
  payload.blocks.store_in(entry);
  CO_ASSIGN_OR_RETURN(const uint64_t position,
                      co_await append_entry(std::move(entry), payload.bytes));
  const auto location = std::make_shared<StoredPayload>(position, payload.bytes.size(),
                                                        std::move(payload.chunk_checksums),
                                                        std::move(payload.blocks));
  uint32_t payload_offset = 0;
  for (StoredExtent& extent : extents) {
    extent.payload = location;
    extent.payload_offset = payload_offset;
    payload_offset += extent.length;
  }
  co_return extents;
}

bool ReplicaStore::apply_record(const StripeRecord& record) {
  if (!state_.apply_record(record, index_changes_)) return false;
  ++change_count_;
  unsynced_records_.push_back(record);
  schedule_record_flush();
  return true;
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
  pb::LogEntry entry;
  for (size_t i = appended_version_ - durable_version_; i < unsynced_records_.size(); ++i) {
    append_stripe_record(unsynced_records_[i], *entry.mutable_records());
  }
  entry.mutable_records()->set_first_version(std::exchange(appended_version_, version) + 1);
  ++replay_cost_.entry_count;
  log_.append(std::move(entry), {}, [this, version](Result<uint64_t> position) {
    records_flushed_.notify_all();
    if (position) return advance_durable_version(version);
    appended_version_ = durable_version_;
    schedule_record_flush();
  });
}

Task<Status> ReplicaStore::sync_records() {
  const uint64_t version = get_version();
  while (durable_version_ < version) {
    CO_RETURN_IF_ERROR(log_.get_status());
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

Task<ReplicaImage> ReplicaStore::capture_image() {
  const auto permit = co_await index_mutex_.acquire();
  ReplicaImage image{.state = state_};
  co_await update_index();
  image.index = index_;
  extent_count_ = index_->get_extent_count() + count_extents(index_changes_) +
                  state_.count_uncommitted_extents();
  co_return image;
}

Task<Result<ChecksummedData>> ReplicaStore::read(DiskReadPlan plan, OutputForm form) {
  ReadOutcome outcome =
      co_await execute_read_plan(storage_, log_.get_file(), std::move(plan), form);
  if (outcome.corrupt_chunks.empty()) co_return std::move(outcome.data);
  const std::string message =
      fmt::format("log {} has {} corrupt chunks from position {}", log_.get_name(),
                  outcome.corrupt_chunks.size(), outcome.corrupt_chunks.front());
  const size_t known_count = corrupt_chunks_.size();
  corrupt_chunks_.insert(outcome.corrupt_chunks.begin(), outcome.corrupt_chunks.end());
  if (corrupt_chunks_.size() > known_count) {
    spdlog::error("{}", message);
    on_change_();
  }
  co_return make_error(ErrorCode::kCorrupt, "{}", message);
}

Task<Status> ReplicaStore::append_snapshot(ReplicaImage image, uint64_t replay_position) {
  const uint64_t entry_count = replay_cost_.entry_count;
  const auto encoded = std::make_shared<Result<ChecksummedData>>();
  const uint64_t extent_count = image.count_extents();
  co_await storage_.process_extents(extent_count, [encoded, image = std::move(image)] {
    *encoded = encode_snapshot(image).map([](const Buffer& bytes) {
      return ChecksummedData{{bytes}, compute_chunk_checksums({bytes})};
    });
  });
  CO_ASSIGN_OR_RETURN(const ChecksummedData data, std::move(*encoded));
  pb::LogEntry entry = make_entry(data.chunk_checksums);
  replay_position = std::max(replay_position, kFirstGroupPosition);
  entry.mutable_snapshot()->set_replay_position(replay_position);
  CO_RETURN_IF_ERROR(co_await append_entry(std::move(entry), data.buffers.front()));
  replay_cost_ = {replay_position, data.buffers.front().size(),
                  replay_cost_.entry_count - entry_count};
  corrupt_region_count_ = 0;
  co_return Status();
}

Task<Status> ReplicaStore::write_snapshot() {
  const auto permit = co_await snapshot_mutex_.acquire();
  const uint64_t replay_position = log_.get_durable_size();
  ReplicaImage image = co_await capture_image();
  const uint64_t version = image.state.get_version();
  CO_RETURN_IF_ERROR(co_await append_snapshot(std::move(image), replay_position));
  advance_durable_version(version);
  on_change_();
  co_return Status();
}

Task<Status> ReplicaStore::install_image(RecordSummary summary,
                                         std::shared_ptr<const ExtentIndex> index) {
  const auto snapshot_permit = co_await snapshot_mutex_.acquire();
  const uint64_t version = summary.version;
  if (version < get_version()) co_return Status();
  ReplicaImage image{state_, index};
  image.state.set_summary(summary);
  CO_RETURN_IF_ERROR(co_await append_snapshot(std::move(image), log_.get_durable_size()));
  const auto index_permit = co_await index_mutex_.acquire();
  if (version >= get_version()) {
    state_.set_summary(std::move(summary));
    index_ = std::move(index);
    index_changes_.clear();
    register_lost_extents();
    ++change_count_;
    extent_count_ = index_->get_extent_count() + state_.count_uncommitted_extents();
  }
  advance_durable_version(version);
  on_change_();
  co_return Status();
}

Task<Status> ReplicaStore::relocate_extents(StoredExtents extents) {
  index_changes_.emplace_back(Relocation{std::move(extents)});
  ++change_count_;
  return write_snapshot();
}

bool ReplicaStore::is_snapshot_due() const {
  return corrupt_region_count_ > 0 ||
         replay_cost_.entry_count >=
             std::max(kMinEntriesPerSnapshot, replay_cost_.snapshot_size / 2 / kBlockSize);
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
        for (StoredExtent& part : needed) part.length = 1;
        plan->add_extents(needed);
      });
  const auto outcome = co_await execute_read_plan(storage_, log_.get_file(), std::move(*plan));
  for (const uint64_t chunk : suspects) corrupt_chunks_.erase(chunk);
  corrupt_chunks_.insert(outcome.corrupt_chunks.begin(), outcome.corrupt_chunks.end());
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
  const auto chunk = corrupt_chunks_.lower_bound(payload.position);
  return chunk == corrupt_chunks_.end() || *chunk >= payload.position + payload.size;
}

Status ReplicaStore::check_unchanged(uint64_t change_count) const {
  if (is_clean() && change_count_ == change_count) return {};
  return make_error(ErrorCode::kRetryLater, "log {} has changed", log_.get_name());
}

uint64_t ReplicaStore::estimate_memory_bytes() const {
  return extent_count_ * kMemoryBytesPerExtent + replay_cost_.entry_count * kMemoryBytesPerEntry +
         log_.get_size() / kChecksumChunkSize * sizeof(uint32_t);
}

}  // namespace leasefs::data
