#include "client/links/send_window.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace leasefs::client {
namespace {

// Clients that always have batches to send, through one FIFO queue of a fixed rate.
class SendWindowTest : public testing::Test {
 protected:
  struct Client {
    SendWindow window;
    uint64_t batch_count = 0;
  };

  void start_client(Duration base_latency) {
    Client& client = clients.emplace_back(SendWindow(node));
    for (int index = 0; index < 256; ++index) scope.spawn(send_batches(client, base_latency));
  }

  Task<> send_batches(Client& client, Duration base_latency) {
    while (true) {
      const auto permit = co_await client.window.acquire_permit(kMiB);
      const LocalTime start_time = node.get_time();
      queue_end_time = std::max(queue_end_time, start_time) + kTimePerBatch;
      co_await sleep_for(node, queue_end_time - start_time + base_latency + storage_time);
      client.window.record_acknowledgement(kMiB, node.get_time() - start_time, storage_time);
      ++client.batch_count;
    }
  }

  static constexpr Duration kTimePerBatch = 1ms;

  simulation::Simulator simulator{1};
  simulation::Node& node = simulator.add_node("client");
  LocalTime queue_end_time;
  Duration storage_time{};
  std::deque<Client> clients;
  TaskScope scope;
};

TEST_F(SendWindowTest, OneClientFillsPathWithLongLatency) {
  start_client(80ms);
  simulator.run_for(20s);
  EXPECT_GT(clients[0].batch_count, 19s / kTimePerBatch);
}

TEST_F(SendWindowTest, OneClientFillsPathToDiskWithSlowSyncs) {
  storage_time = 150ms;
  start_client(1ms);
  simulator.run_for(20s);
  EXPECT_GT(clients[0].batch_count, 18s / kTimePerBatch);
}

TEST_F(SendWindowTest, LateClientsGetEqualSharesAndQueueStaysShort) {
  start_client(1ms);
  simulator.run_for(1s);
  for (int index = 0; index < 19; ++index) start_client(1ms);
  simulator.run_for(5s);
  for (Client& client : clients) client.batch_count = 0;
  simulator.run_for(20s);
  const auto [slowest, fastest] = std::ranges::minmax_element(clients, {}, &Client::batch_count);
  EXPECT_GT(2 * slowest->batch_count, fastest->batch_count);
  EXPECT_LT(queue_end_time - node.get_time(), 250ms);
}

}  // namespace
}  // namespace leasefs::client
