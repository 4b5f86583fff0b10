#include "metadata/state/unreported_losses.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "protocol/lost_writes.h"

namespace leasefs::metadata {
namespace {

constexpr size_t kMaxLossCount = 8;

void add_replaced_ranges(stored::UnreportedLoss& loss, const RangeSet& added) {
  RangeSet ranges = RangeSet::decode_ranges(loss.replaced_ranges());
  for (const ByteRange range : added.get_ranges()) ranges.add_range(range);
  ranges.remove_shortest_ranges(kMaxLostRangeCount);
  ranges.encode_ranges(*loss.mutable_replaced_ranges());
}

// True if the bytes before `end`, and at least the first, have been replaced.
bool is_replaced(const stored::UnreportedLoss& loss, uint64_t end) {
  return !loss.replaced_ranges().empty() && loss.replaced_ranges(0).offset() == 0 &&
         loss.replaced_ranges(0).end() >= end;
}

bool is_file_replaced(const stored::UnreportedLoss& loss, const File& file) {
  return is_replaced(loss, std::max(file.size, loss.announced_end()));
}

// For a `commit` that ends beyond `loss.rewritten_end`. False if it leaves a hole or its layout
// predates the abort: the aborted writer's bytes may then belong after `loss.rewritten_end`.
bool continues_rewrite(const stored::UnreportedLoss& loss, const stored::Commit& commit,
                       uint64_t previous_size) {
  if (commit.layout_id() < loss.first_later_layout_id()) return false;
  uint64_t end = loss.rewritten_end();
  if (commit.has_last_run_offset() && commit.last_run_offset() <= end) return true;
  for (const pb::Range& range : commit.rewritten_ranges()) {
    if (range.offset() > end) return false;
    end = std::max(end, range.end());
  }
  if (commit.end_offset() <= end) return true;
  // `rewritten_ranges` omits appends, and at its limit also other writes.
  return std::cmp_less(commit.rewritten_ranges_size(), kMaxLostRangeCount) &&
         previous_size <= end && commit.end_offset() - previous_size <= commit.written_bytes();
}

// True if the whole file has been replaced, or every byte that is known to be lost.
bool is_repaired(const stored::UnreportedLoss& loss, const File& file) {
  if (loss.rewritten_end() > 0 || is_file_replaced(loss, file)) return true;
  if (loss.lost_ranges().empty()) return false;
  RangeSet ranges = RangeSet::decode_ranges(loss.lost_ranges());
  for (const pb::Range& range : loss.replaced_ranges()) ranges.remove_range(decode_range(range));
  return ranges.is_empty();
}

// Call it before the layouts that `announced_end` and `lost_ranges` describe are added to `loss`.
void merge_lost_writes(stored::UnreportedLoss& loss, uint64_t announced_end,
                       const RangeSet::Messages& lost_ranges) {
  for (const pb::Range& range : lost_ranges) announced_end = std::max(announced_end, range.end());
  loss.set_announced_end(std::max(loss.announced_end(), announced_end));
  if (lost_ranges.empty() || (loss.lost_ranges().empty() && !loss.layout_ids().empty())) {
    return loss.clear_lost_ranges();
  }
  RangeSet ranges = RangeSet::decode_ranges(loss.lost_ranges());
  for (const pb::Range& range : lost_ranges) ranges.add_range(decode_range(range));
  ranges.fill_shortest_gaps(kMaxLostRangeCount);
  ranges.encode_ranges(*loss.mutable_lost_ranges());
}

// What has replaced the writes of the second has also replaced those of the first.
void merge_oldest_losses(File& file) {
  std::vector<stored::UnreportedLoss>& losses = file.unreported_losses;
  if (!is_repaired(losses[0], file)) {
    merge_lost_writes(losses[1], losses[0].announced_end(), losses[0].lost_ranges());
    losses[1].mutable_layout_ids()->MergeFrom(losses[0].layout_ids());
  }
  losses.erase(losses.begin());
}

}  // namespace

bool has_unreported_loss(const File& file) {
  return std::ranges::any_of(file.unreported_losses, [](const auto& loss) {
    return !loss.layout_ids().empty() && !is_replaced(loss, kMaxFileSize);
  });
}

bool may_be_incomplete(const File& file, uint64_t min_next_id) {
  return std::ranges::any_of(file.unreported_losses, [&](const auto& loss) {
    return !loss.layout_ids().empty() && !is_repaired(loss, file) &&
           loss.first_later_layout_id() >= min_next_id;
  });
}

bool is_report_outstanding(const File& file, LayoutId layout_id) {
  return std::ranges::any_of(file.unreported_losses, [&](const auto& loss) {
    return absl::c_linear_search(loss.layout_ids(), layout_id);
  });
}

ClusterTime find_abort_time(const File& file, LayoutId layout_id) {
  for (const stored::UnreportedLoss& loss : file.unreported_losses) {
    if (absl::c_linear_search(loss.layout_ids(), layout_id) ||
        absl::c_linear_search(loss.reported_layout_ids(), layout_id)) {
      return loss.abort_time();
    }
  }
  return INT64_MAX;
}

void remove_replaced_ranges(const File& file, ClusterTime time, RangeSet& ranges) {
  for (const stored::UnreportedLoss& loss : file.unreported_losses) {
    if (loss.abort_time() < time) continue;
    for (const pb::Range& range : loss.replaced_ranges()) ranges.remove_range(decode_range(range));
  }
}

void add_loss_report(stored::Record& record, const File& file, LayoutId layout_id,
                     bool has_lost_writes) {
  stored::LossReport& report = *record.add_mutations()->mutable_report_loss();
  report.set_file_id(file.id);
  report.set_layout_id(layout_id);
  report.set_has_lost_writes(has_lost_writes);
}

void record_silent_abort(File& file, const stored::RemoveLayout& removal, uint64_t next_id) {
  std::vector<stored::UnreportedLoss>& losses = file.unreported_losses;
  // The aborts of one job share an entry, unless that would discard known lost ranges.
  if (losses.empty() || !losses.back().replaced_ranges().empty() ||
      (losses.size() < kMaxLossCount &&
       losses.back().lost_ranges().empty() != removal.lost_ranges().empty()) ||
      *file.layout_ids.rbegin() >= losses.back().first_later_layout_id()) {
    losses.emplace_back();
    if (losses.size() > kMaxLossCount) merge_oldest_losses(file);
  }
  merge_lost_writes(losses.back(), file.announced_end, removal.lost_ranges());
  losses.back().add_layout_ids(removal.layout_id());
  losses.back().set_abort_time(removal.abort_time());
  losses.back().set_first_later_layout_id(next_id);
  ++file.change_count;
}

void record_loss_report(File& file, const stored::LossReport& report) {
  ++file.change_count;
  for (stored::UnreportedLoss& loss : file.unreported_losses) {
    if (report.layout_id() == 0) {
      // Their reports may still arrive, and then need the time of the abort.
      loss.mutable_reported_layout_ids()->MergeFrom(loss.layout_ids());
      loss.clear_layout_ids();
    }
    const auto position = std::ranges::find(*loss.mutable_layout_ids(), report.layout_id());
    if (position == loss.mutable_layout_ids()->end()) continue;
    loss.mutable_layout_ids()->erase(position);
    if (report.has_lost_writes()) loss.add_reported_layout_ids(report.layout_id());
  }
  std::erase_if(file.unreported_losses, [](const auto& loss) {
    return loss.layout_ids().empty() && loss.reported_layout_ids().empty();
  });
}

void record_last_close(File& file) {
  file.announced_end = 0;
  for (stored::UnreportedLoss& loss : file.unreported_losses) loss.clear_run_checksum();
}

void record_rewrite(File& file, const stored::Commit& commit, uint64_t previous_size) {
  for (stored::UnreportedLoss& loss : file.unreported_losses) {
    const uint64_t end = commit.end_offset();
    if (loss.rewritten_end() == 0 || end <= loss.rewritten_end()) continue;
    loss.set_rewritten_end(continues_rewrite(loss, commit, previous_size) ? end : 0);
  }
  const RangeSet rewritten = RangeSet::decode_ranges(commit.rewritten_ranges());
  if (rewritten.is_empty()) return;
  const ByteRange content{0, file.size};
  const uint64_t content_checksum = compute_range_checksum(content);
  for (stored::UnreportedLoss& loss : file.unreported_losses) {
    if (commit.layout_id() < loss.first_later_layout_id()) continue;
    RangeSet ranges = rewritten;
    loss.set_range_checksum(loss.range_checksum() + commit.range_checksum());
    loss.set_run_checksum(loss.run_checksum() + commit.range_checksum());
    if (loss.range_checksum() == content_checksum || loss.run_checksum() == content_checksum) {
      ranges.add_range(content);
    }
    add_replaced_ranges(loss, ranges);
    if (is_file_replaced(loss, file)) loss.set_rewritten_end(file.size);
  }
}

void record_truncated_tail(File& file, uint64_t size) {
  file.announced_end = std::min(file.announced_end, size);
  for (stored::UnreportedLoss& loss : file.unreported_losses) {
    add_replaced_ranges(loss, RangeSet({{size, kMaxFileSize}}));
  }
}

}  // namespace leasefs::metadata
