// Converts the lost ranges and unreported losses of format versions 2 to 5 into a LossState. No
// byte that gave an error becomes readable.
#include <algorithm>

#include "metadata/state/record_applier.h"
#include "protocol/range_set.h"

namespace leasefs::metadata {

void RecordApplier::import_lost_ranges(File& file, const RangeSet& ranges, ClusterTime stamp) {
  change_losses(file, [&](LossState& losses) {
    if (ranges.is_empty()) {
      losses.loss_id = 0;
      losses.unrecorded_write = {};
      losses.unrecorded_report_ids.clear();
      return;
    }
    const ByteRange hull = ranges.get_ranges().front().get_hull(ranges.get_ranges().back());
    losses.loss_id = losses.first_later_layout_id = state_.next_id;
    losses.lost_end = hull.end;
    losses.unrecorded_write = {hull, std::max(stamp, losses.unrecorded_write.stamp)};
    losses.unrecorded_report_ids = {0};
  });
}

Status RecordApplier::set_lost_ranges(const stored::SetLostRanges& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  file->change_count = std::max(file->change_count, change.change_count());
  import_lost_ranges(*file, RangeSet::decode_ranges(change.ranges()),
                     find_last_lost_stamp(change.added_writes()));
  return {};
}

void RecordApplier::import_losses(File& file, const LegacyLosses& legacy) {
  if (!legacy.get_lost_ranges().is_empty()) {
    import_lost_ranges(file, legacy.get_lost_ranges(), legacy.get_lost_stamp());
  }
  for (const LegacyLosses::UnreportedLoss& loss : legacy.get_unreported_losses()) {
    if (loss.is_repaired(file.size)) continue;
    change_losses(file, [&](LossState& losses) {
      losses.has_possible_loss = true;
      losses.lost_end = std::max(losses.lost_end, loss.announced_end);
      losses.first_later_layout_id =
          std::max(losses.first_later_layout_id, loss.first_later_layout_id);
    });
  }
}

void RecordApplier::load_losses(File& file, const stored::File& message) {
  if (message.has_losses()) {
    return change_losses(file,
                         [&](LossState& losses) { losses = LossState::decode(message.losses()); });
  }
  if (message.view().lost_ranges().empty() && message.unreported_losses().empty() &&
      message.legacy_announced_end() == 0) {
    return;
  }
  import_losses(file, state_.legacy.losses[file.id] = LegacyLosses::decode(message));
}

// Returns null if the file is unknown, or has a LossState from a snapshot of a later format.
LegacyLosses* RecordApplier::find_legacy_losses(FileId file_id) {
  const File* file = state_.find_file(file_id);
  if (file == nullptr ||
      (get_losses(*file).has_loss() && !state_.legacy.losses.contains(file_id))) {
    return nullptr;
  }
  return &state_.legacy.losses[file_id];
}

void RecordApplier::replay_legacy_removals(const absl::btree_set<LayoutId>& layout_ids,
                                           stored::RemoveLayout removal) {
  absl::btree_map<FileId, uint32_t> closed_counts;
  for (const LayoutId layout_id : layout_ids) {
    const Layout* layout = state_.find_layout(layout_id);
    LegacyLosses* losses = layout != nullptr ? find_legacy_losses(layout->file_id) : nullptr;
    if (losses == nullptr) continue;
    const File& file = state_.files.at(layout->file_id);
    removal.set_layout_id(layout_id);
    if (removal.abort_time() != 0 &&
        (layout->is_writer() ||
         (layout->may_write && removal.includes_writers_without_segments()))) {
      losses->record_abort(removal, *file.layout_ids.rbegin(), state_.next_id);
    }
    if (layout->may_write && ++closed_counts[file.id] == file.open_transaction_count) {
      losses->record_last_close();
    }
  }
}

void RecordApplier::replay_legacy_losses(const stored::Mutation& mutation) {
  if (record_.format_version() >= kFirstRestoreNumberFormatVersion) return;
  if (mutation.has_set_lost_ranges()) {
    const stored::SetLostRanges& change = mutation.set_lost_ranges();
    if (LegacyLosses* losses = find_legacy_losses(change.file_id()))
      losses->set_lost_ranges(change);
  } else if (mutation.has_set_announced_end()) {
    const stored::AnnouncedEnd& change = mutation.set_announced_end();
    LegacyLosses* losses = find_legacy_losses(change.file_id());
    if (losses != nullptr) losses->set_announced_end(change.end_offset());
  } else if (mutation.has_report_loss()) {
    LegacyLosses* losses = find_legacy_losses(mutation.report_loss().file_id());
    if (losses != nullptr) losses->record_report(mutation.report_loss().layout_id());
  } else if (mutation.has_set_size()) {
    const stored::SetSize& change = mutation.set_size();
    LegacyLosses* losses = find_legacy_losses(change.file_id());
    if (losses != nullptr &&
        (change.is_truncate() || change.size() < state_.files.at(change.file_id()).size)) {
      losses->record_truncate(change.size());
    }
  } else if (mutation.has_commit()) {
    const Layout* layout = state_.find_layout(mutation.commit().layout_id());
    LegacyLosses* losses = layout != nullptr ? find_legacy_losses(layout->file_id) : nullptr;
    if (losses == nullptr) return;
    losses->record_commit(mutation.commit(), state_.files.at(layout->file_id).size);
  } else if (mutation.has_remove_layout()) {
    replay_legacy_removals({mutation.remove_layout().layout_id()}, mutation.remove_layout());
  } else if (mutation.has_end_lease()) {
    const stored::EndLease& change = mutation.end_lease();
    const Client* client = state_.find_client(change.client_id());
    stored::RemoveLayout removal;
    removal.set_abort_time(change.abort_time());
    removal.set_includes_writers_without_segments(change.includes_writers_without_segments());
    if (client != nullptr) replay_legacy_removals(client->layout_ids, removal);
  }
}

// The LossState of the replay has only served count_unlisted_records(), whose results must equal
// those of format version 7. The new one is as after a snapshot of the earlier release.
void RecordApplier::convert_legacy_losses() {
  for (const auto& [file_id, losses] : std::exchange(state_.legacy.losses, {})) {
    File* file = find_value(state_.files, file_id);
    if (file == nullptr) continue;
    clear_losses(*file, /*is_rewrite=*/false);
    import_losses(*file, losses);
  }
}

}  // namespace leasefs::metadata
