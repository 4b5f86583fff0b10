#include "common/async.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/real_runtime.h"

namespace leasefs {
namespace {

// A semaphore whose only permit is taken.
struct SemaphoreTest : testing::Test {
  Task<> record_acquisition(int number, uint64_t group = 0) {
    const Semaphore::Permit acquired = co_await semaphore.acquire(1, group);
    order.push_back(number);
  }

  RealRuntime runtime{1};
  Semaphore semaphore{runtime, 1};
  std::vector<int> order;
  TaskScope scope;
  Semaphore::Permit permit = runtime.run_task(semaphore.acquire());
};

TEST_F(SemaphoreTest, IsFifoAndSkipsCancelledWaiters) {
  runtime.run_locked([&] {
    TaskScope cancelled_scope;
    cancelled_scope.spawn(record_acquisition(0));
    scope.spawn(record_acquisition(1));
    cancelled_scope.spawn(record_acquisition(2));
    scope.spawn(record_acquisition(3));
    permit = {};  // Grants waiter 0, which is cancelled before it resumes.
  });
  EXPECT_THAT(order, testing::ElementsAre(1, 3));
  EXPECT_EQ(semaphore.get_used_count(), 0);
}

TEST_F(SemaphoreTest, GroupsRequestsWhileTheFirstOneWaits) {
  runtime.run_locked([&] {
    TaskScope cancelled_scope;
    cancelled_scope.spawn(record_acquisition(0, /*group=*/7));
    scope.spawn(record_acquisition(1, /*group=*/8));
    scope.spawn(record_acquisition(2));
    scope.spawn(record_acquisition(3, /*group=*/7));
    cancelled_scope.cancel_all();
    scope.spawn(record_acquisition(4, /*group=*/7));
    scope.spawn(record_acquisition(5, /*group=*/8));
    permit = {};
  });
  EXPECT_THAT(order, testing::ElementsAre(3, 1, 5, 2, 4));
}

Task<bool> wait_for_notification(Condition& condition, Duration timeout) {
  co_return co_await condition.wait(timeout);
}

TEST(AsyncTest, ConditionReportsTimeoutAndNotification) {
  RealRuntime runtime(1);
  Condition condition(runtime);
  EXPECT_FALSE(runtime.run_task(wait_for_notification(condition, 1ms)));
  std::atomic<bool> is_done = false;
  std::jthread notifier([&] {
    while (!is_done) runtime.run_locked([&] { condition.notify_one(); });
  });
  EXPECT_TRUE(runtime.run_task(wait_for_notification(condition, 60s)));
  is_done = true;
}

TEST(AsyncTest, PriorityTimerOvertakesABacklogOfEarlierTimers) {
  constexpr int kTimerCount = 30'000;
  int fired_count = 0;
  ThreadSignal finished;
  RealRuntime runtime(1);
  const auto check_count = [&] {
    EXPECT_LT(fired_count, 100);
    finished.notify();
  };
  runtime.run_locked([&] {
    for (int index = 0; index < kTimerCount; ++index) {
      runtime.schedule_timer(
          0s,
          [&] {
            if (fired_count++ == 0) runtime.schedule_timer(0s, check_count, TimerPriority::kHigh);
            std::this_thread::sleep_for(1ms);
          },
          TimerPriority::kNormal);
    }
  });
  finished.wait();
  runtime.stop();
}

Task<> increment_counter(Runtime& runtime, int& counter) {
  int increment = 0;
  co_await run_in_parallel(runtime, [&] { increment = 1; });
  co_await sleep_for(runtime, Duration(runtime.generate_random() % 50'000));
  co_await run_in_parallel(runtime, [] {});
  counter += increment;
}

TEST(AsyncTest, RealRuntimeSerializesTasksOfManyThreads) {
  RealRuntime runtime(2);
  int counter = 0;
  std::vector<std::jthread> threads(16);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int iteration = 0; iteration < 200; ++iteration)
        runtime.run_task(increment_counter(runtime, counter));
    });
  }
  threads.clear();
  EXPECT_EQ(counter, 16 * 200);
}

}  // namespace
}  // namespace leasefs
