// A set of bytes of a file.
#pragma once

#include <string>
#include <vector>

#include "protocol/segments.h"

namespace leasefs {

// A file has at most this many lost ranges, and a request lists at most this many.
inline constexpr size_t kMaxLostRangeCount = 128;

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
  // Removes the shortest ranges until at most `max_count` remain. The result is a subset.
  void remove_shortest_ranges(size_t max_count);

  [[nodiscard]] RangeSet intersect(ByteRange range) const;
  // Such as "0-4096,8192-9000". Each end is exclusive.
  [[nodiscard]] std::string format_ranges() const;
  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }
  // Sorted, not empty, and neither overlapping nor adjacent.
  [[nodiscard]] const std::vector<ByteRange>& get_ranges() const { return ranges_; }
  bool operator==(const RangeSet&) const = default;

 private:
  std::vector<ByteRange> ranges_;
};

}  // namespace leasefs
