#include "protocol/lost_writes.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace leasefs {
namespace {

constexpr uint64_t kFileSize = 4096;

pb::LostWrite make_write(ByteRange range, int64_t stamp, uint64_t stride = 0,
                         uint64_t row_length = 0) {
  pb::LostWrite write;
  *write.mutable_range() = encode_range(range);
  write.set_stamp(stamp);
  write.set_stride(stride);
  write.set_row_length(row_length);
  if (stride != 0) write.set_row_offset(range.offset);
  return write;
}

// Returns the highest stamp of `writes` for each byte.
std::vector<int64_t> compute_byte_stamps(const std::vector<pb::LostWrite>& writes) {
  std::vector<int64_t> stamps(kFileSize);
  for (const pb::LostWrite& write : writes) {
    for (uint64_t offset = find_next_row_byte(write, write.range().offset());
         offset < write.range().end(); offset = find_next_row_byte(write, offset + 1)) {
      stamps.at(offset) = std::max(stamps.at(offset), write.stamp());
    }
  }
  return stamps;
}

void expect_lossless_limit(std::vector<pb::LostWrite> writes) {
  const std::vector<int64_t> expected = compute_byte_stamps(writes);
  limit_lost_writes(writes);
  EXPECT_EQ(writes.size(), kMaxLostRangeCount);
  EXPECT_EQ(compute_byte_stamps(writes), expected);
}

TEST(LostWritesTest, RedundantEntriesEvictNoSeparateWrite) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector<pb::LostWrite> writes;
    for (uint64_t pair_index = 0; pair_index < kMaxLostRangeCount / 2; ++pair_index) {
      const uint64_t start = random() % (kFileSize / 4);
      const uint64_t length = 1 + (random() % 4);
      const uint64_t stride = length + 1 + (random() % 8);
      writes.push_back(make_write({start, start + stride + length}, 1, stride, length));
      for (const uint64_t offset : {start, start + stride}) {
        const ByteRange row{offset, offset + length};
        writes.push_back(make_write(row, 1));
        if (random() % 100 < seed) writes.push_back(make_write(row, std::ssize(writes)));
      }
    }
    expect_lossless_limit(writes);
  }
}

TEST(LostWritesTest, RowsOfAPatternEvictNoSmallerWrite) {
  std::vector writes{make_write({0, 1000}, 1, 5, 3), make_write({0, 1}, 2), make_write({7, 9}, 1),
                     make_write({1000, 1001}, 1)};
  for (uint64_t offset = 0; offset < 1000; offset += 5) {
    writes.push_back(make_write({offset, offset + 3}, 1));
  }
  expect_lossless_limit(writes);
}

TEST(LostWritesTest, KeepsTheLargestIfNonredundantWritesExceedTheLimit) {
  std::vector writes{make_write({0, 400}, 1, 2, 1)};
  for (uint64_t offset = 0; offset < 400; offset += 2) {
    writes.push_back(make_write({offset, offset + 1}, 2));
  }
  limit_lost_writes(writes);
  EXPECT_EQ(writes.size(), kMaxLostRangeCount);
  EXPECT_EQ(writes.front().stride(), 2U);
}

}  // namespace
}  // namespace leasefs
