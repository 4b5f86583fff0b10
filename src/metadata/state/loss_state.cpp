#include "metadata/state/loss_state.h"

#include <algorithm>

#include "metadata/state/record_applier.h"

namespace leasefs::metadata {
namespace {

// Of each list of ids in a LossState. Beyond it, the state keeps less detail and refuses more.
constexpr size_t kMaxLossIdCount = 16384;
constexpr size_t kMaxTruncateCount = 64;

// Layouts from `first_later_id` on were opened after a new loss.
void advance_later_layouts(LossState& losses, LayoutId first_later_id) {
  losses.first_later_layout_id = std::max(losses.first_later_layout_id, first_later_id);
  auto& excluded_ids = losses.excluded_layout_ids;
  excluded_ids.erase(excluded_ids.begin(), excluded_ids.lower_bound(first_later_id));
}

// True if an overwrite of just the reported bytes can cure `loss`. Until the report, a later
// descriptor may have read their older values, which it would write back.
bool is_loss_isolated(const State& state, const File& file, const stored::AddLoss& loss) {
  const LossState& losses = get_losses(file);
  const bool is_first_report = losses.loss_id == 0 && !losses.has_possible_loss;
  if (!loss.has_lost_offset() ||
      !(losses.has_lost_offset() || (is_first_report && !losses.lost_offset))) {
    return false;
  }
  if (!losses.history.aborts.contains(loss.layout_id())) return true;
  const LayoutId first_later_id = losses.first_later_layout_id;
  return losses.unreported_layout_ids.contains(loss.layout_id()) &&
         std::none_of(file.layout_ids.lower_bound(first_later_id), file.layout_ids.end(),
                      [&](LayoutId layout_id) {
                        const Layout& layout = state.layouts.at(layout_id);
                        return layout.may_write && !layout.is_append &&
                               layout.first_layout_id >= first_later_id;
                      });
}

// Returns the first layout of the oldest descriptor that can have truncated the file, or 0.
LayoutId find_oldest_writer(const State& state, const File& file) {
  LayoutId oldest_id = 0;
  for (const Layout* layout : state.prefetch_layouts(file.layout_ids)) {
    if (!layout->may_write || state.clients.at(layout->client_id).is_silent()) continue;
    if (oldest_id == 0 || layout->first_layout_id < oldest_id) oldest_id = layout->first_layout_id;
  }
  return oldest_id;
}

void set_file_membership(absl::btree_set<FileId>& file_ids, FileId file_id, bool is_member) {
  if (is_member) {
    file_ids.insert(file_id);
  } else {
    file_ids.erase(file_id);
  }
}

bool does_directory_require_complete(const State& state, FileId directory_id) {
  for (FileId id = directory_id; id != 0;) {
    const Inode& directory = state.inodes.at(id);
    if (directory.attributes.has_requires_complete())
      return directory.attributes.requires_complete();
    id = id == kRootId ? 0 : directory.parent_id;
  }
  return false;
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
  message.mutable_idle_layout_ids()->Add(idle_layout_ids.begin(), idle_layout_ids.end());
  if (lost_offset) message.set_lost_offset(*lost_offset);
  message.set_loss_time(loss_time);
  message.set_first_later_layout_id(first_later_layout_id);
  for (const auto& [layout_id, abort] : history.aborts) {
    stored::LossState::Abort& entry = *message.add_aborts();
    entry.set_layout_id(layout_id);
    entry.set_time(abort.time);
    entry.set_number(abort.number);
  }
  message.set_abort_count(history.abort_count);
  message.set_rewritten_abort_count(history.rewritten_abort_count);
  message.set_retired_abort_count(history.retired_abort_count);
  for (const auto& [time, size] : history.truncate_sizes) {
    stored::LossState::Truncate& entry = *message.add_truncates();
    entry.set_time(time);
    entry.set_size(size);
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
      .idle_layout_ids = decode_ids(message.idle_layout_ids()),
      .lost_end = message.lost_end(),
      .loss_time = message.loss_time(),
      .excluded_layout_ids = decode_ids(message.excluded_layout_ids()),
      .unrecorded_write = {decode_range(message.unrecorded_range()), message.unrecorded_stamp()},
      .unrecorded_report_ids = decode_ids(message.unrecorded_report_ids()),
      .first_later_layout_id = message.first_later_layout_id(),
      // A snapshot before format version 8 has no abort_count.
      .history = {.abort_count = std::max<uint64_t>(message.abort_count(), message.aborts_size()),
                  .rewritten_abort_count = message.rewritten_abort_count(),
                  .retired_abort_count = message.retired_abort_count()}};
  if (message.has_lost_offset()) losses.lost_offset = message.lost_offset();
  for (const auto& abort : message.aborts()) {
    losses.history.aborts[abort.layout_id()] = {abort.time(), abort.number()};
  }
  for (const auto& truncate : message.truncates()) {
    losses.history.truncate_sizes[truncate.time()] = truncate.size();
  }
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

bool requires_complete(const State& state, const Inode& inode) {
  if (inode.is_directory()) return does_directory_require_complete(state, inode.get_id());
  const File* file = state.find_file(inode.get_id());
  return (file != nullptr && file->keeps_require_complete) ||
         std::ranges::any_of(inode.name_counts, [&](const auto& link) {
           return does_directory_require_complete(state, link.first);
         });
}

stored::AddLoss& add_loss(stored::Record& record, FileId file_id, uint64_t lost_end) {
  stored::AddLoss& loss = *record.add_mutations()->mutable_add_loss();
  loss.set_file_id(file_id);
  loss.set_is_incomplete(true);
  loss.set_lost_end(lost_end);
  return loss;
}

stored::LossReport& add_loss_report(stored::Record& record, FileId file_id, LayoutId layout_id) {
  stored::LossReport& report = *record.add_mutations()->mutable_report_loss();
  report.set_file_id(file_id);
  report.set_layout_id(layout_id);
  return report;
}

void add_idle_state_end(stored::Record& record, const File& file, LayoutId writer_id) {
  if (file.idle_layout_ids.empty() && get_losses(file).idle_layout_ids.empty()) return;
  stored::EndIdleState& change = *record.add_mutations()->mutable_end_idle_state();
  change.set_file_id(file.id);
  change.set_writer_id(writer_id);
}

void RecordApplier::change_losses(File& file, absl::FunctionRef<void(LossState&)> change) {
  if (!file.losses) file.losses = std::make_unique<LossState>();
  LossState& losses = *file.losses;
  change(losses);
  const LossState::History& history = losses.history;
  set_file_membership(state_.incomplete_file_ids, file.id, losses.loss_id != 0);
  set_file_membership(state_.loss_file_ids, file.id, losses.has_loss());
  set_file_membership(state_.file_ids_with_unretired_aborts, file.id,
                      history.retired_abort_count < history.abort_count);
  if (losses.has_loss()) return;
  losses.lost_offset.reset();
  losses.lost_end = 0;
  losses.excluded_layout_ids.clear();
  if (history.aborts.empty() && record_.format_version() < kWriteTimeFormatVersion) {
    file.losses.reset();
  }
}

void RecordApplier::release_losses(File& file) {
  if (file.open_transaction_count > 0) return;
  if (file.losses) file.losses->idle_layout_ids.clear();
  if (get_losses(file).has_loss()) return;
  file.keeps_require_complete = false;
  if (get_losses(file).history.aborts.empty()) file.losses.reset();
}

Status RecordApplier::add_loss(const stored::AddLoss& loss) {
  ASSIGN_OR_RETURN(File * file, get_file(loss.file_id()));
  ++file->change_count;
  change_losses(*file, [&](LossState& losses) {
    if (is_loss_isolated(state_, *file, loss)) {
      losses.lost_offset = std::min(losses.lost_offset.value_or(kMaxFileSize), loss.lost_offset());
    } else {
      losses.lost_offset.reset();
    }
    losses.lost_end = std::max(losses.lost_end, loss.lost_end());
    losses.loss_time = std::max(losses.loss_time, loss.write_time());
    // After the abort, another layout may have been the only writer, which raises earlier stamps.
    const LossState::Abort* abort = find_value(losses.history.aborts, loss.layout_id());
    if (abort == nullptr || loss.write_time() > abort->time) {
      advance_later_layouts(losses, state_.next_id);
    }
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
    clear_losses(*file, report.is_rewrite());
  } else {
    change_losses(*file, [&](LossState& losses) {
      losses.unreported_layout_ids.erase(report.layout_id());
      losses.idle_layout_ids.erase(report.layout_id());
    });
    release_losses(*file);
  }
  return {};
}

void RecordApplier::clear_losses(File& file, bool is_rewrite) {
  change_losses(file, [&](LossState& losses) {
    if (is_rewrite) losses.history.rewritten_abort_count = losses.history.abort_count;
    losses = {.first_later_layout_id = losses.first_later_layout_id,
              .history = std::move(losses.history)};
  });
  release_losses(file);
}

Status RecordApplier::retire_aborts(FileId file_id) {
  ASSIGN_OR_RETURN(File * file, get_file(file_id));
  change_losses(*file, [](LossState& losses) {
    losses.history.retired_abort_count = losses.history.rewritten_abort_count;
  });
  return {};
}

Status RecordApplier::end_idle_state(FileId file_id, LayoutId writer_id) {
  ASSIGN_OR_RETURN(File * file, get_file(file_id));
  const std::vector<const Layout*> idle_layouts = state_.prefetch_layouts(file->idle_layout_ids);
  for (const Layout* layout : idle_layouts) {
    if (state_.clients.at(layout->client_id).is_silent()) continue;
    writer_id = std::min(writer_id, layout->first_layout_id);
  }
  for (const Layout* layout : idle_layouts) {
    const Client& client = state_.clients.at(layout->client_id);
    if (client.is_silent() && client.identity.silence_next_id() <= writer_id) continue;
    state_.layouts.at(layout->id).is_idle = false;
    file->idle_layout_ids.erase(layout->id);
    if (client.is_silent()) ++file->silent_writer_count;
  }
  if (writer_id >= get_losses(*file).first_later_layout_id) return {};
  ++file->change_count;
  change_losses(*file, [](LossState& losses) {
    losses.unreported_layout_ids.merge(std::exchange(losses.idle_layout_ids, {}));
  });
  return {};
}

void RecordApplier::keep_require_complete(const Inode& inode) {
  File* file = find_value(state_.files, inode.get_id());
  if (file == nullptr || record_.format_version() < kWriteTimeFormatVersion) return;
  if (get_losses(*file).has_loss() || file->count_active_writers() > 0) {
    file->keeps_require_complete = requires_complete(state_, inode);
  }
}

void RecordApplier::record_unclean_end(File& file, const Layout& layout,
                                       const stored::RemoveLayout& removal) {
  // A rewrite may have begun before the eviction. If the client has written since it was last
  // connected, and lives, the loss_time of its report excludes that rewrite.
  const uint64_t silence_next_id = state_.clients.at(layout.client_id).identity.silence_next_id();
  ++file.change_count;
  change_losses(file, [&](LossState& losses) {
    advance_later_layouts(losses, silence_next_id != 0 ? silence_next_id : state_.next_id);
    // Its OPEN may have been waiting at that time.
    if (record_.format_version() >= kWriteTimeFormatVersion) {
      advance_later_layouts(losses, layout.id + 1);
    }
    auto& aborts = losses.history.aborts;
    aborts[layout.id] = {removal.abort_time(), losses.history.abort_count++};
    losses.lost_end = std::max(losses.lost_end, removal.lost_end());
    if (layout.sets_loss_state()) losses.unreported_layout_ids.insert(layout.id);
    if (layout.is_idle) losses.idle_layout_ids.insert(layout.id);
    if (aborts.size() <= kMaxLossIdCount) return;
    const LayoutId oldest_id = aborts.extract(aborts.begin()).key();
    if (!losses.awaits_report(oldest_id)) return;
    losses.unreported_layout_ids.erase(oldest_id);
    losses.idle_layout_ids.erase(oldest_id);
    losses.has_possible_loss = true;
    losses.lost_offset.reset();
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
  if (!losses.unreported_layout_ids.empty() &&
      layout.first_layout_id >= losses.first_later_layout_id) {
    losses.lost_offset = kUnknownLostOffset;  // See is_loss_isolated().
  }
  // A write at the end of the file lands on a lost tail by accident.
  if (losses.has_lost_offset() && file.size < std::min(commit.end_offset(), losses.lost_end)) {
    losses.lost_offset = 0;
  }
  // So does an append.
  const bool is_append_to_loss = layout.is_append && file.size < std::max(losses.lost_end, 1UL);
  const LayoutId first_later_id = losses.first_later_layout_id;
  if (layout.id < first_later_id ||
      (layout.first_layout_id >= first_later_id && !is_append_to_loss)) {
    return;
  }
  losses.excluded_layout_ids.insert(layout.id);
  if (losses.excluded_layout_ids.size() > kMaxLossIdCount) {
    advance_later_layouts(losses, state_.next_id);
  }
}

void RecordApplier::truncate_losses(File& file, const stored::SetSize& change) {
  std::ignore = end_idle_state(file.id, state_.next_id);  // The file exists.
  if (!change.is_truncate() && change.size() >= file.size) return;
  if (change.size() == 0) file.truncate_time = std::max(file.truncate_time, change.time());
  // As a growth does, it shows that no tail is missing. It has no time before format version 8.
  if (change.size() > 0 && change.time() != 0 && may_be_incomplete(file)) {
    file.growth_layout_id = std::max(file.growth_layout_id, find_oldest_writer(state_, file));
  }
  if (!file.losses) return;
  if (change.size() == 0) return clear_losses(file, /*is_rewrite=*/true);
  change_losses(file, [&](LossState& losses) {
    losses.lost_end = std::min(losses.lost_end, change.size());
    if (change.time() == 0) return;
    if (losses.has_lost_offset() && change.size() <= *losses.lost_offset) {
      losses.loss_id = 0;
      losses.lost_offset.reset();
      losses.unrecorded_write = {};
      losses.unrecorded_report_ids.clear();
    }
    auto& sizes = losses.history.truncate_sizes;
    absl::erase_if(sizes, [&](const auto& entry) { return entry.second >= change.size(); });
    sizes.emplace(change.time(), change.size());
    if (sizes.size() > kMaxTruncateCount) sizes.erase(std::prev(sizes.end(), 2));
  });
  release_losses(file);
}

}  // namespace leasefs::metadata
