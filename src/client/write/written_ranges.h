// Bounded summaries of the bytes that one transaction has written.
#pragma once

#include "client/session/file_view.h"
#include "client/write/strided_ranges.h"
#include "common/cluster_clock.h"
#include "protocol/lost_writes.h"

namespace leasefs::client {

class WrittenRanges {
 public:
  // With `keeps_stamps`, append_lost_writes() may be called.
  void record_write(ByteRange range, ClusterTime stamp, bool keeps_stamps) {
    if (keeps_stamps) {
      lowest_stamp_ = std::min(lowest_stamp_, stamp);
      record_run(range, stamp);
      if (last_row_.end == range.offset) {
        last_row_.end = range.end;
      } else {
        append_row(patterns_, std::exchange(last_row_, range));
      }
    }
    superset_.add_range(range);
    if (is_oversized(superset_)) {
      if (subset_.is_empty()) subset_ = superset_;
      superset_.fill_shortest_gaps(kMaxLostRangeCount);
    }
    total_checksum_ += compute_range_checksum(range);
  }

  // Call it in addition for each write but an append, which lands on a lost tail by accident.
  void record_rewrite(ByteRange range, const FileView& view) {
    if (view.has_unreported_loss()) {
      rewritten_.add_range(range);
      range_checksum_ += compute_range_checksum(range);
    } else if (!view.get_lost_ranges().is_empty()) {
      const RangeSet overlap = view.get_lost_ranges().intersect(range);
      for (const ByteRange part : overlap.get_ranges()) rewritten_.add_range(part);
    }
    if (is_oversized(rewritten_)) rewritten_.remove_shortest_ranges(kMaxLostRangeCount);
  }

  // These two are what to report if the transaction is lost.
  [[nodiscard]] const RangeSet& get_superset() const { return superset_; }
  void append_lost_writes(std::vector<pb::LostWrite>& writes) const {
    for (const ByteRange range : (subset_.is_empty() ? superset_ : subset_).get_ranges()) {
      *writes.emplace_back().mutable_range() = encode_range(range);
      writes.back().set_stamp(lowest_stamp_);
    }
    std::vector<StridedRange> patterns = patterns_;
    append_row(patterns, last_row_);
    for (const StridedRange& pattern : patterns) {
      if (pattern.length == pattern.stride) continue;
      pb::LostWrite& write = writes.emplace_back();
      *write.mutable_range() = encode_range(pattern.hull);
      write.set_stamp(lowest_stamp_);
      write.set_stride(pattern.stride);
      write.set_row_length(pattern.length);
      write.set_row_offset(pattern.hull.offset);
    }
    for (const Run& run : runs_) {
      if (run.stamp == lowest_stamp_) continue;
      *writes.emplace_back().mutable_range() = encode_range(run.range);
      writes.back().set_stamp(run.stamp);
    }
  }
  // A subset of the written bytes that were or may have been lost at the time.
  [[nodiscard]] const RangeSet& get_rewritten() const { return rewritten_; }
  // See pb::LayoutCommit::Request::last_run_offset. A reduced `superset_` may cover holes.
  [[nodiscard]] std::optional<uint64_t> find_last_run_offset() const {
    if (rewritten_.is_empty() || !subset_.is_empty()) return std::nullopt;
    return superset_.get_ranges().back().offset;
  }
  [[nodiscard]] uint64_t get_range_checksum() const { return range_checksum_; }
  // The sum of compute_range_checksum() over all writes.
  [[nodiscard]] uint64_t get_total_checksum() const { return total_checksum_; }

 private:
  // Contiguous writes, with the lowest of their stamps.
  struct Run {
    ByteRange range;
    ClusterTime stamp = 0;
  };

  static constexpr size_t kMaxRunCount = kMaxLostRangeCount / 2;

  // The first writes are kept apart, because another client's write may lie between two of them.
  void record_run(ByteRange range, ClusterTime stamp) {
    if (runs_.size() >= kMaxRunCount / 2 && runs_.back().range.end == range.offset) {
      runs_.back() = {runs_.back().range.get_hull(range), std::min(runs_.back().stamp, stamp)};
    } else if (runs_.size() < kMaxRunCount) {
      runs_.push_back({range, stamp});
    }
  }

  static void append_row(std::vector<StridedRange>& patterns, ByteRange row) {
    if (row.is_empty() || (!patterns.empty() && patterns.back().try_append(row))) return;
    const uint64_t length = row.end - row.offset;
    if (patterns.size() < kMaxLostRangeCount) patterns.push_back({row, length, length});
  }

  // The slack amortizes the cost of a reduction.
  static bool is_oversized(const RangeSet& ranges) {
    return ranges.get_ranges().size() >= 2 * kMaxLostRangeCount;
  }

  RangeSet superset_;
  RangeSet subset_;  // `superset_` before its first reduction, until which that is exact.
  ClusterTime lowest_stamp_ = INT64_MAX;
  std::vector<Run> runs_;
  std::vector<StridedRange> patterns_;  // A subset of the writes before `last_row_`.
  ByteRange last_row_;                  // The latest contiguous writes.
  RangeSet rewritten_;
  uint64_t range_checksum_ = 0;
  uint64_t total_checksum_ = 0;
};

}  // namespace leasefs::client
