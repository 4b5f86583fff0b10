#include <gtest/gtest.h>

#include "protocol/batch.h"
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

}  // namespace
}  // namespace leasefs
