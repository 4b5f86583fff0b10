// Which READs are scattered, and how much of a log they prefetch.
#include "unit/data/store_fixture.h"

namespace leasefs::data {
namespace {

class PrefetcherTest : public testing::Test, public StoreFixture {
 protected:
  PrefetcherTest() {
    while (content.size() < 16 * kMiB) commit_append(kMiB);
  }

  // For a READ of `length` bytes from each of the first `batch_count` batches.
  LogRegions find_regions(uint64_t batch_count, uint64_t length) {
    const auto index = simulator.run_task(store->get_view()).index;
    DiskReadPlan plan;
    for (uint64_t offset = 0; offset < batch_count * kMiB; offset += kMiB) {
      plan.add_range(*index, {offset, offset + length});
    }
    return find_scattered_regions(plan);
  }
  // Returns the number of prefetched bytes.
  uint64_t prefetch_regions(const LogRegions& regions, uint64_t byte_count) {
    const uint64_t previous_bytes = disk.get_prefetched_bytes();
    simulator.run_task(store->get_prefetcher().prefetch_regions(regions, 0, byte_count));
    return disk.get_prefetched_bytes() - previous_bytes;
  }
  // Starts a READ at each of the `file_offsets`, `interval` apart, while the disk hangs. Each needs
  // 32 regions of its own. Returns the offsets in the order in which the READs may continue.
  std::vector<uint64_t> measure_order(const std::vector<uint64_t>& file_offsets,
                                      Duration interval) {
    while (content.size() < file_offsets.size() * 16 * kMiB) commit_append(kMiB);
    disk.set_hanging(true);
    std::vector<uint64_t> order;
    TaskScope scope;
    uint64_t next_region = 0;
    for (const uint64_t file_offset : file_offsets) {
      LogRegions regions;
      while (regions.size() < 32) regions.insert(next_region++);
      scope.spawn(record_prefetch(regions, file_offset, order));
      simulator.run_for(interval);
    }
    disk.set_hanging(false);
    simulator.run_for(1s);
    return order;
  }
  Task<> record_prefetch(LogRegions regions, uint64_t file_offset, std::vector<uint64_t>& order) {
    co_await store->get_prefetcher().prefetch_regions(std::move(regions), file_offset, kMiB);
    order.push_back(file_offset);
  }
};

TEST_F(PrefetcherTest, OnlyLargeReadsOfSmallPartsAreScattered) {
  EXPECT_EQ(find_regions(16, 16 * kKiB).size(), 16);
  EXPECT_TRUE(find_regions(16, 4 * kKiB).empty());
  EXPECT_TRUE(find_regions(4, kMiB).empty());
}

TEST_F(PrefetcherTest, PrefetchIsBoundedPerReadAndPerRegion) {
  const LogRegions regions = find_regions(16, 16 * kKiB);
  EXPECT_EQ(prefetch_regions(regions, 256 * kKiB), 4 * kMiB);
  EXPECT_EQ(prefetch_regions(regions, 256 * kKiB), 4 * kMiB);
  EXPECT_EQ(prefetch_regions(regions, 256 * kKiB), 0);
  simulator.run_for(6s);
  EXPECT_EQ(prefetch_regions(regions, kMiB), 8 * kMiB);
}

TEST_F(PrefetcherTest, WaitingReadsAreOrderedByFileOffset) {
  EXPECT_EQ(measure_order({9, 3, 2, 1}, 1ms), (std::vector<uint64_t>{9, 1, 2, 3}));
}

TEST_F(PrefetcherTest, ReadIsNotOvertakenByMuchLaterOne) {
  EXPECT_EQ(measure_order({9, 3, 2, 1}, 300ms), (std::vector<uint64_t>{9, 2, 3, 1}));
}

TEST_F(PrefetcherTest, PrefetchEndsAtTheDurableSize) {
  LogRegions regions;
  while (regions.size() < 100) regions.insert(regions.size());
  EXPECT_EQ(prefetch_regions(regions, 8 * kMiB), store->get_log().get_durable_size());
}

}  // namespace
}  // namespace leasefs::data
