#include "metadata/state/lost_ranges.h"

#include <algorithm>

#include "metadata/state/record_applier.h"
#include "metadata/state/unreported_losses.h"
#include "protocol/lost_writes.h"

namespace leasefs::metadata {

void add_lost_range_change(stored::Record& record, const File& file, RangeSet ranges,
                           std::vector<pb::LostWrite> writes) {
  ranges.fill_shortest_gaps(kMaxLostRangeCount);
  std::erase_if(writes, [&](const pb::LostWrite& write) {
    return std::ranges::any_of(file.lost_writes, [&](const pb::LostWrite& known) {
      return known.stamp() == write.stamp() && known.row_offset() == write.row_offset() &&
             known.stride() == write.stride() && known.row_length() == write.row_length() &&
             decode_range(known.range()) == decode_range(write.range());
    });
  });
  if (ranges == file.lost_ranges && writes.empty()) return;
  stored::SetLostRanges& change = *record.add_mutations()->mutable_set_lost_ranges();
  change.set_file_id(file.id);
  ranges.encode_ranges(*change.mutable_ranges());
  change.mutable_added_writes()->Add(writes.begin(), writes.end());
  change.set_change_count(file.change_count + 1);
}

void add_rewritten_ranges(stored::Record& record, const File& file,
                          const RangeSet::Messages& rewritten_ranges) {
  if (file.lost_ranges.is_empty()) return;
  RangeSet rewritten = RangeSet::decode_ranges(rewritten_ranges);
  rewritten.remove_shortest_ranges(kMaxLostRangeCount);
  RangeSet ranges = file.lost_ranges;
  for (const ByteRange range : rewritten.get_ranges()) ranges.remove_range(range);
  add_lost_range_change(record, file, std::move(ranges));
}

Status RecordApplier::set_lost_ranges(const stored::SetLostRanges& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  file->change_count = std::max(file->change_count, change.change_count());
  file->lost_writes.insert(file->lost_writes.end(), change.added_writes().begin(),
                           change.added_writes().end());
  replace_lost_ranges(*file, RangeSet::decode_ranges(change.ranges()));
  return {};
}

Status RecordApplier::report_loss(const stored::LossReport& report) {
  ASSIGN_OR_RETURN(File * file, get_file(report.file_id()));
  record_loss_report(*file, report);
  return {};
}

void RecordApplier::replace_lost_ranges(File& file, RangeSet ranges) {
  file.lost_ranges = std::move(ranges);
  file.lost_writes = clip_lost_writes(file.lost_writes, file.lost_ranges);
  if (file.lost_ranges.is_empty()) {
    file.hides_lost_ranges = false;
    state_.incomplete_file_ids.erase(file.id);
  } else {
    state_.incomplete_file_ids.insert(file.id);
  }
}

void RecordApplier::truncate_lost_ranges(File& file, const stored::SetSize& change) {
  if (!change.is_truncate() && change.size() >= file.size) return;
  replace_lost_ranges(file, file.lost_ranges.intersect({0, change.size()}));
  record_truncated_tail(file, change.size());
  file.truncate_time = std::max(file.truncate_time, change.time());
}

}  // namespace leasefs::metadata
