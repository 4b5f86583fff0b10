// One replica in memory, together with its open log.
#pragma once

#include <absl/container/inlined_vector.h>

#include "data/log/log_recovery.h"
#include "data/log/payload_reader.h"
#include "data/log/prefetcher.h"

namespace leasefs::data {

// The state holds only durable batches. Records apply at once and become durable lazily.
// The tasks of a store may be cancelled only together with the store.
class ReplicaStore {
 public:
  struct View {
    uint64_t version = 0;
    std::shared_ptr<const ExtentIndex> index;
  };

  // `on_change` is invoked after any change other than apply_record(), until close().
  // `permit` is held for the lifetime of the store.
  ReplicaStore(
      Storage& storage, RecoveredReplica recovered, std::function<void()> on_change = [] {},
      Semaphore::Permit permit = {});
  ~ReplicaStore();

  // `batch` must be valid, with `extents` as its decoded form, and match `payload`. If it is
  // being appended already, as by a client and a copy at once, both calls share that append.
  Future<Status> append_batch(pb::Batch batch, std::vector<Extent> extents, Buffer payload);
  // Stores `data`, the concatenation of `extents`, and returns the extents with their new location.
  // Data with pieces is stored compressed, and gives kCorrupt if they are malformed.
  // They become visible through install_image() or relocate_extents().
  Task<Result<StoredExtents>> append_extents(StoredExtents extents, ChecksummedData data);
  // See ReplicaState::apply_record().
  bool apply_record(const StripeRecord& record);
  // Starts to make the applied records durable.
  void flush_records();
  // Waits until the records applied so far are durable.
  Task<Status> sync_records();

  // Returns the index at a version not below the present one. Holding it makes later changes copy
  // the index.
  Task<View> get_view();
  Task<ReplicaImage> capture_image();
  // Fails with kCorrupt, and remembers the chunks for repair, if the stored bytes are damaged.
  Task<Result<ChecksummedData>> read(DiskReadPlan plan, OutputForm form = OutputForm::kOriginal);

  // Durably jumps to `summary` and `index`, unless the store is already at a later version.
  Task<Status> install_image(RecordSummary summary, std::shared_ptr<const ExtentIndex> index);
  // Durably points the visible bytes of `extents` at their new location.
  Task<Status> relocate_extents(StoredExtents extents);
  // Persists the index, so that recovery need not replay the entries so far.
  Task<Status> write_snapshot();
  // True if the replay of the log costs enough to justify a snapshot, or would meet corruption.
  [[nodiscard]] bool is_snapshot_due() const;
  // See LogWriter::seal().
  Task<> seal() { return log_.seal(durable_version_, replay_cost_.position); }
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
  // Appends the parts of `extent` that lie in known corrupt chunks to `parts`.
  void find_corrupt_parts(const StoredExtent& extent, StoredExtents& parts) const;
  // The corrupt regions that recovery found, until a snapshot supersedes them.
  [[nodiscard]] size_t get_corrupt_region_count() const { return corrupt_region_count_; }
  // True if no chunk of `payload` is known to be corrupt.
  [[nodiscard]] bool is_intact(const StoredPayload& payload) const;
  // True if the batch is stored with no known corruption, or its transaction is finished.
  [[nodiscard]] bool has_batch(BatchId id) const;

  [[nodiscard]] const ReplicaState& get_state() const { return state_; }
  [[nodiscard]] uint64_t get_version() const { return state_.get_version(); }
  [[nodiscard]] uint64_t get_durable_version() const { return durable_version_; }
  [[nodiscard]] LogWriter& get_log() { return log_; }
  [[nodiscard]] Prefetcher& get_prefetcher() { return prefetcher_; }
  // True if a recovery of the log would give the present state.
  [[nodiscard]] bool is_clean() const { return log_.is_idle() && unsynced_records_.empty(); }
  // Increases with every change of what capture_image() returns.
  [[nodiscard]] uint64_t get_change_count() const { return change_count_; }
  // Fails with kRetryLater unless the store is clean and still at `change_count`.
  [[nodiscard]] Status check_unchanged(uint64_t change_count) const;
  [[nodiscard]] uint64_t estimate_extent_count() const { return extent_count_; }
  [[nodiscard]] uint64_t estimate_memory_bytes() const;

 private:
  Future<Result<uint64_t>> append_entry(pb::LogEntry entry, Buffer payload);
  void schedule_record_flush();
  void advance_durable_version(uint64_t version);
  // Needs index_mutex_.
  Task<> update_index();
  // Needs snapshot_mutex_. `image` reflects the groups before `replay_position`.
  Task<Status> append_snapshot(ReplicaImage image, uint64_t replay_position);
  // Makes the lost extents of index_ a known corrupt chunk, which has them repaired.
  void register_lost_extents();

  Storage& storage_;
  std::function<void()> on_change_;
  Semaphore::Permit permit_;
  ReplicaState state_;
  std::shared_ptr<const ExtentIndex> index_;
  std::vector<IndexChange> index_changes_;
  uint64_t extent_count_;  // In the index, its changes and the batches; an upper estimate.
  uint64_t change_count_ = 0;
  uint64_t durable_version_;
  uint64_t appended_version_;                  // The records up to it are in the log's queue.
  std::deque<StripeRecord> unsynced_records_;  // Those after durable_version_.
  ReplayCost replay_cost_;
  size_t corrupt_region_count_;
  absl::btree_set<uint64_t> corrupt_chunks_;  // Log positions.
  absl::btree_map<BatchId, absl::InlinedVector<Promise<Status>, 1>> appending_batches_;
  Semaphore index_mutex_;
  Semaphore snapshot_mutex_;
  Condition records_flushed_;
  bool is_flush_scheduled_ = false;
  Timer flush_timer_;
  LogWriter log_;
  Prefetcher prefetcher_{storage_, log_};
};
using StorePointer = std::shared_ptr<ReplicaStore>;

}  // namespace leasefs::data
