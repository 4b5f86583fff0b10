#include "metadata/state/loss_state.h"

#include <algorithm>

#include "metadata/state/record_applier.h"

namespace leasefs::metadata {
namespace {

// Of each list of ids in a LossState. Beyond it, the state keeps less detail and refuses more.
constexpr size_t kMaxLossIdCount = 16384;

// Layouts from `first_later_id` on were opened after a new loss.
void advance_later_layouts(LossState& losses, LayoutId first_later_id) {
  losses.first_later_layout_id = std::max(losses.first_later_layout_id, first_later_id);
  auto& excluded_ids = losses.excluded_layout_ids;
  excluded_ids.erase(excluded_ids.begin(), excluded_ids.lower_bound(first_later_id));
}

}  // namespace

stored::LossState LossState::encode() const {
  stored::LossState message;
  message.set_loss_id(loss_id);
  message.set_has_possible_loss(has_possible_loss);
  message.mutable_unreported_layout_ids()->Add(unreported_layout_ids.begin(),
                                               unreported_layout_ids.end());
  message.set_lost_end(lost_end);
  message.mutable_excluded_layout_ids()->Add(excluded_layout_ids.begin(),
                                             excluded_layout_ids.end());
  *message.mutable_unrecorded_range() = encode_range(unrecorded_write.range);
  message.set_unrecorded_stamp(unrecorded_write.stamp);
  message.mutable_unrecorded_report_ids()->Add(unrecorded_report_ids.begin(),
                                               unrecorded_report_ids.end());
  message.set_first_later_layout_id(first_later_layout_id);
  for (const auto& [layout_id, abort_time] : abort_times) {
    stored::LossState::Abort& abort = *message.add_aborts();
    abort.set_layout_id(layout_id);
    abort.set_time(abort_time);
  }
  return message;
}

LossState LossState::decode(const stored::LossState& message) {
  const auto decode_ids = [](const auto& ids) {
    return absl::btree_set<uint64_t>(ids.begin(), ids.end());
  };
  LossState losses{
      .loss_id = message.loss_id(),
      .has_possible_loss = message.has_possible_loss(),
      .unreported_layout_ids = decode_ids(message.unreported_layout_ids()),
      .lost_end = message.lost_end(),
      .excluded_layout_ids = decode_ids(message.excluded_layout_ids()),
      .unrecorded_write = {decode_range(message.unrecorded_range()), message.unrecorded_stamp()},
      .unrecorded_report_ids = decode_ids(message.unrecorded_report_ids()),
      .first_later_layout_id = message.first_later_layout_id()};
  for (const auto& abort : message.aborts()) losses.abort_times[abort.layout_id()] = abort.time();
  return losses;
}

const LossState& get_losses(const File& file) {
  static const LossState kNoLosses;
  return file.losses ? *file.losses : kNoLosses;
}

bool is_incomplete(const File& file) {
  return get_losses(file).loss_id != 0;
}

bool may_be_incomplete(const File& file) {
  const LossState& losses = get_losses(file);
  return losses.has_possible_loss || !losses.unreported_layout_ids.empty() ||
         file.silent_writer_count > 0;
}

stored::AddLoss& add_loss(stored::Record& record, FileId file_id, uint64_t lost_end) {
  stored::AddLoss& loss = *record.add_mutations()->mutable_add_loss();
  loss.set_file_id(file_id);
  loss.set_is_incomplete(true);
  loss.set_lost_end(lost_end);
  return loss;
}

void add_loss_report(stored::Record& record, FileId file_id, LayoutId layout_id) {
  stored::LossReport& report = *record.add_mutations()->mutable_report_loss();
  report.set_file_id(file_id);
  report.set_layout_id(layout_id);
}

void RecordApplier::change_losses(File& file, absl::FunctionRef<void(LossState&)> change) {
  if (!file.losses) file.losses = std::make_unique<LossState>();
  LossState& losses = *file.losses;
  change(losses);
  if (losses.loss_id != 0) {
    state_.incomplete_file_ids.insert(file.id);
  } else {
    state_.incomplete_file_ids.erase(file.id);
  }
  if (losses.has_loss()) {
    state_.loss_file_ids.insert(file.id);
    return;
  }
  state_.loss_file_ids.erase(file.id);
  losses.lost_end = 0;
  losses.excluded_layout_ids.clear();
  if (losses.abort_times.empty()) file.losses.reset();
}

Status RecordApplier::add_loss(const stored::AddLoss& loss) {
  ASSIGN_OR_RETURN(File * file, get_file(loss.file_id()));
  ++file->change_count;
  change_losses(*file, [&](LossState& losses) {
    losses.lost_end = std::max(losses.lost_end, loss.lost_end());
    // An aborted layout has lost its writes before the abort, however late it reports them.
    if (!losses.abort_times.contains(loss.layout_id()))
      advance_later_layouts(losses, state_.next_id);
    losses.unreported_layout_ids.erase(loss.layout_id());
    if (losses.loss_id == 0 && loss.is_incomplete()) losses.loss_id = state_.next_id;
    if (losses.loss_id == 0) losses.has_possible_loss = true;
    if (!loss.has_unrecorded_range()) return;
    losses.unrecorded_write.include_write(
        {decode_range(loss.unrecorded_range()), loss.unrecorded_stamp()});
    losses.unrecorded_report_ids.insert(
        losses.unrecorded_report_ids.size() < kMaxLossIdCount ? loss.report_id() : 0);
  });
  return {};
}

Status RecordApplier::report_loss(const stored::LossReport& report) {
  ASSIGN_OR_RETURN(File * file, get_file(report.file_id()));
  ++file->change_count;
  if (report.layout_id() == 0) {
    clear_losses(*file);
  } else {
    change_losses(
        *file, [&](LossState& losses) { losses.unreported_layout_ids.erase(report.layout_id()); });
  }
  return {};
}

void RecordApplier::clear_losses(File& file) {
  change_losses(file, [](LossState& losses) {
    losses = {.first_later_layout_id = losses.first_later_layout_id,
              .abort_times = std::move(losses.abort_times)};
  });
}

void RecordApplier::record_unclean_end(File& file, const Layout& layout,
                                       const stored::RemoveLayout& removal) {
  // A silent client could write nothing more, so a rewrite may have begun before its eviction.
  const uint64_t silence_next_id = state_.clients.at(layout.client_id).identity.silence_next_id();
  ++file.change_count;
  change_losses(file, [&](LossState& losses) {
    advance_later_layouts(losses, silence_next_id != 0 ? silence_next_id : state_.next_id);
    losses.abort_times[layout.id] = removal.abort_time();
    losses.lost_end = std::max(losses.lost_end, removal.lost_end());
    if (layout.sets_loss_state()) losses.unreported_layout_ids.insert(layout.id);
    if (losses.abort_times.size() <= kMaxLossIdCount) return;
    const LayoutId oldest_id = losses.abort_times.extract(losses.abort_times.begin()).key();
    if (losses.unreported_layout_ids.erase(oldest_id) > 0) losses.has_possible_loss = true;
  });
}

void RecordApplier::record_commit_after_loss(File& file, const Layout& layout,
                                             const stored::Commit& commit) {
  if (commit.report_id() == 0 &&
      (commit.end_offset() > file.size || file.allocation.hole_bytes > 0)) {
    file.growth_layout_id = std::max(file.growth_layout_id, layout.first_layout_id);
  }
  if (!get_losses(file).has_loss()) return;
  LossState& losses = *file.losses;
  if (commit.report_id() != 0) {
    losses.unrecorded_report_ids.erase(commit.report_id());
    if (losses.unrecorded_report_ids.empty()) losses.unrecorded_write = {};
    return;
  }
  // An append lands on lost bytes by accident.
  const bool is_append_to_loss = layout.is_append && file.size < std::max(losses.lost_end, 1UL);
  if (layout.id < losses.first_later_layout_id ||
      (layout.first_layout_id >= losses.first_later_layout_id && !is_append_to_loss)) {
    return;
  }
  losses.excluded_layout_ids.insert(layout.id);
  if (losses.excluded_layout_ids.size() > kMaxLossIdCount) {
    advance_later_layouts(losses, state_.next_id);
  }
}

void RecordApplier::truncate_losses(File& file, const stored::SetSize& change) {
  if (!change.is_truncate() && change.size() >= file.size) return;
  file.truncate_time = std::max(file.truncate_time, change.time());
  if (!file.losses) return;
  file.losses->lost_end = std::min(file.losses->lost_end, change.size());
  if (change.size() == 0) clear_losses(file);
}

}  // namespace leasefs::metadata
