#include <ranges>

#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

using testing::HasSubstr;

class RepairTest : public ClusterFixture {
 protected:
  RepairTest() : ClusterFixture(6) {}

  void set_copies_finishing(bool finishes_copies) {
    for (FakeDataServer& server : data_servers_) server.finishes_copies = finishes_copies;
  }
  void set_draining(const FakeDataServer& server, bool is_draining = true) {
    pb::SetDraining::Request request;
    request.set_server_name(server.node.get_name());
    request.set_is_draining(is_draining);
    get_value(operator_->call<pb::SetDraining>(request));
  }
  Result<pb::LayoutError::Reply> report_error(const pb::Layout& layout,
                                              const FakeDataServer& server, bool is_full) {
    pb::LayoutError::Request request;
    request.set_layout_id(layout.layout_id());
    request.set_server_id(server.id);
    request.set_is_full(is_full);
    return client_.call<pb::LayoutError>(request);
  }
  pb::Layout open_with_one_round(std::string_view path) {
    pb::Open::Request request = make_open_request(path);
    request.mutable_striping()->set_stripe_count(data_servers_.size());
    return get_value(client_.call<pb::Open>(request)).layout();
  }
  void expect_regular_placement(std::string_view path) {
    for (const StripePlacement& stripe : get_placement(path).stripes) {
      ASSERT_EQ(stripe.replicas.size(), 2);
      EXPECT_EQ(stripe.replicas[0].state, pb::REPLICA_IN_SYNC);
      EXPECT_EQ(stripe.replicas[1].state, pb::REPLICA_IN_SYNC);
    }
  }
  int count_in_sync(std::string_view path, const FakeDataServer& server) {
    return count_replicas(path, server, pb::REPLICA_IN_SYNC);
  }

  ScriptedClient& client_ = add_client();
  FakeDataServer& victim_ = data_servers_[0];
};

TEST_F(RepairTest, WrittenFileLeavesKilledServerInOneEpochAndCommitWaitsForCopy) {
  const pb::Layout layout = client_.open_file("/file");
  set_copies_finishing(false);
  victim_.kill_process();
  simulator_.run_for(450ms);
  EXPECT_EQ(count_replicas("/file", victim_, pb::REPLICA_RETIRED), 2);
  ASSERT_EQ(client_.changes.size(), 1);
  EXPECT_EQ(client_.changes[0].epoch(), layout.epoch() + 1);
  EXPECT_FALSE(
      get_value(client_.call<pb::LayoutCommit>(make_commit_request(layout, 1, 1))).is_applied());

  pb::LayoutCommit::Request request = make_commit_request(client_.refresh_layout(layout), 1, 1);
  const auto refusal = client_.call<pb::LayoutCommit>(request);
  ASSERT_EQ(get_error_code(refusal), ErrorCode::kRetryLater);
  EXPECT_THAT(refusal.error().message, HasSubstr("ds0 is down"));
  set_copies_finishing(true);
  EXPECT_TRUE(get_value(client_.call<pb::LayoutCommit>(request)).is_applied());
  simulator_.run_for(100ms);
  expect_regular_placement("/file");
}

TEST_F(RepairTest, IdleFileIsRepairedOnlyAfterRepairDelay) {
  write_file("/file");
  const Placement placement = get_placement("/file");
  victim_.kill_process();
  simulator_.run_for(10s);
  EXPECT_EQ(get_status().degraded_stripe_count(), 2);
  victim_.start_process();
  simulator_.run_for(options_.repair_delay);
  EXPECT_EQ(get_placement("/file"), placement);

  victim_.kill_process();
  simulator_.run_for(options_.repair_delay + 2s);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
  EXPECT_EQ(count_in_sync("/file", victim_), 0);
  expect_regular_placement("/file");
}

TEST_F(RepairTest, EmptyStripesMoveWithoutCopyWhenOpenedForWriting) {
  client_.close_layout(client_.open_file("/file"));
  set_copies_finishing(false);
  victim_.kill_process();
  simulator_.run_for(1s);
  client_.open_file("/file");
  EXPECT_EQ(count_in_sync("/file", victim_), 0);
  expect_regular_placement("/file");
}

TEST_F(RepairTest, ReplacesDeadTargetAndNeverRetiresLastInSyncReplica) {
  pb::Open::Request request = make_open_request("/file");
  request.mutable_striping()->set_stripe_count(1);
  get_value(client_.call<pb::Open>(request));
  const auto get_replicas = [&] { return get_placement("/file").stripes[0].replicas; };
  set_copies_finishing(false);
  for (const size_t index : {0, 2, 1}) {
    get_data_server(get_replicas().at(index).server_id).kill_process();
    simulator_.run_for(1s);
  }
  const auto replicas = get_replicas();
  EXPECT_EQ(replicas[0].state, pb::REPLICA_RETIRED);
  EXPECT_EQ(replicas[1].state, pb::REPLICA_IN_SYNC);
  EXPECT_EQ(replicas[2].state, pb::REPLICA_RETIRED);
  EXPECT_EQ(replicas.at(3).state, pb::REPLICA_SYNCING);

  get_data_server(replicas[0].server_id).start_process();
  set_copies_finishing(true);
  simulator_.run_for(3s);
  // The absent mirror may alone hold batches of the writer.
  const auto retained = get_replicas();
  ASSERT_EQ(retained.size(), 4);
  EXPECT_EQ(get_status().degraded_stripe_count(), 1);
  for (size_t index = 0; index < retained.size(); ++index) {
    EXPECT_EQ(retained[index].state, index < 2 ? pb::REPLICA_IN_SYNC : pb::REPLICA_RETIRED);
  }
  EXPECT_EQ(std::ranges::count(retained, replicas[1].server_id, &ReplicaPlacement::server_id), 1);
  get_value(client_.call<pb::Disconnect>());
  simulator_.run_for(1s);
  expect_regular_placement("/file");
}

TEST_F(RepairTest, ServerWithEmptyDiskIsNotReliedOnUntilItHasCopied) {
  write_file("/file");
  victim_.kill_process();
  victim_.has_lost_data = true;
  victim_.finishes_copies = false;
  victim_.start_process();
  simulator_.run_for(2s);
  EXPECT_EQ(count_replicas("/file", victim_, pb::REPLICA_SYNCING), 2);
  EXPECT_EQ(get_status().degraded_stripe_count(), 2);
  victim_.finishes_copies = true;
  simulator_.run_for(2s);
  EXPECT_EQ(count_in_sync("/file", victim_), 2);
}

TEST_F(RepairTest, KeepsRecordsOfStripeWithTooFewReplicas) {
  victim_.batch_stripe_count = 1;
  for (size_t index = 1; index < data_servers_.size(); ++index) data_servers_[index].kill_process();
  simulator_.run_for(1s);
  const FileId file_id = client_.open_file("/file").file_id();
  get_value(client_.call<pb::Disconnect>());
  simulator_.run_for(2s);
  victim_.kill_process();
  victim_.files.clear();
  victim_.start_process();
  simulator_.run_for(1s);
  EXPECT_THAT(victim_.files[file_id][0].record_kinds, testing::ElementsAre(pb::RECORD_ABORT));
}

TEST_F(RepairTest, VersionOfReplicaThatIsAheadReachesItsMirror) {
  pb::ReplicaReport report;
  report.set_file_id(write_file("/file"));
  report.set_durable_version(4);
  simulator_.run_for(1s);
  const auto replicas = get_placement("/file").stripes[0].replicas;
  get_data_server(replicas[0].server_id).queue_report(report);
  simulator_.run_for(1s);
  EXPECT_EQ(get_data_server(replicas[1].server_id).files[report.file_id()][0].update.version(), 4);
}

TEST_F(RepairTest, OneStalledDiskIsFailureAndManyAreLoad) {
  for (FakeDataServer& server : data_servers_) server.stall_start_time = server.node.get_time();
  simulator_.run_for(5s);
  EXPECT_EQ(get_server_status(victim_).state(), "up");
  for (FakeDataServer& server : data_servers_) server.stall_start_time.reset();
  simulator_.run_for(1s);

  victim_.stall_start_time = victim_.node.get_time();
  simulator_.run_for(options_.failure_timeout + 200ms);
  EXPECT_EQ(get_server_status(victim_).state(), "down");
  EXPECT_THAT(get_server_status(victim_).problem(), HasSubstr("disk"));
}

TEST_F(RepairTest, StalledDisksDoNotDelayTheDetectionOfASilentServer) {
  for (FakeDataServer& server : data_servers_) server.stall_start_time = server.node.get_time();
  victim_.node.set_paused(true);
  simulator_.run_for(options_.failure_timeout + 200ms);
  EXPECT_THAT(get_server_status(victim_).problem(), HasSubstr("no heartbeats"));
  EXPECT_EQ(get_server_status(data_servers_[1]).state(), "up");
}

TEST_F(RepairTest, ReplicasOfAWrittenFileAreCopiedToDifferentServers) {
  client_.open_file("/file");
  FakeDataServer& spare = add_data_server();
  spare.start_process();
  wait_for_data_servers();
  set_copies_finishing(false);
  victim_.kill_process();
  simulator_.run_for(1s);
  EXPECT_EQ(get_status().syncing_replica_count(), 2);
  EXPECT_EQ(count_replicas("/file", spare, pb::REPLICA_SYNCING), 1);
}

TEST_F(RepairTest, NoServerIsBothSourceAndTargetForAWrittenFile) {
  constexpr int kFileCount = 20;
  for (int index = 0; index < kFileCount; ++index) client_.open_file(fmt::format("/{}", index));
  set_copies_finishing(false);
  victim_.kill_process();
  simulator_.run_for(1s);
  for (int index = 0; index < kFileCount; ++index) {
    std::set<ServerId> server_ids;
    for (const StripePlacement& stripe : get_placement(fmt::format("/{}", index)).stripes) {
      if (stripe.replicas.size() == 2) continue;
      for (const ReplicaPlacement& replica : stripe.replicas) server_ids.insert(replica.server_id);
    }
    EXPECT_EQ(server_ids.size(), 5);  // The killed server, two sources and two targets.
  }
}

TEST_F(RepairTest, CopiesOfDifferentWrittenFilesShareNoServer) {
  while (data_servers_.size() < 17) add_data_server().start_process();
  wait_for_data_servers();
  const std::array paths{"/0", "/1", "/2", "/3"};
  for (const char* path : paths) open_with_one_round(path);
  set_copies_finishing(false);
  victim_.kill_process();
  simulator_.run_for(1s);
  std::set<ServerId> server_ids;
  for (const char* path : paths) {
    for (const StripePlacement& stripe : get_placement(path).stripes) {
      if (stripe.replicas.size() == 2) continue;
      for (const ReplicaPlacement& replica : stripe.replicas) server_ids.insert(replica.server_id);
    }
  }
  EXPECT_EQ(server_ids.size(), 17);  // The killed server, eight sources and eight targets.
}

TEST_F(RepairTest, SixteenServersShareTheRebuildOfOneWrittenFile) {
  while (data_servers_.size() < 17) add_data_server().start_process();
  wait_for_data_servers();
  client_.open_file("/file");
  set_copies_finishing(false);
  victim_.kill_process();
  simulator_.run_for(1s);
  std::map<ServerId, int> copy_counts;
  for (const StripePlacement& stripe : get_placement("/file").stripes) {
    if (stripe.replicas.size() == 2) continue;
    for (const ReplicaPlacement& replica : stripe.replicas) {
      if (replica.is_writable()) ++copy_counts[replica.server_id];
    }
  }
  EXPECT_THAT(copy_counts,
              testing::AllOf(testing::SizeIs(16), testing::Each(testing::Pair(testing::_, 1))));
}

TEST_F(RepairTest, UnwrittenStripesLeaveADrainedServerOnlyForAWriter) {
  client_.close_layout(client_.open_file("/file"));
  const Placement placement = get_placement("/file");
  set_draining(victim_);
  EXPECT_EQ(get_server_status(victim_).state(), "drained");
  simulator_.run_for(2s);
  EXPECT_EQ(get_placement("/file"), placement);
  client_.open_file("/file");
  EXPECT_EQ(count_in_sync("/file", victim_), 0);
  expect_regular_placement("/file");
  EXPECT_EQ(get_server_status(victim_).state(), "drained");
}

TEST_F(RepairTest, FilesThatAreReportedOneByOneGetDifferentTargets) {
  while (data_servers_.size() < 17) add_data_server().start_process();
  wait_for_data_servers();
  const std::array paths{"/0", "/1", "/2", "/3"};
  std::vector<pb::Layout> layouts;
  layouts.reserve(paths.size());
  for (const char* path : paths) layouts.push_back(open_with_one_round(path));
  FakeDataServer& spare = add_data_server();  // It has the fewest replicas of each file.
  spare.start_process();
  wait_for_data_servers();
  set_copies_finishing(false);
  for (const pb::Layout& layout : layouts) get_value(report_error(layout, victim_, false));
  int copy_count = 0;
  for (const char* path : paths) copy_count += count_replicas(path, spare, pb::REPLICA_SYNCING);
  EXPECT_EQ(copy_count, 1);
}

TEST_F(RepairTest, FailoverChangesNoPlacementAndMakesNoNarrowOne) {
  client_.open_file("/file");
  const Placement placement = get_placement("/file");
  network_.set_isolated(victim_.node, true);
  fail_over();
  pb::Open::Request request = make_open_request("/new");
  EXPECT_EQ(get_error_code(client_.call<pb::Open>(request)), ErrorCode::kRetryLater);
  network_.heal_partitions();
  wait_for_data_servers();
  EXPECT_EQ(get_value(client_.call<pb::Open>(request)).layout().placement().window().stripe_count(),
            6);
  simulator_.run_for(10s);
  EXPECT_EQ(get_placement("/file"), placement);
}

TEST_F(RepairTest, ServerThatDiesDuringATakeoverIsDownAfterFailureTimeout) {
  client_.open_file("/file");
  victim_.kill_process();
  fail_over();
  simulator_.run_for(options_.failure_timeout + 500ms);
  EXPECT_EQ(count_in_sync("/file", victim_), 0);
}

TEST_F(RepairTest, ClientThatIsCutOffMovesFileFromAtMostTwoServers) {
  const pb::Layout layout = client_.open_file("/file");
  int vacated_count = 0;
  for (const FakeDataServer& server : data_servers_) {
    get_value(report_error(layout, server, false));
    simulator_.run_for(1s);
    vacated_count += count_in_sync("/file", server) == 0 ? 1 : 0;
  }
  EXPECT_EQ(vacated_count, 2);
  expect_regular_placement("/file");
}

TEST_F(RepairTest, FullServerIsReplacedAndFullClusterHasNoSpace) {
  const pb::Layout layout = client_.open_file("/file");
  victim_.heartbeat.set_is_full(true);
  EXPECT_TRUE(report_error(layout, victim_, true));
  EXPECT_EQ(count_in_sync("/file", victim_), 0);
  for (FakeDataServer& server : data_servers_) server.heartbeat.set_is_full(true);
  simulator_.run_for(1s);
  EXPECT_EQ(get_error_code(report_error(layout, data_servers_[1], true)), ErrorCode::kNoSpace);
  EXPECT_EQ(get_error_code(client_.call<pb::Open>(make_open_request("/new"))), ErrorCode::kNoSpace);
}

TEST_F(RepairTest, FullServerIsReplacedByOneThatWasReportedAsUnreachable) {
  const pb::Layout layout = client_.open_file("/file");
  for (const size_t index : {1, 2}) get_value(report_error(layout, data_servers_[index], false));
  simulator_.run_for(2s);
  for (FakeDataServer& server : data_servers_) {
    server.heartbeat.set_is_full(&server != &data_servers_[1] && &server != &data_servers_[2]);
  }
  simulator_.run_for(1s);
  EXPECT_TRUE(report_error(layout, victim_, true));
  simulator_.run_for(2s);
  EXPECT_EQ(count_in_sync("/file", victim_), 0);
}

TEST_F(RepairTest, WriteToAFullServerWaitsForAServerThatMayReturn) {
  const pb::Layout layout = client_.open_file("/file");
  for (FakeDataServer& server : data_servers_) server.heartbeat.set_is_full(true);
  data_servers_[1].kill_process();
  simulator_.run_for(1s);
  EXPECT_TRUE(report_error(layout, victim_, true));
  simulator_.run_for(options_.repair_delay);
  EXPECT_EQ(get_error_code(report_error(layout, victim_, true)), ErrorCode::kNoSpace);
}

TEST_F(RepairTest, RebalanceAwaitsASuspectedTargetWithoutOtherMoves) {
  get_value(report_error(client_.open_file("/open"), victim_, false));
  for (int index = 0; index < 20; ++index) write_file(fmt::format("/{}", index));
  get_value(operator_->call<pb::Rebalance>({}));
  simulator_.run_for(20s);
  set_copies_finishing(false);
  simulator_.run_for(5s);
  EXPECT_EQ(get_status().syncing_replica_count(), 0);
  EXPECT_TRUE(get_status().is_rebalancing());
  EXPECT_EQ(get_status().rebalance_problem(), "");
  set_copies_finishing(true);
  simulator_.run_for(40s);
  EXPECT_FALSE(get_status().is_rebalancing());
  EXPECT_GE(get_server_status(victim_).replica_count(), 20);
}

TEST_F(RepairTest, RebalanceEndsIfASuspectedServerNeedsNoReplica) {
  for (int index = 0; index < 20; ++index) write_file(fmt::format("/{}", index), 60 * kMiB);
  get_value(report_error(client_.open_file("/open"), victim_, false));
  get_value(operator_->call<pb::Rebalance>({}));
  simulator_.run_for(20s);
  EXPECT_THAT(get_server_status(victim_).problem(), HasSubstr("cannot reach"));
  EXPECT_FALSE(get_status().is_rebalancing());
}

TEST_F(RepairTest, RebalanceCancelsNamesAndRetriesStalledMoves) {
  for (int index = 0; index < 40; ++index) write_file(fmt::format("/{}", index), 60 * kMiB);
  FakeDataServer& target = add_data_server();
  target.start_process();
  wait_for_data_servers();
  target.finishes_copies = false;
  get_value(operator_->call<pb::Rebalance>());
  simulator_.run_for(15s);
  EXPECT_EQ(get_status().syncing_replica_count(), 0);
  EXPECT_THAT(get_status().rebalance_problem(), HasSubstr(get_server_status(target).name()));
  EXPECT_THAT(get_server_status(target).problem(), HasSubstr("stalled"));
  set_copies_finishing(true);
  simulator_.run_for(25s);
  EXPECT_FALSE(get_status().is_rebalancing());
  EXPECT_NEAR(get_server_status(target).replica_count(), get_server_status(victim_).replica_count(),
              2);
}

// A second plan may move replicas among the old servers, and then has a stall timeout of its own.
TEST_F(RepairTest, RebalanceCancelsNamesAndRetriesMovesIfAllCopiesStall) {
  for (int index = 0; index < 40; ++index) write_file(fmt::format("/{}", index), 60 * kMiB);
  FakeDataServer& target = add_data_server();
  target.start_process();
  wait_for_data_servers();
  set_copies_finishing(false);
  get_value(operator_->call<pb::Rebalance>());
  simulator_.run_for(15s);
  EXPECT_EQ(get_server_status(target).replica_count(), 0);
  EXPECT_THAT(get_server_status(target).problem(), HasSubstr("stalled"));
  simulator_.run_for(10s);
  EXPECT_EQ(get_status().syncing_replica_count(), 0);
  EXPECT_THAT(get_status().rebalance_problem(), HasSubstr(get_server_status(target).name()));
  set_copies_finishing(true);
  simulator_.run_for(15s);
  EXPECT_FALSE(get_status().is_rebalancing());
  EXPECT_NEAR(get_server_status(target).replica_count(), get_server_status(victim_).replica_count(),
              2);
}

TEST_F(RepairTest, DrainBoundsItsCopiesKeepsSourcesAndResumesAfterFailover) {
  for (int index = 0; index < 40; ++index) write_file(fmt::format("/{}", index));
  set_copies_finishing(false);
  set_draining(victim_);
  simulator_.run_for(3s);
  EXPECT_EQ(get_status().syncing_replica_count(), 4 * data_servers_.size());
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
  EXPECT_EQ(get_server_status(victim_).state(), "draining");
  EXPECT_THAT(victim_.deleted_file_ids, testing::IsEmpty());

  fail_over();
  set_copies_finishing(true);
  simulator_.run_for(10s);
  EXPECT_EQ(get_server_status(victim_).state(), "drained");
  EXPECT_THAT(victim_.files, testing::IsEmpty());
}

TEST_F(RepairTest, DrainMovesAWrittenFileAfterItsCloseOrMoveDelay) {
  const pb::Layout layout = client_.open_file("/closed");
  ASSERT_TRUE(client_.call<pb::LayoutCommit>(make_commit_request(layout, 1, 64 * kMiB)));
  client_.open_file("/open");
  set_draining(victim_);
  simulator_.run_for(options_.move_delay - 5s);
  EXPECT_THAT(client_.changes, testing::IsEmpty());
  client_.close_layout(layout);
  simulator_.run_for(2s);
  EXPECT_EQ(count_in_sync("/closed", victim_), 0);
  EXPECT_EQ(count_in_sync("/open", victim_), 2);
  simulator_.run_for(6s);
  EXPECT_EQ(get_server_status(victim_).state(), "drained");
}

TEST_F(RepairTest, FailoverDoesNotRestartTheMoveDelayOfADrain) {
  const int64_t wall_time_ns = get_active_node().node.get_wall_time_ns();
  for (MetadataNode& server : metadata_nodes_) {
    server.node.step_wall_clock(Duration(wall_time_ns - server.node.get_wall_time_ns()));
  }
  client_.open_file("/open");
  set_draining(victim_);
  simulator_.run_for(options_.move_delay / 2);
  fail_over();
  simulator_.run_for(5s);
  EXPECT_EQ(count_in_sync("/open", victim_), 2);
  simulator_.run_for(options_.move_delay / 2);
  EXPECT_EQ(get_server_status(victim_).state(), "drained");
}

TEST_F(RepairTest, RebalanceMovesAWrittenFileAfterMoveDelay) {
  for (int index = 0; index < 4; ++index) {
    write_file(fmt::format("/{}", index), 60 * kMiB);
    client_.open_file(fmt::format("/{}", index));
  }
  FakeDataServer& added_server = add_data_server();
  added_server.start_process();
  wait_for_data_servers();
  get_value(operator_->call<pb::Rebalance>());
  simulator_.run_for(options_.move_delay - 1s);
  EXPECT_EQ(get_server_status(added_server).replica_count(), 0);
  EXPECT_TRUE(get_status().is_rebalancing());
  simulator_.run_for(10s);
  EXPECT_GT(get_server_status(added_server).replica_count(), 0);
  EXPECT_FALSE(get_status().is_rebalancing());
}

TEST_F(RepairTest, DrainWithoutRoomSaysSoUntilThereIsRoom) {
  write_file("/file");
  for (FakeDataServer& server : data_servers_) server.heartbeat.set_free_bytes(kMiB);
  simulator_.run_for(1s);
  set_draining(victim_);
  simulator_.run_for(5s);
  EXPECT_EQ(get_server_status(victim_).state(), "draining");
  EXPECT_THAT(get_server_status(victim_).problem(), HasSubstr("room"));
  add_data_server().start_process();
  simulator_.run_for(5s);
  EXPECT_EQ(get_server_status(victim_).state(), "drained");
}

TEST_F(RepairTest, RebalanceFillsNewServerAndEndsAcrossFailover) {
  for (int index = 0; index < 14; ++index) write_file(fmt::format("/{}", index), 60 * kMiB);
  add_data_server().start_process();
  wait_for_data_servers();
  set_copies_finishing(false);
  get_value(operator_->call<pb::Rebalance>());
  simulator_.run_for(1s);
  EXPECT_GT(get_status().rebalance_remaining_bytes(), 0);
  fail_over();
  set_copies_finishing(true);
  simulator_.run_for(20s);
  EXPECT_FALSE(get_status().is_rebalancing());
  for (const FakeDataServer& server : data_servers_) {
    EXPECT_NEAR(get_server_status(server).replica_count(), 24, 1);
  }
}

TEST_F(RepairTest, RejectedServerKeepsItsReplicasOnceTheFileHasNoWriter) {
  write_file("/file");
  const pb::Layout layout = client_.open_file("/file");
  for (FakeDataServer& server : data_servers_ | std::views::drop(1)) set_draining(server);
  get_value(report_error(layout, data_servers_[1], false));
  simulator_.run_for(5s);
  get_value(report_error(layout, victim_, false));
  pb::LayoutCommit::Request close = make_commit_request(layout, 1, 1);
  close.set_close(true);
  close.set_known_epoch(get_placement("/file").epoch);
  ASSERT_TRUE(get_value(client_.call<pb::LayoutCommit>(close)).is_applied());
  const int replica_count = count_in_sync("/file", victim_);
  for (FakeDataServer& server : data_servers_ | std::views::drop(1)) set_draining(server, false);
  simulator_.run_for(57s);  // The expiry of the first rejection has the file planned again.
  EXPECT_EQ(count_in_sync("/file", victim_), replica_count);
}

TEST_F(RepairTest, SuspicionCountsOnlyAgainstAServerThatReceivesNoWrites) {
  pb::LayoutError::Request request;
  request.set_layout_id(client_.open_file("/file").layout_id());
  request.set_server_id(victim_.id);
  request.set_is_suspicion(true);
  set_copies_finishing(false);
  for (const uint64_t backlog_bytes : {kMiB, uint64_t{0}}) {
    victim_.heartbeat.set_backlog_bytes(backlog_bytes);
    simulator_.run_for(2s);
    get_value(client_.call<pb::LayoutError>(request));
    EXPECT_EQ(count_replicas("/file", victim_, pb::REPLICA_RETIRED), backlog_bytes > 0 ? 0 : 2);
  }
}

TEST_F(RepairTest, SuspicionsOfManyServersAreOverload) {
  pb::LayoutError::Request request;
  request.set_layout_id(client_.open_file("/file").layout_id());
  request.set_is_suspicion(true);
  for (FakeDataServer& server : data_servers_) server.heartbeat.set_backlog_bytes(kMiB);
  victim_.heartbeat.set_backlog_bytes(0);
  simulator_.run_for(2s);
  for (const FakeDataServer& server : data_servers_ | std::views::reverse) {
    request.set_server_id(server.id);
    get_value(client_.call<pb::LayoutError>(request));
  }
  EXPECT_EQ(get_placement("/file").epoch, 1);
}

TEST_F(RepairTest, FailuresOfManyBusyServersAreCongestion) {
  const pb::Layout layout = client_.open_file("/file");
  for (FakeDataServer& server : data_servers_) server.heartbeat.set_backlog_bytes(kMiB);
  simulator_.run_for(2s);
  pb::LayoutError::Request request;
  request.set_layout_id(layout.layout_id());
  for (const bool is_suspicion : {true, false}) {
    request.set_is_suspicion(is_suspicion);
    for (const FakeDataServer& server : data_servers_) {
      request.set_server_id(server.id);
      get_value(client_.call<pb::LayoutError>(request));
    }
  }
  EXPECT_EQ(get_placement("/file").epoch, 1);
}

TEST_F(RepairTest, ServerThatMostWritersReachIsLeftOnlyAfterRepeatedReports) {
  const pb::Layout layout = client_.open_file("/file");
  for (int count = 0; count < 2; ++count) add_client().open_file("/file");
  set_copies_finishing(false);
  victim_.heartbeat.set_backlog_bytes(kMiB);
  for (const int retired_count : {0, 0, 2}) {
    simulator_.run_for(5s);
    get_value(report_error(layout, victim_, false));
    EXPECT_EQ(count_replicas("/file", victim_, pb::REPLICA_RETIRED), retired_count);
  }
}

TEST_F(RepairTest, ReportsOfAMinorityRetireOneServerAtATime) {
  const pb::Layout layout = client_.open_file("/file");
  for (int count = 0; count < 2; ++count) add_client().open_file("/file");
  set_copies_finishing(false);
  for (FakeDataServer& server : data_servers_) server.heartbeat.set_backlog_bytes(kMiB);
  FakeDataServer& second = data_servers_[1];
  for (const int expected_count : {0, 0, 1, 1, 2}) {
    simulator_.run_for(5s);
    int server_count = 0;
    for (const FakeDataServer* server : {&victim_, &second}) {
      get_value(report_error(layout, *server, false));
      server_count += count_replicas("/file", *server, pb::REPLICA_RETIRED) > 0 ? 1 : 0;
    }
    EXPECT_EQ(server_count, expected_count);
  }
}

// Every server writes 10 MiB/s. Servers 0 and 1 are always busy, the others for 5% of the time.
class SlowDiskTest : public RepairTest {
 protected:
  static constexpr size_t kSlowServerCount = 2;

  // The replicas on the slow servers have `slow_replica_bytes`, and the others 8 MiB.
  void write_file(uint64_t slow_replica_bytes = kMiB) {
    const pb::Layout layout = open_with_one_round("/file");
    const Placement placement = get_placement("/file");
    for (size_t index = 0; index < data_servers_.size(); ++index) {
      FakeDataServer& server = data_servers_[index];
      for (const uint32_t stripe : placement.stripes.find_stripes(server.id)) {
        pb::ReplicaSize& size = *server.heartbeat.mutable_space()->add_resized_replicas();
        size.set_file_id(layout.file_id());
        size.set_stripe(stripe);
        size.set_stored_bytes(index < kSlowServerCount ? slow_replica_bytes : 8 * kMiB);
      }
    }
  }

  // Returns how many servers the status then lists as slow.
  size_t count_slow_servers_after_load(uint64_t copied_bytes_per_step) {
    constexpr Duration kStep = 20ms;
    for (Duration time = 0s; time < 5s; time += kStep) {
      for (size_t index = 0; index < data_servers_.size(); ++index) {
        pb::Heartbeat::Request& heartbeat = data_servers_[index].heartbeat;
        const bool is_slow = index < kSlowServerCount;
        heartbeat.mutable_flow()->set_received_bytes(heartbeat.flow().received_bytes() + kMiB / 5);
        heartbeat.set_copied_bytes(heartbeat.copied_bytes() + copied_bytes_per_step);
        heartbeat.set_write_busy_ns(heartbeat.write_busy_ns() + kStep.count() / (is_slow ? 1 : 20));
        heartbeat.set_backlog_bytes(is_slow ? 40 * kMiB : 0);
      }
      simulator_.run_for(kStep);
    }
    return std::ranges::count_if(data_servers_, [&](const FakeDataServer& server) {
      return get_server_status(server).problem().find("slower") != std::string::npos;
    });
  }
};

TEST_F(SlowDiskTest, SmallClusterLeavesOnlyOneSlowServer) {
  write_file();
  EXPECT_EQ(count_slow_servers_after_load(0), 1);
}

TEST_F(SlowDiskTest, ServerThatAlsoCopiesSlowlyIsSlow) {
  write_file();
  EXPECT_EQ(count_slow_servers_after_load(kMiB / 5), 1);
}

TEST_F(SlowDiskTest, ServerIsNotSlowWhileItReceivesACopy) {
  write_file();
  EXPECT_EQ(count_slow_servers_after_load(3 * kMiB), 0);
  EXPECT_EQ(count_slow_servers_after_load(0), 1);
}

TEST_F(SlowDiskTest, ServerWhoseReplicasDoNotLagIsNotSlow) {
  write_file(8 * kMiB);
  EXPECT_EQ(count_slow_servers_after_load(0), 0);
}

}  // namespace
}  // namespace leasefs::metadata
