#include "protocol/segments.h"

#include <algorithm>
#include <span>

namespace leasefs {
namespace {

// Returns the segments that overlap `range`.
std::span<const SegmentSet::Segment> find_segments(std::span<const SegmentSet::Segment> segments,
                                                   ByteRange range) {
  if (range.is_empty()) return {};
  const auto first = std::ranges::partition_point(
      segments, [&](const auto& segment) { return segment.range.end <= range.offset; });
  const auto last = std::ranges::partition_point(
      segments, [&](const auto& segment) { return segment.range.offset < range.end; });
  return {first, last};
}

}  // namespace

pb::Range encode_range(ByteRange range) {
  pb::Range message;
  message.set_offset(range.offset);
  message.set_end(range.end);
  return message;
}

ByteRange decode_range(const pb::Range& message) {
  return {std::min(message.offset(), kMaxFileSize), std::min(message.end(), kMaxFileSize)};
}

SegmentSet SegmentSet::decode_segments(const Messages& messages) {
  SegmentSet set;
  for (const pb::Segment& message : messages) {
    if (!pb::Iomode_IsValid(message.iomode()) || message.iomode() == pb::IOMODE_NONE) continue;
    const Segment segment{decode_range(message.range()), message.iomode()};
    // raise_iomode() takes linear time, and encoded segments are already in order.
    const Segment* last = set.segments_.empty() ? nullptr : &set.segments_.back();
    if (!segment.range.is_empty() &&
        (last == nullptr || last->range.end < segment.range.offset ||
         (last->range.end == segment.range.offset && last->iomode != segment.iomode))) {
      set.segments_.push_back(segment);
    } else {
      set.raise_iomode(segment.range, segment.iomode);
    }
  }
  return set;
}

void SegmentSet::encode_segments(Messages& messages) const {
  messages.Clear();
  for (const Segment& segment : segments_) {
    pb::Segment& message = *messages.Add();
    *message.mutable_range() = encode_range(segment.range);
    message.set_iomode(segment.iomode);
  }
}

void SegmentSet::raise_iomode(ByteRange range, pb::Iomode iomode) {
  clamp_iomode(range, iomode, pb::IOMODE_EXCLUSIVE);
}

void SegmentSet::lower_iomode(ByteRange range, pb::Iomode iomode) {
  clamp_iomode(range, pb::IOMODE_NONE, iomode);
}

bool SegmentSet::covers(ByteRange range, pb::Iomode iomode) const {
  if (iomode == pb::IOMODE_NONE) return true;
  for (const Segment& segment : find_segments(segments_, range)) {
    if (segment.range.offset > range.offset || segment.iomode < iomode) return false;
    range.offset = segment.range.end;
  }
  return range.is_empty();
}

bool SegmentSet::overlaps(ByteRange range, pb::Iomode iomode) const {
  return std::ranges::any_of(find_segments(segments_, range),
                             [&](const Segment& segment) { return segment.iomode >= iomode; });
}

void SegmentSet::clamp_iomode(ByteRange range, pb::Iomode lowest, pb::Iomode highest) {
  if (range.is_empty()) return;
  std::vector<Segment> result;
  const auto append_segment = [&](ByteRange part, pb::Iomode iomode) {
    if (part.is_empty() || iomode == pb::IOMODE_NONE) return;
    if (!result.empty() && result.back().range.end == part.offset &&
        result.back().iomode == iomode) {
      result.back().range.end = part.end;
    } else {
      result.push_back({part, iomode});
    }
  };
  const auto append_clamped = [&](ByteRange part, pb::Iomode iomode) {
    append_segment(part.intersect({0, range.offset}), iomode);
    append_segment(part.intersect(range), std::min(std::max(iomode, lowest), highest));
    append_segment(part.intersect({range.end, UINT64_MAX}), iomode);
  };
  uint64_t gap_offset = 0;
  for (const Segment& segment : segments_) {
    append_clamped({gap_offset, segment.range.offset}, pb::IOMODE_NONE);
    append_clamped(segment.range, segment.iomode);
    gap_offset = segment.range.end;
  }
  append_clamped({gap_offset, UINT64_MAX}, pb::IOMODE_NONE);
  segments_ = std::move(result);
}

}  // namespace leasefs
