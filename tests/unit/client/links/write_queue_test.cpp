#include "client/links/write_queue.h"

#include <gmock/gmock.h>

#include <variant>

#include "rpc/channel.h"
#include "simulation/simulator.h"

namespace leasefs::client {
namespace {

using testing::ElementsAre;

constexpr uint64_t kQueuedBatchBytes = 16 * kKiB;
constexpr uint64_t kGrantingIncarnation = 7;

// The server takes a second for a grant and 50 ms for a WRITE, and refuses the parts of stripe 1.
class WriteQueueTest : public testing::Test {
 protected:
  // The parts are queued 1 ms apart.
  void queue_parts(size_t part_count, TaskScope& scope, uint32_t stripe = 0) {
    for (size_t index = 0; index < part_count; ++index) {
      node_.post([&] { scope.spawn(write_part(stripe)); });
      simulator_.run_for(1ms);
    }
  }
  void send_parts(size_t part_count) {
    outcomes_.clear();
    queue_parts(part_count, scope_);
    simulator_.run_for(10s);
    EXPECT_THAT(outcomes_, testing::Each(ErrorOrIncarnation(kGrantingIncarnation)));
    EXPECT_EQ(outcomes_.size(), part_count);
  }

  using ErrorOrIncarnation = std::variant<ErrorCode, uint64_t>;
  simulation::Simulator simulator_{1};
  simulation::Node& node_ = simulator_.add_node("client");
  WriteThrottle throttle_{node_};
  UnreservedAllowance allowance_{node_, 0};
  std::vector<uint64_t> requested_bytes_;
  uint64_t unreserved_bytes_ = 0;
  bool is_bulk_ = false;
  pb::Batch batch_;
  std::vector<int> part_counts_;
  std::vector<ErrorOrIncarnation> outcomes_;

 private:
  Task<Status> grant_later(pb::Reserve::Request request) {
    requested_bytes_.push_back(request.byte_count());
    co_await sleep_for(node_, 1s);
    co_return Status();
  }
  Task<Result<pb::Write::Reply>> answer_write(OutgoingWrite write) {
    part_counts_.push_back(write.request.parts_size());
    EXPECT_THAT(write.request.tickets(), ElementsAre(ticket_));
    EXPECT_EQ(get_total_size(write.payload), write.part_sizes.size() * kQueuedBatchBytes);
    EXPECT_EQ(write.request.is_bulk(), is_bulk_);
    co_await sleep_for(node_, 50ms);
    pb::Write::Reply reply;
    reply.set_incarnation(kGrantingIncarnation);
    reply.set_unreserved_bytes(unreserved_bytes_);
    for (int index = 0; index < write.request.parts_size(); ++index) {
      if (write.request.parts(index).stripe() != 1) continue;
      pb::Write::Failure& failure = *reply.add_failures();
      failure.set_part_index(index);
      *failure.mutable_error() = rpc::encode_error_reply({ErrorCode::kFenced, "fenced"});
    }
    co_return reply;
  }
  Task<> write_part(uint32_t stripe) {
    const Result<uint64_t> outcome = co_await queue_.write_part(
        {.stripe = stripe,
         .batch = &batch_,
         .payload = &payload_,
         .is_bulk = [this] { return is_bulk_; },
         .take_ticket = [this]() -> const std::string& { return ticket_; }});
    outcomes_.push_back(outcome ? ErrorOrIncarnation(*outcome) : outcome.error().code);
  }

  const std::string ticket_ = "ticket";
  const BufferList payload_{Buffer::allocate(kQueuedBatchBytes)};
  WriteQueue queue_{node_,
                    throttle_,
                    allowance_,
                    {std::bind_front(&WriteQueueTest::grant_later, this),
                     std::bind_front(&WriteQueueTest::answer_write, this)}};

 protected:
  TaskScope scope_;
};

TEST_F(WriteQueueTest, PartsThatAreQueuedDuringTheWaitForAGrantShareItsWrite) {
  send_parts(5);
  EXPECT_THAT(requested_bytes_, ElementsAre(kQueuedBatchBytes));
  EXPECT_THAT(part_counts_, ElementsAre(5));
}

TEST_F(WriteQueueTest, DescriptorThatExceedsItsPayloadCountsInstead) {
  batch_.mutable_lengths()->Resize(kLargeWriteCost, 1);
  send_parts(2);
  EXPECT_THAT(requested_bytes_, testing::Each(batch_.ByteSizeLong()));
  EXPECT_THAT(part_counts_, ElementsAre(1, 1));
}

TEST_F(WriteQueueTest, MuchLargerBacklogNeedsItsOwnGrant) {
  send_parts(22);
  EXPECT_THAT(requested_bytes_, ElementsAre(kQueuedBatchBytes, 6 * kQueuedBatchBytes));
  EXPECT_THAT(part_counts_, ElementsAre(16, 6));
}

TEST_F(WriteQueueTest, EachPartGetsItsOwnOutcomeAndACancelledOneIsNotSent) {
  TaskScope cancelled_scope;
  queue_parts(1, cancelled_scope);
  queue_parts(1, scope_, /*stripe=*/1);
  queue_parts(1, scope_);
  node_.post([&] { cancelled_scope.cancel_all(); });
  simulator_.run_for(10s);
  EXPECT_THAT(part_counts_, ElementsAre(2));
  EXPECT_THAT(outcomes_, ElementsAre(ErrorOrIncarnation(ErrorCode::kFenced),
                                     ErrorOrIncarnation(kGrantingIncarnation)));
}

TEST_F(WriteQueueTest, PartsWithoutAReservationLeaveAtOnce) {
  allowance_.set_limit(unreserved_bytes_ = kGiB);
  send_parts(3);
  EXPECT_THAT(part_counts_, ElementsAre(1, 1, 1));
}

TEST_F(WriteQueueTest, BulkPartsWaitForThePreviousReply) {
  is_bulk_ = true;
  allowance_.set_limit(unreserved_bytes_ = kGiB);
  send_parts(3);
  EXPECT_THAT(part_counts_, ElementsAre(1, 2));
}

}  // namespace
}  // namespace leasefs::client
