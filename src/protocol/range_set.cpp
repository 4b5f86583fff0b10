#include "protocol/range_set.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace leasefs {
namespace {

// Returns, in ascending order, the `selected_count` indices below `count` with the highest
// `get_length(index)`.
template <typename GetLength>
std::vector<size_t> select_longest(size_t count, size_t selected_count, GetLength get_length) {
  std::vector<size_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::nth_element(indices, indices.begin() + static_cast<ptrdiff_t>(selected_count),
                           std::greater(),
                           [&](size_t index) { return std::pair(get_length(index), index); });
  indices.resize(selected_count);
  std::ranges::sort(indices);
  return indices;
}

}  // namespace

RangeSet::RangeSet(std::vector<ByteRange> ranges) {
  std::ranges::sort(ranges, {}, &ByteRange::offset);
  for (const ByteRange range : ranges) add_range(range);
}

RangeSet RangeSet::decode_ranges(const Messages& messages) {
  std::vector<ByteRange> ranges;
  ranges.reserve(messages.size());
  for (const pb::Range& message : messages) ranges.push_back(decode_range(message));
  return RangeSet(std::move(ranges));
}

void RangeSet::encode_ranges(Messages& messages) const {
  messages.Clear();
  for (const ByteRange range : ranges_) *messages.Add() = encode_range(range);
}

void RangeSet::add_range(ByteRange range) {
  if (range.is_empty()) return;
  const bool is_last = !ranges_.empty() && range.offset >= ranges_.back().offset;
  const auto first = std::ranges::lower_bound(is_last ? ranges_.end() - 1 : ranges_.begin(),
                                              ranges_.end(), range.offset, {}, &ByteRange::end);
  auto last = first;
  for (; last != ranges_.end() && last->offset <= range.end; ++last) range = range.get_hull(*last);
  ranges_.insert(ranges_.erase(first, last), range);
}

void RangeSet::remove_range(ByteRange range) {
  if (range.is_empty()) return;
  for (const ByteRange previous : std::exchange(ranges_, {})) {
    add_range(previous.intersect({0, range.offset}));
    add_range(previous.intersect({range.end, kMaxFileSize}));
  }
}

void RangeSet::fill_shortest_gaps(size_t max_count) {
  if (ranges_.size() <= max_count) return;
  // Gap `index` follows range `index`.
  const auto kept_gaps = select_longest(ranges_.size() - 1, max_count - 1, [&](size_t index) {
    return ranges_[index + 1].offset - ranges_[index].end;
  });
  const std::vector<ByteRange> previous = std::exchange(ranges_, {});
  uint64_t offset = previous.front().offset;
  for (const size_t index : kept_gaps) {
    ranges_.push_back({std::exchange(offset, previous[index + 1].offset), previous[index].end});
  }
  ranges_.push_back({offset, previous.back().end});
}

RangeSet RangeSet::intersect(ByteRange range) const {
  RangeSet result;
  for (auto position = std::ranges::upper_bound(ranges_, range.offset, {}, &ByteRange::end);
       position != ranges_.end() && position->offset < range.end; ++position) {
    result.add_range(position->intersect(range));
  }
  return result;
}

}  // namespace leasefs
