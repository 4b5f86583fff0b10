#include "metadata/servers/record_encoder.h"

#include "metadata/layout/serialized_field.h"

namespace leasefs::metadata {
namespace {

constexpr size_t kMaxCachedFileCount = 1024;

uint64_t sum_stripe_versions(const File& file) {
  uint64_t sum = 0;
  for (const auto& [index, stripe] : file.stripes.get_entries()) sum += stripe.version;
  return sum;
}

}  // namespace

void RecordEncoder::finish_file(const File& file, pb::FileUpdate& update) {
  if (replicas_.empty()) return;
  uint32_t first_row = UINT32_MAX;
  uint32_t last_row = 0;
  for (const AddedReplica& replica : replicas_) {
    first_row = std::min(first_row, replica.records.front().row);
    last_row = std::max(last_row, replica.records.back().row);
  }
  // First marks the rows that are needed, and then holds their positions in the message.
  positions_.assign(last_row - first_row + 1, 0);
  rows_.clear();
  const bool needs_all_rows = std::ranges::any_of(replicas_, [&](const AddedReplica& replica) {
    return replica.records.size() == positions_.size();
  });
  if (!needs_all_rows) {
    for (const AddedReplica& replica : replicas_) {
      for (const PendingRecord& record : replica.records) positions_[record.row - first_row] = 1;
    }
  }
  for (uint32_t offset = 0; offset < positions_.size(); ++offset) {
    if (!needs_all_rows && positions_[offset] == 0) continue;
    positions_[offset] = rows_.size();
    rows_.push_back(file.record_table[first_row + offset]);
  }

  for (const AddedReplica& replica : replicas_) {
    selection_.resize(replica.records.size());
    std::ranges::transform(replica.records, selection_.begin(), [&](PendingRecord record) {
      return IndexedCount{positions_[record.row - first_row],
                          std::min(record.batch_count, UINT32_MAX - 1) + 1};
    });
    *replica.update->mutable_record_selection() = pack_counts(selection_);
  }
  replicas_.clear();

  if (serialized_rows_.size() > kMaxCachedFileCount) clear_cache();
  SerializedRows& serialized = serialized_rows_[file.id];
  if (serialized.rows != rows_) {
    pb::StripeRecords message;
    append_stripe_records(rows_, message);
    message.set_file_version(sum_stripe_versions(file));
    if (file.foreign_storage_id != 0) message.set_migrated_file_id(file.id);
    message.SerializeToString(&serialized.bytes);
    serialized.rows.swap(rows_);
  }
  add_serialized_field(update, pb::FileUpdate::kSharedRecordsFieldNumber) = serialized.bytes;
}

}  // namespace leasefs::metadata
