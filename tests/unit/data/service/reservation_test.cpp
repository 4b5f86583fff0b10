#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

class ReservationTest : public ServerFixture {
 protected:
  static constexpr uint64_t kGrantCount = 96;

  void SetUp() override {
    ServerFixture::SetUp();
    for (uint64_t id = 1; id <= kGrantCount + 3; ++id) grants_.push_back(reserve_bytes(id, kMiB));
  }

  Future<Result<rpc::Response<pb::Reserve>>> reserve_bytes(uint64_t id, uint32_t byte_count) {
    pb::Reserve::Request request;
    request.set_reservation_id(id);
    request.set_byte_count(byte_count);
    return start_call<pb::Reserve>(0, request);
  }
  uint64_t count_replies(Duration delay) {
    simulator_.run_for(delay);
    return std::ranges::count_if(grants_, [](const auto& grant) { return grant.is_ready(); });
  }

  std::vector<Future<Result<rpc::Response<pb::Reserve>>>> grants_;
};

TEST_F(ReservationTest, WriteAdmitsTheNextReservation) {
  ASSERT_EQ(count_replies(100ms), kGrantCount);
  pb::Write::Request request;
  request.set_reservation_id(1);
  std::ignore = start_call<pb::Write>(0, request);
  EXPECT_EQ(count_replies(100ms), kGrantCount + 1);
}

TEST_F(ReservationTest, ReleasedReservationTakesNoBudget) {
  std::ignore = reserve_bytes(kGrantCount + 1, 0);
  std::ignore = reserve_bytes(1, 0);
  EXPECT_EQ(count_replies(100ms), kGrantCount + 2);
}

TEST_F(ReservationTest, UnusedGrantsExpire) {
  EXPECT_EQ(count_replies(2s), kGrantCount);
  EXPECT_EQ(count_replies(2s), grants_.size());
}

}  // namespace
}  // namespace leasefs::data
