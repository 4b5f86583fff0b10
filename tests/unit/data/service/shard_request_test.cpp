// A server accepts only the scheme and the shard indexes of a ticket's file.
#include "protocol/erasure/batch_split.h"
#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

class ShardRequestTest : public ServerFixture {
 protected:
  static TestBatch create_fragment(RedundancyScheme scheme, uint32_t shard_index) {
    TestBatch batch({1, 1, 0}, 0, generate_bytes(20000, 1), 1);
    const EncodedBatch fragment =
        split_batch({batch.message, {batch.payload}}, scheme)[shard_index];
    batch.message = fragment.descriptor;
    batch.payload = concatenate_buffers(fragment.payload);
    return batch;
  }

  pb::Ticket make_coded_ticket(RedundancyScheme scheme) {
    pb::Ticket ticket = make_ticket();
    *ticket.mutable_scheme() = encode_scheme(scheme);
    return ticket;
  }
};

TEST_F(ShardRequestTest, ABatchMustHaveTheSchemeOfItsTicket) {
  const pb::Ticket ticket = make_coded_ticket({4, 2});
  EXPECT_EQ(get_error_code(write_batch(0, create_fragment({4, 2}, 0))), ErrorCode::kBadTicket);
  EXPECT_EQ(get_error_code(write_batch(0, create_fragment({1, 1}, 0), ticket)),
            ErrorCode::kBadTicket);
  EXPECT_EQ(get_error_code(write_batch(0, create_fragment({3, 3}, 5), ticket)),
            ErrorCode::kBadTicket);
  EXPECT_FALSE(hosts_[0].disk.has_file(kLogName));
  get_value(write_batch(0, create_fragment({4, 2}, 5), ticket));
  EXPECT_TRUE(hosts_[0].disk.has_file("9-0s5.log"));
}

TEST_F(ShardRequestTest, AReadMustNameAShardOfItsTicket) {
  const auto read_shard = [this](const pb::Ticket& ticket, uint32_t shard_index) {
    pb::Read::Request request;
    request.set_ticket(sign_ticket(ticket, kTicketKey));
    request.set_shard_index(shard_index);
    request.add_offsets(0);
    request.add_lengths(1);
    return get_error_code(simulator_.run_task(start_call<pb::Read>(0, request)));
  };
  EXPECT_EQ(read_shard(make_ticket(), 1), ErrorCode::kBadTicket);
  EXPECT_EQ(read_shard(make_coded_ticket({4, 2}), 6), ErrorCode::kBadTicket);
  EXPECT_EQ(read_shard(make_coded_ticket({4, 2}), 5), std::nullopt);
}

TEST_F(ShardRequestTest, AnUpdateWithAnotherShardIndexRemovesTheLog) {
  get_value(write_batch(0, create_fragment({4, 2}, 5), make_coded_ticket({4, 2})));
  place_replica(0, pb::REPLICA_IN_SYNC);
  simulator_.run_for(1s);
  EXPECT_FALSE(hosts_[0].disk.has_file("9-0s5.log"));
}

}  // namespace
}  // namespace leasefs::data
