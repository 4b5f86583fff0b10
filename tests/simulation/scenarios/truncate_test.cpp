// Truncates against the uncommitted writes of other clients.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

class TruncateScenario : public Scenario {
 protected:
  static constexpr size_t kRankCount = 60;

  void SetUp() override {
    Scenario::SetUp();
    cluster.get_network().add_send_observer([this](const FrameEvent& event) {
      const uint16_t method = cluster.get_monitor().get_call(event).method;
      if (method == pb::LayoutReturn::ID || method == pb::LayoutFlush::ID) ++callback_frame_count;
    });
  }

  size_t callback_frame_count = 0;  // Two for each completed recall or flush.
};

TEST_F(TruncateScenario, OpenWithTruncateOfAnEmptyFileRemovesUncommittedWrites) {
  Client& first = add_client();
  ASSERT_THAT(run_task(first.write_text(0, "old-old-old-old")), is_ok());
  Client& second = connect_client();
  ASSERT_THAT(run_task(open_file(second, pb::IOMODE_WRITE, true)), is_ok());
  ASSERT_THAT(run_task(second.write_text(0, "NEW")), is_ok());
  ASSERT_THAT(run_task(second.file->close_file()), is_ok());
  ASSERT_THAT(run_task(first.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), "NEW");
}

TEST_F(TruncateScenario, TruncateToTheCommittedSizeOrAboveCutsUncommittedWrites) {
  Client& writer = add_client();
  Client& truncator = add_client();
  for (const uint64_t size : {0, 4, 4, 7}) {
    ASSERT_THAT(run_task(writer.write_text(0, "0123456789")), is_ok());
    ASSERT_THAT(run_task(truncator.file->truncate_file(size, false)), is_ok());
    ASSERT_THAT(run_task(writer.file->sync_file()), is_ok());
    EXPECT_EQ(read_file(), std::string("0123456789").substr(0, size));
  }
}

TEST_F(TruncateScenario, RanksThatOpenWithTruncateCauseOneRecall) {
  for (size_t rank = 0; rank < kRankCount; ++rank) {
    ASSERT_THAT(run_task(open_file(connect_client(), pb::IOMODE_WRITE, true)), is_ok());
  }
  EXPECT_EQ(callback_frame_count, 2);
}

TEST_F(TruncateScenario, RanksThatTruncateToOneSizeAreRecalledOnceEach) {
  for (size_t rank = 0; rank < kRankCount; ++rank) {
    Client& client = add_client();
    ASSERT_THAT(run_task(client.file->truncate_file(kRankCount, false)), is_ok());
    ASSERT_THAT(run_task(client.write_text(rank, "x")), is_ok());
  }
  // The first rank also returns its only-writer status.
  EXPECT_LE(callback_frame_count, 2 * kRankCount);
}

// The read renews the view lease directly before the timeout, so that the append needs no request.
TEST_F(TruncateScenario, TimedOutTruncatePrecedesALaterAppendOrHasNoEffect) {
  cluster.get_session_options().operation_timeout = 2s;
  Client& other = add_client();
  ASSERT_THAT(run_task(other.file->append_bytes('o', 1)), is_ok());
  Client& writer = add_client();
  for (int index = 0; index < 11; ++index) {
    ASSERT_THAT(run_task(writer.file->append_bytes('o', 1)), is_ok());
    ASSERT_THAT(run_task(writer.file->sync_file()), is_ok());
  }
  simulator.run_for(1s);
  hold_frames<pb::LayoutFlush>(other, rpc::FrameKind::kRequest);
  auto truncate = start_task(writer.file->truncate_file(0, false), 1920ms);
  ASSERT_THAT(run_task(writer.file->read_ranges({{0, 100}})), is_ok());
  ASSERT_THAT(run_task(std::move(truncate)), fails_with(ErrorCode::kTimeout));
  ASSERT_THAT(run_task(writer.file->append_bytes('n', 1)), is_ok());
  release_frames();
  simulator.run_for(1s);
  ASSERT_THAT(run_task(writer.file->close_file()), is_ok());
  EXPECT_THAT(read_file(), testing::AnyOf("n", std::string(12, 'o') + "n"));
}

}  // namespace
}  // namespace leasefs::simulation
