// RESERVE on a data server, and its window behind a modelled link.
#include "protocol/flow_control.h"
#include "protocol/ticket.h"
#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

class ReservationTest : public ServerFixture {
 protected:
  using Grant = Future<Result<rpc::Response<pb::Reserve>>>;

  static constexpr uint64_t kInitialGrantCount = 2;

  void SetUp() override {
    ServerFixture::SetUp();
    for (uint64_t id = 1; id <= 6; ++id) grants_.push_back(reserve_bytes(id, kMiB));
    ASSERT_EQ(count_replies(5ms), kInitialGrantCount);
  }

  Grant reserve_bytes(uint64_t id, uint32_t byte_count, bool is_urgent = false) {
    pb::Reserve::Request request;
    request.set_reservation_id(id);
    request.set_byte_count(byte_count);
    request.set_is_urgent(is_urgent);
    return start_call<pb::Reserve>(0, request);
  }
  void send_payload(uint64_t id, size_t size) {
    pb::Write::Request request;
    request.set_reservation_id(id);
    std::ignore = start_call<pb::Write>(0, request, {Buffer::copy_from(std::string(size, 'x'))});
  }
  uint64_t count_replies(Duration delay) {
    simulator_.run_for(delay);
    return std::ranges::count_if(grants_, &Grant::is_ready);
  }

  std::vector<Grant> grants_;
};

TEST_F(ReservationTest, WriteOfAReservationAdmitsTheNext) {
  send_payload(100, kMiB);
  EXPECT_EQ(count_replies(5ms), kInitialGrantCount);
  send_payload(1, kMiB / 2);
  EXPECT_EQ(count_replies(5ms), kInitialGrantCount + 1);
  send_payload(1, kMiB / 2);
  EXPECT_EQ(count_replies(5ms), kInitialGrantCount + 1);
}

TEST_F(ReservationTest, ReleasedReservationTakesNoPartOfTheWindow) {
  std::ignore = reserve_bytes(kInitialGrantCount + 1, 0);
  std::ignore = reserve_bytes(1, 0);
  EXPECT_EQ(count_replies(5ms), kInitialGrantCount + 2);
}

TEST_F(ReservationTest, UnusedGrantsLeaveTheWindow) {
  EXPECT_EQ(count_replies(100ms), kInitialGrantCount);
  EXPECT_EQ(count_replies(1s), grants_.size());
}

TEST_F(ReservationTest, UrgentAndThenSmallReservationsGoFirst) {
  const Grant small_grant = reserve_bytes(100, 4 * kKiB);
  std::ignore = reserve_bytes(grants_.size(), 0, /*is_urgent=*/true);
  std::ignore = reserve_bytes(1, 0);
  EXPECT_EQ(count_replies(5ms), kInitialGrantCount + 1);
  EXPECT_TRUE(grants_.back().is_ready());
  EXPECT_FALSE(small_grant.is_ready());
  std::ignore = reserve_bytes(2, 0);
  EXPECT_EQ(count_replies(5ms), kInitialGrantCount + 1);
  EXPECT_TRUE(small_grant.is_ready());
}

TEST_F(ReservationTest, UrgentReservationsDoNotOvertakeAnotherJob) {
  for (uint64_t id = kInitialGrantCount + 1; id <= grants_.size(); ++id) {
    std::ignore = reserve_bytes(id, 0, /*is_urgent=*/true);
  }
  pb::Reserve::Request request;
  request.set_reservation_id(100);
  request.set_byte_count(kMiB);
  request.mutable_share()->set_id(7);
  const Grant other_grant = start_call<pb::Reserve>(0, request);
  std::ignore = reserve_bytes(1, 0);
  EXPECT_EQ(count_replies(5ms), kInitialGrantCount);
  EXPECT_TRUE(other_grant.is_ready());
}

TEST_F(ReservationTest, GrantCountsTheBytesByWhichRecentWritesHaveGrown) {
  for (uint64_t id = grants_.size(); id > 0; --id) std::ignore = reserve_bytes(id, 0);
  for (uint64_t id = 100; id < 132; ++id) {
    get_value(simulator_.run_task(reserve_bytes(id, kMinBatchCost)));
    send_payload(id, kLargeWriteCost);
  }
  grants_.clear();
  for (uint64_t id = 200; id < 232; ++id) grants_.push_back(reserve_bytes(id, kMinBatchCost));
  // The window is 1 MiB.
  EXPECT_EQ(count_replies(5ms), 5);
}

using ReplyFlowTest = ServerFixture;

TEST_F(ReplyFlowTest, LargeRepliesWaitForTheReceiptOfEarlierOnesAndSmallOnesDoNot) {
  commit_bytes(0, kMiB);
  ASSERT_TRUE(read_content(0));
  pb::Read::Request request;
  request.set_ticket(sign_ticket(make_ticket(/*layout_id=*/1000), kTicketKey));
  request.add_offsets(0);
  request.add_lengths(kMiB);
  std::vector<Future<Result<rpc::Response<pb::Read>>>> reads;
  reads.reserve(6);
  while (reads.size() < 6) reads.push_back(start_call<pb::Read>(0, request));
  request.set_lengths(0, 64 * kKiB);
  const auto small_read = start_call<pb::Read>(0, request);
  const auto is_ready = [](const auto& read) { return read.is_ready(); };
  simulator_.run_for(100ms);
  EXPECT_TRUE(small_read.is_ready());
  ASSERT_EQ(std::ranges::count_if(reads, is_ready), 2);

  pb::FinishRead::Request receipt;
  receipt.set_transfer_id(
      std::ranges::find_if(reads, is_ready)->await_resume()->reply.transfer_id());
  std::ignore = start_call<pb::FinishRead>(0, receipt);
  simulator_.run_for(10ms);
  EXPECT_EQ(std::ranges::count_if(reads, is_ready), 3);
}

}  // namespace
}  // namespace leasefs::data
