#include <sys/stat.h>

#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

using testing::Each;
using testing::ElementsAre;

class CommitTest : public ClusterFixture {
 protected:
  Result<pb::LayoutCommit::Reply> commit(uint64_t transaction, uint64_t end_offset) {
    return client_.call<pb::LayoutCommit>(make_commit_request(layout_, transaction, end_offset));
  }
  pb::Attributes stat_file() { return get_value(operator_->stat_path("/file")); }
  void expire_client() {
    network_.set_isolated(client_.node, true);
    simulator_.run_for(options_.lease + 1s);
    network_.heal_partitions();
    client_.reconnect();
  }

  ScriptedClient& client_ = add_client();
  pb::Layout layout_ = client_.open_file("/file");
};

TEST_F(CommitTest, SizeOnlyGrowsAndRecordsReachEveryReplicaOnce) {
  get_value(commit(1, 5000));
  const pb::FileView view = get_value(commit(2, 10)).layout().view();
  EXPECT_EQ(view.size(), 5000);
  EXPECT_THAT(view.stripe_versions(), Each(2));
  simulator_.run_for(3s);
  for (FakeDataServer& server : data_servers_) {
    ASSERT_EQ(server.files[layout_.file_id()].size(), 2);
    for (const auto& [stripe, replica] : server.files[layout_.file_id()]) {
      EXPECT_THAT(replica.record_kinds, ElementsAre(pb::RECORD_COMMIT, pb::RECORD_COMMIT));
    }
  }
}

TEST_F(CommitTest, TrimsRecordsThatEveryReplicaHasReported) {
  get_value(commit(1, 1));
  simulator_.run_for(1s);
  FakeDataServer& server = data_servers_[0];
  fail_over();
  wait_for_data_servers();
  server.heartbeat.add_stored_file_ids(layout_.file_id());
  simulator_.run_for(3s);
  const pb::ReplicaUpdate& update = server.files[layout_.file_id()].begin()->second.update;
  EXPECT_EQ(update.records().first_version(), 2);
  EXPECT_EQ(server.files[layout_.file_id()].begin()->second.record_kinds.size(), 1);
}

TEST_F(CommitTest, RefusesAcknowledgementOfEarlierIncarnation) {
  pb::LayoutCommit::Request request = make_commit_request(layout_, 1, 100);
  data_servers_[1].kill_process();
  data_servers_[1].start_process();
  simulator_.run_for(500ms);
  const pb::LayoutCommit::Reply reply = get_value(client_.call<pb::LayoutCommit>(request));
  EXPECT_FALSE(reply.is_applied());
  EXPECT_THAT(reply.stale_server_ids(), ElementsAre(data_servers_[1].id));
  EXPECT_EQ(stat_file().size(), 0);
  EXPECT_TRUE(get_value(commit(1, 100)).is_applied());
}

TEST_F(CommitTest, RetryGetsFirstOutcomeAfterCloseFailoverAndExpiry) {
  pb::LayoutCommit::Request request = make_commit_request(layout_, 1, 100);
  request.set_close(true);
  get_value(client_.call<pb::LayoutCommit>(request));
  const uint64_t change_count = stat_file().change_count();
  fail_over();
  EXPECT_TRUE(get_value(client_.call<pb::LayoutCommit>(request)).is_applied());
  expire_client();
  fail_over();
  EXPECT_TRUE(get_value(client_.call<pb::LayoutCommit>(request)).is_applied());
  EXPECT_EQ(get_error_code(client_.stat_path("/")), ErrorCode::kExpired);
  EXPECT_EQ(stat_file().change_count(), change_count);
}

TEST_F(CommitTest, ExpiryAbortsTransactionAndRefusesLateCommit) {
  data_servers_[0].batch_stripe_count = kMaxStripeCount;
  expire_client();
  EXPECT_EQ(get_error_code(commit(1, 100)), ErrorCode::kExpired);
  EXPECT_EQ(stat_file().size(), 0);
  EXPECT_EQ(stat_file().lost_transaction_count(), 1);
  EXPECT_EQ(stat_file().open_transaction_count(), 0);
  EXPECT_THAT(data_servers_[0].files[layout_.file_id()].begin()->second.record_kinds,
              ElementsAre(pb::RECORD_ABORT));
}

TEST_F(CommitTest, AbortsOfManyLayoutsShareRecordsThatSpareSurvivors) {
  data_servers_[0].batch_stripe_count = kMaxStripeCount;
  std::vector<LayoutId> layout_ids = {layout_.layout_id()};
  for (int index = 1; index < 100; ++index) {
    layout_ids.push_back((index == 60 ? *operator_ : client_).open_file("/file").layout_id());
  }
  get_value(client_.call<pb::Disconnect>());
  fail_over();
  simulator_.run_for(1s);
  EXPECT_EQ(stat_file().lost_transaction_count(), 99);
  const FakeDataServer::Replica& replica =
      data_servers_[0].files[layout_.file_id()].begin()->second;
  EXPECT_THAT(replica.update.records().first_operands(),
              ElementsAre(layout_ids[0], layout_ids[61]));
  EXPECT_THAT(replica.update.records().second_operands(),
              ElementsAre(layout_ids[59], layout_ids[99]));
}

TEST_F(CommitTest, AbortReachesOnlyStripesThatMayHaveBatches) {
  const auto list_versions = [&] {
    pb::DescribeLayout::Request request;
    *request.mutable_location() = make_location("/file");
    return get_value(operator_->call<pb::DescribeLayout>(request)).view().stripe_versions();
  };
  get_value(client_.call<pb::Disconnect>());
  fail_over();  // The data servers have yet to register when the aborts are due.
  simulator_.run_for(2s);
  EXPECT_THAT(list_versions(), testing::IsEmpty());

  ScriptedClient& writer = add_client();
  writer.open_file("/file");
  data_servers_[0].batch_stripe_count = 1;
  get_value(writer.call<pb::Disconnect>());
  simulator_.run_for(1s);
  EXPECT_THAT(list_versions(), ElementsAre(1));
}

TEST_F(CommitTest, DeletionWithPendingAbortReachesEveryServer) {
  get_value(operator_->remove_path("/file"));
  get_value(client_.call<pb::Disconnect>());
  simulator_.run_for(1s);
  for (const FakeDataServer& server : data_servers_) {
    EXPECT_THAT(server.deleted_file_ids, ElementsAre(layout_.file_id()));
  }
}

TEST_F(CommitTest, RefusesForeignLayoutAndMalformedRequests) {
  pb::LayoutCommit::Request request = make_commit_request(layout_, 1, 100);
  const auto send = [](ScriptedClient& client, pb::LayoutCommit::Request copy) {
    return get_error_code(client.call<pb::LayoutCommit>(copy));
  };
  EXPECT_EQ(send(*operator_, request), ErrorCode::kBadStateid);
  request.set_end_offset(kMaxFileSize + 1);
  EXPECT_EQ(send(client_, request), ErrorCode::kBadStateid);
  request.set_end_offset(100);
  request.mutable_batch_counts()->set_first_index(1);
  EXPECT_EQ(send(client_, request), ErrorCode::kInvalidArgument);
  request.mutable_batch_counts()->set_first_index(0);
  request.mutable_batch_counts()->set_bit_width(3);
  EXPECT_EQ(send(client_, request), ErrorCode::kInvalidArgument);
  request.mutable_batch_counts()->set_bit_width(1);
  request.add_incarnations(1);
  EXPECT_EQ(send(client_, request), ErrorCode::kInvalidArgument);
}

TEST_F(CommitTest, RevealsNothingWhileJournalIsUnavailable) {
  store_.set_available(false);
  auto pending = client_.start_call<pb::LayoutCommit>(make_commit_request(layout_, 1, 100));
  simulator_.run_for(500ms);
  EXPECT_FALSE(pending.is_ready());
  EXPECT_THAT(data_servers_[0].files, testing::IsEmpty());
  store_.set_available(true);
  EXPECT_TRUE(get_value(client_.finish_call(std::move(pending))).is_applied());
}

TEST_F(CommitTest, DuplicateOfFailedRequestFailsAgain) {
  pb::Remove::Request request;
  *request.mutable_location() = make_location("/later");
  EXPECT_EQ(get_error_code(client_.call<pb::Remove>(request)), ErrorCode::kNotFound);
  get_value(client_.make_node("/later", S_IFIFO));
  EXPECT_EQ(get_error_code(client_.call<pb::Remove>(request)), ErrorCode::kNotFound);

  pb::Stat::Request next;
  next.mutable_context()->set_completed_below(request.context().request_id() + 1);
  get_value(client_.call<pb::Stat>(next));
  EXPECT_EQ(get_error_code(client_.call<pb::Remove>(request)), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(client_.stat_path("/later"));
}

TEST_F(CommitTest, GraceWithholdsStampsOnlyOnFilesOfUnreclaimedWriters) {
  ScriptedClient& other = add_client();
  const pb::Layout shared = other.open_file("/file");
  const pb::Layout separate = other.open_file("/separate");
  network_.set_isolated(client_.node, true);
  fail_over();
  EXPECT_FALSE(other.refresh_layout(shared).may_stamp());
  EXPECT_TRUE(other.refresh_layout(separate).may_stamp());
  EXPECT_GT(other.refresh_layout(shared).ticket_expiry(), shared.ticket_expiry());
  EXPECT_TRUE(get_status().in_grace());

  auto pending =
      other.start_call<pb::LayoutGet>(make_get_request(shared, pb::IOMODE_WRITE, {0, 1}));
  simulator_.run_for(3s);
  EXPECT_FALSE(pending.is_ready());
  network_.heal_partitions();
  EXPECT_TRUE(get_value(other.finish_call(std::move(pending))).layout().may_stamp());
  EXPECT_FALSE(get_status().in_grace());
  EXPECT_TRUE(get_value(commit(1, 100)).is_applied());
}

TEST_F(CommitTest, OnlyTheRemovalOfAnUnreclaimedWriterReleasesStamps) {
  ScriptedClient& other = add_client();
  const pb::Layout kept = other.open_file("/file");
  const pb::Layout closed = other.open_file("/file");
  network_.set_isolated(client_.node, true);
  fail_over();
  pb::LayoutCommit::Request request;
  request.set_layout_id(closed.layout_id());
  request.set_close(true);
  get_value(other.call<pb::LayoutCommit>(request));
  EXPECT_FALSE(other.refresh_layout(kept).may_stamp());
  simulator_.run_for(options_.lease + 1s);
  EXPECT_TRUE(other.refresh_layout(kept).may_stamp());
}

TEST_F(CommitTest, NewTermWithShorterLeaseHonorsEarlierTickets) {
  network_.set_isolated(client_.node, true);
  options_.lease = 3s;
  while (operator_->lease.duration_ns() != options_.lease.count()) {
    fail_over();
    operator_->wait_for_channel();
  }
  simulator_.run_for(8s);
  EXPECT_EQ(stat_file().open_transaction_count(), 1);
  simulator_.run_for(3s);
  EXPECT_EQ(stat_file().open_transaction_count(), 0);
}

}  // namespace
}  // namespace leasefs::metadata
