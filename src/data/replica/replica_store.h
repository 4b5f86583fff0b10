// One replica in memory, together with its open log.
#pragma once

#include <absl/container/inlined_vector.h>

#include "data/log/payload_reader.h"
#include "data/log/prefetcher.h"
#include "data/replica/log_recovery.h"
#include "data/replica/segment_usage.h"

namespace leasefs::data {

// A batch with the work of its append that needs no store.
struct PreparedBatch {
  // Thread-safe. `batch` must be valid, with `extents` as its decoded form, and match `payload`.
  PreparedBatch(pb::Batch batch, std::vector<Extent> extents, Buffer payload);

  std::shared_ptr<StoredPayload> location;  // That of `stored`. The append completes it.
  BatchPointer stored;
  EncodedEntry entry;
};

// The state holds only durable batches. Records apply at once and become durable lazily.
// The tasks of a store may be cancelled only together with the store.
class ReplicaStore {
 public:
  struct View {
    uint64_t version = 0;
    std::shared_ptr<const ExtentIndex> index;
  };

  // `on_change` is invoked after any change other than apply_record(), until close().
  ReplicaStore(
      Storage& storage, RecoveredReplica recovered, std::function<void()> on_change = [] {});
  ~ReplicaStore();

  // If the batch is being appended already, as by a client and a copy at once, both calls share
  // that append.
  // `on_end` must not use the store.
  using AppendCallback = absl::AnyInvocable<void(Status)>;
  void append_batch(PreparedBatch batch, AppendCallback on_end);
  // The parameters are those of PreparedBatch.
  Future<Status> append_batch(pb::Batch batch, std::vector<Extent> extents, Buffer payload);
  // Stores `data`, the concatenation of ascending `extents`, and returns the extents with their new
  // location. Data with pieces is stored compressed, and gives kCorrupt if they are malformed. They
  // become visible through install_image() or relocate_extents().
  Task<Result<StoredExtents>> append_extents(StoredExtents extents, ChecksummedData data);
  // Stores file data that only a later manifest describes.
  Task<Result<PayloadPointer>> append_data(Buffer bytes, std::vector<uint32_t> chunk_checksums);
  // See ReplicaState::apply_record().
  bool apply_record(const StripeRecord& record);
  // Applies the records that recovery found but could not apply, as far as that has become
  // possible. Forgets those above `max_version`, whose versions a restored metadata server assigns
  // anew.
  void apply_blocked_records(uint64_t max_version);
  // See RecoveredReplica. Their segments are not freed while anything holds them.
  ExtentIndex take_unreferenced_extents() { return std::exchange(unreferenced_extents_, {}); }
  // Starts to make the applied records durable, or postpones that while the disk is out of blocks.
  void flush_records();
  // Waits until the records applied so far are durable.
  Task<Status> sync_records();

  // Returns the index at a version not below the present one. Holding it makes later changes copy
  // the index.
  Task<View> get_view();
  Task<ReplicaImage> capture_image();
  // Unless `is_exact`, it builds no index, and may count recently overwritten or truncated bytes.
  Task<uint64_t> count_visible_bytes(bool is_exact);
  // Fails with kCorrupt, and remembers the chunks for repair, if the stored bytes are damaged.
  Task<Result<ChecksummedData>> read(DiskReadPlan plan, OutputForm form = OutputForm::kOriginal,
                                     ReadSource source = ReadSource::kCache);
  // Does the same with the outcome of a plan that the caller has executed.
  Status record_damage(const ReadOutcome& outcome);

  // Durably jumps to `summary` and `index`, unless the store is already at a later version.
  Task<Status> install_image(RecordSummary summary, std::shared_ptr<const ExtentIndex> index);
  // Durably points the visible bytes of `extents` at their new location. The new manifest refers to
  // no index in the segments `evacuated`.
  Task<Status> relocate_extents(StoredExtents extents, SegmentStarts evacuated = {});
  // The same for fragments.
  Task<Status> replace_payloads(PayloadReplacements replacements, SegmentStarts evacuated = {});
  // Persists the state, so that recovery needs neither the entries so far nor the dead segments.
  Task<Status> write_manifest(SegmentStarts evacuated = {});
  // True if the replay of the log costs enough to justify a manifest, or would meet corruption.
  [[nodiscard]] bool is_manifest_due() const;
  // Reads the segment indexes of the last manifest, and returns the number of damaged ones. They
  // count as corrupt regions, and the next manifest writes them again.
  Task<size_t> verify_indexes();
  // Checks everything but file data that a recovery would read from the device, and returns the
  // number of damaged regions. repair_structure() replaces them with the state in memory.
  Task<size_t> verify_structure();
  Task<Status> repair_structure();
  // See LogWriter::seal().
  Task<> seal() { return log_.seal(get_sealed_state()); }

  // Measures the live bytes of each segment. Updates the three results below.
  Task<std::vector<SegmentUsage>> measure_segments();
  // An upper bound for what reclaiming can free.
  [[nodiscard]] uint64_t get_max_reclaimable_bytes() const;
  // What a copy of the replica would store; it counts the garbage since the last measurement.
  [[nodiscard]] uint64_t estimate_live_bytes() const;
  // True if it found dead segments that only wait for the reads and copies that refer to them.
  [[nodiscard]] bool has_retired_segments() const {
    return measurement_ && measurement_->has_retired_segments;
  }
  // An upper bound for the space of the last manifest, without the segment indexes.
  [[nodiscard]] uint64_t estimate_manifest_bytes() const {
    return manifest_.get_size() == 0 ? 0 : manifest_.get_size() + 2 * kBlockSize;
  }
  // Frees the segments that the last manifest does not need and nothing reads. Returns their size.
  Task<uint64_t> release_segments();
  // For a disk that has no room for a manifest: also frees dead segments that the last manifest
  // lists, if the replay does not need them. After a crash, their extents are lost extents until
  // the records that made them dead are applied again.
  Task<uint64_t> release_segments_without_manifest();
  // Refuses further changes. The store stays readable.
  void close();

  // Reads the known corrupt chunks again, forgets those that are intact or no longer needed, and
  // returns the visible extents in the others.
  Task<StoredExtents> find_corrupt_extents();
  [[nodiscard]] size_t get_corrupt_chunk_count() const { return corrupt_chunks_.size(); }
  // True if a visible extent may be lost; see StoredPayload::kLostPosition.
  [[nodiscard]] bool has_lost_extents() const {
    return corrupt_chunks_.contains(StoredPayload::kLostPosition);
  }
  // True if some of the known corrupt chunks have given an I/O error, and so may be intact.
  [[nodiscard]] bool has_unreadable_chunks() const { return has_unreadable_chunks_; }
  // True from the discovery of damaged file data until its repair or accept_damage(). The header
  // records it, but not the chunks: a loaded store then needs_verification() to find them again.
  [[nodiscard]] bool has_pending_damage() const { return has_new_damage_ || needs_verification_; }
  // For damage that no replica can repair.
  void accept_damage() {
    has_new_damage_ = false;
    has_lost_bytes_ = true;
  }
  // True from accept_damage() until the corrupt chunks are overwritten or repaired. The header
  // records it too.
  [[nodiscard]] bool has_lost_bytes() const { return has_lost_bytes_; }
  [[nodiscard]] bool needs_verification() const {
    return needs_verification_ || has_unlocated_loss_;
  }
  // Records that all file data has been read since the store was loaded.
  void finish_verification();
  // Appends the parts of `extent` that lie in known corrupt chunks to `parts`.
  void find_corrupt_parts(const StoredExtent& extent, StoredExtents& parts) const;
  // The corrupt regions that recovery found, until a manifest supersedes them.
  [[nodiscard]] size_t get_corrupt_region_count() const { return corrupt_region_count_; }
  // True if no chunk of `payload` is known to be corrupt.
  [[nodiscard]] bool is_intact(const StoredPayload& payload) const;
  [[nodiscard]] bool is_intact(ByteRange log_range) const;
  // True if the fragment `payload` lacks the cell of `row`, or it is known to be corrupt.
  [[nodiscard]] bool is_cell_damaged(const StoredPayload& payload, uint32_t row) const;
  // True if the batch is stored with no known corruption, or its transaction is finished.
  [[nodiscard]] bool has_batch(BatchId id) const;

  [[nodiscard]] const ReplicaState& get_state() const { return state_; }
  [[nodiscard]] uint64_t get_version() const { return state_.get_version(); }
  [[nodiscard]] uint64_t get_durable_version() const { return durable_version_; }
  // Those after get_durable_version().
  [[nodiscard]] const std::deque<StripeRecord>& get_unsynced_records() const {
    return unsynced_records_;
  }
  [[nodiscard]] Storage& get_storage() const { return storage_; }
  [[nodiscard]] LogWriter& get_log() { return log_; }
  [[nodiscard]] Prefetcher& get_prefetcher() { return prefetcher_; }
  // True if a recovery of the log would give the present state.
  [[nodiscard]] bool is_clean() const { return log_.is_idle() && unsynced_records_.empty(); }
  [[nodiscard]] uint64_t estimate_extent_count() const { return extent_count_; }
  [[nodiscard]] uint64_t estimate_memory_bytes() const;

 private:
  struct BatchIdHash {
    size_t operator()(BatchId id) const {
      return absl::HashOf(id.layout_id, id.transaction, id.sequence);
    }
  };
  struct AppendingBatch {
    std::shared_ptr<StoredPayload> location;
    BatchPointer stored;
    absl::InlinedVector<AppendCallback, 1> callbacks;
  };

  void finish_append(BatchId id, Result<LogLocation> location);
  // The outcome of the last measure_segments().
  struct Measurement {
    uint64_t version = 0;
    uint64_t log_size = 0;
    uint64_t live_bytes = 0;
    uint64_t reclaimable_bytes = 0;
    bool has_retired_segments = false;
  };

  [[nodiscard]] LogWriter::SealedState get_sealed_state() const;
  void schedule_record_flush();
  void advance_durable_version(uint64_t version);
  // Needs index_mutex_.
  Task<> update_index();
  // Needs manifest_mutex_. `image` reflects the groups before `replay_position`.
  Task<Status> save_image(ReplicaImage image, uint64_t replay_position, SegmentStarts evacuated);
  // Adds the segments of the commits in index_changes_, from `first_index` on, to replay_segments_.
  void record_committed_segments(size_t first_index);
  // Appends blocked_records_ again, so that a manifest does not supersede them.
  Task<Status> retain_blocked_records();
  // Makes the lost extents of index_ a known corrupt chunk, which has them repaired.
  void register_lost_extents();

  Storage& storage_;
  std::function<void()> on_change_;
  ReplicaState state_;
  std::shared_ptr<const ExtentIndex> index_;
  std::vector<IndexChange> index_changes_;
  uint64_t extent_count_;  // In the index, its changes and the batches; an upper estimate.
  uint64_t durable_version_;
  uint64_t appended_version_;  // The records up to it are in the log's queue.
  std::deque<StripeRecord> unsynced_records_;
  absl::btree_map<uint64_t, StripeRecord> blocked_records_;  // By version.
  ExtentIndex unreferenced_extents_;
  Manifest manifest_;
  uint64_t entry_count_;  // Appended since manifest_.replay_position.
  // The segments with records, or with batches that were committed, since manifest_. It contains
  // kNoSegment if index_ may have lost extents of any segment other than by a record.
  SegmentStarts replay_segments_;
  std::optional<Measurement> measurement_;
  size_t corrupt_region_count_;
  absl::btree_set<uint64_t> corrupt_chunks_;  // Log positions.
  bool has_unreadable_chunks_ = false;
  bool has_new_damage_;
  bool needs_verification_;
  bool has_lost_bytes_;
  bool has_unlocated_loss_;  // `corrupt_chunks_` lacks the chunks of has_lost_bytes().
  absl::flat_hash_map<BatchId, AppendingBatch, BatchIdHash> appending_batches_;
  Semaphore index_mutex_;
  Semaphore manifest_mutex_;
  Condition records_flushed_;
  bool is_flush_scheduled_ = false;
  Timer flush_timer_;
  LogWriter log_;
  Prefetcher prefetcher_{storage_, log_};
};
using StorePointer = std::shared_ptr<ReplicaStore>;

}  // namespace leasefs::data
