#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kStampLeaseDuration = 2010ms;  // With the drift between the simulated clocks.

class StampLeaseTest : public ClusterFixture {
 protected:
  struct Writer {
    ScriptedClient& client;
    pb::Layout layout = client.open_file("/file");

    pb::LeaseStamps::Reply lease_range(ByteRange window, Duration margin = 1ms) {
      return get_value(client.call<pb::LeaseStamps>(
          client.make_stamp_request(layout, {.window = window}, margin)));
    }
  };

  Writer first_{add_client()};
  Writer second_{add_client()};
};

TEST_F(StampLeaseTest, LeaseEndsAtAnotherUntilThatExpiresOrItsLayoutCloses) {
  const pb::LeaseStamps::Reply lease = first_.lease_range({100, 200});
  EXPECT_THAT(second_.lease_range({0, 300}).ends(), ElementsAre(100));
  simulator_.run_for(kStampLeaseDuration);
  const pb::LeaseStamps::Reply later_lease = second_.lease_range({0, 300});
  EXPECT_THAT(later_lease.ends(), ElementsAre(300));
  EXPECT_GE(later_lease.start(), lease.expiry());

  EXPECT_THAT(first_.lease_range({100, 200}).ends(), ElementsAre(100));
  second_.client.close_layout(second_.layout);
  EXPECT_THAT(first_.lease_range({100, 200}).ends(), ElementsAre(200));
}

TEST_F(StampLeaseTest, LeaseOfAnEvictedClientStaysUntilTheEvictionIsDurable) {
  first_.lease_range({0, 100});
  store_.get_options().delay = {100ms, 101ms};
  pb::Evict::Request request;
  request.set_client_id(first_.client.id);
  auto eviction = operator_->start_call<pb::Evict>(request);
  simulator_.run_for(10ms);
  EXPECT_THAT(second_.lease_range({0, 100}).ends(), ElementsAre(0));
  ASSERT_TRUE(operator_->finish_call(std::move(eviction)));
  EXPECT_THAT(second_.lease_range({0, 100}).ends(), ElementsAre(100));
}

TEST_F(StampLeaseTest, DelayedRequestDoesNotReplaceALaterLease) {
  auto delayed = first_.client.make_stamp_request(first_.layout, {.window = {0, 100}});
  first_.lease_range({100, 200});
  EXPECT_THAT(get_value(first_.client.call<pb::LeaseStamps>(delayed)).ends(), IsEmpty());
  EXPECT_THAT(second_.lease_range({0, 200}).ends(), ElementsAre(100));
}

TEST_F(StampLeaseTest, UnreachableWriterPreventsLeasesUntilItsOwnLeaseEnds) {
  network_.set_isolated(second_.client.node, true);
  EXPECT_THAT(first_.lease_range({0, 100}).ends(), IsEmpty());
  simulator_.run_for(options_.lease + 1s);
  EXPECT_THAT(first_.lease_range({0, 100}).ends(), ElementsAre(100));
}

TEST_F(StampLeaseTest, MarginFollowsTheWidestClockIntervalWithinItsLimit) {
  first_.lease_range({0, 100}, 100us);
  second_.lease_range({100, 200}, 1h);
  simulator_.run_for(10ms);
  EXPECT_EQ(Duration(second_.lease_range({100, 200}, 1h).margin_ns()), 20ms);
  Duration margin;
  for (int count = 0; count < 24; ++count) {
    simulator_.run_for(kStampLeaseDuration / 2);
    const pb::LeaseStamps::Reply reply = first_.lease_range({0, 100}, 100us);
    margin = Duration(reply.file_margin().margin_ns());
    if (count == 0) EXPECT_EQ(margin, 20ms);
    EXPECT_GE(Duration(reply.margin_ns()), 100us);
    EXPECT_LE(Duration(reply.margin_ns()), margin);
  }
  EXPECT_LT(margin, 400us);
}

TEST_F(StampLeaseTest, InvalidRequestsAreRefused) {
  const auto send_request = [this](pb::LeaseStamps::Request request) {
    return get_error_code(first_.client.call<pb::LeaseStamps>(request));
  };
  constexpr ByteRange kWindow{10, 100};
  for (const WritePattern& pattern :
       {WritePattern{0, 0, 4, 1, 8, kWindow}, WritePattern{0, 5, 4, 1, 8, kWindow},
        WritePattern{0, 2, 4, 0, 8, kWindow}, WritePattern{0, 2, 4, 3, 8, kWindow},
        WritePattern{0, 2, 4, UINT64_MAX / 2, 8, kWindow}, WritePattern{0, 2, 4, 1, 0, kWindow},
        WritePattern{0, 2, 4, 1, UINT64_MAX, kWindow}, WritePattern{11, 2, 4, 1, 8, kWindow},
        WritePattern{0, 2, 4, 1, 8, {10, 10}}}) {
    EXPECT_EQ(send_request(first_.client.make_stamp_request(first_.layout, pattern)),
              ErrorCode::kInvalidArgument);
  }
  auto request = first_.client.make_stamp_request(first_.layout, {.window = kWindow});
  request.clear_held_ends();
  EXPECT_EQ(send_request(request), ErrorCode::kInvalidArgument);
  EXPECT_EQ(send_request(first_.client.make_stamp_request(second_.layout, {.window = kWindow})),
            ErrorCode::kBadStateid);
}

}  // namespace
}  // namespace leasefs::metadata
