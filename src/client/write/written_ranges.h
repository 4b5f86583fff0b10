// Bounded summaries of the bytes that one transaction has written.
#pragma once

#include "protocol/range_set.h"

namespace leasefs::client {

class WrittenRanges {
 public:
  // `lost_ranges` are the file's. With `keeps_superset`, get_superset() will include `range`.
  void record_write(ByteRange range, const RangeSet& lost_ranges, bool keeps_superset) {
    if (keeps_superset) {
      superset_.add_range(range);
      if (is_oversized(superset_)) superset_.fill_shortest_gaps(kMaxLostRangeCount);
    }
    if (lost_ranges.is_empty()) return;
    const RangeSet overlap = lost_ranges.intersect(range);
    for (const ByteRange part : overlap.get_ranges()) rewritten_.add_range(part);
    if (is_oversized(rewritten_)) rewritten_.remove_shortest_ranges(kMaxLostRangeCount);
  }

  // What to report if the transaction is lost.
  [[nodiscard]] const RangeSet& get_superset() const { return superset_; }
  // A subset of the written bytes that were in the file's lost ranges at the time.
  [[nodiscard]] const RangeSet& get_rewritten() const { return rewritten_; }

 private:
  // The slack amortizes the cost of a reduction.
  static bool is_oversized(const RangeSet& ranges) {
    return ranges.get_ranges().size() >= 2 * kMaxLostRangeCount;
  }

  RangeSet superset_;
  RangeSet rewritten_;
};

}  // namespace leasefs::client
