// Converts the lost ranges and unreported losses of format versions 2 to 5 into a LossState. No
// byte that gave an error becomes readable.
#include <algorithm>

#include "metadata/state/record_applier.h"
#include "protocol/range_set.h"

namespace leasefs::metadata {
namespace {

// True if the earlier release had inferred that the file or its lost writes were rewritten.
bool was_loss_repaired(const stored::UnreportedLoss& loss, uint64_t size) {
  if (loss.rewritten_end() > 0) return true;
  RangeSet remainder = RangeSet::decode_ranges(loss.lost_ranges());
  if (remainder.is_empty()) remainder.add_range({0, std::max({size, loss.announced_end(), 1UL})});
  for (const pb::Range& range : loss.replaced_ranges()) remainder.remove_range(decode_range(range));
  return remainder.is_empty();
}

template <typename Writes>
ClusterTime find_last_lost_stamp(const Writes& writes) {
  ClusterTime stamp = 0;
  for (const pb::LostWrite& write : writes) stamp = std::max(stamp, write.stamp());
  return stamp;
}

}  // namespace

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

void RecordApplier::load_losses(File& file, const stored::File& message) {
  if (message.has_losses()) {
    return change_losses(file,
                         [&](LossState& losses) { losses = LossState::decode(message.losses()); });
  }
  if (!message.view().lost_ranges().empty()) {
    import_lost_ranges(file, RangeSet::decode_ranges(message.view().lost_ranges()),
                       message.hides_lost_ranges()
                           ? INT64_MAX
                           : find_last_lost_stamp(message.view().lost_writes()));
  }
  for (const stored::UnreportedLoss& loss : message.unreported_losses()) {
    if (loss.layout_ids().empty() || was_loss_repaired(loss, file.size)) continue;
    change_losses(file, [&](LossState& losses) {
      losses.has_possible_loss = true;
      losses.lost_end = std::max(losses.lost_end, loss.announced_end());
      losses.first_later_layout_id =
          std::max(losses.first_later_layout_id, loss.first_later_layout_id());
    });
  }
}

}  // namespace leasefs::metadata
