#include "fuse/mapping/local_end.h"

#include <gtest/gtest.h>

#include <optional>
#include <utility>

namespace leasefs::fuse {
namespace {

TEST(LocalEndTest, RequestThatOutlivesItsInodeSparesTheNextOneAtTheSameAddress) {
  constexpr uint64_t kEnd = 4096;
  std::optional<LocalEnd> storage;
  auto earlier_request = storage.emplace().begin_request(kEnd);
  LocalEnd& local_end = storage.emplace();
  auto request = local_end.begin_request(kEnd);

  std::move(earlier_request).Invoke();
  ASSERT_FALSE(local_end.is_below(kEnd));
  std::move(request).Invoke();
  EXPECT_TRUE(local_end.is_below(kEnd));
}

}  // namespace
}  // namespace leasefs::fuse
