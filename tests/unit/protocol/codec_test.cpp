#include <gtest/gtest.h>

#include "protocol/batch.h"
#include "protocol/erasure/fragment_geometry.h"
#include "protocol/ticket.h"

namespace leasefs {
namespace {

TEST(TicketTest, AnyChangedByteOrOtherKeyIsRefused) {
  pb::Ticket ticket;
  ticket.set_file_id(12);
  ticket.set_epoch(3);
  const TicketKey key{1};
  const std::string bytes = sign_ticket(ticket, key);
  EXPECT_EQ(verify_ticket(bytes, key).value().epoch(), 3);
  EXPECT_FALSE(verify_ticket(bytes, TicketKey{2}));
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string changed = bytes;
    changed[index] ^= 1;
    EXPECT_FALSE(verify_ticket(changed, key)) << index;
    EXPECT_FALSE(verify_ticket(bytes.substr(0, index), key)) << index;
  }
}

TEST(BatchTest, RoundTripsAndDetectsChanges) {
  const std::vector<Extent> extents{{kGiB, 100, 5000}, {7, 4000, 4000}};
  const std::vector<uint32_t> checksums{1, 2};
  pb::Batch batch = encode_batch({9, 1, 0}, extents, checksums);
  EXPECT_EQ(decode_batch(batch, 4100).value(), extents);
  EXPECT_TRUE(has_error(decode_batch(batch, 4101), ErrorCode::kInvalidArgument));
  batch.set_stamp_deltas(1, 0);
  EXPECT_TRUE(has_error(decode_batch(batch, 4100), ErrorCode::kCorrupt));
}

TEST(BatchTest, TheRowsOfAGridCostLittleMoreThanTheirStamps) {
  std::vector<Extent> extents;
  for (uint64_t row = 0; row < 1024; ++row) {
    const uint32_t length = row == 500 ? 999 : 1000;
    extents.push_back(
        {row * 64000 + row / 64 * kGiB, length, static_cast<ClusterTime>(row * 3000)});
  }
  const uint64_t payload_size = 1024 * 1000 - 1;
  const std::vector<uint32_t> checksums(250);
  pb::Batch batch = encode_batch({9, 1, 0}, extents, checksums);
  EXPECT_EQ(decode_batch(batch, payload_size).value(), extents);
  EXPECT_EQ(sum_extent_lengths(batch), payload_size);
  EXPECT_LT(batch.ByteSizeLong() - checksums.size() * sizeof(uint32_t), extents.size() * 5 / 2);

  batch.set_repeat_counts(1, batch.repeat_counts(1) + 1);
  EXPECT_TRUE(has_error(decode_batch(batch, payload_size), ErrorCode::kCorrupt));
  pb::Fragment fragment = FragmentGeometry{{2, 2}, payload_size}.encode(0);
  fragment.mutable_row_checksums()->Resize(125, 0);
  assign_fragment(fragment, std::span(checksums).first(125), batch);
  EXPECT_TRUE(has_error(decode_batch(batch, 512000), ErrorCode::kInvalidArgument));
  batch.set_repeat_counts(1, batch.repeat_counts(1) - 1);
  assign_fragment(fragment, std::span(checksums).first(125), batch);
  EXPECT_TRUE(decode_batch(batch, 512000));
}

}  // namespace
}  // namespace leasefs
