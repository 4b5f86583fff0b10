#include "client/write/strided_ranges.h"

#include <algorithm>
#include <array>
#include <utility>

namespace leasefs::client {

bool StridedRange::try_append(ByteRange range) {
  const bool is_single = hull.end - hull.offset == length;
  const bool has_equal_length = range.end - range.offset == length;
  if (is_single && range.offset == hull.end) {
    length = stride = range.end - hull.offset;
  } else if (is_single && has_equal_length && range.offset > hull.end) {
    stride = range.offset - hull.offset;
  } else if (!has_equal_length || range.end != hull.end + stride) {
    return false;
  }
  hull.end = range.end;
  return true;
}

void StridedRangeSet::remove_range(ByteRange range) {
  for (auto position = ranges_.lower_bound(range.offset);
       position != ranges_.end() && position->first < range.end;
       position = ranges_.lower_bound(range.offset)) {
    const StridedRange strided = position->second;
    ranges_.erase(position);
    if (range.end >= strided.hull.end) continue;
    const uint64_t phase = (range.end - strided.hull.offset) % strided.stride;
    ranges_.emplace(phase < strided.length ? range.end : range.end - phase + strided.stride,
                    strided);
  }
}

void StridedRangeSet::intersect_ranges(const StridedRangeSet& other) {
  using Key = std::array<uint64_t, 4>;
  const auto make_key = [](const StridedRange& range) {
    return Key{range.hull.offset, range.hull.end, range.length, range.stride};
  };
  absl::btree_map<Key, uint64_t> other_offsets;
  for (const auto& [offset, range] : other.ranges_) other_offsets.emplace(make_key(range), offset);
  for (const auto& [offset, range] : std::exchange(ranges_, {})) {
    if (const auto position = other_offsets.find(make_key(range));
        position != other_offsets.end()) {
      ranges_.emplace(std::max(offset, position->second), range);
    }
  }
}

void UncommittedRangeLog::record_write(ByteRange range, uint64_t transaction_number) {
  if (range.is_empty()) return;
  if (!entries_.empty() && entries_.back().transaction_number == transaction_number &&
      entries_.back().range.try_append(range)) {
    return;
  }
  if (entries_.size() == kMaxEntryCount) {
    overflowed_transaction_ = transaction_number;
    return;
  }
  const uint64_t length = range.end - range.offset;
  entries_.push_back({{range, length, length}, transaction_number});
}

void UncommittedRangeLog::record_commit(uint64_t transaction_number) {
  std::erase_if(entries_,
                [&](const Entry& entry) { return entry.transaction_number <= transaction_number; });
  entries_.shrink_to_fit();
  if (overflowed_transaction_ <= transaction_number) overflowed_transaction_.reset();
}

std::optional<StridedRangeSet> UncommittedRangeLog::get_ranges() const {
  if (overflowed_transaction_) return std::nullopt;
  StridedRangeSet ranges;
  for (const Entry& entry : entries_) ranges.add_range(entry.range);
  return ranges;
}

}  // namespace leasefs::client
