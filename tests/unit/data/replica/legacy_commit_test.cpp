// Commits that an upgrade repeats, although the replicas have forgotten their layout.
#include "data/replica/replica_state.h"
#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

class LegacyCommitTest : public ServerFixture {
 protected:
  static constexpr LayoutId kForgottenLayoutId = 1;

  LegacyCommitTest() {
    commit_bytes(0, 100);
    for (LayoutId id = 1000; id < 1000 + RecordSummary::kMaxLayoutCount; ++id) {
      metadata_.records.push_back({pb::RECORD_COMMIT, 0, id, 1});
    }
    metadata_.send_updates();
    trim_records();
  }

  // Overwrites three bytes on `hosts`. The record is then replaced by padding and a repetition.
  void commit_and_repeat(std::initializer_list<size_t> hosts, pb::RecordKind repeated_kind) {
    const TestBatch batch({kForgottenLayoutId, 1, 0}, 5, "abc", 1000);
    for (const size_t host : hosts) get_value(write_batch(host, batch));
    add_record({pb::RECORD_COMMIT, 1, kForgottenLayoutId, 1});
    content_.replace(5, 3, "abc");
    for (const size_t host : hosts) ASSERT_TRUE(wait_until_complete(host));
    cut_power(0);
    cut_power(1);
    metadata_.records.back() = {};
    metadata_.records.push_back({repeated_kind, 1, kForgottenLayoutId, 1});
  }

  void expect_content_on_both_mirrors() {
    for (const size_t host : {0U, 1U}) {
      ASSERT_TRUE(wait_until_complete(host));
      EXPECT_TRUE(has_bytes(read_content(host), content_)) << "host " << host;
    }
  }
};

TEST_F(LegacyCommitTest, ReplicaInSyncSkipsItWithoutItsPeerAndAfterARestart) {
  commit_and_repeat({0, 1}, pb::RECORD_LEGACY_COMMIT);
  get_value(start_server(0));
  ASSERT_TRUE(wait_until_complete(0));
  metadata_.trimmed_version = metadata_.get_version();
  cut_power(0);
  get_value(start_server(0));
  EXPECT_TRUE(has_bytes(read_content(0), content_));
}

TEST_F(LegacyCommitTest, OrdinaryCommitWithoutBatchesIsNeverSkipped) {
  commit_and_repeat({0, 1}, pb::RECORD_COMMIT);
  for (const size_t host : {0U, 1U}) get_value(start_server(host));
  EXPECT_FALSE(wait_until_complete(0));
  EXPECT_FALSE(read_content(0));
}

// As format version 7 has left them.
TEST_F(LegacyCommitTest, MirrorsThatAreAllSyncingComeIntoSync) {
  commit_and_repeat({0, 1}, pb::RECORD_LEGACY_COMMIT);
  for (const size_t host : {0U, 1U}) place_replica(host, pb::REPLICA_SYNCING);
  for (const size_t host : {0U, 1U}) get_value(start_server(host));
  expect_content_on_both_mirrors();
}

TEST_F(LegacyCommitTest, MirrorThatHasMissedItWaitsForTheOneThatHasIt) {
  cut_power(1);
  commit_and_repeat({0}, pb::RECORD_LEGACY_COMMIT);
  for (const size_t host : {0U, 1U}) place_replica(host, pb::REPLICA_SYNCING);
  get_value(start_server(1));
  EXPECT_FALSE(wait_until_complete(1));
  get_value(start_server(0));
  expect_content_on_both_mirrors();
}

}  // namespace
}  // namespace leasefs::data
