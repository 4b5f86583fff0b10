#include "fuse/size/kernel_size.h"

#include <gtest/gtest.h>

namespace leasefs::fuse {
namespace {

// All but the first of these writes take no lock.
void write_below_size(KernelSize& kernel_size) {
  kernel_size.add_candidate(1000);
  for (const uint64_t end : {100, 200, 300}) {
    EXPECT_FALSE(kernel_size.may_equal(end - 100));
    kernel_size.record_write({end - 100, end});
    kernel_size.extend_to(end, 7);
  }
}

TEST(KernelSizeTest, WritesBelowTheSizeLeaveItExact) {
  KernelSize kernel_size;
  write_below_size(kernel_size);
  EXPECT_EQ(kernel_size.get_exact_size(), 1000);
  EXPECT_TRUE(kernel_size.may_equal(1000));
  kernel_size.extend_to(1100, 7);
  EXPECT_TRUE(kernel_size.may_equal(1100));
}

TEST(KernelSizeTest, UnfinishedWriteBelowTheSizeExtendsALowerCandidate) {
  KernelSize kernel_size;
  write_below_size(kernel_size);
  kernel_size.add_candidate(50);
  EXPECT_TRUE(kernel_size.may_equal(50));
  EXPECT_TRUE(kernel_size.may_equal(300));
}

TEST(KernelSizeTest, TruncatingOpenMakesZeroPossibleAgain) {
  KernelSize kernel_size;
  write_below_size(kernel_size);
  kernel_size.begin_truncating_open();
  EXPECT_TRUE(kernel_size.may_equal(0));
}

}  // namespace
}  // namespace leasefs::fuse
