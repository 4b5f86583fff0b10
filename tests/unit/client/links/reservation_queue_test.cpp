#include "client/links/reservation_queue.h"

#include <gmock/gmock.h>

#include "common/units.h"
#include "simulation/simulator.h"

namespace leasefs::client {
namespace {

using testing::ElementsAre;

constexpr uint64_t kBatchBytes = 16 * kKiB;

class ReservationQueueTest : public testing::Test {
 protected:
  // The first batch is announced alone, and the others while its RESERVE waits.
  void send_batches(size_t batch_count) {
    TaskScope scope;
    for (size_t index = 0; index < batch_count; ++index) {
      node_.post([&] { scope.spawn(send_batch()); });
      simulator_.run_for(1ms);
    }
    simulator_.run_for(10s);
    EXPECT_EQ(sent_count_, batch_count);
  }

  std::vector<uint64_t> requested_bytes;

 private:
  Task<Status> grant_later(pb::Reserve::Request request) {
    requested_bytes.push_back(request.byte_count());
    co_await sleep_for(node_, 1s);
    co_return Status();
  }
  Task<> send_batch() {
    const auto reservation = co_await queue_.reserve_bytes(kBatchBytes, /*is_urgent=*/false);
    reservation.value()->use_bytes(kBatchBytes);
    ++sent_count_;
  }

  simulation::Simulator simulator_{1};
  simulation::Node& node_ = simulator_.add_node("client");
  ReservationQueue queue_{node_, std::bind_front(&ReservationQueueTest::grant_later, this)};
  size_t sent_count_ = 0;
};

TEST_F(ReservationQueueTest, GrantCoversAFewBatchesThatWereSealedDuringItsWait) {
  send_batches(5);
  EXPECT_THAT(requested_bytes, ElementsAre(kBatchBytes));
}

TEST_F(ReservationQueueTest, MuchLargerBacklogNeedsItsOwnGrant) {
  send_batches(6);
  EXPECT_THAT(requested_bytes, ElementsAre(kBatchBytes, 5 * kBatchBytes));
}

}  // namespace
}  // namespace leasefs::client
