#include "protocol/packed_counts.h"

#include <gtest/gtest.h>

#include <random>

namespace leasefs {
namespace {

TEST(PackedCountsTest, RoundTripsEveryWidthAndDensity) {
  std::mt19937 random(1);
  for (int step = 0; step < 2000; ++step) {
    const uint32_t max_count = UINT32_MAX >> step % 32;
    const uint32_t max_gap = 1 + step % 70;
    std::vector<IndexedCount> counts;
    for (uint32_t index = random() % 100; index < 800; index += 1 + random() % max_gap) {
      counts.push_back({index, static_cast<uint32_t>(1 + random() % max_count)});
    }
    const pb::PackedCounts message = pack_counts(counts);
    ASSERT_EQ(unpack_counts(message, counts.back().index + 1).value(), counts) << "step " << step;
    ASSERT_TRUE(
        has_error(unpack_counts(message, counts.back().index), ErrorCode::kInvalidArgument));
  }
}

TEST(PackedCountsTest, OmitsCountsOfZero) {
  const std::vector<IndexedCount> counts{{2, 0}, {5, 3}, {6, 0}};
  EXPECT_EQ(unpack_counts(pack_counts(counts), 7).value(), (std::vector<IndexedCount>{{5, 3}}));
  EXPECT_EQ(pack_counts({}).ByteSizeLong(), 0);
  EXPECT_TRUE(unpack_counts({}, 0).value().empty());
}

TEST(PackedCountsTest, RefusesMalformedMessages) {
  const auto is_refused = [](uint32_t first_index, uint32_t bit_width, size_t byte_count) {
    pb::PackedCounts message;
    message.set_first_index(first_index);
    message.set_bit_width(bit_width);
    message.set_bits(std::string(byte_count, '\xff'));
    return has_error(unpack_counts(message, 100), ErrorCode::kInvalidArgument);
  };
  EXPECT_FALSE(is_refused(92, 1, 1));
  EXPECT_TRUE(is_refused(93, 1, 1));
  EXPECT_TRUE(is_refused(UINT32_MAX, 1, 1));
  EXPECT_TRUE(is_refused(0, 8, 101));
  EXPECT_TRUE(is_refused(0, 32, 6));
  for (const uint32_t bit_width : {0, 3, 64}) EXPECT_TRUE(is_refused(0, bit_width, 24));
}

}  // namespace
}  // namespace leasefs
