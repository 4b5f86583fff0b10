#include "journal/format.h"

#include <gtest/gtest.h>

#include <cstring>

#include "common/checksum.h"

namespace leasefs::journal {
namespace {

std::string encode_sample_entry() {
  Entry entry;
  entry.set_index(7);
  entry.set_term(3);
  entry.add_fragments("record");
  return encode_entry(entry);
}

TEST(FormatTest, DetectsEveryFlippedBitAndTruncationOfAnEntry) {
  std::string bytes = encode_sample_entry();
  ASSERT_EQ(decode_entry(bytes)->fragments(0), "record");
  for (size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    std::string damaged = bytes;
    damaged[bit / 8] ^= static_cast<char>(1 << (bit % 8));
    EXPECT_TRUE(has_error(decode_entry(damaged), ErrorCode::kCorrupt)) << bit;
    EXPECT_TRUE(has_error(decode_entry(bytes.substr(0, bit / 8)), ErrorCode::kCorrupt)) << bit;
  }
}

TEST(FormatTest, RefusesAnotherFormatVersion) {
  std::string bytes = encode_sample_entry();
  size_t checksum_offset = bytes.size() - sizeof(uint32_t);
  ++bytes[checksum_offset - sizeof(uint32_t)];
  uint32_t checksum = compute_crc32c(bytes.substr(0, checksum_offset));
  std::memcpy(&bytes[checksum_offset], &checksum, sizeof(checksum));
  EXPECT_TRUE(has_error(decode_entry(bytes), ErrorCode::kNotSupported));
}

TEST(FormatTest, SnapshotKeepsItsPositionAndIsBoundToItsIndex) {
  Snapshot snapshot = encode_snapshot({.index = 9, .term = 4, .leader_lease = 2s}, "state");
  Result<DecodedSnapshot> decoded = decode_snapshot(snapshot);
  ASSERT_TRUE(decoded);
  EXPECT_EQ(decoded->state, "state");
  EXPECT_EQ(decoded->position.term, 4);
  EXPECT_EQ(decoded->position.leader_lease, 2s);
  ++snapshot.index;
  EXPECT_TRUE(has_error(decode_snapshot(snapshot), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace leasefs::journal
