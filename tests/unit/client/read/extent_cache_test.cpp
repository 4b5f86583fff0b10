#include "client/read/extent_cache.h"

#include <gtest/gtest.h>

#include <random>

namespace leasefs::client {
namespace {

constexpr ExtentCache::Key kKey{.id = 2};

TEST(ExtentCacheTest, CachedBytesAreTheLastOnesStored) {
  constexpr size_t kFileSize = 300'000;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  ExtentCache cache(kFileSize / 2);
  std::string expected(kFileSize, '?');
  size_t hit_count = 0;
  for (int step = 0; step < 3000; ++step) {
    const size_t length = 1 + random() % (size_t{2} << step % 17);
    const size_t offset = random() % (kFileSize - length);
    const ByteRange range{offset, offset + length};
    std::string bytes(length, static_cast<char>('a' + step % 26));
    if (step % 3 == 0) {
      cache.store_bytes({.id = 1}, {offset, "other"});
      cache.store_bytes(kKey, {offset, bytes});
      expected.replace(offset, length, bytes);
    } else if (step % 50 == 1) {
      cache.erase_extents(kKey, range);
      ASSERT_FALSE(cache.covers(kKey, {range.end - 1, range.end}));
    } else if (cache.covers(kKey, range)) {
      cache.copy_bytes(kKey, {offset, bytes});
      ASSERT_TRUE(bytes == expected.substr(offset, length)) << "step " << step;
      ++hit_count;
    }
  }
  EXPECT_GT(hit_count, 100);
}

TEST(ExtentCacheTest, EvictsTheLeastRecentlyUsedExtent) {
  std::string bytes(10'000, 'x');
  ExtentCache cache(25'000);
  cache.store_bytes(kKey, {0, bytes});
  cache.store_bytes(kKey, {10'000, bytes});
  cache.copy_bytes(kKey, {0, bytes});
  cache.store_bytes(kKey, {20'000, bytes});
  EXPECT_TRUE(cache.covers(kKey, {0, 10'000}));
  EXPECT_FALSE(cache.covers(kKey, {10'000, 10'001}));
  EXPECT_TRUE(cache.covers(kKey, {20'000, 30'000}));
}

}  // namespace
}  // namespace leasefs::client
