// Checks that the simulated runtime, network, disk and store keep their contracts.
#include "simulation/simulator.h"

#include <gmock/gmock.h>

#include "common/cluster_clock.h"
#include "simulation/disk.h"
#include "simulation/network.h"
#include "simulation/store.h"

namespace leasefs::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(NodeTest, TimersAreNeverEarlyAndDriftIsBounded) {
  Simulator simulator(1);
  std::set<Duration> elapsed_times;
  for (int index = 0; index < 20; ++index) {
    Node& node = simulator.add_node("node");
    const LocalTime start = node.get_time();
    node.schedule_timer(1234567ns,
                        [&node, start] { EXPECT_GE(node.get_time() - start, 1234567ns); });
    simulator.run_for(100s);
    elapsed_times.insert(node.get_time() - start);
  }
  EXPECT_GT(*elapsed_times.rbegin() - *elapsed_times.begin(), 1ms);
  EXPECT_LE(*elapsed_times.rbegin() - *elapsed_times.begin(), get_max_drift(100s));
}

TEST(NodeTest, SizeLimitIsEqualOnAllNodesAndNeverBelowItsMinimum) {
  Simulator simulator(1);
  Node& first = simulator.add_node("first");
  Node& second = simulator.add_node("second");
  EXPECT_EQ(first.get_size_limit({"unchanged", 1000, 10}), 1000);
  simulator.set_size_limit("explicit", 77);
  simulator.set_shrink_probability(1);
  const uint64_t value = first.get_size_limit({"shrunk", 1000, 10});
  EXPECT_THAT(value, testing::AllOf(testing::Ge(10), testing::Le(40)));
  EXPECT_EQ(second.get_size_limit({"shrunk", 1000, 10}), value);
  EXPECT_EQ(second.get_size_limit({"unchanged", 1000, 10}), 1000);
  EXPECT_EQ(second.get_size_limit({"explicit", 1000, 10}), 77);
}

TEST(NodeTest, PauseDefersAndCrashDropsCallbacks) {
  Simulator simulator(1);
  Node& node = simulator.add_node("node");
  std::vector<int> values;
  node.set_paused(true);
  node.post([&] { values.push_back(1); });
  Timer cancelled(node, 1ms, [&] { values.push_back(2); });
  node.schedule_timer(5s, [&] { values.push_back(3); });
  simulator.run_for(1s);
  EXPECT_THAT(values, IsEmpty());
  cancelled = {};
  node.set_paused(false);
  simulator.run_for(1s);
  node.crash();
  simulator.run_for(10s);
  EXPECT_THAT(values, ElementsAre(1));
}

class NetworkTest : public testing::Test {
 protected:
  NetworkTest() {
    listener = *network.attach_node(server, rpc::Role::kServer)
                    .listen("server:0", [this](std::unique_ptr<rpc::Connection> connection) {
                      accepted = std::move(connection);
                      accepted->start({[this](rpc::Frame frame) { ids.push_back(frame.call_id); },
                                       [](Error) {}});
                    });
    outgoing = network.attach_node(client, rpc::Role::kOperator).connect(listener->get_address());
    outgoing->start({[](rpc::Frame) {}, [this](Error) { is_closed = true; }});
  }

  void send_frames(uint64_t count) {
    for (uint64_t id = 1; id <= count; ++id) outgoing->send({.call_id = id});
    simulator.run_for(1s);
  }

  Simulator simulator{1};
  SimulatedNetwork network{simulator};
  Node& server = simulator.add_node("server");
  Node& client = simulator.add_node("client");
  std::unique_ptr<rpc::Listener> listener;
  std::unique_ptr<rpc::Connection> accepted;
  std::unique_ptr<rpc::Connection> outgoing;
  std::vector<uint64_t> ids;
  bool is_closed = false;
};

TEST_F(NetworkTest, PartitionDelaysFramesAndKeepsTheirOrder) {
  network.set_blocked(client, server, true);
  send_frames(3);
  EXPECT_THAT(ids, IsEmpty());
  network.heal_partitions();
  simulator.run_for(1s);
  EXPECT_THAT(ids, ElementsAre(1, 2, 3));
  EXPECT_EQ(accepted->get_peer().role, rpc::Role::kOperator);
}

TEST_F(NetworkTest, FilterHoldsAndDropsFrames) {
  network.set_frame_filter([](const FrameEvent& event) {
    return std::array{FrameAction::kHold, FrameAction::kDrop,
                      FrameAction::kDeliver}[event.frame.call_id - 1];
  });
  send_frames(3);
  network.release_held_frames();
  simulator.run_for(1s);
  EXPECT_THAT(ids, ElementsAre(3, 1));
}

TEST_F(NetworkTest, OptionsReorderAndDuplicateFrames) {
  network.set_options({.reorder_probability = 0.2, .duplicate_probability = 0.2});
  send_frames(100);
  EXPECT_GT(ids.size(), 100);
  EXPECT_FALSE(std::ranges::is_sorted(ids));
}

TEST_F(NetworkTest, AbandonedConnectionIsResetOnlyAfterASend) {
  simulator.run_for(1s);
  network.abandon_connections(server);
  accepted.reset();
  simulator.run_for(1s);
  EXPECT_FALSE(is_closed);
  send_frames(1);
  EXPECT_TRUE(is_closed);
}

class DiskTest : public testing::Test {
 protected:
  std::shared_ptr<DiskFile> open_file() {
    return simulator.run_task(disk.open_file("log", Disk::OpenMode::kCreateIfMissing))->file;
  }
  Status fill_block(uint64_t offset, char value) {
    const Buffer block = Buffer::copy_from(std::string(kBlockSize, value));
    return simulator.run_task(open_file()->write(offset, {block}));
  }
  std::string read_byte(uint64_t offset) {
    return std::string(simulator.run_task(open_file()->read(offset, 1))->get_view());
  }

  Simulator simulator{1};
  SimulatedDisk disk{simulator.add_node("node")};
};

TEST_F(DiskTest, PowerLossKeepsSyncedBlocksAndASubsetOfOthers) {
  std::set<std::string> unsynced_values;
  for (int round = 0; round < 30; ++round) {
    ASSERT_TRUE(fill_block(0, 'a') && fill_block(kBlockSize, 'a'));
    ASSERT_TRUE(simulator.run_task(open_file()->sync()));
    ASSERT_TRUE(simulator.run_task(disk.sync_directory()));
    ASSERT_TRUE(fill_block(kBlockSize, 'b'));
    disk.kill_process();
    EXPECT_EQ(read_byte(kBlockSize), "b");
    disk.lose_power();
    EXPECT_EQ(read_byte(0), "a");
    unsynced_values.insert(read_byte(kBlockSize));
  }
  EXPECT_THAT(unsynced_values, ElementsAre("a", "b"));
}

TEST_F(DiskTest, SnapshotCapacityAndBitFlip) {
  ASSERT_TRUE(fill_block(0, 'a'));
  const auto snapshot = disk.take_snapshot();
  disk.flip_bit("log", 7, 1);
  EXPECT_EQ(read_byte(7), "c");
  disk.restore_snapshot(snapshot);
  EXPECT_EQ(read_byte(7), "a");
  disk.get_options().capacity_bytes = kBlockSize;
  EXPECT_TRUE(has_error(fill_block(kBlockSize, 'a'), ErrorCode::kNoSpace));
}

TEST_F(DiskTest, MisalignedWriteAborts) {
  EXPECT_DEATH(std::ignore = fill_block(512, 'a'), "kBlockSize");
}

TEST(StoreTest, AppendsConditionallyTrimsAndTimesOut) {
  Simulator simulator(1);
  SimulatedStore store(simulator);
  journal::Store& client = store.attach_node(simulator.add_node("node"));
  auto pending_read = client.read_entries(1, 10s);
  simulator.run_for(1s);
  EXPECT_EQ(simulator.run_task(client.append_entry(1, "a")), true);
  EXPECT_EQ(simulator.run_task(client.append_entry(1, "a")), true);
  EXPECT_EQ(simulator.run_task(client.append_entry(1, "b")), false);
  EXPECT_EQ(simulator.run_task(client.append_entry(2, "c")), true);
  EXPECT_THAT(*simulator.run_task(std::move(pending_read)), ElementsAre("a"));
  for (uint64_t index : {1, 2}) ASSERT_TRUE(simulator.run_task(client.save_snapshot({index, "s"})));
  EXPECT_TRUE(has_error(simulator.run_task(client.read_entries(1, 0s)), ErrorCode::kTrimmed));
  store.set_available(false);
  EXPECT_TRUE(has_error(simulator.run_task(client.load_snapshot()), ErrorCode::kTimeout));
}

}  // namespace
}  // namespace leasefs::simulation
