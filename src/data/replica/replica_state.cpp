#include "data/replica/replica_state.h"

namespace leasefs::data {
namespace {

// Inserts the extents of many batches in offset order, which is several times faster than batch by
// batch when they interleave. Ranks alone decide overlaps, so the order does not affect the result.
void insert_batches(const std::vector<const StoredBatch*>& batches, ExtentIndex& index) {
  struct Entry {
    uint64_t offset;
    const StoredBatch* batch;
    uint32_t extent_index;
    uint32_t payload_offset;
  };
  size_t extent_count = 0;
  for (const StoredBatch* batch : batches) extent_count += batch->extents.size();
  std::vector<Entry> entries;
  entries.reserve(extent_count);
  for (const StoredBatch* batch : batches) {
    uint32_t extent_index = 0;
    uint32_t payload_offset = 0;
    for (const Extent& extent : batch->extents) {
      entries.push_back({extent.offset, batch, extent_index++, payload_offset});
      payload_offset += extent.length;
    }
  }
  std::ranges::sort(
      entries, [](const Entry& left, const Entry& right) { return left.offset < right.offset; });
  for (const Entry& entry : entries) {
    index.insert(entry.batch->get_stored_extent(entry.extent_index, entry.payload_offset));
  }
}

}  // namespace

std::shared_ptr<StoredPayload> make_stored_payload(const pb::Batch& message, LogLocation location,
                                                   uint32_t size) {
  const auto& checksums = message.chunk_checksums();
  auto payload = std::make_shared<StoredPayload>(
      location.position, size, std::vector(checksums.begin(), checksums.end()),
      BlockTable::decode(message.blocks(), get_batch_size(message, size)).value(),
      std::move(location.segment));
  if (message.has_fragment()) {
    payload->fragment = std::make_shared<StoredFragment>(StoredFragment::create(
        get_batch_id(message), message.fragment(), std::exchange(payload->blocks, {})));
  }
  return payload;
}

BatchPointer StoredBatch::create(const pb::Batch& message, std::vector<Extent> extents,
                                 PayloadPointer payload) {
  return std::make_shared<StoredBatch>(
      get_batch_id(message), std::move(extents), std::move(payload),
      message.has_lost_writes() ? std::make_shared<pb::LostWrites>(message.lost_writes())
                                : nullptr);
}

Result<BatchPointer> StoredBatch::decode(const pb::Batch& message, LogLocation location,
                                         uint32_t size) {
  ASSIGN_OR_RETURN(std::vector<Extent> extents, decode_batch(message, size));
  return create(message, std::move(extents),
                make_stored_payload(message, std::move(location), size));
}

pb::Batch StoredBatch::encode() const {
  const FragmentPointer& fragment = payload->fragment;
  pb::Batch message = lost_writes ? encode_loss_batch(id, *lost_writes)
                                  : encode_batch(id, extents, payload->chunk_checksums,
                                                 fragment ? fragment->blocks : payload->blocks);
  if (fragment) assign_fragment(fragment->encode(), payload->chunk_checksums, message);
  return message;
}

StoredExtent StoredBatch::get_stored_extent(size_t index, uint32_t payload_offset) const {
  const Extent& extent = extents[index];
  return {extent.offset, extent.length, payload_offset, extent.stamp, id.layout_id, payload};
}

StoredExtents StoredBatch::get_stored_extents() const {
  StoredExtents stored;
  stored.reserve(extents.size());
  uint32_t payload_offset = 0;
  for (size_t i = 0; i < extents.size(); ++i) {
    payload_offset += stored.emplace_back(get_stored_extent(i, payload_offset)).length;
  }
  return stored;
}

void apply_index_changes(const std::vector<IndexChange>& changes, ExtentIndex& index) {
  std::vector<const StoredBatch*> batches;
  for (const IndexChange& change : changes) {
    if (const auto* batch = std::get_if<BatchPointer>(&change)) {
      batches.push_back(batch->get());
      continue;
    }
    insert_batches(std::exchange(batches, {}), index);
    if (const auto* truncation = std::get_if<Truncation>(&change)) {
      index.truncate(truncation->size);
    } else if (const auto* replacements = std::get_if<PayloadReplacements>(&change)) {
      for (const PayloadReplacement& entry : *replacements) index.replace_payload(entry);
    } else {
      for (const auto& extent : std::get<Relocation>(change).extents) index.relocate(extent);
    }
  }
  insert_batches(batches, index);
}

uint64_t RecordSummary::get_finished_transaction(LayoutId layout_id) const {
  const auto next_range = aborted_ranges.upper_bound(layout_id);
  if (next_range != aborted_ranges.begin() && layout_id <= std::prev(next_range)->second) {
    return kAborted;
  }
  const auto found = finished_transactions.find(layout_id);
  return found == finished_transactions.end() ? 0 : found->second;
}

// A layout is forgotten while kMaxLayoutCount higher ones are known. Those may be aborted later.
bool RecordSummary::may_have_forgotten(LayoutId layout_id) const {
  if (version <= kMaxLayoutCount || get_finished_transaction(layout_id) != 0) return false;
  uint64_t higher_count =
      std::distance(finished_transactions.upper_bound(layout_id), finished_transactions.end());
  for (auto range = aborted_ranges.upper_bound(layout_id); range != aborted_ranges.end(); ++range) {
    higher_count += range->second - range->first + 1;
  }
  return higher_count >= kMaxLayoutCount;
}

bool ReplicaState::is_ambiguous(const StripeRecord& record) const {
  if (record.kind != pb::RECORD_LEGACY_COMMIT) return false;
  const auto next = batches_.lower_bound({record.first_operand, record.second_operand, 0});
  const bool has_batch = next != batches_.end() && next->first.layout_id == record.first_operand &&
                         next->first.transaction == record.second_operand;
  return !has_batch && summary_.may_have_forgotten(record.first_operand);
}

void ReplicaState::add_batch(BatchPointer batch) {
  const BatchId id = batch->id;
  if (!is_finished(id)) batches_.insert_or_assign(id, std::move(batch));
}

bool ReplicaState::apply_record(const StripeRecord& record, std::vector<IndexChange>& changes) {
  if (record.is_commit()) {
    if (!is_finished({record.first_operand, record.second_operand}) &&
        !commit_batches(record, changes)) {
      return false;
    }
  } else if (record.kind == pb::RECORD_ABORT) {
    abort_layouts(record.first_operand, std::max(record.first_operand, record.second_operand));
  } else if (record.second_operand == 0 || record.second_operand > summary_.min_epoch) {
    changes.emplace_back(Truncation{record.first_operand});
    if (record.first_operand == 0) summary_.lost_extents = nullptr;
    for (auto& [layout_id, end] : summary_.aborted_ends) end = std::min(end, record.first_operand);
    summary_.min_epoch = std::max(summary_.min_epoch, record.second_operand);
    summary_.truncate_size = record.first_operand;
  }
  if (record.stripe_unit != 0) {
    summary_.restore_number = record.restore_number;
    summary_.stripe_unit = record.stripe_unit;
    summary_.stripe_count = record.stripe_count;
  }
  if (record.file_version != 0) summary_.file_version = record.file_version;
  summary_.migrated_file_id = record.migrated_file_id;
  ++summary_.version;
  return true;
}

bool ReplicaState::commit_batches(const StripeRecord& record, std::vector<IndexChange>& changes) {
  const size_t initial_count = changes.size();
  BatchId id{.layout_id = record.first_operand, .transaction = record.second_operand};
  for (auto next = batches_.lower_bound(id); id.sequence < record.batch_count;
       ++next, ++id.sequence) {
    if (next == batches_.end() || next->first != id) {
      changes.resize(initial_count);
      return false;
    }
    changes.emplace_back(next->second);
  }
  for (const IndexChange& change : std::span(changes).subspan(initial_count)) {
    if (const auto& lost = std::get<BatchPointer>(change)->lost_writes) add_lost_writes(*lost);
  }
  finish_transaction(id.layout_id, id.transaction);
  return true;
}

void ReplicaState::add_lost_writes(const pb::LostWrites& message) {
  std::shared_ptr<LostExtents>& extents = summary_.lost_extents;
  if (extents && message.loss_id() < extents->get_loss_id()) return;
  if (!extents || message.loss_id() > extents->get_loss_id()) {
    extents = std::make_shared<LostExtents>(message.loss_id());
  } else if (extents.use_count() > 1) {
    extents = std::make_shared<LostExtents>(*extents);
  }
  extents->add_writes(decode_lost_writes(message).value());
}

void ReplicaState::abort_layouts(LayoutId first, LayoutId last) {
  auto& ends = summary_.aborted_ends;
  for (auto next = batches_.lower_bound({first, 0, 0});
       next != batches_.end() && next->first.layout_id <= last;) {
    const LayoutId layout_id = next->first.layout_id;
    ends.insert_or_assign(layout_id, find_uncommitted_end(layout_id));
    if (ends.size() > RecordSummary::kMaxLayoutCount) ends.erase(ends.begin());
    next = batches_.erase(next, batches_.upper_bound({layout_id, UINT64_MAX, UINT32_MAX}));
  }
  auto& finished = summary_.finished_transactions;
  finished.erase(finished.lower_bound(first), finished.upper_bound(last));
  auto& ranges = summary_.aborted_ranges;
  auto range = ranges.upper_bound(first);
  if (range != ranges.begin() && first <= std::prev(range)->second) --range;
  while (range != ranges.end() && range->first <= last) {
    first = std::min(first, range->first);
    last = std::max(last, range->second);
    range = ranges.erase(range);
  }
  ranges.emplace(first, last);
  if (ranges.size() > RecordSummary::kMaxLayoutCount) ranges.erase(ranges.begin());
}

void ReplicaState::finish_transaction(LayoutId layout_id, uint64_t transaction) {
  batches_.erase(batches_.lower_bound({layout_id, 0, 0}),
                 batches_.upper_bound({layout_id, transaction, UINT32_MAX}));
  auto& finished = summary_.finished_transactions;
  uint64_t& last_transaction = finished[layout_id];
  last_transaction = std::max(last_transaction, transaction);
  if (finished.size() > RecordSummary::kMaxLayoutCount) finished.erase(finished.begin());
}

void ReplicaState::set_summary(RecordSummary summary) {
  summary_ = std::move(summary);
  absl::erase_if(batches_, [this](const auto& entry) { return is_finished(entry.first); });
}

uint64_t ReplicaState::count_uncommitted_extents() const {
  uint64_t extent_count = 0;
  for (const auto& [id, batch] : batches_) extent_count += batch->extents.size();
  return extent_count;
}

uint64_t ReplicaState::find_uncommitted_end(LayoutId layout_id) const {
  const auto aborted = summary_.aborted_ends.find(layout_id);
  uint64_t end = aborted != summary_.aborted_ends.end() ? aborted->second : 0;
  for (auto next = batches_.lower_bound({layout_id, 0, 0});
       next != batches_.end() && next->first.layout_id == layout_id; ++next) {
    for (const Extent& extent : next->second->extents) {
      end = std::max(end, extent.offset + extent.length);
    }
  }
  return end;
}

bool ReplicaState::is_finished(BatchId id) const {
  return id.transaction <= summary_.get_finished_transaction(id.layout_id);
}

}  // namespace leasefs::data
