// The placement and the commit rule of erasure-coded files, with fake data servers.
#include "protocol/striping_options.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

using testing::HasSubstr;

constexpr RedundancyScheme kTestScheme{4, 2};

class ShardFixture : public ClusterFixture {
 protected:
  explicit ShardFixture(int server_count) : ClusterFixture(server_count) {}

  Result<pb::Open::Reply> open_coded_file(RedundancyScheme scheme = kTestScheme) {
    pb::Open::Request request = make_open_request("/file");
    request.mutable_striping()->set_stripe_count(1);
    set_scheme(*request.mutable_striping(), scheme);
    return client_.call<pb::Open>(request);
  }
  Result<pb::LayoutCommit::Reply> commit_transaction(const pb::Layout& layout,
                                                     uint64_t transaction) {
    return client_.call<pb::LayoutCommit>(
        make_commit_request(client_.refresh_layout(layout), transaction, kMiB));
  }
  auto get_replicas() { return get_placement("/file").stripes[0].replicas; }
  // Returns the shard index and the initial of the state of each replica, as in "0I 1R 1S".
  std::string describe_replicas() {
    std::string text;
    for (const auto& [id, state, shard_index] : get_replicas()) {
      text += fmt::format("{}{}{}", text.empty() ? "" : " ", shard_index, "ISR"[state]);
    }
    return text;
  }
  FakeDataServer& get_holder(size_t position) {
    return get_data_server(get_replicas().at(position).server_id);
  }
  FakeDataServer& kill_holder(size_t position) {
    FakeDataServer& server = get_holder(position);
    server.kill_process();
    simulator_.run_for(500ms);
    return server;
  }
  void set_copies_finishing(bool finishes_copies) {
    for (FakeDataServer& server : data_servers_) server.finishes_copies = finishes_copies;
  }

  static constexpr const char* kRegular = "0I 1I 2I 3I 4I 5I";
  ScriptedClient& client_ = add_client();
};

class ShardRepairTest : public ShardFixture {
 protected:
  ShardRepairTest() : ShardFixture(12) {}

  const pb::Layout layout_ = get_value(open_coded_file()).layout();
};

TEST_F(ShardRepairTest, OneFailureNeedsNoCopyUntilTheWritersHaveClosed) {
  const FakeDataServer& failed = kill_holder(1);
  EXPECT_EQ(describe_replicas(), "0I 1R 2I 3I 4I 5I");
  EXPECT_EQ(get_placement("/file").stripes[0].changed_epoch, 1);
  EXPECT_EQ(get_status().degraded_stripe_count(), 1);
  EXPECT_TRUE(get_value(commit_transaction(layout_, 1)).is_applied());
  client_.close_layout(layout_);
  simulator_.run_for(2s);
  EXPECT_EQ(describe_replicas(), kRegular);
  EXPECT_NE(get_holder(1).id, failed.id);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
}

TEST_F(ShardRepairTest, WriterPostponesTheRebuildOnlyForRepairDelay) {
  kill_holder(5);
  simulator_.run_for(options_.repair_delay - 2s);
  EXPECT_EQ(describe_replicas(), "0I 1I 2I 3I 4I 5R");
  simulator_.run_for(4s);
  EXPECT_EQ(describe_replicas(), kRegular);
}

TEST_F(ShardRepairTest, CommitWaitsForOneRebuildAfterTwoFailures) {
  set_copies_finishing(false);
  kill_holder(1);
  kill_holder(4);
  EXPECT_EQ(describe_replicas(), "0I 1R 2I 3I 4R 5I 1S");
  const pb::ReplicaUpdate& update = get_holder(6).files[layout_.file_id()][0].update;
  EXPECT_EQ(update.shard_index(), 1);
  EXPECT_THAT(update.peer_shard_indexes(), testing::ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_EQ(update.required_source_ids_size(), 6);
  const auto refusal = commit_transaction(layout_, 1);
  ASSERT_EQ(get_error_code(refusal), ErrorCode::kRetryLater);
  EXPECT_THAT(refusal.error().message, HasSubstr("has 4 of 5 replicas in sync and up"));
  set_copies_finishing(true);
  EXPECT_TRUE(get_value(commit_transaction(layout_, 1)).is_applied());
}

TEST_F(ShardRepairTest, CommitNeedsTheAcknowledgementOfEveryWritableShard) {
  pb::LayoutCommit::Request request = make_commit_request(layout_, 1, kMiB);
  const ServerId id = get_holder(5).id;
  request.set_incarnations(
      std::ranges::find(request.server_ids(), id) - request.server_ids().begin(), 0);
  EXPECT_FALSE(get_value(client_.call<pb::LayoutCommit>(request)).is_applied());
}

TEST_F(ShardRepairTest, NoShardIsRemovedWhileTooFewSourcesAreUp) {
  ASSERT_TRUE(get_value(commit_transaction(layout_, 1)).is_applied());
  client_.close_layout(layout_);
  const Placement placement = get_placement("/file");
  FakeDataServer& returning = kill_holder(0);
  kill_holder(1);
  kill_holder(2);
  simulator_.run_for(options_.repair_delay + 5s);
  EXPECT_EQ(get_placement("/file"), placement);
  returning.start_process();
  simulator_.run_for(5s);
  EXPECT_EQ(describe_replicas(), kRegular);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
}

TEST_F(ShardRepairTest, ReportOfAnotherShardIndexIsIgnored) {
  pb::ReplicaReport report;
  report.set_file_id(layout_.file_id());
  report.set_is_incomplete(true);
  set_copies_finishing(false);
  get_holder(2).queue_report(report);
  simulator_.run_for(300ms);
  EXPECT_EQ(describe_replicas(), kRegular);
  report.set_shard_index(2);
  get_holder(2).queue_report(report);
  simulator_.run_for(300ms);
  EXPECT_EQ(describe_replicas(), "0I 1I 2S 3I 4I 5I");
}

TEST_F(ShardRepairTest, DrainKeepsTheShardUntilItsCopyIsInSync) {
  ASSERT_TRUE(get_value(commit_transaction(layout_, 1)).is_applied());
  client_.close_layout(layout_);
  set_copies_finishing(false);
  const FakeDataServer& drained = get_holder(3);
  pb::SetDraining::Request request;
  request.set_server_name(drained.name);
  request.set_is_draining(true);
  get_value(operator_->call<pb::SetDraining>(request));
  simulator_.run_for(1s);
  fail_over();
  simulator_.run_for(1s);
  EXPECT_EQ(describe_replicas(), "0I 1I 2I 3I 4I 5I 3S");
  set_copies_finishing(true);
  simulator_.run_for(3s);
  EXPECT_EQ(describe_replicas(), kRegular);
  EXPECT_EQ(get_server_status(drained).state(), "drained");
}

TEST_F(ShardRepairTest, HoldersStayIfARebuildMayHaveSkippedBatches) {
  // With two shards down, the restarted one is a needed source and cannot sync first.
  set_copies_finishing(false);
  FakeDataServer& first = kill_holder(0);
  FakeDataServer& second = kill_holder(1);
  FakeDataServer& restarted = get_holder(2);
  restarted.kill_process();
  restarted.start_process();
  simulator_.run_for(1s);
  set_copies_finishing(true);
  simulator_.run_for(options_.repair_delay + 5s);
  EXPECT_EQ(count_replicas("/file", first, pb::REPLICA_RETIRED), 1);
  EXPECT_EQ(count_replicas("/file", second, pb::REPLICA_RETIRED), 1);
  EXPECT_EQ(get_status().degraded_stripe_count(), 1);
  first.start_process();
  second.start_process();
  simulator_.run_for(10s);
  EXPECT_EQ(describe_replicas(), kRegular);
  EXPECT_EQ(get_status().degraded_stripe_count(), 0);
}

TEST_F(ShardRepairTest, RetiredShardIsNoProofThatARebuildHasEveryBatch) {
  pb::ReplicaReport failure;
  failure.set_file_id(layout_.file_id());
  failure.set_has_failed(true);
  get_holder(0).queue_report(failure);
  simulator_.run_for(500ms);
  ASSERT_EQ(describe_replicas(), "0R 1I 2I 3I 4I 5I");
  FakeDataServer& first = get_holder(1);
  FakeDataServer& second = get_holder(2);
  first.kill_process();
  second.kill_process();
  simulator_.run_for(options_.repair_delay + 5s);
  for (const bool has_failed_over : {false, true}) {
    if (has_failed_over) fail_over();
    simulator_.run_for(10s);
    EXPECT_EQ(count_replicas("/file", first, pb::REPLICA_RETIRED), 1);
    EXPECT_EQ(count_replicas("/file", second, pb::REPLICA_RETIRED), 1);
  }
  client_.close_layout(layout_);
  simulator_.run_for(2s);
  EXPECT_EQ(describe_replicas(), kRegular);
}

class SmallShardClusterTest : public ShardFixture {
 protected:
  SmallShardClusterTest() : ShardFixture(6) {}
};

TEST_F(SmallShardClusterTest, RefusesASchemeThatItCannotPlace) {
  const auto refusal = open_coded_file({8, 2});
  ASSERT_EQ(get_error_code(refusal), ErrorCode::kNoSpace);
  EXPECT_THAT(refusal.error().message,
              HasSubstr("8+2 shards need 10 data servers, at most 1 of them in one failure domain, "
                        "but those that are not draining can hold 6 shards"));
  EXPECT_EQ(get_error_code(open_coded_file({4, 1})), ErrorCode::kInvalidArgument);
}

TEST_F(SmallShardClusterTest, RefusesErasureCodingUnlessItIsEnabled) {
  options_.allows_erasure_coding = MetadataServerOptions().allows_erasure_coding;
  const MetadataNode* restarted = &get_active_node();
  do fail_over();
  while (&get_active_node() != restarted);
  wait_for_data_servers();
  EXPECT_EQ(get_error_code(open_coded_file()), ErrorCode::kNotSupported);
}

TEST_F(SmallShardClusterTest, CreatesAndCommitsWithOneServerDownButNotWithTwo) {
  data_servers_[0].kill_process();
  simulator_.run_for(1s);
  const pb::Layout layout = get_value(open_coded_file()).layout();
  EXPECT_EQ(count_replicas("/file", data_servers_[0], pb::REPLICA_RETIRED), 1);
  EXPECT_TRUE(get_value(commit_transaction(layout, 1)).is_applied());
  data_servers_[1].kill_process();
  simulator_.run_for(1s);
  EXPECT_EQ(get_error_code(commit_transaction(layout, 2)), ErrorCode::kRetryLater);
  data_servers_[0].start_process();
  simulator_.run_for(2s);
  EXPECT_TRUE(get_value(commit_transaction(layout, 2)).is_applied());
}

TEST_F(SmallShardClusterTest, CommitGivesNoSpaceIfTheOnlyTargetOfAMissingMirrorIsFull) {
  data_servers_[0].kill_process();
  simulator_.run_for(1s);
  const pb::Layout layout =
      get_value(open_coded_file(RedundancyScheme::create_mirrored(6))).layout();
  data_servers_[0].heartbeat.set_is_full(true);
  data_servers_[0].start_process();
  simulator_.run_for(1s);
  EXPECT_EQ(get_error_code(commit_transaction(layout, 1)), ErrorCode::kNoSpace);
  data_servers_[0].heartbeat.set_is_full(false);
  simulator_.run_for(2s);
  EXPECT_TRUE(get_value(commit_transaction(layout, 1)).is_applied());
}

}  // namespace
}  // namespace leasefs::metadata
