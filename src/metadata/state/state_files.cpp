// The mutations of file sizes, stripe records and placements.
#include <algorithm>

#include "metadata/state/record_applier.h"

namespace leasefs::metadata {
namespace {

constexpr size_t kRecordsPerCacheLine = 64 / sizeof(PendingRecord);
// Estimates of snapshot bytes.
constexpr uint64_t kBytesPerWrittenStripe = 4;
constexpr uint64_t kBytesPerExplicitStripe = 2;
constexpr uint64_t kBytesPerReplica = 2;
constexpr uint64_t kBytesPerSlot = 3;

uint64_t estimate_stripe_bytes(const File& file) {
  return file.stripes.get_entries().size() * kBytesPerWrittenStripe +
         file.placement.stripes.get_explicit_stripes().size() *
             (kBytesPerExplicitStripe + file.get_replica_count() * kBytesPerReplica);
}

Status check_stripe(const File& file, uint32_t stripe) {
  if (stripe < file.stripes.size()) return {};
  return make_error(ErrorCode::kCorrupt, "file {} has no stripe {}", file.id, stripe);
}

ReleasedRanges decode_released_ranges(const stored::ReleasedRanges& message) {
  return {decode_range(message.writable()), decode_range(message.exclusive())};
}

Status decode_stripes(const stored::File& message, File& file) {
  file.stripes = SparseArray<Stripe>(file.placement.stripes.size());
  const auto& versions = message.view().stripe_versions();
  const auto& indexes = message.written_stripes();
  if (!indexes.empty() && indexes.size() != versions.size()) {
    return make_error(ErrorCode::kCorrupt, "file {} has {} written stripes and {} versions",
                      file.id, indexes.size(), versions.size());
  }
  file.stripes.reserve_entries(versions.size() - std::ranges::count(versions, 0U));
  for (int position = 0; position < versions.size(); ++position) {
    const uint32_t index = indexes.empty() ? position : indexes[position];
    RETURN_IF_ERROR(check_stripe(file, index));
    if (versions[position] > 0) file.stripes.edit_element(index).version = versions[position];
  }
  for (const stored::PendingRecords& pending : message.pending_records()) {
    RETURN_IF_ERROR(check_stripe(file, pending.stripe()));
    ASSIGN_OR_RETURN(const auto records, decode_stripe_records(pending.records()));
    const uint64_t version = file.stripes[pending.stripe()].version;
    if (records.size() > version) {
      return make_error(ErrorCode::kCorrupt, "stripe {} of file {} has {} records at version {}",
                        pending.stripe(), file.id, records.size(), version);
    }
    if (version > 0)
      set_pending_records(file, file.stripes.edit_element(pending.stripe()), records);
  }
  return {};
}

Result<std::vector<IndexedCount>> decode_batch_counts(const stored::Commit& commit,
                                                      const File& file) {
  auto counts = unpack_counts(commit.packed_batch_counts(), file.stripes.size());
  if (!counts) return make_error(ErrorCode::kCorrupt, "a commit has {}", counts.error().message);
  if (commit.stripes_size() != commit.batch_counts_size()) {
    return make_error(ErrorCode::kCorrupt, "a commit has {} stripes and {} batch counts",
                      commit.stripes_size(), commit.batch_counts_size());
  }
  for (int index = 0; index < commit.stripes_size(); ++index) {
    RETURN_IF_ERROR(check_stripe(file, commit.stripes(index)));
    counts->push_back({commit.stripes(index), commit.batch_counts(index)});
  }
  return counts;
}

}  // namespace

bool has_records(const File& file) {
  return std::ranges::any_of(file.stripes.get_entries(),
                             [](const auto& entry) { return !entry.value.records.empty(); });
}

Status RecordApplier::create_file(FileId file_id, const stored::File& message) {
  File file{.id = file_id,
            .foreign_storage_id = message.view().storage_id(),
            .size = message.view().size(),
            .change_count = message.view().change_count(),
            .content_change_count = message.content_change_count(),
            .lost_transaction_count = message.lost_transaction_count(),
            .truncate_time = message.truncate_time(),
            .growth_layout_id = message.growth_layout_id(),
            .keeps_require_complete = message.keeps_require_complete(),
            .has_stale_batches = message.has_stale_batches(),
            .stale_stripes = {message.stale_stripes().begin(), message.stale_stripes().end()},
            .restore_numbers = {message.restore_numbers().begin(), message.restore_numbers().end()},
            .released = decode_released_ranges(message.released()),
            .released_expiry = message.released_expiry(),
            .fenced = decode_released_ranges(message.fenced()),
            .fence_id = message.fence_id()};
  file.allocation = {message.hole_bytes(), message.saved_bytes(), message.excess_bytes()};
  ASSIGN_OR_RETURN(file.placement, decode_checked_placement(message.placement()));
  if (message.mirror_count() != 0 && !file.placement.scheme.is_erasure_coded()) {
    file.placement.scheme = RedundancyScheme::create_mirrored(message.mirror_count());
  }
  file.aborted_layout_ids.insert(message.aborted_layout_ids().begin(),
                                 message.aborted_layout_ids().end());
  RETURN_IF_ERROR(decode_stripes(message, file));
  for (const uint32_t stripe : file.stale_stripes) RETURN_IF_ERROR(check_stripe(file, stripe));
  load_losses(file, message);
  if (file.foreign_storage_id != 0)
    state_.file_ids_by_storage_id[file.foreign_storage_id] = file_id;
  add_stripes(file);
  state_.file_ids_with_records.set_membership(file_id, has_records(file));
  state_.file_ids_with_aborts.set_membership(file_id, !file.aborted_layout_ids.empty());
  state_.files.emplace(file_id, std::move(file));
  return {};
}

void RecordApplier::delete_file(File& file) {
  const FileId file_id = file.id;
  state_.replicas.record_deletion(file);
  remove_stripes(file);
  state_.file_ids_with_records.set_membership(file_id, false);
  state_.file_ids_with_aborts.set_membership(file_id, false);
  state_.incomplete_file_ids.erase(file_id);
  state_.loss_file_ids.erase(file_id);
  state_.file_ids_with_unretired_aborts.erase(file_id);
  state_.migrations.erase(file_id);
  state_.file_ids_by_storage_id.erase(file.foreign_storage_id);
  effects_.deleted_files.push_back(std::move(file));
  state_.files.erase(file_id);
}

void RecordApplier::add_stripes(const File& file) {
  state_.replicas.add_file(file);
  state_.namespace_bytes += estimate_stripe_bytes(file);
  const auto& ring = file.placement.stripes.get_ring();
  if (ring != nullptr &&
      state_.rings.try_emplace(ring->get_id(), SharedRing{ring}).first->second.file_count++ == 0) {
    state_.namespace_bytes += ring->get_slot_count() * kBytesPerSlot;
  }
}

void RecordApplier::remove_stripes(const File& file) {
  state_.replicas.remove_file(file);
  state_.namespace_bytes -= estimate_stripe_bytes(file);
  const auto& ring = file.placement.stripes.get_ring();
  if (ring != nullptr && --state_.rings.at(ring->get_id()).file_count == 0) {
    state_.rings.erase(ring->get_id());
    state_.namespace_bytes -= ring->get_slot_count() * kBytesPerSlot;
  }
}

void RecordApplier::change_stripe(File& file, uint32_t stripe, absl::FunctionRef<void()> change) {
  state_.namespace_bytes -= estimate_stripe_bytes(file);
  state_.replicas.update_stripe(file, stripe, change);
  state_.namespace_bytes += estimate_stripe_bytes(file);
}

void RecordApplier::append_records(File& file, StripeRecord record,
                                   std::span<const IndexedCount> stripes) {
  if (stripes.empty()) return;
  add_restore_fields(file, stripes, record);
  state_.file_ids_with_records.set_membership(file.id, true);
  const bool needs_padding = has_unlisted_stripe_records(record_.format_version());
  const auto row = static_cast<uint32_t>(file.record_table.size());
  file.record_table.push_back(record);
  for (const IndexedCount entry : stripes) {
    Stripe* stripe = file.stripes.find_element(entry.index);
    if (stripe == nullptr) {
      change_stripe(file, entry.index, [&] {
        stripe = &file.stripes.edit_element(entry.index);
        stripe->version = 1;
      });
    } else {
      ++stripe->version;
    }
    // Each stripe's records fill other cache lines, too many for the hardware's prefetcher.
    __builtin_prefetch(&stripe->records.emplace_back(row, entry.count) + kRecordsPerCacheLine, 1);
    if (needs_padding) pad_legacy_stripe(file, entry.index, *stripe);
  }
}

Result<Placement> RecordApplier::decode_checked_placement(const pb::Placement& message) const {
  for (const auto* server_ids : {&message.server_ids(), &message.ring().server_ids()}) {
    for (const ServerId server_id : *server_ids) {
      if (state_.has_server(server_id)) continue;
      return make_error(ErrorCode::kCorrupt, "a placement names the unknown server {}", server_id);
    }
  }
  const SharedRing* shared = find_value(state_.rings, message.ring().ring_id());
  return decode_placement(message, shared != nullptr ? shared->ring : nullptr);
}

Status RecordApplier::commit_transaction(const stored::Commit& commit) {
  ASSIGN_OR_RETURN(Layout * layout, get_layout(commit.layout_id()));
  File& file = get_layout_file(*layout);
  Inode& inode = state_.inodes.at(file.id);
  ASSIGN_OR_RETURN(const auto batch_counts, decode_batch_counts(commit, file));
  append_records(file,
                 {.kind = pb::RECORD_COMMIT,
                  .first_operand = layout->id,
                  .second_operand = commit.transaction()},
                 batch_counts);
  layout->last_transaction = commit.transaction();
  record_commit_after_loss(file, *layout, commit);
  const UsageUpdate update(state_, file.id);
  const uint64_t size = std::max(file.size, commit.end_offset());
  Allocation allocation;
  if (commit.has_written_bytes()) {
    allocation = file.allocation;
    allocation.record_change(file.size, size, commit.written_bytes(), commit.compressed_bytes());
  }
  state_.replicas.resize_file(file, size, allocation);
  ++file.change_count;
  effects_.files_with_new_records.push_back(file.id);

  if (commit.report_id() != 0) return {};  // It has changed no byte.
  file.content_change_count = file.change_count;
  if (!layout->is_privileged) inode.attributes.set_mode(clear_set_id_bits(inode.attributes.mode()));
  update_modify_time(inode);
  return {};
}

void RecordApplier::abort_transaction(File& file, LayoutId layout_id) {
  ++file.lost_transaction_count;
  queue_abort_record(file, layout_id);
}

void RecordApplier::queue_abort_record(File& file, LayoutId layout_id) {
  file.aborted_layout_ids.insert(layout_id);
  state_.file_ids_with_aborts.set_membership(file.id, true);
  effects_.files_with_new_aborts.push_back(file.id);
}

Status RecordApplier::flush_aborts(FileId file_id) {
  ASSIGN_OR_RETURN(File * file, get_file(file_id));
  std::vector<IndexedCount> all_stripes(file->stripes.size());
  for (uint32_t stripe = 0; stripe < all_stripes.size(); ++stripe)
    all_stripes[stripe].index = stripe;
  append_abort_records(*file, std::exchange(file->aborted_layout_ids, {}), all_stripes);
  return {};
}

Status RecordApplier::record_aborts(const stored::RecordAborts& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  absl::btree_set<uint32_t> indexes;
  for (const auto& entry : file->stripes.get_entries()) indexes.insert(indexes.end(), entry.index);
  for (const uint32_t index : change.unversioned_stripes()) {
    RETURN_IF_ERROR(check_stripe(*file, index));
    indexes.insert(index);
  }
  std::vector<IndexedCount> stripes;
  stripes.reserve(indexes.size());
  for (const uint32_t index : indexes) stripes.push_back({index});
  absl::btree_set<LayoutId> aborted_ids;
  for (const LayoutId layout_id : change.layout_ids()) {
    if (file->aborted_layout_ids.erase(layout_id) > 0) aborted_ids.insert(layout_id);
  }
  append_abort_records(*file, aborted_ids, stripes);
  return {};
}

// One record covers each run of aborted layouts that no remaining layout of the file interrupts.
void RecordApplier::append_abort_records(File& file, const absl::btree_set<LayoutId>& aborted_ids,
                                         std::span<const IndexedCount> stripes) {
  state_.file_ids_with_aborts.set_membership(file.id, !file.aborted_layout_ids.empty());
  for (auto first = aborted_ids.begin(); first != aborted_ids.end();) {
    const auto survivor = file.layout_ids.upper_bound(*first);
    const auto end =
        survivor == file.layout_ids.end() ? aborted_ids.end() : aborted_ids.lower_bound(*survivor);
    const StripeRecord record{
        .kind = pb::RECORD_ABORT, .first_operand = *first, .second_operand = *std::prev(end)};
    append_records(file, record, stripes);
    first = end;
  }
  // See add_restore_fields().
  if (aborted_ids.contains(kRootId) && !file.stale_stripes.empty()) {
    remove_stripes(file);
    file.stale_stripes.clear();
    add_stripes(file);
  }
  ++file.change_count;
  effects_.files_with_new_records.push_back(file.id);
}

Status RecordApplier::set_size(const stored::SetSize& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  const UsageUpdate update(state_, file->id);
  if (change.size() < file->size) {
    const uint64_t epoch = ++file->placement.epoch;
    outdate_migrations(file->id);
    std::vector<IndexedCount> written_stripes;
    for (const auto& entry : file->stripes.get_entries()) written_stripes.push_back({entry.index});
    append_records(
        *file,
        {.kind = pb::RECORD_TRUNCATE, .first_operand = change.size(), .second_operand = epoch},
        written_stripes);
    effects_.files_with_new_records.push_back(file->id);
    effects_.new_epochs.push_back({file->id, /*affects_readers=*/true});
  }
  if (change.size() == 0) file->lost_transaction_count = 0;
  truncate_losses(*file, change);
  Allocation allocation = file->allocation;
  allocation.record_change(file->size, change.size());
  state_.replicas.resize_file(*file, change.size(), allocation);
  file->content_change_count = ++file->change_count;
  return {};
}

Status RecordApplier::advance_epoch(FileId file_id) {
  ASSIGN_OR_RETURN(File * file, get_file(file_id));
  ++file->placement.epoch;
  effects_.new_epochs.push_back({file_id, /*affects_readers=*/false});
  return {};
}

Status RecordApplier::set_placement(const stored::SetPlacement& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  ASSIGN_OR_RETURN(Placement placement, decode_checked_placement(change.placement()));
  Placement& previous = file->placement;
  // A record before format version 7 has no scheme.
  if (!change.placement().has_scheme() && !previous.scheme.is_erasure_coded()) {
    placement.scheme = previous.scheme;
  }
  if (placement.stripes.size() != previous.stripes.size() || placement.scheme != previous.scheme ||
      placement.stripe_unit != previous.stripe_unit || placement.epoch < previous.epoch) {
    return make_error(ErrorCode::kCorrupt, "the placement with epoch {} does not fit file {}",
                      placement.epoch, file->id);
  }
  for (const uint32_t stripe : find_changed_stripes(placement.stripes, previous.stripes)) {
    effects_.changed_stripes.push_back({file->id, stripe, previous.stripes[stripe]});
  }
  if (placement.epoch > previous.epoch) {
    effects_.new_epochs.push_back({file->id, /*affects_readers=*/true, /*has_new_placement=*/true});
  }
  remove_stripes(*file);
  previous = std::move(placement);
  add_stripes(*file);
  return {};
}

Status RecordApplier::set_replica_state(const stored::SetReplicaState& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  RETURN_IF_ERROR(check_stripe(*file, change.stripe()));
  StripePlacement stripe = file->placement.stripes[change.stripe()];
  auto* replica =
      std::ranges::find(stripe.replicas, change.server_id(), &ReplicaPlacement::server_id);
  if (replica == stripe.replicas.end() || !replica->is_writable() ||
      (change.state() != pb::REPLICA_IN_SYNC && change.state() != pb::REPLICA_SYNCING)) {
    return make_error(ErrorCode::kCorrupt, "invalid state change of file {} stripe {} on server {}",
                      file->id, change.stripe(), change.server_id());
  }
  effects_.changed_stripes.push_back({file->id, change.stripe(), stripe});
  replica->state = change.state();
  change_stripe(*file, change.stripe(),
                [&] { file->placement.stripes.set_stripe(change.stripe(), stripe); });
  return {};
}

void RecordApplier::set_replica_merge(const stored::ReplicaMerge& merge) {
  const std::pair key(merge.file_id(), merge.stripe());
  if (merge.targets().empty()) {
    state_.replica_merges.erase(key);
  } else {
    state_.replica_merges[key] = merge;
  }
}

Status RecordApplier::trim_records(const stored::TrimRecords& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  if (change.stripes_size() != change.versions_size()) {
    return make_error(ErrorCode::kCorrupt, "a trim has {} stripes and {} versions",
                      change.stripes_size(), change.versions_size());
  }
  for (int index = 0; index < change.stripes_size(); ++index) {
    const uint32_t stripe_index = change.stripes(index);
    RETURN_IF_ERROR(check_stripe(*file, stripe_index));
    const uint64_t version = change.versions(index);
    if (version == 0 || trim_padded_stripe(*file, stripe_index, version)) continue;
    if (version > file->stripes[stripe_index].version) {
      change_stripe(*file, stripe_index,
                    [&] { file->stripes.edit_element(stripe_index).version = version; });
      ++file->change_count;
      effects_.changed_stripes.push_back(
          {file->id, stripe_index, file->placement.stripes[stripe_index]});
    }
    Stripe* stripe = &file->stripes.edit_element(stripe_index);
    const auto kept_count = std::min<uint64_t>(stripe->version - version, stripe->records.size());
    stripe->records.erase(stripe->records.begin(), stripe->records.end() - kept_count);
    // A stripe that keeps records is still being written, and would only grow again.
    if (kept_count == 0) stripe->records.shrink_to_fit();
  }
  compact_record_table(*file);
  state_.file_ids_with_records.set_membership(file->id, has_records(*file));
  return {};
}

}  // namespace leasefs::metadata
