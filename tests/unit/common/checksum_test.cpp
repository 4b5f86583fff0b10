#include "common/checksum.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace leasefs {
namespace {

TEST(ChecksumTest, MatchesTheStandardCheckValue) {
  EXPECT_EQ(compute_crc32c("123456789"), 0xE3069283);
  EXPECT_EQ(compute_crc32c("6789", compute_crc32c("12345")), 0xE3069283);
}

RC_GTEST_PROP(ChecksumTest, ChunkChecksumsIgnoreBufferBoundariesAndDetectBitFlips, ()) {
  BufferList buffers;
  for (const size_t size : *rc::gen::nonEmpty(
           rc::gen::container<std::vector<size_t>>(rc::gen::inRange<size_t>(1, 10'000)))) {
    buffers.push_back(Buffer::copy_from(std::string(size, *rc::gen::arbitrary<char>())));
  }
  const std::vector<uint32_t> checksums = compute_chunk_checksums(buffers);
  const Buffer whole = concatenate_buffers(buffers);
  RC_ASSERT(reinterpret_cast<uintptr_t>(whole.data()) % kBlockSize == 0U);
  RC_ASSERT(verify_chunk_checksums(whole.get_view(), checksums));
  whole.data()[*rc::gen::inRange<size_t>(0, whole.size())] ^= 1;
  RC_ASSERT(!verify_chunk_checksums(whole.get_view(), checksums));
}

}  // namespace
}  // namespace leasefs
