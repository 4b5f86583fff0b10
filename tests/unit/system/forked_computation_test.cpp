#include "system/forked_computation.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "common/real_runtime.h"

namespace leasefs::system {
namespace {

Task<Result<std::string>> copy_then_overwrite(Runtime& runtime, std::string& state) {
  auto result = compute_in_child_process(runtime, [&state] {
    std::this_thread::sleep_for(50ms);
    return state;
  });
  state.assign(state.size(), 'b');
  co_return co_await result;
}

Task<Result<std::string>> exit_in_child(Runtime& runtime) {
  co_return co_await compute_in_child_process(runtime, []() -> std::string { _exit(3); });
}

TEST(ForkedComputationTest, SeesTheMemoryAsOfTheCall) {
  RealRuntime runtime(1);
  std::string state(3 * kMiB, 'a');
  EXPECT_TRUE(runtime.run_task(copy_then_overwrite(runtime, state)) == std::string(3 * kMiB, 'a'));
}

TEST(ForkedComputationTest, ChildThatExitsEarlyGivesAnError) {
  RealRuntime runtime(1);
  EXPECT_TRUE(has_error(runtime.run_task(exit_in_child(runtime)), ErrorCode::kIo));
}

}  // namespace
}  // namespace leasefs::system
