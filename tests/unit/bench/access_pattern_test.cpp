#include "bench/access_pattern.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <set>

namespace leasefs::bench {
namespace {

std::vector<ByteRange> list_ranges(const AccessPattern& pattern, uint32_t rank) {
  std::vector<ByteRange> ranges;
  EXPECT_TRUE(pattern.visit_ranges(rank, [&](ByteRange range) {
    ranges.push_back(range);
    return Status();
  }));
  return ranges;
}

std::vector<ByteRange> list_holes(const AccessPattern& pattern, ByteRange extent) {
  std::vector<ByteRange> holes;
  EXPECT_TRUE(pattern.visit_holes(extent, [&](ByteRange hole) {
    holes.push_back(hole);
    return Status();
  }));
  return holes;
}

uint64_t sum_lengths(const std::vector<ByteRange>& ranges) {
  uint64_t total = 0;
  for (const ByteRange range : ranges) total += range.end - range.offset;
  return total;
}

RC_GTEST_PROP(AccessPatternTest, EachByteBelongsToOneRankOrOneHole, ()) {
  const auto offset = *rc::gen::inRange<uint64_t>(0, 2000);
  const PatternOptions options{
      .kind = *rc::gen::element(PatternKind::kSegmented, PatternKind::kStrided, PatternKind::kGrid,
                                PatternKind::kMesh, PatternKind::kContiguous),
      .extent = {offset, offset + *rc::gen::inRange<uint64_t>(0, 300'000)},
      .rank_count = *rc::gen::inRange<uint32_t>(1, 70),
      .record_size = *rc::gen::inRange<uint64_t>(0, 500),
      .skew = *rc::gen::element(0.0, 0.5, 3.0, 10.0),
      .seed = *rc::gen::arbitrary<uint64_t>()};
  const auto pattern = create_access_pattern(options);

  // The verifier asks for the holes of arbitrary parts.
  const auto middle = *rc::gen::inRange(offset, options.extent.end + 1);
  std::vector<ByteRange> ranges = list_holes(*pattern, {0, middle});
  std::ranges::copy(list_holes(*pattern, {middle, kMaxFileSize}), std::back_inserter(ranges));
  for (uint32_t rank = 0; rank < options.rank_count; ++rank) {
    std::ranges::copy(list_ranges(*pattern, rank), std::back_inserter(ranges));
  }
  std::ranges::sort(ranges, {}, &ByteRange::offset);
  uint64_t covered_end = offset;
  for (const ByteRange range : ranges) {
    RC_ASSERT(range.offset == covered_end);
    RC_ASSERT(!range.is_empty());
    covered_end = range.end;
  }
  RC_ASSERT(covered_end == options.extent.end);
}

TEST(AccessPatternTest, SegmentsAreUnevenUnalignedAndWrittenInCallsOf1To16MiB) {
  const auto pattern = create_access_pattern({PatternKind::kSegmented, {1000, 4 * kGiB}, 32});
  std::set<uint64_t> segment_lengths;
  for (uint32_t rank = 0; rank < 32; ++rank) {
    const auto calls = list_ranges(*pattern, rank);
    EXPECT_EQ(sum_lengths(calls), calls.back().end - calls.front().offset);
    EXPECT_NE(calls.front().offset % 4096, 0);
    segment_lengths.insert(sum_lengths(calls));
    for (const ByteRange call : calls) {
      EXPECT_LE(call.end - call.offset, 16 * kMiB);
      EXPECT_TRUE(call.end - call.offset >= kMiB || call == calls.back());
    }
  }
  EXPECT_EQ(segment_lengths.size(), 32);
}

TEST(AccessPatternTest, StridedRecordsAreInterleaved) {
  const auto pattern = create_access_pattern({PatternKind::kStrided, {10, 300'000}, 4});
  const std::vector<ByteRange> expected{{47'018, 94'026}, {235'050, 282'058}};
  EXPECT_EQ(list_ranges(*pattern, 1), expected);
}

TEST(AccessPatternTest, GridHasSeparateRowsAndHolesAndEndsInAHole) {
  const ByteRange extent{1000, 64 * kMiB};
  const auto pattern = create_access_pattern({PatternKind::kGrid, extent, 32});
  const auto rows = list_ranges(*pattern, 5);
  EXPECT_GT(rows.size(), 400);
  EXPECT_EQ(sum_lengths(rows), rows.size() * 3992);
  EXPECT_GT(rows[1].offset, rows[0].end);
  const auto holes = list_holes(*pattern, extent);
  EXPECT_GT(holes.size(), 4000);
  EXPECT_EQ(holes.back().end, extent.end);
}

TEST(AccessPatternTest, MeshHasNeitherACommonLengthNorACommonStride) {
  const auto pattern = create_access_pattern({PatternKind::kMesh, {1000, 128 * kMiB}, 32});
  const auto pieces = list_ranges(*pattern, 5);
  ASSERT_GT(pieces.size(), 1000);
  std::set<uint64_t> lengths;
  std::set<uint64_t> strides;
  for (size_t index = 1; index < pieces.size(); ++index) {
    lengths.insert(pieces[index].end - pieces[index].offset);
    strides.insert(pieces[index].offset - pieces[index - 1].offset);
  }
  EXPECT_GT(lengths.size(), pieces.size() * 3 / 4);
  EXPECT_GT(strides.size(), pieces.size() * 3 / 4);
}

TEST(AccessPatternTest, SkewConcentratesTheBytesOnFewRanks) {
  for (const auto kind : {PatternKind::kSegmented, PatternKind::kStrided, PatternKind::kGrid}) {
    const auto pattern =
        create_access_pattern({.kind = kind, .extent = {0, kGiB}, .rank_count = 64, .skew = 1});
    std::set<uint64_t> shares;
    for (uint32_t rank = 0; rank < 64; ++rank)
      shares.insert(sum_lengths(list_ranges(*pattern, rank)));
    EXPECT_GT(*shares.rbegin(), 5 * *shares.begin());
  }
}

}  // namespace
}  // namespace leasefs::bench
