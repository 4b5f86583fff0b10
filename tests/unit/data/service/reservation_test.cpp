// RESERVE on a data server, and its window behind a modelled link.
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

TEST_F(ReservationTest, LastWriteOfAReservationAdmitsTheNext) {
  send_payload(1, kMiB / 2);
  EXPECT_EQ(count_replies(5ms), kInitialGrantCount);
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

}  // namespace
}  // namespace leasefs::data
