// The losses of one file by the rules of format versions 2 to 5. Those releases ended a loss while
// they applied a commit or a truncate, so their journals have no mutation for that.
#pragma once

#include "common/cluster_clock.h"
#include "metadata/state/state.pb.h"
#include "protocol/range_set.h"

namespace leasefs::metadata {

// Each `size` is that of the file before the change.
class LegacyLosses {
 public:
  // The writes of layouts that ended without a report.
  struct UnreportedLoss {
    std::vector<LayoutId> layout_ids;
    // The remaining members are as in stored::UnreportedLoss.
    LayoutId first_later_layout_id = 0;
    RangeSet replaced_ranges;
    uint64_t range_checksum = 0;
    uint64_t run_checksum = 0;
    uint64_t announced_end = 0;
    RangeSet lost_ranges;
    uint64_t rewritten_end = 0;

    [[nodiscard]] bool is_file_replaced(uint64_t size) const;
    [[nodiscard]] bool is_repaired(uint64_t size) const;
    [[nodiscard]] bool is_continued_by(const stored::Commit& commit, uint64_t size) const;
  };

  static LegacyLosses decode(const stored::File& message);

  void set_lost_ranges(const stored::SetLostRanges& change);
  void set_announced_end(uint64_t end) { announced_end_ = end; }
  // `last_layout_id` is the highest id of the file's layouts.
  void record_abort(const stored::RemoveLayout& removal, LayoutId last_layout_id, uint64_t next_id);
  // A `layout_id` of 0 stands for all layouts.
  void record_report(LayoutId layout_id);
  void record_last_close();
  void record_commit(const stored::Commit& commit, uint64_t size);
  void record_truncate(uint64_t new_size);

  [[nodiscard]] const RangeSet& get_lost_ranges() const { return lost_ranges_; }
  // Stored bytes in the lost ranges count as lost if their stamp is below the result.
  [[nodiscard]] ClusterTime get_lost_stamp() const { return lost_stamp_; }
  [[nodiscard]] const std::vector<UnreportedLoss>& get_unreported_losses() const {
    return unreported_losses_;
  }

 private:
  void replace_lost_ranges(RangeSet ranges);

  RangeSet lost_ranges_;
  ClusterTime lost_stamp_ = 0;
  uint64_t announced_end_ = 0;
  std::vector<UnreportedLoss> unreported_losses_;
};

ClusterTime find_last_lost_stamp(const google::protobuf::RepeatedPtrField<pb::LostWrite>& writes);

}  // namespace leasefs::metadata
