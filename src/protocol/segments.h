// Byte ranges, and the iomode that a layout holds on each.
#pragma once

#include <vector>

#include "protocol/limits.h"
#include "protocol/types.pb.h"

namespace leasefs {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t end = 0;

  [[nodiscard]] bool is_empty() const { return end <= offset; }
  [[nodiscard]] bool overlaps(ByteRange other) const { return !intersect(other).is_empty(); }
  [[nodiscard]] ByteRange intersect(ByteRange other) const {
    return {std::max(offset, other.offset), std::min(end, other.end)};
  }
  // Returns the smallest range that contains both; an empty range adds nothing.
  [[nodiscard]] ByteRange get_hull(ByteRange other) const {
    if (is_empty()) return other;
    if (other.is_empty()) return *this;
    return {std::min(offset, other.offset), std::max(end, other.end)};
  }
  bool operator==(const ByteRange&) const = default;
};

inline constexpr ByteRange kWholeFile{0, kMaxFileSize};

pb::Range encode_range(ByteRange range);
// Clips the range to kWholeFile.
ByteRange decode_range(const pb::Range& message);

// Maps every byte to an iomode, initially IOMODE_NONE.
class SegmentSet {
 public:
  struct Segment {
    ByteRange range;
    pb::Iomode iomode;

    bool operator==(const Segment&) const = default;
  };
  using Messages = google::protobuf::RepeatedPtrField<pb::Segment>;

  static SegmentSet decode_segments(const Messages& messages);
  void encode_segments(Messages& messages) const;

  // Raises every byte of `range` to at least `iomode`.
  void raise_iomode(ByteRange range, pb::Iomode iomode);
  // Lowers every byte of `range` to at most `iomode`.
  void lower_iomode(ByteRange range, pb::Iomode iomode);
  // Returns true if every byte of `range` has at least `iomode`.
  [[nodiscard]] bool covers(ByteRange range, pb::Iomode iomode) const;
  // Returns true if any byte of `range` has at least `iomode`, which must not be IOMODE_NONE.
  [[nodiscard]] bool overlaps(ByteRange range, pb::Iomode iomode) const;

  // Sorted, disjoint and coalesced, without IOMODE_NONE.
  [[nodiscard]] const std::vector<Segment>& get_segments() const { return segments_; }
  bool operator==(const SegmentSet&) const = default;

 private:
  void clamp_iomode(ByteRange range, pb::Iomode lowest, pb::Iomode highest);

  std::vector<Segment> segments_;
};

}  // namespace leasefs
