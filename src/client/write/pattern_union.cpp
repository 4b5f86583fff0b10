#include "client/write/pattern_union.h"

#include <algorithm>

namespace leasefs::client {
namespace {

// Each of these gets patterns of one period, with their origins in ascending order. It
// extends the rows of `first` by those of `second` if the result is a pattern.
using RowJoiner = bool (*)(WritePattern& first, const WritePattern& second);

bool join_equal_rows(WritePattern& first, const WritePattern& second) {
  const auto is_sequential = [](const WritePattern& pattern) {
    return pattern.row_length == kMaxFileSize;
  };
  WritePattern aligned = second;
  aligned.origin -= (second.origin - first.origin) / first.period * first.period;
  return first.has_same_rows(aligned) || (is_sequential(first) && is_sequential(second));
}

bool join_columns(WritePattern& first, const WritePattern& second) {
  if (first.row_stride != second.row_stride || first.row_count != second.row_count ||
      second.origin != first.origin + first.row_length ||
      first.row_length + second.row_length > first.row_stride ||
      first.get_block_length() + second.row_length > first.period) {
    return false;
  }
  first.row_length += second.row_length;
  return true;
}

bool join_blocks(WritePattern& first, const WritePattern& second) {
  const uint64_t distance = second.origin - first.origin;
  if (first.row_stride != second.row_stride || first.row_length != second.row_length ||
      distance != first.row_count * first.row_stride ||
      distance + second.get_block_length() > first.period) {
    return false;
  }
  first.row_count += second.row_count;
  return true;
}

void join_unions(std::vector<PatternUnion>& unions, RowJoiner join_rows) {
  // The candidates are sorted, so a partner is among the latest ones of a regular array.
  constexpr size_t kMaxSearchLength = 128;
  std::vector<PatternUnion> joined;
  for (PatternUnion& next : unions) {
    const auto end = joined.rbegin() + std::min(joined.size(), kMaxSearchLength);
    const ByteRange window = next.pattern.window;
    const auto partner = std::find_if(joined.rbegin(), end, [&](PatternUnion& candidate) {
      WritePattern& pattern = candidate.pattern;
      return (next.may_join_equal_rows || join_rows != join_equal_rows) &&
             pattern.period == next.pattern.period && pattern.window.offset <= window.end &&
             window.offset <= pattern.window.end && join_rows(pattern, next.pattern);
    });
    if (partner == end) {
      joined.push_back(std::move(next));
      continue;
    }
    partner->pattern.window = partner->pattern.window.get_hull(window);
    partner->may_join_equal_rows = partner->may_join_equal_rows && next.may_join_equal_rows;
    std::ranges::copy(next.member_indexes, std::back_inserter(partner->member_indexes));
  }
  unions = std::move(joined);
}

}  // namespace

std::vector<PatternUnion> join_patterns(std::span<const UnionCandidate> candidates) {
  std::vector<PatternUnion> unions;
  unions.reserve(candidates.size());
  for (size_t index = 0; index < candidates.size(); ++index) {
    unions.push_back({candidates[index].pattern, {index}, candidates[index].may_join_equal_rows});
  }
  std::ranges::sort(unions, {}, [](const PatternUnion& entry) {
    return std::tuple(entry.pattern.period, entry.pattern.origin, entry.pattern.window.offset,
                      entry.member_indexes.front());
  });
  // Equal rows come last. Two lines of tiles that only partly share columns would otherwise become
  // one pattern, which includes the other columns of both.
  for (const RowJoiner join_rows : {join_columns, join_blocks, join_equal_rows}) {
    join_unions(unions, join_rows);
  }
  std::ranges::sort(unions, {}, [](const PatternUnion& entry) {
    return std::pair(-std::ssize(entry.member_indexes), entry.member_indexes.front());
  });
  return unions;
}

}  // namespace leasefs::client
