#include "common/combining_lock.h"

#include <gmock/gmock.h>

namespace leasefs {
namespace {

// Holds the lock on another thread until release().
class LockHolder {
 public:
  explicit LockHolder(CombiningLock& lock)
      : thread_([this, &lock] {
          lock.run_urgently([this] {
            acquired_.notify();
            released_.wait();
          });
        }) {
    acquired_.wait();
  }

  void release() {
    released_.notify();
    thread_.join();
  }

 private:
  ThreadSignal acquired_;
  ThreadSignal released_;
  std::thread thread_;
};

TEST(CombiningLockTest, RunsUncontendedSectionsOnTheCallingThread) {
  std::vector<std::string> events;
  CombiningLock lock([&] { events.emplace_back("finish"); });
  const std::thread::id caller_id = std::this_thread::get_id();
  lock.submit([&] {
    EXPECT_EQ(std::this_thread::get_id(), caller_id);
    lock.defer([&] { events.emplace_back("deferred"); });
    events.emplace_back("section");
  });
  EXPECT_THAT(events, testing::ElementsAre("section", "finish", "deferred"));
}

TEST(CombiningLockTest, SerializesSectionsInEachThreadsOrder) {
  constexpr int kThreadCount = 8;
  constexpr int kSectionCount = 20'000;
  std::vector<int> next_indexes(kThreadCount);
  int submitted_count = 0;
  int urgent_count = 0;
  CombiningLock lock([] {});
  std::vector<std::thread> threads;
  threads.reserve(kThreadCount);
  for (int& next_index : next_indexes) {
    threads.emplace_back([&] {
      for (int index = 0; index < kSectionCount; ++index) {
        lock.submit([&, index] {
          EXPECT_EQ(next_index++, index);
          ++submitted_count;
        });
        if (index % 1000 != 0) continue;
        bool has_run = false;
        lock.run_urgently([&] { has_run = ++urgent_count > 0; });
        EXPECT_TRUE(has_run);
      }
    });
  }
  for (std::thread& thread : threads) thread.join();
  lock.stop();
  EXPECT_EQ(submitted_count, kThreadCount * kSectionCount);
  EXPECT_EQ(urgent_count, kThreadCount * kSectionCount / 1000);
}

TEST(CombiningLockTest, UrgentSectionOvertakesTheQueue) {
  constexpr int kQueuedCount = 200;
  int finished_count = 0;
  std::atomic<bool> has_urgent_section_run = false;
  CombiningLock lock([] {});
  LockHolder holder(lock);
  // The calls return although the lock is held. The sections take 20 s unless they are overtaken.
  for (int index = 0; index < kQueuedCount; ++index) {
    lock.submit([&] {
      if (!has_urgent_section_run) std::this_thread::sleep_for(100ms);
      ++finished_count;
    });
  }
  holder.release();
  lock.run_urgently([&] {
    EXPECT_LT(finished_count, kQueuedCount);
    has_urgent_section_run = true;
  });
  lock.stop();
  EXPECT_EQ(finished_count, kQueuedCount);
}

TEST(CombiningLockTest, PrioritySectionsOvertakeTheQueueWithoutStarvingIt) {
  std::string order;
  CombiningLock lock([] {});
  LockHolder holder(lock);
  for (const char label : std::string_view("abc")) lock.submit([&, label] { order += label; });
  for (const char label : std::string_view("0123456789")) {
    lock.submit_with_priority([&, label] { order += label; });
  }
  holder.release();
  lock.stop();
  EXPECT_EQ(order, "01234567a89bc");
}

TEST(CombiningLockTest, SubmitBlocksWhileTheQueueIsFull) {
  constexpr int kSectionCount = 10'000;
  std::atomic<int> submitted_count = 0;
  int finished_count = 0;
  CombiningLock lock([] {});
  LockHolder holder(lock);
  std::thread producer([&] {
    for (; submitted_count < kSectionCount; ++submitted_count)
      lock.submit([&] { ++finished_count; });
  });
  std::this_thread::sleep_for(50ms);
  EXPECT_LT(submitted_count, kSectionCount / 10);
  holder.release();
  producer.join();
  lock.stop();
  EXPECT_EQ(finished_count, kSectionCount);
}

}  // namespace
}  // namespace leasefs
