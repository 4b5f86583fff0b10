#include "fuse/mapping/page_digests.h"

#include <gtest/gtest.h>

namespace leasefs::fuse {
namespace {

std::string make_page(std::string_view prefix) {
  std::string page(prefix);
  page.resize(get_page_size());
  return page;
}

// The state after a write-back that ended at "head", while a local write had appended "tail".
class CroppedPageTest : public testing::Test {
 protected:
  CroppedPageTest() {
    digests.store_digests(0, make_page("head"));
    digests.record_direct_write({4, 8});
  }

  // Returns the stores that a write-back of `cached_bytes` finds, or "conflict".
  std::string find_stores(std::string_view cached_bytes) {
    std::string content = make_page("headtail");
    if (!digests.check_unchanged({0, cached_bytes}, content)) return "conflict";
    std::string stores;
    for (const auto& piece : find_differences({0, cached_bytes}, content, 1)) stores += piece.bytes;
    return stores;
  }

  PageDigests digests;
};

TEST_F(CroppedPageTest, ZerosOfTheKernelAreNoStores) {
  EXPECT_EQ(find_stores({"Head\0\0\0\0", 8}), "H");
}

TEST_F(CroppedPageTest, BytesThatTheKernelHasKeptAreNoStores) {
  EXPECT_EQ(find_stores("Headtail"), "H");
}

TEST_F(CroppedPageTest, StoresInsideAndOutsideTheWrittenBytesConflict) {
  EXPECT_EQ(find_stores("HeadTail"), "conflict");
}

TEST(PageDigestsTest, UnprotectedTailLastsUntilThePageIsReadAgain) {
  PageDigests digests;
  digests.begin_read({0, 2 * get_page_size()});
  digests.record_unprotected_tails({get_page_size() + 100, get_page_size() + 101});
  EXPECT_EQ(digests.get_protected_length(0), get_page_size());
  EXPECT_EQ(digests.get_protected_length(get_page_size()), 100);
  digests.begin_read({get_page_size(), 2 * get_page_size()});
  EXPECT_EQ(digests.get_protected_length(get_page_size()), get_page_size());
}

TEST(PageDigestsTest, UnknownSizeLeavesEveryLaterPageUnprotected) {
  PageDigests digests;
  digests.begin_read({0, 3 * get_page_size()});
  digests.record_unprotected_tails({0, 1});
  EXPECT_EQ(digests.get_protected_length(0), get_page_size());
  digests.record_unprotected_tails({100, get_page_size() + 200});
  EXPECT_EQ(digests.get_protected_length(0), 100);
  EXPECT_EQ(digests.get_protected_length(get_page_size()), 1);
  EXPECT_EQ(digests.get_protected_length(2 * get_page_size()), get_page_size());
}

}  // namespace
}  // namespace leasefs::fuse
