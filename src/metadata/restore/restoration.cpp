#include "metadata/restore/restoration.h"

#include <algorithm>

#include "metadata/restore/path_restriction.h"
#include "metadata/state/record_applier.h"
#include "metadata/state/unreported_losses.h"

namespace leasefs::metadata {
namespace {

struct RestoredView {
  uint64_t size = 0;
  RangeSet lost_ranges;
  bool hides_lost_ranges = false;
  bool has_abort = false;
  bool has_lost_transaction = false;
};

// `stripes` is in ascending order.
template <typename Message>
Message& find_or_insert_stripe(google::protobuf::RepeatedPtrField<Message>& stripes,
                               uint32_t stripe) {
  const auto index = static_cast<int>(
      std::ranges::lower_bound(stripes, stripe, {}, &Message::stripe) - stripes.begin());
  if (index == stripes.size() || stripes[index].stripe() != stripe) {
    stripes.Add()->set_stripe(stripe);
    std::rotate(stripes.pointer_begin() + index, stripes.pointer_end() - 1, stripes.pointer_end());
  }
  return stripes[index];
}

// True if a stripe lacks the record of `truncate`, and so holds bytes that it removed.
bool is_truncate_partial(const File& file, const pb::LastTruncate& truncate) {
  uint32_t applied_count = 0;
  for (const auto& entry : file.stripes.get_entries()) {
    const stored::RestoredStripe& stripe =
        find_restored_stripe(file.restorations.back(), entry.index);
    // A stripe without any truncate may have been written for the first time afterwards.
    if (stripe.truncate().epoch() == truncate.epoch()) {
      ++applied_count;
    } else if (stripe.version() == 0 || stripe.has_truncate()) {
      return true;
    }
  }
  return applied_count < truncate.stripe_count();
}

// True if a stripe that had records in the lost history has no reported replica, and so would read
// as zeros. Uncommitted batches do not prove that `used_stripe_count` includes their stripe.
bool has_missing_stripe(const File& file) {
  uint32_t expected_count = 0;
  for (const stored::RestoredStripe& stripe : file.restorations.back().stripes()) {
    expected_count = std::max(expected_count, stripe.used_stripe_count());
    if (file.stripes[stripe.stripe()].version > 0) continue;
    if (!stripe.unreadable_server_ids().empty()) return true;
  }
  return file.stripes.get_entries().size() < expected_count;
}

// Derives the end of the lost history from the newest replicas that have been reported so far.
RestoredView compute_restored_view(const File& file) {
  const stored::Restoration& restoration = file.restorations.back();
  RestoredView view{.lost_ranges = RangeSet::decode_ranges(restoration.lost_ranges()),
                    .hides_lost_ranges = restoration.hides_lost_ranges()};
  pb::LastTruncate truncate;
  std::vector<ByteRange> uncertain_ranges;
  const bool ignores_batches =
      restoration.drops_open_writes() &&
      std::ranges::none_of(restoration.stripes(), &stored::RestoredStripe::version);
  for (const stored::RestoredStripe& stripe : restoration.stripes()) {
    if (stripe.truncate().epoch() > truncate.epoch()) truncate = stripe.truncate();
    view.size = std::max(view.size, stripe.end_offset());
    view.has_abort |= stripe.has_abort();
    const bool is_emptied = stripe.has_truncate() && stripe.truncate().size() == 0;
    view.has_lost_transaction |= stripe.has_abort() || (stripe.has_lossless_abort() && !is_emptied);
    if (ignores_batches) continue;
    for (const pb::Range& range : stripe.uncommitted_ranges()) {
      view.size = std::max(view.size, uncertain_ranges.emplace_back(decode_range(range)).end);
    }
  }
  const bool is_truncated = truncate.epoch() > 0;
  view.size = std::min(std::max(view.size, is_truncated ? truncate.size() : restoration.size()),
                       kMaxFileSize);
  if (restoration.has_unreported_loss() && view.size > 0)
    view.lost_ranges.add_range({0, view.size});
  if (is_truncated) {
    const bool is_size_known = truncate.stripe_count() > 0;
    view.lost_ranges = view.lost_ranges.intersect({0, is_size_known ? truncate.size() : view.size});
  }
  if (is_truncated && is_truncate_partial(file, truncate)) {
    view.size = std::max(view.size, restoration.size());
    if (truncate.epoch() != restoration.accepted_truncate_epoch()) {
      uncertain_ranges.push_back({0, view.size});
    }
  }
  RangeSet reported = RangeSet::decode_ranges(restoration.reported_ranges());
  if (truncate.epoch() > restoration.report_epoch() && truncate.stripe_count() > 0) {
    reported = reported.intersect({0, truncate.size()});
  }
  for (const ByteRange range : reported.get_ranges()) view.lost_ranges.add_range(range);
  // The aborted writer may have marked any hole, overwrite or tail as lost.
  if (view.has_abort || has_missing_stripe(file)) {
    uncertain_ranges.push_back({0, std::max<uint64_t>(view.size, 1)});
  }
  view.hides_lost_ranges |= !uncertain_ranges.empty();
  const RangeSet uncertain(std::move(uncertain_ranges));
  for (const ByteRange range : uncertain.get_ranges()) view.lost_ranges.add_range(range);
  view.lost_ranges.fill_shortest_gaps(kMaxLostRangeCount);
  return view;
}

// Returns a lower bound of the holes of an unforked `file` whose size becomes `size`.
uint64_t compute_hole_bytes(const File& file, uint64_t size) {
  const stored::Restoration& restoration = file.restorations.back();
  const uint64_t unit = file.placement.stripe_unit;
  const uint64_t row_bytes = unit * file.stripes.size();
  uint64_t adopted_bytes = 0;
  uint64_t unchanged_bytes = 0;
  for (const auto& [index, stripe] : file.stripes.get_entries()) {
    if (stripe.version == 0) continue;
    const uint64_t start = index * unit;
    const uint64_t capacity =
        (size / row_bytes * unit) + std::clamp(size % row_bytes, start, start + unit) - start;
    const stored::RestoredStripe& restored = find_restored_stripe(restoration, index);
    if (restored.version() == 0) {
      unchanged_bytes += capacity;
    } else {
      adopted_bytes +=
          restored.has_visible_bytes() ? std::min(restored.visible_bytes(), capacity) : capacity;
    }
  }
  const uint64_t backup_bytes =
      restoration.size() - std::min(restoration.hole_bytes(), restoration.size());
  return size - adopted_bytes - std::min(unchanged_bytes, backup_bytes);
}

// The owner has accepted the loss, so the same evidence must not mark the file again.
void record_accepted_loss(stored::Restoration& restoration) {
  restoration.clear_lost_ranges();
  restoration.clear_hides_lost_ranges();
  restoration.clear_has_unreported_loss();
  for (stored::RestoredStripe& stripe : *restoration.mutable_stripes()) {
    restoration.set_accepted_truncate_epoch(
        std::max(restoration.accepted_truncate_epoch(), stripe.truncate().epoch()));
    stripe.clear_used_stripe_count();
    stripe.clear_unreadable_server_ids();
    if (!stripe.has_abort()) continue;
    stripe.clear_has_abort();
    restoration.set_accepted_layout_id(
        std::max(restoration.accepted_layout_id(), stripe.last_aborted_layout_id()));
  }
}

bool may_get_late_report(const State& state, const File& file) {
  return !file.restorations.empty() && !state.unreported_server_ids.empty();
}

// True if a server may yet report a newer replica of `stripe`, which any record would set aside.
// `file` is forked.
bool may_adopt_late_replica(const State& state, const File& file, uint32_t stripe) {
  return may_get_late_report(state, file) &&
         file.stripes[stripe].version ==
             find_restored_stripe(file.restorations.back(), stripe).version();
}

bool lacks_permissions(const File& file, uint32_t stripe) {
  return !file.restorations.empty() &&
         find_restored_stripe(file.restorations.back(), stripe).has_last_permissions_number();
}

}  // namespace

void start_restoration(File& file, LayoutId first_open_layout_id, uint64_t first_id,
                       uint64_t epoch_gap) {
  // A file that no client has changed since an earlier restore continues that one.
  if (!std::exchange(file.is_restored, true)) {
    for (const auto& entry : file.stripes.get_entries()) {
      file.has_new_permissions |= lacks_permissions(file, entry.index);
    }
    stored::Restoration& restoration = file.restorations.emplace_back();
    restoration.set_size(file.size);
    restoration.set_epoch(file.placement.epoch);
    restoration.set_first_open_layout_id(first_open_layout_id);
    file.lost_ranges.encode_ranges(*restoration.mutable_lost_ranges());
    restoration.set_hides_lost_ranges(file.hides_lost_ranges);
    restoration.set_hole_bytes(file.allocation.hole_bytes);
  } else if (file.lost_ranges.is_empty()) {
    record_accepted_loss(file.restorations.back());
  }
  file.placement.epoch += epoch_gap;
  file.restorations.back().clear_reported_stripes();  // Every server reports again.
  file.restorations.back().set_first_id(first_id);
  file.restorations.back().set_first_epoch(file.placement.epoch);
}

void RecordApplier::fork_file(File& file) {
  if (!std::exchange(file.is_restored, false)) return;
  stored::Restoration& restoration = file.restorations.back();
  if (std::ranges::any_of(restoration.stripes(),
                          &stored::RestoredStripe::has_uncommitted_batches)) {
    // One abort record covers the ids between these two.
    file.aborted_layout_ids.insert({1, get_last_skipped_id(restoration)});
    state_.file_ids_with_aborts.set_membership(file.id, true);
    effects_.files_with_new_aborts.push_back(file.id);
  }
  restoration.clear_lost_ranges();
  restoration.clear_reported_ranges();
  restoration.clear_reported_stripes();
  restoration.clear_stripes();
  for (const auto& [index, stripe] : file.stripes.get_entries()) {
    stored::RestoredStripe& message = *restoration.add_stripes();
    message.set_stripe(index);
    message.set_version(stripe.version);
  }
}

void record_truncate(File& file, uint64_t size) {
  for (stored::Restoration& restoration : file.restorations) {
    restoration.set_is_truncated(true);
    if (size == 0) restoration.set_is_emptied(true);
  }
}

StripeRecord make_history_record(const stored::Restoration& restoration) {
  return {.kind = pb::RECORD_COMMIT,
          .first_operand = get_last_skipped_id(restoration),
          .second_operand = 1};
}

void RecordApplier::append_history_record(File& file, uint32_t stripe) {
  if (file.restorations.empty()) return;
  append_record(file, stripe, make_history_record(file.restorations.back()));
}

const stored::Restoration* find_missed_restoration(const File& file,
                                                   const pb::InventoryEntry& entry) {
  LayoutId layout_id = std::max(entry.last_committed_layout_id(), entry.last_aborted_layout_id());
  for (const pb::UncommittedTransaction& transaction : entry.uncommitted()) {
    layout_id = std::max(layout_id, transaction.layout_id());
  }
  const auto found = std::ranges::find_if(file.restorations, [&](const auto& restoration) {
    return layout_id < get_last_skipped_id(restoration) &&
           entry.truncate().epoch() <= restoration.first_epoch() &&
           entry.growth().generation() < get_generation(restoration.first_epoch());
  });
  return found == file.restorations.end() ? nullptr : &*found;
}

const stored::RestoredStripe& find_restored_stripe(const stored::Restoration& restoration,
                                                   uint32_t stripe) {
  const auto& stripes = restoration.stripes();
  const auto found = std::ranges::lower_bound(stripes, stripe, {}, &stored::RestoredStripe::stripe);
  const bool exists = found != stripes.end() && found->stripe() == stripe;
  return exists ? *found : stored::RestoredStripe::default_instance();
}

// Each stripe with records gets the permissions, because it may be the only one to survive.
void RecordApplier::record_new_permissions(File& file) {
  if (record_.format_version() > 4) {
    const uint32_t checksum = compute_path_checksum(state_, file);
    file.has_new_permissions |= std::exchange(file.path_checksum, checksum) != checksum;
  }
  if (record_.format_version() <= 3 || !std::exchange(file.has_new_permissions, false)) return;
  fork_file(file);
  const uint64_t previous_number = file.permissions_number;
  file.permissions_number =
      record_.format_version() > 4
          ? advance_permissions_number(previous_number, compute_path_restriction(state_, file))
          : previous_number + 1;
  if (record_.format_version() > 4 && may_get_late_report(state_, file) &&
      !file.restorations.back().has_last_permissions_number()) {
    file.restorations.back().set_last_permissions_number(previous_number);
  }
  for (const auto& [index, stripe] : file.stripes.get_entries()) {
    if (stripe.version == 0) continue;
    if (record_.format_version() <= 4 || !may_adopt_late_replica(state_, file, index)) {
      append_permissions(file, index);
    } else if (!lacks_permissions(file, index)) {
      find_or_insert_stripe(*file.restorations.back().mutable_stripes(), index)
          .set_last_permissions_number(previous_number);
    }
  }
}

void RecordApplier::append_missing_permissions(File& file, uint32_t stripe) {
  if ((file.permissions_number > 0 && file.stripes[stripe].version == 0) ||
      lacks_permissions(file, stripe)) {
    append_permissions(file, stripe);
  }
}

void RecordApplier::append_permissions(File& file, uint32_t stripe) {
  const stored::Attributes& attributes = state_.inodes.at(file.id).attributes;
  if (lacks_permissions(file, stripe)) {
    find_or_insert_stripe(*file.restorations.back().mutable_stripes(), stripe)
        .clear_last_permissions_number();
  }
  append_history_record(file, stripe);
  append_record(file, stripe, make_owner_record(attributes.user_id(), attributes.group_id()));
  append_record(file, stripe, make_mode_record(file.permissions_number, attributes.mode()));
}

// Any one stripe suffices: if it is missing in a restore, the count on the new stripes shows that.
void RecordApplier::append_count_record(File& file, const stored::Commit& commit) {
  if (record_.format_version() <= 4) return;
  for (const auto& [index, stripe] : file.stripes.get_entries()) {
    if (std::ranges::binary_search(commit.stripes(), index) ||
        may_adopt_late_replica(state_, file, index)) {
      continue;
    }
    append_history_record(file, index);
    append_record(file, index,
                  {.kind = pb::RECORD_COMMIT,
                   .first_operand = kCountRecordId,
                   .second_operand = file.stripes.get_entries().size()});
    return;
  }
}

void RecordApplier::adopt_permissions(File& file, const pb::LastPermissions& permissions) {
  if (permissions.number() <= file.permissions_number) return;
  file.permissions_number = permissions.number();
  const UsageUpdate update(state_, file.id);
  stored::Attributes& attributes = state_.inodes.at(file.id).attributes;
  // A wider mode may have been withdrawn after the last write, which leaves no record.
  attributes.set_mode(attributes.mode() & (permissions.mode() | ~uint32_t{ACCESSPERMS}));
  if (permissions.has_owner()) {
    attributes.set_user_id(permissions.owner() >> 32);
    attributes.set_group_id(static_cast<uint32_t>(permissions.owner()));
  }
  attributes.set_mode(attributes.mode() &
                      ~compute_exposed_mode_bits(state_, file, permissions.number()));
}

Status RecordApplier::adopt_replica(const stored::AdoptReplica& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  const uint32_t index = change.stripe();
  if (index >= file->stripes.size() || !state_.has_server(change.server_id()) ||
      (change.has_newer() && (file->restorations.empty() || change.newer().stripe() != index))) {
    return make_error(ErrorCode::kCorrupt, "file {} cannot adopt stripe {} on server {}", file->id,
                      index, change.server_id());
  }
  const uint64_t version = change.newer().version();
  const bool is_ahead = version > file->stripes[index].version;
  StripePlacement stripe = file->placement.stripes[index];
  effects_.changed_stripes.push_back({file->id, index, stripe});
  effects_.new_epochs.push_back({file->id, /*affects_readers=*/true});
  ++file->placement.epoch;
  if (is_ahead) stripe.changed_epoch = file->placement.epoch;
  bool is_placed = false;
  for (ReplicaPlacement& replica : stripe.replicas) {
    if (replica.server_id == change.server_id()) {
      is_placed = true;
    } else if (is_ahead && replica.is_writable()) {
      replica.state = pb::REPLICA_SYNCING;
    }
  }
  if (!is_placed) stripe.replicas.push_back({change.server_id(), pb::REPLICA_RETIRED});
  change_stripe(*file, index, [&] { file->placement.stripes.set_stripe(index, stripe); });

  if (is_ahead) {
    stored::TrimRecords trim;
    trim.set_file_id(file->id);
    trim.add_stripes(index);
    trim.add_versions(version);
    RETURN_IF_ERROR(trim_records(trim));
    // The lost writer may have been unprivileged.
    Inode& inode = state_.inodes.at(file->id);
    inode.attributes.set_mode(clear_set_id_bits(inode.attributes.mode()));
    const int64_t previous_time_ns = inode.attributes.modify_time_ns();
    update_modify_time(inode);
    if (change.has_modify_time_ns()) {
      // Another stripe may have a later write. The time changes with the content in any case.
      const bool has_adopted_stripe = std::ranges::any_of(file->restorations.back().stripes(),
                                                          &stored::RestoredStripe::version);
      inode.attributes.set_modify_time_ns(
          has_adopted_stripe && previous_time_ns < INT64_MAX
              ? std::max(change.modify_time_ns(), previous_time_ns + 1)
              : change.modify_time_ns());
    }
  }
  // It may clear S_IXGRP, so it must follow clear_set_id_bits().
  adopt_permissions(*file, change.permissions());
  if (!change.has_newer()) return {};

  find_or_insert_stripe(*file->restorations.back().mutable_stripes(), index) = change.newer();
  if (change.newer().has_abort()) {
    file->loss_status = pb::LOSS_POSSIBLE;
  } else if (change.newer().has_lossless_abort() && file->loss_status == pb::LOSS_UNKNOWN) {
    file->loss_status = pb::LOSS_NONE;
  }
  // Copies of a file with an unreported loss are refused if it has holes. Others count as dense.
  const bool counts_holes = may_be_incomplete(*file);
  if (!file->is_restored) {
    const stored::RestoredStripe& newer = change.newer();
    const uint64_t size = std::max(file->size, std::min(newer.end_offset(), kMaxFileSize));
    Allocation allocation = file->allocation;
    allocation.record_change(file->size, size,
                             newer.has_visible_bytes() ? newer.visible_bytes() : size);
    set_restored_view(*file, size, file->lost_ranges, file->hides_lost_ranges,
                      counts_holes ? allocation.hole_bytes : 0);
    return {};
  }
  RestoredView view = compute_restored_view(*file);
  if (view.has_lost_transaction) {
    file->lost_transaction_count = std::max(file->lost_transaction_count, 1U);
  }
  set_restored_view(*file, view.size, std::move(view.lost_ranges), view.hides_lost_ranges,
                    counts_holes ? compute_hole_bytes(*file, view.size) : 0);
  return {};
}

Status RecordApplier::count_replica(const stored::CountReplica& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  if (!file->is_restored || change.stripe() >= file->stripes.size() ||
      !state_.has_server(change.server_id())) {
    return make_error(ErrorCode::kCorrupt, "file {} cannot count stripe {} on server {}", file->id,
                      change.stripe(), change.server_id());
  }
  stored::ReportedStripe& stripe =
      find_or_insert_stripe(*file->restorations.back().mutable_reported_stripes(), change.stripe());
  if (std::ranges::count(stripe.server_ids(), change.server_id()) == 0) {
    stripe.add_server_ids(change.server_id());
  }
  if (change.has_commit()) stripe.set_has_commit(true);
  return {};
}

Status RecordApplier::mark_diverged(const stored::MarkDiverged& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  fork_file(*file);
  ++file->placement.epoch;
  effects_.new_epochs.push_back({file->id, /*affects_readers=*/true});
  RangeSet ranges = file->lost_ranges;
  ranges.add_range(
      {0, std::clamp<uint64_t>(std::max(change.end_offset(), file->size), 1, kMaxFileSize)});
  set_restored_view(*file, file->size, std::move(ranges), /*hides_lost_ranges=*/true,
                    /*hole_bytes=*/0);
  // A repeated restore must find the mark. The record would keep a later report from being adopted.
  if (state_.unreported_server_ids.empty()) queue_loss_status(*file);
  return {};
}

void RecordApplier::set_restored_view(File& file, uint64_t size, RangeSet lost_ranges,
                                      bool hides_lost_ranges, uint64_t hole_bytes) {
  const UsageUpdate update(state_, file.id);
  state_.replicas.resize_file(
      file, size, {hole_bytes, std::min(file.allocation.saved_bytes, size - hole_bytes)});
  file.hides_lost_ranges = hides_lost_ranges;
  replace_lost_ranges(file, std::move(lost_ranges));
  ++file.change_count;
}

}  // namespace leasefs::metadata
