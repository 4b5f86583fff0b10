#include "data/space_reclaimer.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <asio/post.hpp>
#include <asio/use_future.hpp>
#include <thread>

namespace leasefs::data {
namespace {

class SpaceReclaimerTest : public testing::Test {
 protected:
  void TearDown() override {
    reclaimer->stop();
    thread.join();
    EXPECT_FALSE(is_open());
  }

  // Passes a removed file of `size` bytes to a reclaimer whose disk has just been written to.
  void remove_file(uint64_t size) {
    reclaimer.emplace(thread, options);
    descriptor = memfd_create("removed", MFD_CLOEXEC);
    ASSERT_EQ(ftruncate(descriptor, size), 0);
    reclaimer->record_write(kMiB);
    reclaimer->close_descriptor(descriptor);
    asio::post(thread, asio::use_future).wait();
  }
  [[nodiscard]] bool is_open() const { return fcntl(descriptor, F_GETFD) >= 0; }
  [[nodiscard]] bool wait_until_closed() const {
    for (int attempt = 0; attempt < 3000 && is_open(); ++attempt) std::this_thread::sleep_for(10ms);
    return !is_open();
  }

  SpaceReclaimerOptions options{
      .min_delay = 0s, .max_delay = 1h, .idle_delay = 1h, .min_free_bytes = 0, .min_free_share = 0};
  asio::thread_pool thread{1};
  std::optional<SpaceReclaimer> reclaimer;
  int descriptor = -1;
};

TEST_F(SpaceReclaimerTest, KeepsLargeFileWhileDiskIsBusy) {
  remove_file(kMiB);
  EXPECT_TRUE(is_open());
}

TEST_F(SpaceReclaimerTest, ClosesSmallFileImmediately) {
  remove_file(4 * kKiB);
  EXPECT_FALSE(is_open());
}

TEST_F(SpaceReclaimerTest, ClosesImmediatelyWhenFreeSpaceIsLow) {
  options.min_free_bytes = UINT64_MAX;
  remove_file(kMiB);
  EXPECT_FALSE(is_open());
}

TEST_F(SpaceReclaimerTest, ClosesWhenDiskBecomesIdle) {
  options.idle_delay = 100ms;
  remove_file(kMiB);
  EXPECT_TRUE(wait_until_closed());
}

TEST_F(SpaceReclaimerTest, ClosesAfterMaxDelayOnBusyDisk) {
  options.max_delay = 100ms;
  remove_file(kMiB);
  EXPECT_TRUE(wait_until_closed());
}

}  // namespace
}  // namespace leasefs::data
