#include "protocol/range_set.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <bitset>

namespace leasefs {
namespace {

constexpr uint64_t kSize = 256;
using Bytes = std::bitset<kSize>;

ByteRange draw_range() {
  const auto offset = *rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, kSize - 8));
  return {offset, offset + *rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, 8))};
}

Bytes convert_to_bytes(const RangeSet& ranges) {
  Bytes bytes;
  std::optional<uint64_t> previous_end;
  for (const ByteRange range : ranges.get_ranges()) {
    RC_ASSERT(!range.is_empty() && (!previous_end || range.offset > *previous_end));
    previous_end = range.end;
    for (uint64_t offset = range.offset; offset < range.end; ++offset) bytes.set(offset);
  }
  return bytes;
}

RC_GTEST_PROP(RangeSetTest, MatchesABitmapAndReductionsAreSupersets, ()) {
  RangeSet ranges;
  Bytes expected;
  for (int step = 0; step < 60; ++step) {
    const ByteRange range = draw_range();
    const Bytes bytes = convert_to_bytes(RangeSet({range}));
    RC_ASSERT(convert_to_bytes(ranges.intersect(range)) == (expected & bytes));
    if (step % 3 == 2) {
      ranges.remove_range(range);
      expected &= ~bytes;
    } else {
      ranges.add_range(range);
      expected |= bytes;
    }
    RC_ASSERT(convert_to_bytes(ranges) == expected);
  }
  const auto max_count = *rc::gen::inRange<size_t>(1, 20);
  RangeSet superset = ranges;
  superset.fill_shortest_gaps(max_count);
  RC_ASSERT((convert_to_bytes(superset) & expected) == expected);
  RC_ASSERT(superset.get_ranges().size() == std::min(max_count, ranges.get_ranges().size()));
}

TEST(RangeSetTest, AReductionKeepsTheLongestGaps) {
  RangeSet ranges({{100, 101}, {0, 10}, {11, 13}, {50, 70}});
  ranges.fill_shortest_gaps(2);
  EXPECT_EQ(ranges, RangeSet({{0, 13}, {50, 101}}));
}

}  // namespace
}  // namespace leasefs
