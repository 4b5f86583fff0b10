#include "fuse/operations/sync_group.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "common/machine_clock.h"

namespace leasefs::fuse {
namespace {

constexpr uint64_t kWriteCount = 100;

class SyncGroupTest : public testing::Test {
 protected:
  void record_sync(uint64_t write_count, LocalTime end_time) {
    group_.record_sync(leader_, write_count, end_time - 10ms, end_time);
  }
  bool is_sync_expected(uint64_t write_count, Duration elapsed = 0s) {
    return group_.is_sync_expected({.write_count = write_count}, start_time_ + elapsed);
  }

  SyncGroup group_;
  WriteProgress leader_;
  LocalTime start_time_ = read_machine_clock();
};

TEST_F(SyncGroupTest, ExpectsASyncOnlyAtTheWriteCountOfAnotherHandlesRecentSync) {
  EXPECT_FALSE(is_sync_expected(kWriteCount));
  record_sync(kWriteCount, start_time_);
  EXPECT_TRUE(is_sync_expected(kWriteCount));
  EXPECT_FALSE(is_sync_expected(kWriteCount - 1));
  EXPECT_FALSE(is_sync_expected(kWriteCount + 1));
  EXPECT_FALSE(is_sync_expected(kWriteCount, SyncGroup::kMaxDelay));
  leader_.write_count = kWriteCount;
  EXPECT_FALSE(group_.is_sync_expected(leader_, start_time_));
}

TEST_F(SyncGroupTest, IgnoresASyncAfterFewWrites) {
  record_sync(SyncGroup::kMinWriteCount - 1, start_time_);
  EXPECT_FALSE(is_sync_expected(SyncGroup::kMinWriteCount - 1));
}

TEST_F(SyncGroupTest, KeepsTheLastEightWriteCounts) {
  for (uint64_t index = 0; index <= 8; ++index) record_sync(kWriteCount + index, start_time_);
  EXPECT_FALSE(is_sync_expected(kWriteCount));
  for (uint64_t index = 1; index <= 8; ++index) EXPECT_TRUE(is_sync_expected(kWriteCount + index));
}

TEST_F(SyncGroupTest, WaitEndsAtTheDeadlineAlthoughOtherRanksWrite) {
  record_sync(kWriteCount, start_time_ - SyncGroup::kMaxDelay + 10ms);
  WriteProgress handle{.write_count = kWriteCount};
  group_.wait_for_other_ranks(handle, [](uint64_t) { return LocalTime::max(); });
  EXPECT_GE(read_machine_clock(), start_time_ + 10ms);
}

TEST_F(SyncGroupTest, WaitsEndTogetherOnceTheOtherRanksAreIdle) {
  record_sync(kWriteCount, start_time_ + 1h);
  std::atomic<LocalTime> reply_time{LocalTime::max()};
  std::atomic<uint64_t> polled_write_count = 0;
  const auto wait_in_thread = [&](uint64_t write_count) {
    auto result = std::async(std::launch::async, [&, write_count] {
      WriteProgress handle{.write_count = write_count};
      group_.wait_for_other_ranks(handle, [&](uint64_t count) {
        polled_write_count = count;
        return reply_time.load();
      });
    });
    while (polled_write_count != write_count) std::this_thread::sleep_for(1ms);
    return result;
  };
  const std::array waits{wait_in_thread(kWriteCount), wait_in_thread(kWriteCount + 1)};
  for (const auto& wait : waits) EXPECT_EQ(wait.wait_for(0s), std::future_status::timeout);
  reply_time = read_machine_clock();
  for (const auto& wait : waits) wait.wait();
}

}  // namespace
}  // namespace leasefs::fuse
