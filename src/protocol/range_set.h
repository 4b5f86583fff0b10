// A set of bytes of a file.
#pragma once

#include <string>
#include <vector>

#include "protocol/segments.h"

namespace leasefs {

class RangeSet {
 public:
  using Messages = google::protobuf::RepeatedPtrField<pb::Range>;

  RangeSet() = default;
  // `ranges` may be unsorted, overlapping or empty.
  explicit RangeSet(std::vector<ByteRange> ranges);
  static RangeSet decode_ranges(const Messages& messages);
  void encode_ranges(Messages& messages) const;

  // Takes constant time if `range` does not start before the last range.
  void add_range(ByteRange range);
  void remove_range(ByteRange range);
  // Fills the shortest gaps until at most `max_count` ranges remain. The result is a superset.
  void fill_shortest_gaps(size_t max_count);

  [[nodiscard]] RangeSet intersect(ByteRange range) const;
  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }
  // Sorted, not empty, and neither overlapping nor adjacent.
  [[nodiscard]] const std::vector<ByteRange>& get_ranges() const { return ranges_; }
  bool operator==(const RangeSet&) const = default;

 private:
  std::vector<ByteRange> ranges_;
};

}  // namespace leasefs
