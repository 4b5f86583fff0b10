#include "metadata/state/lost_ranges.h"

#include <gtest/gtest.h>

namespace leasefs::metadata {
namespace {

TEST(LostRangeChangeTest, WriteWithOtherRowsIsNoDuplicate) {
  File file;
  file.lost_ranges.add_range({0, 13});
  pb::LostWrite& known = file.lost_writes.emplace_back();
  *known.mutable_range() = encode_range({0, 13});
  known.set_stride(4);
  known.set_row_length(1);
  const auto count_mutations = [&](uint64_t stride, uint64_t row_length) {
    pb::LostWrite write = known;
    write.set_stride(stride);
    write.set_row_length(row_length);
    stored::Record record;
    add_lost_range_change(record, file, file.lost_ranges, {write});
    return record.mutations_size();
  };
  EXPECT_EQ(count_mutations(4, 1), 0);
  EXPECT_EQ(count_mutations(3, 1), 1);
  EXPECT_EQ(count_mutations(4, 2), 1);
  EXPECT_EQ(count_mutations(0, 0), 1);
}

}  // namespace
}  // namespace leasefs::metadata
