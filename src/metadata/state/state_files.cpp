// The mutations of file sizes, stripe records and placements.
#include <algorithm>

#include "metadata/state/record_applier.h"

namespace leasefs::metadata {
namespace {

Result<Stripe*> get_stripe(File& file, uint32_t stripe) {
  if (stripe < file.stripes.size()) return &file.stripes[stripe];
  return make_error(ErrorCode::kCorrupt, "file {} has no stripe {}", file.id, stripe);
}

bool has_records(const File& file) {
  return std::ranges::any_of(file.stripes,
                             [](const Stripe& stripe) { return !stripe.records.empty(); });
}

ReleasedRanges decode_released_ranges(const stored::ReleasedRanges& message) {
  return {decode_range(message.writable()), decode_range(message.exclusive())};
}

Status decode_stripes(const stored::File& message, File& file) {
  file.stripes.resize(file.placement.stripes.size());
  for (uint32_t index = 0; uint64_t version : message.view().stripe_versions()) {
    ASSIGN_OR_RETURN(Stripe * stripe, get_stripe(file, index++));
    stripe->version = version;
  }
  for (const stored::PendingRecords& pending : message.pending_records()) {
    ASSIGN_OR_RETURN(Stripe * stripe, get_stripe(file, pending.stripe()));
    ASSIGN_OR_RETURN(stripe->records, decode_stripe_records(pending.records()));
    if (stripe->records.size() > stripe->version) {
      return make_error(ErrorCode::kCorrupt, "stripe {} of file {} has {} records at version {}",
                        pending.stripe(), file.id, stripe->records.size(), stripe->version);
    }
  }
  return {};
}

}  // namespace

Status RecordApplier::create_file(FileId file_id, const stored::File& message) {
  File file{.id = file_id,
            .size = message.view().size(),
            .change_count = message.view().change_count(),
            .mirror_count = message.mirror_count(),
            .lost_transaction_count = message.lost_transaction_count(),
            .truncate_time = message.truncate_time(),
            .is_restored = message.is_restored(),
            .released = decode_released_ranges(message.released()),
            .released_expiry = message.released_expiry(),
            .fenced = decode_released_ranges(message.fenced()),
            .fence_id = message.fence_id()};
  ASSIGN_OR_RETURN(file.placement, decode_checked_placement(message.placement()));
  file.aborted_layout_ids.insert(message.aborted_layout_ids().begin(),
                                 message.aborted_layout_ids().end());
  RETURN_IF_ERROR(decode_stripes(message, file));
  replace_lost_ranges(file, RangeSet::decode_ranges(message.view().lost_ranges()));
  state_.replicas.add_file(file);
  state_.file_ids_with_records.set_membership(file_id, has_records(file));
  state_.file_ids_with_aborts.set_membership(file_id, !file.aborted_layout_ids.empty());
  state_.files.emplace(file_id, std::move(file));
  return {};
}

void RecordApplier::delete_file(File& file) {
  const FileId file_id = file.id;
  state_.replicas.remove_file(file);
  state_.file_ids_with_records.set_membership(file_id, false);
  state_.file_ids_with_aborts.set_membership(file_id, false);
  state_.incomplete_file_ids.erase(file_id);
  effects_.deleted_files.push_back(std::move(file));
  state_.files.erase(file_id);
}

void RecordApplier::append_record(File& file, uint32_t stripe_index, const StripeRecord& record) {
  Stripe& stripe = file.stripes[stripe_index];
  file.is_restored = false;
  if (stripe.version == 0) {
    state_.replicas.update_stripe(file, stripe_index, [&] { stripe.version = 1; });
  } else {
    ++stripe.version;
  }
  if (stripe.records.empty()) state_.file_ids_with_records.set_membership(file.id, true);
  stripe.records.push_back(record);
}

Result<Placement> RecordApplier::decode_checked_placement(const pb::Placement& message) const {
  for (ServerId server_id : message.server_ids()) {
    if (!state_.has_server(server_id)) {
      return make_error(ErrorCode::kCorrupt, "a placement names the unknown server {}", server_id);
    }
  }
  return decode_placement(message);
}

Status RecordApplier::commit_transaction(const stored::Commit& commit) {
  ASSIGN_OR_RETURN(Layout * layout, get_layout(commit.layout_id()));
  if (commit.stripes_size() != commit.batch_counts_size()) {
    return make_error(ErrorCode::kCorrupt, "a commit has {} stripes and {} batch counts",
                      commit.stripes_size(), commit.batch_counts_size());
  }
  File& file = get_layout_file(*layout);
  for (int index = 0; index < commit.stripes_size(); ++index) {
    RETURN_IF_ERROR(get_stripe(file, commit.stripes(index)));
    append_record(file, commit.stripes(index),
                  {.kind = pb::RECORD_COMMIT,
                   .batch_count = commit.batch_counts(index),
                   .first_operand = layout->id,
                   .second_operand = commit.transaction()});
  }
  layout->last_transaction = commit.transaction();
  const UsageUpdate update(state_, file.id);
  state_.replicas.resize_file(file, std::max(file.size, commit.end_offset()));
  ++file.change_count;
  effects_.files_with_new_records.push_back(file.id);

  Inode& inode = state_.inodes.at(file.id);
  if (!layout->is_privileged) inode.attributes.set_mode(clear_set_id_bits(inode.attributes.mode()));
  update_modify_time(inode);
  return {};
}

void RecordApplier::abort_transaction(File& file, LayoutId layout_id) {
  file.aborted_layout_ids.insert(layout_id);
  state_.file_ids_with_aborts.set_membership(file.id, true);
  ++file.lost_transaction_count;
  effects_.files_with_new_aborts.push_back(file.id);
}

// One record covers each run of aborted layouts that no remaining layout of the file interrupts.
Status RecordApplier::flush_aborts(FileId file_id) {
  ASSIGN_OR_RETURN(File * file, get_file(file_id));
  const absl::btree_set<LayoutId> aborted_ids = std::exchange(file->aborted_layout_ids, {});
  state_.file_ids_with_aborts.set_membership(file_id, false);
  for (auto first = aborted_ids.begin(); first != aborted_ids.end();) {
    const auto survivor = file->layout_ids.upper_bound(*first);
    const auto end =
        survivor == file->layout_ids.end() ? aborted_ids.end() : aborted_ids.lower_bound(*survivor);
    const StripeRecord record{
        .kind = pb::RECORD_ABORT, .first_operand = *first, .second_operand = *std::prev(end)};
    for (uint32_t stripe = 0; stripe < file->stripes.size(); ++stripe) {
      append_record(*file, stripe, record);
    }
    first = end;
  }
  ++file->change_count;
  effects_.files_with_new_records.push_back(file_id);
  return {};
}

Status RecordApplier::set_size(const stored::SetSize& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  const UsageUpdate update(state_, file->id);
  if (change.size() < file->size) {
    const uint64_t epoch = ++file->placement.epoch;
    for (uint32_t stripe = 0; stripe < file->stripes.size(); ++stripe) {
      if (file->stripes[stripe].version == 0) continue;
      append_record(
          *file, stripe,
          {.kind = pb::RECORD_TRUNCATE, .first_operand = change.size(), .second_operand = epoch});
    }
    effects_.files_with_new_records.push_back(file->id);
    effects_.new_epochs.push_back({file->id, /*affects_readers=*/true});
  }
  if (change.size() == 0) file->lost_transaction_count = 0;
  truncate_lost_ranges(*file, change);
  state_.replicas.resize_file(*file, change.size());
  ++file->change_count;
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
  if (placement.stripes.size() != previous.stripes.size() ||
      placement.stripe_unit != previous.stripe_unit || placement.epoch < previous.epoch) {
    return make_error(ErrorCode::kCorrupt, "the placement with epoch {} does not fit file {}",
                      placement.epoch, file->id);
  }
  for (uint32_t stripe = 0; stripe < placement.stripes.size(); ++stripe) {
    if (placement.stripes[stripe] == previous.stripes[stripe]) continue;
    effects_.changed_stripes.push_back({file->id, stripe, previous.stripes[stripe]});
  }
  if (placement.epoch > previous.epoch) {
    effects_.new_epochs.push_back({file->id, /*affects_readers=*/true});
  }
  state_.replicas.remove_file(*file);
  previous = std::move(placement);
  state_.replicas.add_file(*file);
  return {};
}

Status RecordApplier::set_replica_state(const stored::SetReplicaState& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  RETURN_IF_ERROR(get_stripe(*file, change.stripe()));
  StripePlacement& stripe = file->placement.stripes[change.stripe()];
  auto* replica =
      std::ranges::find(stripe.replicas, change.server_id(), &ReplicaPlacement::server_id);
  if (replica == stripe.replicas.end() || !replica->is_writable() ||
      (change.state() != pb::REPLICA_IN_SYNC && change.state() != pb::REPLICA_SYNCING)) {
    return make_error(ErrorCode::kCorrupt, "invalid state change of file {} stripe {} on server {}",
                      file->id, change.stripe(), change.server_id());
  }
  effects_.changed_stripes.push_back({file->id, change.stripe(), stripe});
  state_.replicas.update_stripe(*file, change.stripe(), [&] { replica->state = change.state(); });
  return {};
}

Status RecordApplier::trim_records(const stored::TrimRecords& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  if (change.stripes_size() != change.versions_size()) {
    return make_error(ErrorCode::kCorrupt, "a trim has {} stripes and {} versions",
                      change.stripes_size(), change.versions_size());
  }
  for (int index = 0; index < change.stripes_size(); ++index) {
    ASSIGN_OR_RETURN(Stripe * stripe, get_stripe(*file, change.stripes(index)));
    const uint64_t version = change.versions(index);
    if (version > stripe->version) {
      const uint32_t stripe_index = change.stripes(index);
      state_.replicas.update_stripe(*file, stripe_index, [&] { stripe->version = version; });
      ++file->change_count;
      effects_.changed_stripes.push_back(
          {file->id, stripe_index, file->placement.stripes[stripe_index]});
    }
    const auto kept_count = std::min<uint64_t>(stripe->version - version, stripe->records.size());
    stripe->records.erase(stripe->records.begin(), stripe->records.end() - kept_count);
    // A stripe that keeps records is still being written, and would only grow again.
    if (kept_count == 0) stripe->records.shrink_to_fit();
  }
  state_.file_ids_with_records.set_membership(file->id, has_records(*file));
  return {};
}

}  // namespace leasefs::metadata
