// A mirror of a large open file fails, and its copy takes far longer than operation_timeout.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr uint64_t kRepairedFileSize = 64 * kMiB;
constexpr uint64_t kDiskBytesPerSecond = 2 * kMiB;
constexpr Duration kCopyDuration = 1s * (kRepairedFileSize / kDiskBytesPerSecond);
constexpr Duration kRepairOperationTimeout = kCopyDuration / 4;

ClusterOptions make_options() {
  ClusterOptions options{.data_server_count = 3};
  options.metadata.stripe_unit = kMiB;
  options.session.operation_timeout = kRepairOperationTimeout;
  return options;
}

// The parameter tells whether the large part is committed before the failure.
class LongRepairScenario : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    ASSERT_THAT(cluster_.wait_until_healthy(60s), is_ok());
    const ClientMachine& machine = cluster_.add_client();
    ASSERT_TRUE(simulator_.run_until([&] { return machine.get_session() != nullptr; }));
    pb::Open::Request request = make_open_request("/file", true);
    request.mutable_striping()->set_stripe_count(1);
    file_ = simulator_.run_task(machine.get_session()->open(request)).value();
    for (uint64_t offset = 0; offset < kRepairedFileSize; offset += kMiB) write_bytes(offset, kMiB);
    if (GetParam()) ASSERT_THAT(simulator_.run_task(file_->sync()), is_ok());
    simulator_.run_for(1s);
    for (const auto& server : cluster_.get_data_machines()) {
      if (server->get_disk().get_used_bytes() >= kRepairedFileSize) {
        mirrors_.push_back(server.get());
      } else {
        spare_ = server.get();
        slow_down_disk(*spare_);
      }
    }
    ASSERT_EQ(mirrors_.size(), 2);
    mirrors_[0]->crash_process();
    write_bytes(kRepairedFileSize, kKiB);
  }

  void TearDown() override {
    EXPECT_THAT(cluster_.get_report().get_violations(), testing::IsEmpty());
  }

  static void slow_down_disk(DataMachine& machine) {
    machine.get_disk().get_options().bytes_per_second = kDiskBytesPerSecond;
  }

  void write_bytes(uint64_t offset, size_t size) {
    const std::string bytes = simulator_.get_random().draw_bytes(size);
    const std::array pieces{client::WritePiece{offset, bytes}};
    ASSERT_THAT(simulator_.run_task(file_->write(pieces)), is_ok());
  }

  Simulator simulator_{1};
  Cluster cluster_{simulator_, make_options()};
  std::shared_ptr<client::File> file_;
  std::vector<DataMachine*> mirrors_;
  DataMachine* spare_ = nullptr;
};

TEST_P(LongRepairScenario, CommitOutlastsItsTimeoutWhileTheCopyAdvances) {
  const SimulatedTime start_time = simulator_.get_time();
  EXPECT_THAT(simulator_.run_task(file_->close()), is_ok());
  EXPECT_GT(simulator_.get_time() - start_time, 2 * kRepairOperationTimeout);
}

TEST_P(LongRepairScenario, CommitOutlastsItsTimeoutWhileTheOnlyOtherServerRecoversItsLog) {
  spare_->crash_process();
  slow_down_disk(*mirrors_[0]);
  mirrors_[0]->start_process();
  EXPECT_THAT(simulator_.run_task(file_->close()), is_ok());
}

TEST_P(LongRepairScenario, RecallRevokesNoLayoutWhoseCommitWaitsForTheCopy) {
  pb::Recall::Request request;
  *request.mutable_location() = client::make_location("/file");
  const auto reply = simulator_.run_task(cluster_.call_as_operator<pb::Recall>(request, 300s));
  ASSERT_THAT(reply, is_ok());
  EXPECT_EQ(reply->revoked_count(), 0);
  EXPECT_THAT(simulator_.run_task(file_->close()), is_ok());
}

TEST_P(LongRepairScenario, CommitTimesOutOnceTheCopyHasNoSource) {
  simulator_.schedule_event(2 * kRepairOperationTimeout, [&] { mirrors_[1]->crash_process(); });
  EXPECT_THAT(simulator_.run_task(file_->close(), 5 * kRepairOperationTimeout),
              fails_with(ErrorCode::kTimeout));
}

TEST_P(LongRepairScenario, RestartedMirrorCopiesOnlyWhatItLacks) {
  simulator_.schedule_event(1s, [&] { mirrors_[0]->start_process(); });
  ASSERT_THAT(simulator_.run_task(file_->close()), is_ok());
  const auto status = simulator_.run_task(cluster_.call_as_operator<pb::GetStatus>({})).value();
  for (const pb::DataServerStatus& server : status.data_servers()) {
    if (server.name() != mirrors_[0]->get_name()) continue;
    EXPECT_EQ(server.replica_count(), 1);
    EXPECT_LT(server.copied_bytes(), kRepairedFileSize / 16);
  }
  EXPECT_EQ(status.degraded_stripe_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(IsCommitted, LongRepairScenario, testing::Bool());

}  // namespace
}  // namespace leasefs::simulation
