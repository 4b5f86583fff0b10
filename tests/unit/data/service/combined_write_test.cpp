// WRITEs with several parts.
#include "protocol/ticket.h"
#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

class CombinedWriteTest : public ServerFixture {
 protected:
  using PartErrors = std::map<size_t, ErrorCode>;

  void add_part(const pb::Ticket& ticket, const TestBatch& batch, uint32_t stripe = 0) {
    add_write_part(request_, sign_ticket(ticket, kTicketKey), stripe, batch.message);
    payload_.push_back(batch.payload);
    part_sizes_.push_back(batch.payload.size());
  }
  Result<PartErrors> send_write() {
    ASSIGN_OR_RETURN(const auto response, simulator_.run_task(start_call<pb::Write>(
                                              0, request_, payload_, part_sizes_)));
    PartErrors errors;
    for (const pb::Write::Failure& failure : response.reply.failures()) {
      errors[failure.part_index()] = rpc::decode_error_reply(failure.error()).code;
    }
    return errors;
  }

  pb::Write::Request request_;
  BufferList payload_;
  std::vector<uint32_t> part_sizes_;
};

TEST_F(CombinedWriteTest, EachPartHasItsOwnOutcome) {
  const std::string first_bytes(5000, 'a');
  pb::Ticket expired_ticket = make_ticket(2);
  expired_ticket.set_expiry(1);
  TestBatch damaged_batch({3, 1, 0}, 0, "damaged", 1);
  damaged_batch.payload.data()[0] = 'D';
  add_part(make_ticket(1), {{1, 1, 0}, 0, first_bytes, 1});
  add_part(expired_ticket, {{2, 1, 0}, 0, "expired", 1});
  add_part(make_ticket(3), damaged_batch);
  add_part(make_ticket(4), {{4, 1, 0}, 0, "wrong stripe", 1}, 1);
  add_part(make_ticket(1), {{1, 1, 1}, first_bytes.size(), "last", 1});
  EXPECT_EQ(
      get_value(send_write()),
      (PartErrors{{1, ErrorCode::kFenced}, {2, ErrorCode::kCorrupt}, {3, ErrorCode::kBadTicket}}));
  cut_power(0);
  get_value(start_server(0));
  add_record({pb::RECORD_COMMIT, 2, 1, 1});
  EXPECT_EQ(get_value(read_bytes(0, 0, first_bytes.size() + 4)), first_bytes + "last");
}

TEST_F(CombinedWriteTest, WriteWithMorePartsThanOpenLogsIsStored) {
  constexpr uint64_t kOpenLogCount = 4;
  simulator_.set_size_limit("open_logs", kOpenLogCount);
  cut_power(0);
  get_value(start_server(0));
  pb::Ticket ticket = make_ticket();
  for (uint64_t index = 1; index <= 3 * kOpenLogCount; ++index) {
    ticket.set_file_id(kFileId + index);
    add_part(ticket, {{1, 1, 0}, 0, "record", 1});
  }
  EXPECT_EQ(get_value(send_write()), PartErrors());
}

TEST_F(CombinedWriteTest, MalformedWriteIsRefused) {
  EXPECT_TRUE(has_error(send_write(), ErrorCode::kInvalidArgument));
  add_part(make_ticket(1), {{1, 1, 0}, 0, "abc", 1});
  part_sizes_ = {1, 2};
  EXPECT_TRUE(has_error(send_write(), ErrorCode::kInvalidArgument));
  part_sizes_ = {3};
  request_.mutable_parts(0)->set_ticket_index(1);
  EXPECT_TRUE(has_error(send_write(), ErrorCode::kInvalidArgument));
  EXPECT_FALSE(inspect_replica(0).exists());
}

}  // namespace
}  // namespace leasefs::data
