#include "client/write/pattern_union.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace leasefs::client {
namespace {

TEST(PatternUnionTest, RecordsOfNeighbouringRanksBecomeOnePattern) {
  std::vector<UnionCandidate> patterns;
  for (uint64_t rank = 0; rank < 128; ++rank) {
    const uint64_t origin = 1000 + rank * 10;
    patterns.push_back(
        {{origin, 10, 5000, 1, 5000, {origin + (rank % 3) * 5000, origin + 900'000}}});
  }
  const std::vector<PatternUnion> unions = join_patterns(patterns);
  ASSERT_EQ(unions.size(), 1);
  EXPECT_EQ(unions[0].pattern.row_length, 1280);
  EXPECT_EQ(unions[0].member_indexes.size(), 128);
}

TEST(PatternUnionTest, TilesAreJoinedInBothDimensions) {
  std::vector<UnionCandidate> patterns;
  for (uint64_t rank = 0; rank < 128; ++rank) {
    const uint64_t origin = (rank / 16) * 8 * 400 + (rank % 16) * 10;
    patterns.push_back({{origin, 10, 400, 8, 100'000, {origin + 100'000, 3'000'000}}});
  }
  const std::vector<PatternUnion> unions = join_patterns(patterns);
  ASSERT_EQ(unions.size(), 1);
  EXPECT_EQ(unions[0].pattern.row_length, 160);
  EXPECT_EQ(unions[0].pattern.row_count, 64);
}

TEST(PatternUnionTest, TilesOfTwoLinesDoNotClaimEachOthersColumns) {
  std::vector<UnionCandidate> patterns;
  for (uint64_t rank = 28; rank < 156; ++rank) {
    const uint64_t origin = (rank / 100) * 16 * 1000 + (rank % 100) * 10;
    patterns.push_back({{origin, 10, 1000, 1, 1000, {origin + 3000, origin + 100'000}}});
  }
  const std::vector<PatternUnion> unions = join_patterns(patterns);
  ASSERT_EQ(unions.size(), 2);
  EXPECT_EQ(unions[0].pattern.row_length, 720);
  EXPECT_EQ(unions[1].pattern.row_length, 560);
}

TEST(PatternUnionTest, SegmentsAreJoinedOnlyIfTheirWindowsTouch) {
  const std::vector<UnionCandidate> patterns{{{.origin = 0, .window = {10, 150}}},
                                             {{.origin = 100, .window = {110, 180}}},
                                             {{.origin = 200, .window = {210, 280}}}};
  const std::vector<PatternUnion> unions = join_patterns(patterns);
  ASSERT_EQ(unions.size(), 2);
  EXPECT_EQ(unions[0].pattern.window, (ByteRange{10, 180}));
}

TEST(PatternUnionTest, EachUnionIsValidAndContainsItsMembers) {
  EXPECT_TRUE(rc::check([] {
    constexpr uint64_t kPeriod = 24;
    const auto draw_integer = [](uint64_t first, uint64_t end) {
      return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(first, end));
    };
    std::vector<UnionCandidate> patterns;
    for (int count = 0; count < 60; ++count) {
      const uint64_t origin = draw_integer(0, 2 * kPeriod);
      const uint64_t offset = origin + draw_integer(0, kPeriod);
      patterns.push_back({{origin,
                           draw_integer(1, 3),
                           4,
                           draw_integer(1, 4),
                           kPeriod,
                           {offset, offset + draw_integer(1, 4 * kPeriod)}}});
    }
    size_t member_count = 0;
    for (const auto& [pattern, member_indexes, may_join] : join_patterns(patterns)) {
      RC_ASSERT(decode_pattern(encode_pattern(pattern)).has_value());
      member_count += member_indexes.size();
      for (const size_t index : member_indexes) {
        for (uint64_t offset = 0; offset < 7 * kPeriod; ++offset) {
          const ByteRange byte{offset, offset + 1};
          RC_ASSERT(!patterns[index].pattern.contains(byte) || pattern.contains(byte));
        }
      }
    }
    RC_ASSERT(member_count == patterns.size());
  }));
}

}  // namespace
}  // namespace leasefs::client
