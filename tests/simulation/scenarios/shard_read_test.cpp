// Reads of an erasure-coded file while shards are down, slow, lost or at different versions.
#include "simulation/scenarios/shard_fixture.h"
#include "unit/data/test_data.h"

namespace leasefs::simulation {
namespace {

using ShardReadScenario = ShardScenario;

TEST_F(ShardReadScenario, AnyTwoShardsMayBeDown) {
  commit_mixed_content();
  close_writer();
  EXPECT_TRUE(has_content());
  for (uint32_t first = 0; first < kScheme.get_replica_count(); ++first) {
    for (uint32_t second = 0; second < first; ++second) expect_content_without({first, second});
  }
}

TEST_F(ShardReadScenario, ASmallReadIsOneCallToEachDataShardAndMovesOnlyItsBytes) {
  commit_bytes(0, kMiB);
  close_writer();
  const auto file = open_file(false);
  ASSERT_THAT(read_range(*file, {0, 1}), is_ok());
  simulator.run_for(100ms);
  const auto shard_indexes = std::make_shared<std::multiset<uint32_t>>();
  const auto byte_count = std::make_shared<uint64_t>();
  cluster.get_monitor().observe_replies<pb::Read>(
      [=](const auto& /*call*/, const auto& request, const auto& /*reply*/, const auto& payload) {
        shard_indexes->insert(request.shard_index());
        *byte_count += get_total_size(payload);
      });
  EXPECT_TRUE(data::has_bytes(read_range(*file, {500000, 505000}), content.substr(500000, 5000)));
  simulator.run_for(100ms);
  EXPECT_THAT(*shard_indexes, testing::ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(*byte_count, 5000);
  EXPECT_THAT(simulator.run_task(file->close()), is_ok());
}

TEST_F(ShardReadScenario, ASmallReadWaitsOnlyForTheShardsThatHaveItsBytes) {
  commit_bytes(0, kMiB);
  close_writer();
  const auto file = open_file(false);
  const std::array nodes = {&find_shard(0).get_node(), &find_shard(3).get_node(),
                            &find_shard(4).get_node(), &find_shard(5).get_node()};
  for (Node* node : nodes) node->set_paused(true);
  EXPECT_TRUE(data::has_bytes(read_range(*file, {8000, 9000}), content.substr(8000, 1000)));
  for (Node* node : nodes) node->set_paused(false);
  EXPECT_THAT(simulator.run_task(file->close()), is_ok());
}

TEST_F(ShardReadScenario, TwoShardsThatHangAreReplacedByParity) {
  commit_mixed_content();
  close_writer();
  const auto file = open_file(false);
  ASSERT_THAT(read_range(*file, {0, 1}), is_ok());
  const std::array nodes = {&find_shard(1).get_node(), &find_shard(2).get_node()};
  for (Node* node : nodes) node->set_paused(true);
  const SimulatedTime start_time = simulator.get_time();
  EXPECT_TRUE(data::has_bytes(read_range(*file, {0, content.size()}), content));
  EXPECT_LT(simulator.get_time() - start_time, 1500ms);
  for (Node* node : nodes) node->set_paused(false);
  EXPECT_THAT(simulator.run_task(file->close()), is_ok());
}

TEST_F(ShardReadScenario, AReadWaitsUntilTheFourthShardReturns) {
  commit_mixed_content();
  close_writer();
  const std::array machines = {&find_shard(0), &find_shard(3), &find_shard(4)};
  for (DataMachine* machine : machines) machine->crash_process();
  simulator.schedule_event(5s, [&] { machines[1]->start_process(); });
  const SimulatedTime start_time = simulator.get_time();
  EXPECT_TRUE(has_content());
  EXPECT_GE(simulator.get_time() - start_time, 5s);
}

TEST_F(ShardReadScenario, ThreeEmptyDisksGiveAnErrorForTheirBytesOnly) {
  commit_bytes(0, 64 * kKiB);
  close_writer();
  replace_disks({0, 1, 2});
  const auto file = open_file(false);
  // Before and after the servers have given up the rows.
  for (const Duration delay : {5s, 60s}) {
    simulator.run_for(delay);
    EXPECT_THAT(read_range(*file, {0, content.size()}), fails_with(ErrorCode::kCorrupt));
    EXPECT_THAT(read_range(*file, {5000, 5001}), fails_with(ErrorCode::kCorrupt));
    EXPECT_TRUE(data::has_bytes(read_range(*file, {13000, 14000}), content.substr(13000, 1000)));
  }
  EXPECT_THAT(simulator.run_task(file->close()), is_ok());
}

TEST_F(ShardReadScenario, AReadOfMoreDegradedRowsThanOneReplyHoldsContinues) {
  // Each 100 bytes of the range lie in another row of the first batches, which is 16 KiB.
  for (uint64_t index = 0; index < 600; ++index) {
    write_bytes(index * 100, 100);
    write_bytes(kMiB + index * 16284, 16284);
  }
  close_writer();
  const auto file = open_file(false);
  find_shard(0).crash_process();
  const auto lengths = std::make_shared<std::set<uint32_t>>();
  cluster.get_monitor().observe_requests<pb::Read>(
      [lengths](const auto& request, const auto& /*payload*/) {
        lengths->insert(request.lengths(0));
      });
  EXPECT_TRUE(data::has_bytes(read_range(*file, {0, 60000}), content.substr(0, 60000)));
  EXPECT_EQ(lengths->size(), 2);
  EXPECT_THAT(simulator.run_task(file->close()), is_ok());
}

Task<> read_into(client::File& file, std::string& bytes, std::optional<Result<uint64_t>>& result) {
  const std::array pieces{client::ReadPiece{0, bytes}};
  result = co_await file.read(pieces);
}

TEST_F(ShardReadScenario, RepliesFromBeforeAndAfterAnOverwriteAreNotMixed) {
  commit_bytes(0, 64 * kKiB);
  const auto file = open_file(false);
  // No parity shard can take the place of the late one.
  const Node* late_node = &find_shard(2).get_node();
  const std::array parity_nodes = {&find_shard(4).get_node(), &find_shard(5).get_node()};
  cluster.get_network().set_frame_filter([&](const FrameEvent& event) {
    const bool is_held = (&event.destination == late_node ||
                          std::ranges::count(parity_nodes, &event.destination) > 0) &&
                         cluster.get_monitor().get_call(event).method == pb::Read::ID;
    return is_held ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const auto versions = std::make_shared<std::set<uint64_t>>();
  cluster.get_monitor().observe_replies<pb::Read>(
      [=](const auto& /*call*/, const auto& /*request*/, const auto& reply,
          const auto& /*payload*/) { versions->insert(reply.version()); });
  std::string bytes(content.size(), '?');
  std::optional<Result<uint64_t>> result;
  cluster.get_client_machines().back()->spawn_task(read_into(*file, bytes, result));
  ASSERT_TRUE(simulator.run_until([&] { return !versions->empty(); }));
  simulator.run_for(2ms);
  commit_bytes(0, content.size());
  simulator.run_for(100ms);
  ASSERT_FALSE(result);
  cluster.get_network().set_frame_filter({});
  cluster.get_network().release_held_frames();
  ASSERT_TRUE(simulator.run_until([&] { return result.has_value(); }));
  EXPECT_EQ(*result, content.size());
  EXPECT_EQ(versions->size(), 2);
  EXPECT_TRUE(data::has_bytes(bytes, content));
  EXPECT_THAT(simulator.run_task(file->close()), is_ok());
}

TEST_F(ShardReadScenario, HolesAreFoundWithoutTheFirstShard) {
  commit_bytes(kMiB, 100);
  close_writer();
  const auto file = open_file(false);
  find_shard(0).crash_process();
  EXPECT_EQ(simulator.run_task(file->seek(0, client::SeekTarget::kData)).value(), kMiB);
  EXPECT_THAT(simulator.run_task(file->close()), is_ok());
}

}  // namespace
}  // namespace leasefs::simulation
