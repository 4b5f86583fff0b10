#include "rpc/receive_budget.h"

#include <gtest/gtest.h>

#include "common/units.h"

namespace leasefs::rpc {
namespace {

TEST(ReceiveBudgetTest, ReleasedBufferStopsCountingOnce) {
  const auto budget = std::make_shared<ReceiveBudget>(kMiB);
  std::vector<Buffer> granted;
  granted.reserve(2);
  const auto on_granted = [&](Buffer buffer) { granted.push_back(std::move(buffer)); };
  Buffer hung = budget->allocate_buffer(kMiB, on_granted).value_or(Buffer());
  ASSERT_FALSE(budget->allocate_buffer(kMiB, on_granted));
  ASSERT_FALSE(budget->allocate_buffer(kMiB, on_granted));
  budget->release_buffer(hung.data() + kMiB);
  EXPECT_EQ(granted.size(), 0);
  budget->release_buffer(hung.data() + kMiB - 1);
  EXPECT_EQ(granted.size(), 1);
  hung = {};
  EXPECT_EQ(granted.size(), 1);
  budget->cancel_requests();
}

}  // namespace
}  // namespace leasefs::rpc
