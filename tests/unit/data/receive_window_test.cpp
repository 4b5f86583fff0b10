#include <gtest/gtest.h>

#include "data/write_reservations.h"
#include "protocol/data.pb.h"
#include "simulation/network.h"

namespace leasefs::data {
namespace {

// Writers that always have batches. Those and the PING replies pass through one FIFO queue.
class ReceiveWindowTest : public testing::Test {
 protected:
  struct Writer {
    Duration latency;  // From a grant or PING to the arrival of the response at the queue.
    rpc::Dispatcher dispatcher;
    std::unique_ptr<rpc::Listener> listener;
    rpc::ChannelPointer client_channel;
    rpc::ChannelPointer server_channel;
  };

  static constexpr Duration kTimePerBatch = 2ms;
  static constexpr int kReservationsPerWriter = 4;

  void start_writers(int writer_count, Duration latency) {
    for (int index = 0; index < writer_count; ++index) start_writer(latency);
  }

  void start_writer(Duration latency) {
    Writer& writer = writers_.emplace_back(latency);
    writer.dispatcher.add_handler<pb::Ping>(
        rpc::Role::kClient, [=, this](const auto& /*call*/) { return answer_ping(latency); });
    writer.listener = *interface_.listen("writer:0", [&](auto connection) {
      writer.client_channel =
          rpc::Channel::create(node_, std::move(connection), &writer.dispatcher);
    });
    writer.server_channel =
        rpc::Channel::create(node_, interface_.connect(writer.listener->get_address()), nullptr);
    for (int index = 0; index < kReservationsPerWriter; ++index) scope_.spawn(send_batches(writer));
  }

  Task<Result<rpc::Response<pb::Ping>>> answer_ping(Duration latency) {
    co_await sleep_for(node_, latency);
    co_await traverse_queue(0s);
    co_return pb::Ping::Reply();
  }

  Task<> send_batches(Writer& writer) {
    while (true) {
      const uint64_t id = node_.generate_random();
      co_await reservations_.reserve_bytes(id, kMiB, writer.server_channel);
      co_await sleep_for(node_, writer.latency);
      co_await traverse_queue(kTimePerBatch);
      reservations_.release_reservation(id);
      busy_time_ += kTimePerBatch;
    }
  }

  Task<> traverse_queue(Duration service_time) {
    queue_end_time_ = std::max(queue_end_time_, node_.get_time()) + service_time;
    const Duration delay = queue_end_time_ - node_.get_time();
    max_queue_delay_ = std::max(max_queue_delay_, delay);
    co_await sleep_for(node_, delay);
  }

  double measure_utilization(Duration duration) {
    busy_time_ = max_queue_delay_ = 0s;
    simulator_.run_for(duration);
    return convert_to_seconds(busy_time_) / convert_to_seconds(duration);
  }

  simulation::Simulator simulator_{1};
  simulation::SimulatedNetwork network_{simulator_};
  simulation::Node& node_ = simulator_.add_node("node");
  rpc::Network& interface_ = network_.attach_node(node_, rpc::Role::kServer);
  std::deque<Writer> writers_;
  WriteReservations reservations_{node_};
  LocalTime queue_end_time_;
  Duration max_queue_delay_{};
  Duration busy_time_{};
  TaskScope scope_;
};

TEST_F(ReceiveWindowTest, QueueOfSaturatedLinkStaysShort) {
  start_writers(50, 500us);
  EXPECT_GT(measure_utilization(120s), 0.99);
  EXPECT_LT(max_queue_delay_, 20ms);
}

TEST_F(ReceiveWindowTest, DistantWritersFillTheLink) {
  start_writers(50, 80ms);
  simulator_.run_for(2s);
  EXPECT_GT(measure_utilization(20s), 0.9);
}

TEST_F(ReceiveWindowTest, WritersWithUnequalLatenciesFillTheLink) {
  for (int index = 0; index < 50; ++index) start_writer(index * 2ms);
  simulator_.run_for(2s);
  EXPECT_GT(measure_utilization(20s), 0.95);
}

TEST_F(ReceiveWindowTest, UnresponsiveWritersDoNotHoldTheWindow) {
  start_writers(15, 1h);
  start_writers(2, 500us);
  simulator_.run_for(500ms);
  EXPECT_GT(measure_utilization(2s), 0.9);
}

}  // namespace
}  // namespace leasefs::data
