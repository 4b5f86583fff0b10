// Drains, failure domains and size estimates: what status calls safe is safe, and repair finishes.
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

using testing::HasSubstr;

class PlacementSafetyTest : public ClusterFixture {
 protected:
  void set_draining(const FakeDataServer& server) {
    pb::SetDraining::Request request;
    request.set_server_name(server.name);
    request.set_is_draining(true);
    get_value(operator_->call<pb::SetDraining>(request));
  }
  void set_copies_finishing(bool finishes_copies) {
    for (FakeDataServer& server : data_servers_) server.finishes_copies = finishes_copies;
  }
  void stop_for_maintenance(FakeDataServer& server) {
    pb::SetMaintenance::Request request;
    request.set_server_name(server.name);
    request.set_duration_ns(Duration(1h).count());
    get_value(operator_->call<pb::SetMaintenance>(request));
    server.kill_process();
  }
  void restart_in_domain(FakeDataServer& server, std::string domain) {
    server.kill_process();
    server.failure_domain = std::move(domain);
    server.start_process();
    simulator_.run_for(1s);
  }
  pb::Layout open_file(std::string_view path, uint32_t stripe_count) {
    pb::Open::Request request = make_open_request(path);
    request.mutable_striping()->set_stripe_count(stripe_count);
    return get_value(client_.call<pb::Open>(request)).layout();
  }
  void create_file(std::string_view path, uint32_t stripe_count, uint64_t size,
                   std::optional<uint64_t> written_bytes = {}) {
    pb::LayoutCommit::Request request = make_commit_request(open_file(path, stripe_count), 1, size);
    if (written_bytes) request.set_written_bytes(*written_bytes);
    request.set_compressed_bytes(request.written_bytes());
    request.set_close(true);
    ASSERT_TRUE(get_value(client_.call<pb::LayoutCommit>(request)).is_applied());
    simulator_.run_for(1s);
  }
  FakeDataServer& get_mirror(std::string_view path, size_t index) {
    return get_data_server(get_placement(path).stripes[0].replicas.at(index).server_id);
  }
  std::vector<FakeDataServer*> list_other_servers(std::string_view path) {
    std::vector<FakeDataServer*> servers;
    for (FakeDataServer& server : data_servers_) {
      if (count_in_sync(path, server) == 0) servers.push_back(&server);
    }
    return servers;
  }
  void set_space(uint64_t used_bytes, uint64_t free_bytes) {
    for (FakeDataServer& server : data_servers_) {
      server.heartbeat.set_used_bytes(used_bytes);
      server.heartbeat.set_free_bytes(free_bytes);
    }
    simulator_.run_for(1s);
  }
  int count_in_sync(std::string_view path, const FakeDataServer& server) {
    return count_replicas(path, server, pb::REPLICA_IN_SYNC);
  }

  ScriptedClient& client_ = add_client();
};

TEST_F(PlacementSafetyTest, NoWriterStartsOnADrainedServer) {
  client_.close_layout(open_file("/file", 1));
  FakeDataServer& drained = get_mirror("/file", 0);
  const std::vector<FakeDataServer*> others = list_other_servers("/file");
  set_draining(drained);
  ASSERT_EQ(get_server_status(drained).state(), "drained");
  for (FakeDataServer* server : others) server->kill_process();
  simulator_.run_for(1s);

  const pb::Layout layout = client_.open_file("/file");
  const auto request_grant = [&] {
    return client_.call<pb::LayoutGet>(make_get_request(layout, pb::IOMODE_WRITE, kWholeFile));
  };
  const auto refusal = request_grant();
  ASSERT_EQ(get_error_code(refusal), ErrorCode::kRetryLater);
  EXPECT_THAT(refusal.error().message, HasSubstr("drained data server " + drained.name));
  EXPECT_EQ(get_server_status(drained).state(), "drained");
  others[0]->start_process();
  simulator_.run_for(1s);
  EXPECT_TRUE(request_grant());
  EXPECT_EQ(count_in_sync("/file", drained), 0);
}

TEST_F(PlacementSafetyTest, HoleWithOnlyAnAbortRecordNeedsNoSource) {
  open_file("/file", 1);
  FakeDataServer& first = get_mirror("/file", 0);
  FakeDataServer& second = get_mirror("/file", 1);
  first.kill_process();
  second.kill_process();
  get_value(client_.call<pb::Disconnect>());
  simulator_.run_for(options_.repair_delay + 5s);
  EXPECT_EQ(count_in_sync("/file", first) + count_in_sync("/file", second), 0);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
}

TEST_F(PlacementSafetyTest, StripeWithOnlyUncommittedWritesCountsAsDegraded) {
  open_file("/file", 1);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
  set_copies_finishing(false);
  get_mirror("/file", 0).kill_process();
  EXPECT_EQ(get_status().degraded_stripe_count(), 1);
  simulator_.run_for(2s);
  EXPECT_EQ(get_status().degraded_stripe_count(), 1);
  set_copies_finishing(true);
  simulator_.run_for(2s);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
}

TEST_F(PlacementSafetyTest, TwoReplicasInOneFailureDomainAreOneMirror) {
  create_file("/file", 1, kMiB);
  set_copies_finishing(false);
  restart_in_domain(get_mirror("/file", 0), get_mirror("/file", 1).name);
  EXPECT_EQ(get_status().degraded_stripe_count(), 1);
  fail_over();
  wait_for_data_servers();
  EXPECT_EQ(get_status().degraded_stripe_count(), 1);
  ScriptedClient& writer = add_client();
  const pb::Layout layout = writer.open_file("/file");
  EXPECT_EQ(get_error_code(writer.call<pb::LayoutCommit>(make_commit_request(layout, 1, 1))),
            ErrorCode::kRetryLater);
}

TEST_F(PlacementSafetyTest, ChangedFailureDomainMovesIdleAndUnwrittenStripes) {
  create_file("/idle", 12, 64 * kMiB);
  client_.close_layout(open_file("/unwritten", 12));
  restart_in_domain(data_servers_[0], data_servers_[1].name);
  simulator_.run_for(3s);
  client_.open_file("/unwritten");
  for (const std::string_view path : {"/idle", "/unwritten"}) {
    for (const StripePlacement& stripe : get_placement(path).stripes) {
      EXPECT_LE(
          std::ranges::count(stripe.replicas, data_servers_[0].id, &ReplicaPlacement::server_id) +
              std::ranges::count(stripe.replicas, data_servers_[1].id,
                                 &ReplicaPlacement::server_id),
          1)
          << path;
    }
  }
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
}

TEST_F(PlacementSafetyTest, SparseFileIsRepairedAndDoesNotCountAsLoad) {
  create_file("/sparse", 1, 1024 * kGiB, kMiB);
  for (int index = 0; index < 20; ++index) create_file(fmt::format("/file{}", index), 4, 64 * kMiB);
  get_value(operator_->call<pb::Rebalance>());
  simulator_.run_for(10s);
  for (const FakeDataServer& server : data_servers_) {
    EXPECT_NEAR(get_server_status(server).replica_count(), 40, 3) << server.name;
  }
  set_space(55 * kGiB, 45 * kGiB);
  get_mirror("/sparse", 0).kill_process();
  simulator_.run_for(options_.repair_delay + 5s);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
}

TEST_F(PlacementSafetyTest, FileWithUnknownHolesIsRepairedByTheSizeOfItsSource) {
  create_file("/sparse", 1, 1024 * kGiB);
  set_space(55 * kGiB, 45 * kGiB);
  FakeDataServer& source = get_mirror("/sparse", 1);
  get_mirror("/sparse", 0).kill_process();
  simulator_.run_for(options_.repair_delay - 1s);
  const size_t update_count = source.file_update_count;
  simulator_.run_for(5s);
  ASSERT_EQ(get_status().degraded_stripe_count(), 1);
  EXPECT_EQ(source.file_update_count, update_count + 1);
  pb::ReplicaReport report;
  report.set_file_id(source.files.begin()->first);
  report.set_durable_version(1);
  report.set_stored_bytes(kMiB);
  source.queue_report(report);
  simulator_.run_for(3s);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
}

TEST_F(PlacementSafetyTest, DrainStartsNoCopyThatFitsNoDisk) {
  create_file("/file", 1, 2 * kGiB);
  for (FakeDataServer* server : list_other_servers("/file")) {
    for (int index = 0; index < 90; ++index) server->heartbeat.add_disks()->set_free_bytes(kGiB);
  }
  simulator_.run_for(1s);
  const Placement placement = get_placement("/file");
  FakeDataServer& source = get_mirror("/file", 0);
  set_draining(source);
  simulator_.run_for(3s);
  EXPECT_EQ(get_placement("/file"), placement);
  EXPECT_THAT(get_server_status(source).problem(), HasSubstr("the drain cannot proceed"));
}

TEST_F(PlacementSafetyTest, DrainNamesTheServerInMaintenanceThatItWaitsFor) {
  create_file("/file", 1, kMiB);
  FakeDataServer& source = get_mirror("/file", 0);
  FakeDataServer& mirror = get_mirror("/file", 1);
  stop_for_maintenance(mirror);
  set_draining(source);
  simulator_.run_for(5s);
  EXPECT_THAT(get_server_status(source).problem(),
              HasSubstr(mirror.name + ", which is in maintenance"));
  mirror.start_process();
  simulator_.run_for(3s);
  EXPECT_EQ(get_server_status(source).state(), "drained");
}

TEST_F(PlacementSafetyTest, RepairTargetInMaintenanceIsReplacedAfterRepairDelay) {
  create_file("/file", 1, kMiB);
  set_copies_finishing(false);
  get_mirror("/file", 0).kill_process();
  simulator_.run_for(options_.repair_delay + 2s);
  stop_for_maintenance(get_mirror("/file", 2));
  set_copies_finishing(true);
  const Placement placement = get_placement("/file");
  simulator_.run_for(options_.repair_delay - 1s);
  EXPECT_EQ(get_placement("/file"), placement);
  simulator_.run_for(4s);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
}

TEST_F(PlacementSafetyTest, MoveTargetInMaintenanceIsReplacedOnlyAfterAFailure) {
  create_file("/file", 1, kMiB);
  set_copies_finishing(false);
  set_draining(get_mirror("/file", 0));
  simulator_.run_for(2s);
  stop_for_maintenance(get_mirror("/file", 2));
  set_copies_finishing(true);
  const Placement placement = get_placement("/file");
  simulator_.run_for(2 * options_.repair_delay);
  EXPECT_EQ(get_placement("/file"), placement);
  get_mirror("/file", 0).kill_process();
  simulator_.run_for(3s);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
}

TEST_F(PlacementSafetyTest, SyncingMirrorInMaintenanceIsNotReplaced) {
  create_file("/file", 1, kMiB);
  FakeDataServer& mirror = get_mirror("/file", 0);
  mirror.kill_process();
  mirror.has_lost_data = true;
  mirror.finishes_copies = false;
  mirror.start_process();
  simulator_.run_for(2s);
  ASSERT_EQ(count_replicas("/file", mirror, pb::REPLICA_SYNCING), 1);
  stop_for_maintenance(mirror);
  const Placement placement = get_placement("/file");
  simulator_.run_for(2 * options_.repair_delay);
  EXPECT_EQ(get_placement("/file"), placement);
}

TEST_F(PlacementSafetyTest, CopiesToAStoppedTargetDoNotExhaustTheRepairBudget) {
  FakeDataServer& target = data_servers_[2];
  FakeDataServer& spare = data_servers_[3];
  target.kill_process();
  spare.kill_process();
  simulator_.run_for(1s);
  for (int index = 0; index < 40; ++index) create_file(fmt::format("/{}", index), 1, 4 * kMiB);
  target.finishes_copies = false;
  target.start_process();
  simulator_.run_for(1s);
  set_draining(data_servers_[0]);
  simulator_.run_for(2s);
  ASSERT_EQ(get_status().syncing_replica_count(), 4 * data_servers_.size());
  stop_for_maintenance(target);
  spare.start_process();
  data_servers_[0].kill_process();
  simulator_.run_for(options_.repair_delay + 5s);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
}

TEST_F(PlacementSafetyTest, SlowDrainDelaysNoRepair) {
  create_file("/wide", 48, 6 * kGiB);
  create_file("/file", 4, 4 * kMiB);
  set_copies_finishing(false);
  set_draining(data_servers_[0]);
  simulator_.run_for(3s);
  ASSERT_GE(get_status().syncing_replica_count(), 20);
  data_servers_[3].kill_process();
  simulator_.run_for(options_.repair_delay + 2s);
  EXPECT_EQ(count_in_sync("/wide", data_servers_[3]), 0);
}

TEST_F(PlacementSafetyTest, ReplacedProcessNeverGetsItsNameBack) {
  FakeDataServer& old_server = data_servers_[0];
  old_server.node.set_paused(true);
  simulator_.run_for(5s);
  FakeDataServer& replacement = add_data_server();
  replacement.name = old_server.name;
  replacement.start_process();
  simulator_.run_for(5s);
  ASSERT_EQ(replacement.id, old_server.id);
  old_server.node.set_paused(false);
  replacement.kill_process();
  simulator_.run_for(10s);
  EXPECT_THAT(old_server.refusal, HasSubstr("restart that server"));
  EXPECT_EQ(get_server_status(old_server).state(), "down");
}

TEST_F(PlacementSafetyTest, OldMachineDoesNotOvertakeItsReplacementAfterAFailover) {
  FakeDataServer& old_server = data_servers_[0];
  old_server.kill_process();
  simulator_.run_for(2s);
  FakeDataServer& replacement = add_data_server();
  replacement.name = old_server.name;
  replacement.start_process();
  simulator_.run_for(2s);
  old_server.start_process();
  network_.set_isolated(replacement.node, true);
  fail_over();
  simulator_.run_for(500ms);
  network_.heal_partitions();
  simulator_.run_for(5s);
  EXPECT_EQ(get_server_status(replacement).address(), replacement.node.get_name());
}

TEST_F(PlacementSafetyTest, RemovedProcessStaysRemovedAfterAChangeOfDisks) {
  FakeDataServer& server = data_servers_[0];
  set_draining(server);
  pb::RemoveServer::Request removal;
  removal.set_server_name(server.name);
  get_value(operator_->call<pb::RemoveServer>(removal));
  pb::Register::Request request;
  request.set_name(server.name);
  request.set_address(server.name);
  request.set_boot_id(1);
  request.set_needs_listing(true);
  request.set_has_applied_updates(true);
  ScriptedClient& process = start_client(rpc::Role::kServer);
  EXPECT_EQ(get_error_code(process.call<pb::Register>(request)), ErrorCode::kNotPermitted);
  request.set_has_applied_updates(false);
  EXPECT_TRUE(process.call<pb::Register>(request));
}

}  // namespace
}  // namespace leasefs::metadata
