// Many writers whose commits list different stripes of one wide file.
#include "protocol/packed_counts.h"
#include "protocol/stripe_record.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

class WideCommitTest : public ClusterFixture {
 protected:
  static constexpr uint32_t kStripeCount = 80;

  WideCommitTest() : ClusterFixture(20) {
    pb::Open::Request request = make_open_request("/file");
    request.mutable_striping()->set_stripe_count(kStripeCount);
    for (int index = 0; index < 3; ++index) {
      layouts_.push_back(get_value(client_.call<pb::Open>(pb::Open::Request(request))).layout());
    }
    network_.add_send_observer([this](const simulation::FrameEvent& event) {
      if (event.frame.method == pb::UpdateReplicas::ID &&
          event.frame.kind == rpc::FrameKind::kRequest) {
        record_update(event.frame.body);
      }
    });
  }

  pb::LayoutCommit::Request make_request(const pb::Layout& layout,
                                         std::span<const IndexedCount> batch_counts) {
    pb::LayoutCommit::Request request = make_commit_request(layout, ++transaction_, kGiB);
    *request.mutable_batch_counts() = pack_counts(batch_counts);
    return request;
  }

  void commit_random_stripes(double density) {
    simulation::Random& random = simulator_.get_random();
    const pb::Layout layout = client_.refresh_layout(random.draw_element(layouts_));
    std::vector<IndexedCount> batch_counts;
    for (uint32_t stripe = 0; stripe < kStripeCount; ++stripe) {
      if (!random.draw_boolean(density)) continue;
      const auto count = static_cast<uint32_t>(random.draw_integer(1, density < 1 ? 300 : 3));
      batch_counts.push_back({stripe, count});
      auto& records = expected_records_[stripe];
      const uint64_t version = records.size() + 1;
      records[version] = {layout.layout_id(), transaction_ + 1, count};
    }
    ASSERT_TRUE(
        get_value(client_.call<pb::LayoutCommit>(make_request(layout, batch_counts))).is_applied());
  }

  void record_update(const std::string& body) {
    update_bytes_ += body.size();
    pb::UpdateReplicas::Request request;
    ASSERT_TRUE(request.ParseFromString(body));
    for (pb::FileUpdate& file : *request.mutable_files()) {
      ASSERT_TRUE(expand_shared_records(file));
      for (const pb::ReplicaUpdate& replica : file.replicas()) {
        uint64_t version = replica.records().first_version();
        for (const StripeRecord& record : get_value(decode_stripe_records(replica.records()))) {
          const Commit commit{record.first_operand, record.second_operand, record.batch_count};
          EXPECT_EQ(sent_records_[replica.stripe()].emplace(version++, commit).first->second,
                    commit);
        }
      }
    }
  }

  using Commit = std::tuple<LayoutId, uint64_t, uint32_t>;  // With transaction and batch count.
  using RecordsByStripe = std::map<uint32_t, std::map<uint64_t, Commit>>;  // And by version.

  ScriptedClient& client_ = add_client();
  std::vector<pb::Layout> layouts_;
  uint64_t transaction_ = 0;
  RecordsByStripe expected_records_;
  RecordsByStripe sent_records_;
  size_t update_bytes_ = 0;
};

TEST_F(WideCommitTest, EachStripeGetsItsRecordsAcrossTrimsSnapshotsAndFailovers) {
  for (int step = 1; step <= 300; ++step) {
    commit_random_stripes(simulator_.get_random().draw_value({0.02, 0.02, 0.02, 0.3, 1.0}));
    if (step % 20 == 0) simulator_.run_for(300ms);
    if (step % 70 == 0) {
      fail_over();
      wait_for_data_servers();
    }
  }
  simulator_.run_for(2s);
  EXPECT_EQ(sent_records_, expected_records_);
}

TEST_F(WideCommitTest, BurstSendsLessThanTwoBytesPerRecordAndReplica) {
  constexpr size_t kCommitCount = 500;
  std::vector<IndexedCount> batch_counts;
  batch_counts.reserve(kStripeCount);
  for (uint32_t stripe = 0; stripe < kStripeCount; ++stripe) {
    batch_counts.push_back({stripe, 1 + stripe % 4});
  }
  Pending<pb::LayoutCommit> last_call =
      client_.start_call<pb::LayoutCommit>(make_request(layouts_[0], batch_counts));
  while (transaction_ < kCommitCount) {
    last_call = client_.start_call<pb::LayoutCommit>(make_request(layouts_[0], batch_counts));
  }
  ASSERT_TRUE(get_value(client_.finish_call(std::move(last_call))).is_applied());
  simulator_.run_for(1s);
  EXPECT_EQ(sent_records_[kStripeCount - 1].size(), kCommitCount);
  EXPECT_LT(update_bytes_, 2 * kCommitCount * kStripeCount * options_.mirror_count);
}

TEST_F(WideCommitTest, EarlierCommitDoesNotVouchForAServerThatHasFailed) {
  commit_random_stripes(1);
  const std::array batch_counts{IndexedCount{7, 1}};
  const pb::LayoutCommit::Request request = make_request(layouts_[0], batch_counts);
  get_data_server(get_placement("/file").stripes[7].replicas[0].server_id).kill_process();
  simulator_.run_for(20ms);
  const auto reply = get_value(client_.call<pb::LayoutCommit>(pb::LayoutCommit::Request(request)));
  EXPECT_FALSE(reply.is_applied());
  EXPECT_GT(reply.layout().epoch(), layouts_[0].epoch());
}

TEST_F(WideCommitTest, EarlierCommitDoesNotVouchForAMissingAcknowledgement) {
  commit_random_stripes(1);
  pb::LayoutCommit::Request request = make_request(layouts_[0], std::array{IndexedCount{7, 1}});
  const ServerId server_id = get_placement("/file").stripes[7].replicas[1].server_id;
  for (uint32_t& listed_id : *request.mutable_server_ids()) {
    if (listed_id == server_id) listed_id = 0;
  }
  const auto reply = get_value(client_.call<pb::LayoutCommit>(request));
  EXPECT_FALSE(reply.is_applied());
  EXPECT_THAT(reply.stale_server_ids(), testing::ElementsAre(server_id));
}

}  // namespace
}  // namespace leasefs::metadata
