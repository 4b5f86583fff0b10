#include "metadata/layout/pattern_index.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace leasefs::metadata {
namespace {

uint64_t draw_integer(uint64_t min, uint64_t max) {
  return *rc::gen::resize(100, rc::gen::inRange(min, max + 1));
}

// Strides and periods come from small sets, so that patterns often share them.
WritePattern draw_pattern() {
  WritePattern pattern{.origin = draw_integer(0, 200)};
  pattern.window.offset = pattern.origin + draw_integer(0, 50);
  pattern.window.end = pattern.window.offset + draw_integer(1, *rc::gen::element(20, 1500));
  if (draw_integer(0, 5) == 0) return pattern;
  pattern.row_length = draw_integer(1, 4);
  pattern.row_stride = *rc::gen::element<uint64_t>(4, 12, 12, 12, 18);
  pattern.row_count = draw_integer(1, 4);
  pattern.period = *rc::gen::element<uint64_t>(72, 72, 72, 77, 144);
  return pattern;
}

bool has_byte(const WritePattern& pattern, uint64_t offset) {
  const uint64_t block_offset = (offset - pattern.origin) % pattern.period;
  return pattern.window.overlaps({offset, offset + 1}) &&
         block_offset / pattern.row_stride < pattern.row_count &&
         block_offset % pattern.row_stride < pattern.row_length;
}

RC_GTEST_PROP(WritePatternTest, ContainsExactlyTheBytesOfItsRows, ()) {
  const WritePattern pattern = decode_pattern(encode_pattern(draw_pattern())).value();
  for (uint64_t offset = 0; offset < pattern.window.end + 10; ++offset) {
    RC_ASSERT(pattern.contains({offset, offset + 1}) == has_byte(pattern, offset));
    RC_ASSERT(!pattern.contains({offset, offset + 2}) || has_byte(pattern, offset + 1));
  }
}

RC_GTEST_PROP(PatternIndexTest, FindsTheFirstByteOfAnotherUnexpiredLayout, ()) {
  constexpr ClusterTime kNow = 1;
  constexpr LayoutId kLastLayoutId = 3;
  PatternIndex index;
  std::map<LayoutId, WritePatterns> unexpired_patterns;
  for (int round = 0; round < 100; ++round) {
    const LayoutId layout_id = draw_integer(1, kLastLayoutId);
    const WritePattern pattern = draw_pattern();
    unexpired_patterns.erase(layout_id);
    std::optional<uint64_t> expected_offset;
    for (uint64_t offset = pattern.window.end; offset-- > pattern.window.offset;) {
      for (const auto& [other_id, others] : unexpired_patterns) {
        for (const WritePattern& other : others) {
          if (has_byte(pattern, offset) && has_byte(other, offset)) expected_offset = offset;
        }
      }
    }
    int64_t cost = 0;
    const auto conflict = index.find_conflict(pattern, layout_id, kNow, cost);
    RC_ASSERT((conflict ? std::optional(conflict->offset) : std::nullopt) == expected_offset);

    WritePatterns patterns(draw_integer(0, 2));
    std::ranges::generate(patterns, draw_pattern);
    const bool is_expired = draw_integer(0, 4) == 0;
    index.set_patterns(layout_id, patterns, is_expired ? kNow : kNow + 1);
    if (!is_expired) unexpired_patterns[layout_id] = patterns;
  }
}

TEST(WritePatternTest, LongSearchEndsBeforeTheFirstOverlap) {
  const WritePattern first{0, 1, 10'000, 1, 10'000, kWholeFile};
  const WritePattern second{5'000, 1, 10'001, 1, 10'001, {5'000, kMaxFileSize}};
  constexpr uint64_t kFirstCommonOffset = 5'000 + 5'000 * 10'001;
  ASSERT_TRUE(has_byte(first, kFirstCommonOffset) && has_byte(second, kFirstCommonOffset));
  EXPECT_LE(find_first_overlap(first, second).value_or(kMaxFileSize), kFirstCommonOffset);
}

TEST(PatternIndexCostTest, OneWidePatternDoesNotMakeASearchVisitAllNarrowOnes) {
  constexpr uint64_t kRowLength = 3992;
  constexpr uint64_t kLineLength = 100 * kRowLength + 200;
  const auto make_tile = [](uint64_t rank, uint64_t width) {
    const uint64_t origin = rank / 100 * 16 * kLineLength + rank % 100 * kRowLength;
    return WritePattern{origin, width, kLineLength, 16, 4096 * kLineLength, {origin, kMaxFileSize}};
  };
  PatternIndex index;
  for (uint64_t rank = 0; rank < 12'800; ++rank) {
    index.set_patterns(rank + 1, {make_tile(rank, kRowLength)}, 1);
  }
  index.set_patterns(12'801, {make_tile(12'800, 100 * kRowLength)}, 1);
  int64_t cost = 0;
  EXPECT_FALSE(index.find_conflict(make_tile(6450, kRowLength), 6451, 0, cost));
  EXPECT_LT(cost, 130 * 33);  // The 128 tiles of its column.
}

}  // namespace
}  // namespace leasefs::metadata
