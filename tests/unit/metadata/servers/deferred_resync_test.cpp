// A restarted server counts as a mirror of a written file only after it has copied its batches.
#include <fmt/format.h>

#include <set>

#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

class DeferredResyncTest : public ClusterFixture {
 protected:
  DeferredResyncTest() : ClusterFixture(2, journal::JournalOptions()) {}

  void open_files(size_t file_count, uint32_t stripe_count) {
    ScriptedClient& writer = add_client();
    for (size_t index = 0; index < file_count; ++index) {
      pb::Open::Request request = make_open_request(fmt::format("/{}", index));
      request.mutable_striping()->set_stripe_count(stripe_count);
      ASSERT_TRUE(writer.call<pb::Open>(request));
    }
  }

  // The second server returns during the sync of the first, which then copies nothing from it.
  void start_stalled_merge() {
    open_files(1, 1);
    FakeDataServer& target = data_servers_[0];
    FakeDataServer& last_mirror = data_servers_[1];
    for (FakeDataServer& server : data_servers_) {
      server.finishes_copies = false;
      server.kill_process();
    }
    for (FakeDataServer& server : data_servers_) {
      simulator_.run_for(1s);
      server.start_process();
    }
    wait_for_data_servers();
    target.finishes_copies = true;
    simulator_.run_for(2s);
    ASSERT_EQ(count_replicas("/0", target, pb::REPLICA_IN_SYNC), 1);
    target.finishes_copies = false;
    last_mirror.finishes_copies = true;
    simulator_.run_for(3s);
  }

  // Lets the copies of `server` finish. Returns how many files it has been told to sync by the time
  // that no stripe is degraded.
  size_t count_synced_files(FakeDataServer& server) {
    std::set<FileId> file_ids;
    const auto record_syncing_files = [&] {
      for (const auto& [file_id, replicas] : server.files) {
        if (replicas.at(0).update.state() == pb::REPLICA_SYNCING) file_ids.insert(file_id);
      }
      return false;
    };
    record_syncing_files();
    server.finishes_copies = true;
    for (int step = 0; step < 100 && get_status().degraded_stripe_count() > 0; ++step) {
      simulator_.run_until(record_syncing_files, 100ms);
    }
    EXPECT_EQ(get_status().degraded_stripe_count(), 0);
    return file_ids.size();
  }
};

TEST_F(DeferredResyncTest, FilesBeyondTheLimitOfTheListingSyncAcrossAFailover) {
  open_files(4, kMaxStripeCount);
  FakeDataServer& server = data_servers_.front();
  server.finishes_copies = false;
  server.kill_process();
  server.start_process();
  simulator_.run_for(2s);
  fail_over();
  wait_for_data_servers();
  EXPECT_EQ(count_synced_files(server), 4);
}

TEST_F(DeferredResyncTest, LastReplicaInSyncSyncsAfterItsPeer) {
  open_files(1, 1);
  for (FakeDataServer& server : data_servers_) {
    server.finishes_copies = false;
    server.kill_process();
    server.start_process();
    simulator_.run_for(1s);
  }
  ASSERT_EQ(count_replicas("/0", data_servers_.back(), pb::REPLICA_IN_SYNC), 1);
  data_servers_.front().finishes_copies = true;
  simulator_.run_for(3s);
  EXPECT_EQ(count_synced_files(data_servers_.back()), 1);
}

TEST_F(DeferredResyncTest, MirrorThatReturnsBeforeTheReportOfItsPeerIsMerged) {
  start_stalled_merge();
  EXPECT_EQ(count_synced_files(data_servers_[0]), 1);
}

TEST_F(DeferredResyncTest, StalledMergeIsRolledBackAfterFailoversAndASnapshot) {
  start_stalled_merge();
  for (int index = 0; index < 20; ++index) add_client();  // Their records cause a snapshot.
  ASSERT_EQ(count_replicas("/0", data_servers_[0], pb::REPLICA_SYNCING), 1);
  fail_over();
  fail_over();
  int in_sync_count = 0;
  for (int attempt = 0; attempt < 800 && in_sync_count == 0; ++attempt) {
    simulator_.run_for(10ms);
    in_sync_count = count_replicas("/0", data_servers_[0], pb::REPLICA_IN_SYNC);
  }
  EXPECT_EQ(in_sync_count, 1);
  EXPECT_EQ(get_status().degraded_stripe_count(), 1);
}

// The fake server sends each report one heartbeat late.
TEST_F(DeferredResyncTest, ReportFromBeforeARollbackDoesNotUndoIt) {
  start_stalled_merge();
  FakeDataServer& target = data_servers_[0];
  pb::ReplicaReport report;
  report.set_file_id(target.files.begin()->first);
  report.set_epoch(1);
  report.set_is_incomplete(true);
  simulator_.run_for(5s);
  ASSERT_EQ(count_replicas("/0", target, pb::REPLICA_IN_SYNC), 1);
  target.queue_report(report);
  simulator_.run_for(300ms);
  EXPECT_EQ(count_replicas("/0", target, pb::REPLICA_IN_SYNC), 1);
  report.set_epoch(UINT32_MAX);
  target.queue_report(report);
  simulator_.run_for(300ms);
  EXPECT_EQ(count_replicas("/0", target, pb::REPLICA_IN_SYNC), 0);
}

TEST_F(DeferredResyncTest, RestartedTargetOfAStalledMergeSyncsAfterTheRollback) {
  start_stalled_merge();
  FakeDataServer& target = data_servers_[0];
  target.kill_process();
  target.start_process();
  simulator_.run_for(8s);
  ASSERT_EQ(count_replicas("/0", target, pb::REPLICA_IN_SYNC), 1);
  EXPECT_EQ(get_status().degraded_stripe_count(), 1);
  simulator_.run_for(20s);
  EXPECT_EQ(count_synced_files(target), 1);
}

TEST_F(DeferredResyncTest, RollbackDoesNotMarkAnEmptyDiskAsInSync) {
  start_stalled_merge();
  FakeDataServer& target = data_servers_[0];
  target.kill_process();
  target.has_lost_data = true;
  target.start_process();
  for (int step = 0; step < 200; ++step) {
    simulator_.run_for(100ms);
    ASSERT_EQ(count_replicas("/0", target, pb::REPLICA_IN_SYNC), 0);
  }
}

TEST_F(DeferredResyncTest, DeferredReplicaDoesNotSupersedeAnAbsentMirror) {
  open_files(2, kMaxStripeCount);  // They exceed the limit of the listing.
  pb::Open::Request request = make_open_request("/deferred");
  request.mutable_striping()->set_stripe_count(1);
  ASSERT_TRUE(add_client().call<pb::Open>(request));
  FakeDataServer& restarted_server = data_servers_[0];
  FakeDataServer& intact_server = data_servers_[1];
  add_data_server().start_process();
  restarted_server.finishes_copies = false;
  restarted_server.kill_process();
  restarted_server.start_process();
  simulator_.run_for(2s);
  ASSERT_EQ(count_replicas("/deferred", restarted_server, pb::REPLICA_IN_SYNC), 1);
  intact_server.kill_process();
  simulator_.run_for(3s);
  EXPECT_EQ(count_replicas("/deferred", data_servers_[2], pb::REPLICA_IN_SYNC), 1);
  EXPECT_EQ(count_replicas("/deferred", intact_server, pb::REPLICA_RETIRED), 1);
}

}  // namespace
}  // namespace leasefs::metadata
