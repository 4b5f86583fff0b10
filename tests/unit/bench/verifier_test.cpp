#include "bench/verifier.h"

#include <gmock/gmock.h>

namespace leasefs::bench {
namespace {

using testing::HasSubstr;

class VerifierTest : public testing::Test {
 protected:
  static constexpr uint64_t kSeed = 7;
  static constexpr ByteRange kRange{5 * kGiB + 3, 5 * kGiB + 3 + 4096};

  [[nodiscard]] bool accepts(std::string_view bytes) const {
    return compare_bytes(file_, kRange.offset, bytes).has_value();
  }

  FileContent content_{kSeed, 2};
  ExpectedFile file_{"file", 1, &content_};
};

TEST_F(VerifierTest, AcceptsContentThatWasGeneratedSeparately) {
  EXPECT_TRUE(accepts(FileContent(kSeed, 2).get_bytes(1, kRange)));
}

TEST_F(VerifierTest, ContentDoesNotDependOnTheRangeBoundaries) {
  const uint64_t wrap_offset = FileContent::kPeriod;
  EXPECT_EQ(content_.get_bytes(0, {wrap_offset - 100, wrap_offset + 100}).substr(100),
            content_.get_bytes(0, {wrap_offset, wrap_offset + 100}));
}

TEST_F(VerifierTest, NamesTheOffsetOfAFlippedBit) {
  std::string bytes(content_.get_bytes(1, kRange));
  bytes[1234] ^= 1;
  const Status status = compare_bytes(file_, kRange.offset, bytes);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr(std::to_string(kRange.offset + 1234)));
}

TEST_F(VerifierTest, RejectsZerosAndOtherRunsGenerationsAndFiles) {
  EXPECT_FALSE(accepts(std::string(4096, '\0')));
  EXPECT_FALSE(accepts(FileContent(kSeed + 1, 2).get_bytes(1, kRange)));
  EXPECT_FALSE(accepts(FileContent(kSeed, 1).get_bytes(1, kRange)));
  EXPECT_FALSE(accepts(content_.get_bytes(0, kRange)));
}

TEST_F(VerifierTest, RejectsMisplacedBytes) {
  for (const uint64_t step : {uint64_t{1}, uint64_t{4096}, uint64_t{47'008}, kMiB, 200 * kMiB}) {
    for (uint64_t shift = step; shift <= 1000 * step; shift += step) {
      ASSERT_FALSE(accepts(content_.get_bytes(1, {kRange.offset + shift, kRange.end + shift})));
    }
  }
}

TEST_F(VerifierTest, RequiresZerosInHolesAndDataAroundThem) {
  const ByteRange extent{0, 20'000};
  const auto pattern = create_access_pattern({PatternKind::kGrid, extent, 1});
  file_.pattern = pattern.get();
  std::string bytes(extent.end, '\0');
  ASSERT_TRUE(pattern->visit_ranges(0, [&](ByteRange row) {
    bytes.replace(row.offset, row.end - row.offset, content_.get_bytes(1, row));
    return Status();
  }));
  EXPECT_TRUE(compare_bytes(file_, 0, bytes));
  for (char& byte : bytes) {
    byte ^= 1;
    ASSERT_FALSE(compare_bytes(file_, 0, bytes)) << "offset " << &byte - bytes.data();
    byte ^= 1;
  }
}

}  // namespace
}  // namespace leasefs::bench
