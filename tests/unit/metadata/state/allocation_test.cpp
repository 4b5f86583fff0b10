#include "metadata/state/allocation.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace leasefs::metadata {
namespace {

TEST(AllocationTest, NeverCountsDataAsHole) {
  std::mt19937 random(1);
  std::vector<bool> is_data;
  Allocation allocation;
  for (int step = 0; step < 10'000; ++step) {
    const size_t old_size = is_data.size();
    const size_t offset = random() % 1000;
    const size_t length = random() % 3 == 0 ? 0 : random() % 50;
    is_data.resize(length == 0 ? offset : std::max(old_size, offset + length));
    std::fill_n(is_data.begin() + static_cast<ptrdiff_t>(offset), length, true);
    allocation.record_change(old_size, is_data.size(), length, length / 2);
    ASSERT_LE(allocation.hole_bytes, std::count(is_data.begin(), is_data.end(), false));
    ASSERT_LE(allocation.hole_bytes + allocation.saved_bytes, is_data.size());
  }
}

TEST(AllocationTest, UnreportedBytesFillHolesAndThenExceedTheSize) {
  Allocation allocation;
  allocation.record_change(0, 1000, 100, 100);
  allocation.add_unreported_bytes(1400);
  EXPECT_EQ(allocation, (Allocation{.hole_bytes = 0, .excess_bytes = 500}));
  allocation.record_change(1000, 1200);
  EXPECT_EQ(allocation, (Allocation{.hole_bytes = 0, .excess_bytes = 300}));
  Allocation grown = allocation;
  grown.record_change(1200, 2000);
  EXPECT_EQ(grown, (Allocation{.hole_bytes = 500}));
  allocation.record_change(1200, 1199);
  EXPECT_EQ(allocation, Allocation());
}

TEST(AllocationTest, KeepsCompressionRatioThroughOverwriteAndTruncate) {
  Allocation allocation;
  allocation.record_change(0, 1000, 1000, 400);
  allocation.record_change(1000, 1000, 1000, 400);
  EXPECT_EQ(allocation.saved_bytes, 600);
  allocation.record_change(1000, 500);
  allocation.record_change(500, 4000);
  EXPECT_EQ(allocation.saved_bytes, 300);
  EXPECT_EQ(allocation.hole_bytes, 3500);
}

}  // namespace
}  // namespace leasefs::metadata
