// What operators see and do when data servers restart, are replaced, share a name or leave.
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

using testing::HasSubstr;

class ServerLifecycleTest : public ClusterFixture {
 protected:
  ServerLifecycleTest() : ClusterFixture(4) {}

  template <typename M>
  Result<typename M::Reply> call_for_server(const FakeDataServer& server,
                                            typename M::Request request = {}) {
    request.set_server_name(server.name);
    return operator_->call<M>(request);
  }
  void start_drain(const FakeDataServer& server) {
    pb::SetDraining::Request request;
    request.set_is_draining(true);
    get_value(call_for_server<pb::SetDraining>(server, request));
  }
  Result<pb::SetMaintenance::Reply> set_maintenance(Duration duration) {
    pb::SetMaintenance::Request request;
    request.set_duration_ns(duration.count());
    return call_for_server<pb::SetMaintenance>(server_, request);
  }
  // Starts a process with the name of `server_`, at another address and with an empty disk.
  FakeDataServer& start_duplicate() {
    FakeDataServer& duplicate = add_data_server();
    duplicate.name = server_.name;
    duplicate.start_process();
    return duplicate;
  }
  void set_copies_finishing(bool finishes_copies) {
    for (FakeDataServer& server : data_servers_) server.finishes_copies = finishes_copies;
  }
  // Collects the metrics as a scrape does.
  static std::optional<double> find_gauge(MetadataNode& node, std::string_view name) {
    node.server->update_gauges();
    for (const auto& family : node.metrics.Collect()) {
      if (family.name.ends_with(name) && !family.metric.empty()) {
        return family.metric.front().gauge.value;
      }
    }
    return std::nullopt;
  }

  FakeDataServer& server_ = data_servers_[0];
};

TEST_F(ServerLifecycleTest, StatusNeverCallsAServerUpAfterItsPowerLoss) {
  write_file("/file");
  network_.set_isolated(server_.node, true);
  const pb::GetStatus::Reply status = get_status();
  EXPECT_EQ(status.data_servers(0).state(), "down");
  EXPECT_EQ(status.degraded_stripe_count(), 2);
}

TEST_F(ServerLifecycleTest, EveryStatusAndScrapeAfterADiskReplacementCountsItsStripes) {
  simulator_.set_size_limit("files_per_update", 3);
  for (int index = 0; index < 20; ++index) write_file(fmt::format("/{}", index));
  set_copies_finishing(false);
  server_.kill_process();
  server_.has_lost_data = true;
  server_.start_process();
  for (int step = 0; step < 200; ++step) {
    if (step == 100) fail_over();
    ASSERT_GE(get_status().degraded_stripe_count(), 40) << "step " << step;
    ASSERT_GE(find_gauge(get_active_node(), "degraded_stripes"), 40) << "step " << step;
    simulator_.run_for(10ms);
  }
  EXPECT_EQ(get_server_status(server_).state(), "up");
  EXPECT_EQ(get_status().degraded_stripe_count(), 40);
}

TEST_F(ServerLifecycleTest, StandbyExportsNoCountOfDegradedStripes) {
  for (MetadataNode& node : metadata_nodes_) {
    EXPECT_EQ(find_gauge(node, "degraded_stripes").has_value(), node.server->is_active());
  }
}

TEST_F(ServerLifecycleTest, ReturningServerIsReinstatedUnlessItsDiskIsEmpty) {
  operator_->open_file("/file");
  for (const bool has_lost_data : {false, true}) {
    set_copies_finishing(false);
    server_.kill_process();
    simulator_.run_for(1s);
    ASSERT_EQ(count_replicas("/file", server_, pb::REPLICA_RETIRED), 2);
    server_.has_lost_data = has_lost_data;
    server_.finishes_copies = true;
    server_.start_process();
    simulator_.run_for(2s);
    EXPECT_EQ(count_replicas("/file", server_, pb::REPLICA_IN_SYNC), has_lost_data ? 0 : 2);
    EXPECT_EQ(get_status().syncing_replica_count(), has_lost_data ? 2 : 0);
  }
}

TEST_F(ServerLifecycleTest, DuplicateNameIsRefusedAlsoAcrossFailovers) {
  const uint64_t incarnation = server_.incarnation;
  const FakeDataServer& duplicate = start_duplicate();
  for (int count = 0; count < 3; ++count) {
    simulator_.run_for(2s);
    EXPECT_THAT(duplicate.refusal, HasSubstr("belongs to the data server that runs at ds0"));
    network_.set_isolated(server_.node, true);
    fail_over();
    simulator_.run_for(1s);
    network_.heal_partitions();
  }
  EXPECT_EQ(duplicate.id, 0);
  EXPECT_EQ(server_.incarnation, incarnation);
}

TEST_F(ServerLifecycleTest, ReplacementTakesTheNameOfASilentServerAndKeepsIt) {
  server_.node.set_paused(true);
  const FakeDataServer& replacement = start_duplicate();
  simulator_.run_for(options_.failure_timeout + 500ms);
  EXPECT_EQ(replacement.id, server_.id);
  server_.node.set_paused(false);
  simulator_.run_for(2s);
  EXPECT_THAT(server_.refusal, HasSubstr("unique"));
  EXPECT_EQ(get_server_status(replacement).address(), replacement.node.get_name());
}

TEST_F(ServerLifecycleTest, RemovedServerDelaysNoFenceAndMayJoinAgain) {
  write_file("/file");
  EXPECT_EQ(get_error_code(call_for_server<pb::RemoveServer>(server_)), ErrorCode::kNotEmpty);
  start_drain(server_);
  simulator_.run_for(2s);
  get_value(call_for_server<pb::RemoveServer>(server_));
  EXPECT_THAT(server_.refusal, HasSubstr("was removed"));
  EXPECT_EQ(get_error_code(set_maintenance(1h)), ErrorCode::kNotFound);

  fail_over();
  pb::Recall::Request recall;
  *recall.mutable_location() = make_location("/file");
  EXPECT_LT(measure_time([&] { get_value(operator_->call<pb::Recall>(recall)); }), 2s);
  simulator_.run_for(1s);
  EXPECT_EQ(get_status().data_servers_size(), 3);
  EXPECT_EQ(find_gauge(get_active_node(), "data_servers_down"), 0);

  server_.kill_process();
  server_.start_process();
  wait_for_data_servers();
}

TEST_F(ServerLifecycleTest, MaintenancePostponesOnlyTheRepairOfIdleFilesAcrossAFailover) {
  write_file("/idle");
  add_client().open_file("/written");
  EXPECT_EQ(get_error_code(set_maintenance(-1s)), ErrorCode::kInvalidArgument);
  get_value(set_maintenance(1h));
  server_.kill_process();
  simulator_.run_for(2 * options_.repair_delay);
  fail_over();
  simulator_.run_for(2 * options_.repair_delay);
  EXPECT_EQ(get_placement("/idle").epoch, 1);
  EXPECT_EQ(count_replicas("/written", server_, pb::REPLICA_IN_SYNC), 0);

  get_value(set_maintenance(10s));
  simulator_.run_for(9s);
  EXPECT_EQ(get_placement("/idle").epoch, 1);
  simulator_.run_for(3s);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
}

TEST_F(ServerLifecycleTest, DrainThatCannotFitCopiesNothing) {
  for (int index = 0; index < 10; ++index) write_file(fmt::format("/{}", index), kGiB);
  // Each has 1 GiB above its reserve, and the drain needs 5 GiB.
  for (FakeDataServer& server : data_servers_) {
    server.heartbeat.set_used_bytes(89 * kGiB);
    server.heartbeat.set_free_bytes(11 * kGiB);
  }
  simulator_.run_for(1s);
  start_drain(server_);
  EXPECT_THAT(get_server_status(server_).problem(), HasSubstr("have room for 3"));
  simulator_.run_for(5s);
  EXPECT_EQ(get_server_status(server_).replica_count(), 20);
}

TEST_F(ServerLifecycleTest, ConcurrentCopiesOfADrainShareTheSpaceOfTheirTarget) {
  for (int index = 0; index < 10; ++index) write_file(fmt::format("/{}", index), kGiB);
  FakeDataServer& target = add_data_server();
  target.heartbeat.set_used_bytes(89 * kGiB);
  target.heartbeat.set_free_bytes(11 * kGiB);
  target.start_process();
  wait_for_data_servers();
  set_copies_finishing(false);
  start_drain(server_);
  simulator_.run_for(5s);
  EXPECT_EQ(get_server_status(target).replica_count(), 4);  // Of 256 MiB each.
}

TEST_F(ServerLifecycleTest, RebalanceFillsAServerThatJoinsDuringItsLastScan) {
  simulator_.set_size_limit("stripes_per_scan_step", 1);
  for (int index = 0; index < 500; ++index) write_file(fmt::format("/{}", index));
  get_value(operator_->call<pb::Rebalance>());
  simulator_.run_for(200ms);
  FakeDataServer& added_server = add_data_server();
  added_server.start_process();
  wait_for_data_servers();
  get_value(operator_->call<pb::Rebalance>());
  for (int count = 0; get_status().is_rebalancing(); ++count) {
    ASSERT_LT(count, 100);
    simulator_.run_for(1s);
  }
  EXPECT_GT(get_server_status(added_server).replica_count(), 400);
}

TEST_F(ServerLifecycleTest, MoreMirrorsThanFailureDomainsAreRefusedButAnAbsentServerCounts) {
  pb::Open::Request request = make_open_request("/file");
  request.mutable_striping()->set_mirror_count(5);
  const auto refusal = operator_->call<pb::Open>(request);
  ASSERT_EQ(get_error_code(refusal), ErrorCode::kNoSpace);
  EXPECT_THAT(refusal.error().message, HasSubstr("5 mirrors need 5 failure domains"));

  server_.kill_process();
  simulator_.run_for(1s);
  request.clear_context();
  request.mutable_striping()->set_mirror_count(4);
  EXPECT_TRUE(operator_->call<pb::Open>(request));
}

}  // namespace
}  // namespace leasefs::metadata
