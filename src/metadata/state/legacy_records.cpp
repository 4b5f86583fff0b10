#include "metadata/state/legacy_records.h"

#include "metadata/state/record_applier.h"

namespace leasefs::metadata {
namespace {

// The most unlisted records that one cause has added to a stripe.
constexpr uint64_t kPermissionRecordCount = 3;   // History, owner and mode.
constexpr uint64_t kGrowthRecordCount = 2;       // History and size.
constexpr uint64_t kStripeCountRecordCount = 2;  // History and count.
constexpr uint64_t kLossRecordCount = 2;  // The status, and the abort of an id without a layout.

}  // namespace

Status LegacyReplay::check_exact() const {
  if (!has_awaited_server && adopted_file_ids.empty()) return {};
  return make_error(
      ErrorCode::kNotSupported,
      "an earlier release has started a restore, and has saved no snapshot after its end. Nothing "
      "has been changed. Let that release finish it, and run for a minute with snapshot_entries = "
      "100; or use `leasefs metadata backup` and `leasefs metadata restore` of this release");
}

void RecordApplier::count_unlisted_records(const stored::Mutation& mutation) {
  if (!has_unlisted_stripe_records(record_.format_version())) return;
  LegacyReplay& legacy = state_.legacy;
  const auto add_records = [&](FileId file_id, uint64_t count) {
    if (state_.files.contains(file_id)) legacy.unlisted_records[file_id].max_count += count;
  };
  const auto add_permission_change = [&](FileId inode_id) {
    const Inode* inode = state_.find_inode(inode_id);
    if (inode != nullptr && inode->is_directory()) ++legacy.directory_change_count;
    add_records(inode_id, kPermissionRecordCount);
  };
  if (mutation.has_set_attributes()) add_permission_change(mutation.set_attributes().file_id());
  if (mutation.has_remove_entry())
    add_permission_change(find_entry(state_, mutation.remove_entry()));
  if (mutation.has_add_entry()) {
    const Inode* inode = state_.find_inode(mutation.add_entry().file_id());
    if (inode != nullptr && inode->link_count > 0)
      add_records(inode->get_id(), kPermissionRecordCount);
  }
  if (mutation.has_set_size()) {
    add_records(mutation.set_size().file_id(), kGrowthRecordCount + kLossRecordCount);
  }
  if (mutation.has_set_lost_ranges())
    add_records(mutation.set_lost_ranges().file_id(), kLossRecordCount);
  if (mutation.has_report_loss()) add_records(mutation.report_loss().file_id(), kLossRecordCount);
  if (mutation.has_flush_aborts()) {
    add_records(mutation.flush_aborts(), kLossRecordCount + kPermissionRecordCount);
    legacy.unlisted_records[mutation.flush_aborts()].has_flushed_aborts = true;
  }
  const Layout* layout =
      mutation.has_commit() ? state_.find_layout(mutation.commit().layout_id()) : nullptr;
  if (layout == nullptr) return;
  const File& file = state_.files.at(layout->file_id);
  LegacyReplay::UnlistedRecords& unlisted = legacy.unlisted_records[file.id];
  if (std::exchange(unlisted.directory_change_count, legacy.directory_change_count) !=
      legacy.directory_change_count) {
    unlisted.max_count += kPermissionRecordCount;
  }
  if (file.losses || file.lost_transaction_count > 0) unlisted.max_count += kLossRecordCount;
  const auto& stripes = mutation.commit().stripes();
  const auto is_new = [&](uint32_t index) { return file.stripes[index].version == 0; };
  if (!stripes.empty() && std::ranges::all_of(stripes, is_new)) {
    unlisted.max_count += kStripeCountRecordCount;
  }
}

void RecordApplier::pad_legacy_stripe(File& file, uint32_t index, Stripe& stripe) {
  const auto [position, is_new] = state_.legacy.padded_stripes.try_emplace({file.id, index});
  LegacyReplay::PaddedStripe& padded = position->second;
  padded.min_version = is_new ? stripe.version : padded.min_version + 1;
  const uint64_t max_count = state_.legacy.unlisted_records[file.id].max_count;
  if (!is_new && padded.padding_count >= max_count) return;
  std::vector<StripeRecord> records = list_pending_records(file, stripe);
  if (is_new) {
    // Unlike the other records of a snapshot, a growth must not be applied twice.
    const auto is_growth = [](const StripeRecord& record) {
      return record.kind == pb::RECORD_TRUNCATE && record.second_operand == 0;
    };
    std::ranges::replace_if(records, is_growth, StripeRecord());
  }
  if (padded.padding_count < max_count) {
    // Doubling keeps the cost of the insertions linear.
    const uint64_t added_count = std::max(max_count - padded.padding_count, padded.padding_count);
    records.insert(records.begin(), added_count, StripeRecord());
    stripe.version += added_count;
    padded.padding_count += added_count;
  }
  set_pending_records(file, stripe, records);
}

bool RecordApplier::trim_padded_stripe(File& file, uint32_t index, uint64_t version) {
  if (!has_unlisted_stripe_records(record_.format_version())) return false;
  LegacyReplay::PaddedStripe* padded =
      find_value(state_.legacy.padded_stripes, std::pair(file.id, index));
  if (padded == nullptr) return false;
  Stripe& stripe = file.stripes.edit_element(index);
  padded->min_version = std::max(padded->min_version, version);
  const uint64_t max_uncovered_count = padded->min_version + padded->padding_count - version;
  const auto listed = std::span(stripe.records).subspan(padded->padding_count);
  if (listed.size() > max_uncovered_count) {
    const auto first = stripe.records.end() - std::ssize(listed);
    stripe.records.erase(first,
                         first + static_cast<ptrdiff_t>(listed.size() - max_uncovered_count));
  }
  stripe.version = version + stripe.records.size();
  return true;
}

void RecordApplier::append_padding(File& file, const LegacyReplay::UnlistedRecords& unlisted) {
  const auto first_row = static_cast<uint32_t>(file.record_table.size());
  for (uint32_t index = 0; index < file.stripes.size(); ++index) {
    const auto* padded = find_value(state_.legacy.padded_stripes, std::pair(file.id, index));
    const uint64_t padding_count = padded != nullptr ? padded->padding_count : 0;
    if (padding_count >= unlisted.max_count ||
        (file.stripes[index].version == 0 && !unlisted.has_flushed_aborts)) {
      continue;
    }
    const uint64_t count = unlisted.max_count - padding_count;
    file.record_table.resize(std::max<size_t>(file.record_table.size(), first_row + count));
    change_stripe(file, index, [&] { file.stripes.edit_element(index).version += count; });
    std::vector<PendingRecord>& records = file.stripes.edit_element(index).records;
    for (uint32_t row = first_row; row < first_row + count; ++row) records.push_back({row});
    state_.file_ids_with_records.set_membership(file.id, true);
  }
}

void RecordApplier::finish_legacy_replay(uint32_t previous_version) {
  if (record_.format_version() < kFirstRestoreNumberFormatVersion) return;
  convert_legacy_losses();
  if (record_.format_version() < kFirstLegacyCommitFormatVersion || previous_version < 3 ||
      previous_version >= kFirstLegacyCommitFormatVersion) {
    return;
  }
  // A snapshot of version 6 or 7 does not say which of its records an upgrade has repeated.
  state_.file_ids_with_records.visit_ids([&](FileId file_id) {
    for (StripeRecord& record : state_.files.at(file_id).record_table) {
      if (record.is_commit() && !is_padding(record)) record.kind = pb::RECORD_LEGACY_COMMIT;
    }
  });
  if (has_unlisted_stripe_records(previous_version)) {
    for (const auto& [file_id, unlisted] : state_.legacy.unlisted_records) {
      if (File* file = find_value(state_.files, file_id)) append_padding(*file, unlisted);
    }
  }
  state_.legacy.unlisted_records.clear();
  state_.legacy.padded_stripes.clear();
}

// Later records of the journal may name the replica, so it must join the placement.
Status RecordApplier::adopt_legacy_replica(const stored::LegacyAdoption& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  const uint32_t index = change.stripe();
  if (index >= file->stripes.size() || !state_.has_server(change.server_id())) {
    return make_error(ErrorCode::kCorrupt, "file {} cannot adopt stripe {} on server {}", file->id,
                      index, change.server_id());
  }
  if (change.has_newer() || change.has_permissions()) {
    state_.legacy.adopted_file_ids.insert(file->id);
  }
  ++file->placement.epoch;
  StripePlacement stripe = file->placement.stripes[index];
  if (std::ranges::count(stripe.replicas, change.server_id(), &ReplicaPlacement::server_id) == 0) {
    stripe.replicas.push_back({change.server_id(), pb::REPLICA_RETIRED});
    change_stripe(*file, index, [&] { file->placement.stripes.set_stripe(index, stripe); });
  }
  return {};
}

}  // namespace leasefs::metadata
