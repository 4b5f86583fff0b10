// The effect of batches and stripe records on a replica, without any I/O.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <variant>

#include "data/index/extent_index.h"
#include "data/index/lost_extents.h"
#include "protocol/batch.h"
#include "protocol/stripe_record.h"

namespace leasefs::data {

// `message` must be valid for a payload of `size` stored bytes.
std::shared_ptr<StoredPayload> make_stored_payload(const pb::Batch& message, LogLocation location,
                                                   uint32_t size);

struct StoredBatch {
  BatchId id;
  std::vector<Extent> extents;
  PayloadPointer payload;
  std::shared_ptr<const pb::LostWrites> lost_writes;  // Null unless the message has them.

  // `message` must be valid, and `extents` decoded from it.
  static std::shared_ptr<const StoredBatch> create(const pb::Batch& message,
                                                   std::vector<Extent> extents,
                                                   PayloadPointer payload);
  // Checks `message` as decode_batch() does.
  static Result<std::shared_ptr<const StoredBatch>> decode(const pb::Batch& message,
                                                           LogLocation location, uint32_t size);
  [[nodiscard]] pb::Batch encode() const;
  // `payload_offset` is the total length of the extents before `index`.
  [[nodiscard]] StoredExtent get_stored_extent(size_t index, uint32_t payload_offset) const;
  [[nodiscard]] StoredExtents get_stored_extents() const;
};
using BatchPointer = std::shared_ptr<const StoredBatch>;

struct Truncation {
  uint64_t size = 0;
};
struct Relocation {
  StoredExtents extents;
};
// A change that is queued until the index is needed. A batch stands for its commit.
using IndexChange = std::variant<BatchPointer, Truncation, Relocation, PayloadReplacements>;

void apply_index_changes(const std::vector<IndexChange>& changes, ExtentIndex& index);

// What the records up to `version` leave behind, apart from the visible extents. It is the same on
// every replica, except for `file_version` and `aborted_ends`.
struct RecordSummary {
  static constexpr uint64_t kAborted = UINT64_MAX;
  // Beyond this count the oldest layouts are forgotten; see may_have_forgotten().
  static constexpr size_t kMaxLayoutCount = 65536;

  uint64_t version = 0;
  uint64_t min_epoch = 0;      // Of the last truncate; older tickets are refused.
  uint64_t truncate_size = 0;  // Likewise.
  // These four are from the last record that has them.
  uint32_t restore_number = 0;
  uint32_t stripe_unit = 0;
  uint32_t stripe_count = 0;
  uint64_t file_version = 0;
  FileId migrated_file_id = 0;  // From the last record.
  // The last committed transaction of each layout.
  absl::btree_map<LayoutId, uint64_t> finished_transactions;
  absl::btree_map<LayoutId, LayoutId> aborted_ranges;  // First to last id; disjoint.
  // For each aborted layout, the highest end of the batches that this replica had stored.
  absl::btree_map<LayoutId, uint64_t> aborted_ends;
  // Of the file's latest loss, or null. Copies of the summary share it until one of them changes
  // it.
  std::shared_ptr<LostExtents> lost_extents;

  // Returns kAborted for an aborted layout.
  [[nodiscard]] uint64_t get_finished_transaction(LayoutId layout_id) const;
  // True if the layout may have a record although get_finished_transaction() returns 0.
  [[nodiscard]] bool may_have_forgotten(LayoutId layout_id) const;
};

class ReplicaState {
 public:
  // Stores `batch`, in place of any duplicate, unless its transaction is finished.
  void add_batch(BatchPointer batch);
  // Advances the version by one and appends the record's effect on the index to `changes`.
  // Returns false, and changes nothing, if a batch of a commit record is missing.
  bool apply_record(const StripeRecord& record, std::vector<IndexChange>& changes);
  // Jumps to the version of `summary` and drops the batches of the transactions that it finishes.
  void set_summary(RecordSummary summary);

  [[nodiscard]] const RecordSummary& get_summary() const { return summary_; }
  [[nodiscard]] uint64_t get_version() const { return summary_.version; }
  // True if the transaction of `id` was committed or aborted.
  [[nodiscard]] bool is_finished(BatchId id) const;
  // True for a LEGACY_COMMIT that the replica has either applied and forgotten, or has no batch of.
  [[nodiscard]] bool is_ambiguous(const StripeRecord& record) const;
  [[nodiscard]] const absl::btree_map<BatchId, BatchPointer>& get_uncommitted_batches() const {
    return batches_;
  }
  [[nodiscard]] uint64_t count_uncommitted_extents() const;
  // Returns the highest end of the layout's uncommitted or aborted batches, or 0.
  [[nodiscard]] uint64_t find_uncommitted_end(LayoutId layout_id) const;

 private:
  bool commit_batches(const StripeRecord& record, std::vector<IndexChange>& changes);
  void add_lost_writes(const pb::LostWrites& message);
  void abort_layouts(LayoutId first, LayoutId last);
  void finish_transaction(LayoutId layout_id, uint64_t transaction);

  RecordSummary summary_;
  absl::btree_map<BatchId, BatchPointer> batches_;
};

// The whole content of a replica at one instant.
struct ReplicaImage {
  ReplicaState state;
  std::shared_ptr<const ExtentIndex> index;

  [[nodiscard]] uint64_t count_extents() const {
    return index->get_extent_count() + state.count_uncommitted_extents();
  }
};

}  // namespace leasefs::data
