// Background commits of sessions with `commits_by_age`, as mounts have it.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

using rpc::FrameKind;

class CommitByAgeScenario : public Scenario {
 protected:
  static constexpr Duration kOperationTimeout = 5s;

  CommitByAgeScenario() {
    cluster.get_session_options().commits_by_age = true;
    cluster.get_session_options().waits_through_outages = true;
    cluster.get_session_options().operation_timeout = kOperationTimeout;
  }

  uint64_t get_committed_size() { return describe_layout().view().size(); }

  void set_blocked_from_data_servers(const Client& client, bool is_blocked) {
    for (const auto& server : cluster.get_data_machines()) {
      cluster.get_network().set_blocked(client.machine.get_node(), server->get_node(), is_blocked);
    }
  }
};

TEST_F(CommitByAgeScenario, IdleHandleCommitsAndItsWritesSurviveACrash) {
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "line")), is_ok());
  simulator.run_for(500ms);
  EXPECT_EQ(get_committed_size(), 0);
  simulator.run_for(700ms);
  ASSERT_THAT(run_task(writer.write_text(4, "lost")), is_ok());
  writer.file.reset();
  writer.machine.crash_process();
  EXPECT_EQ(read_file(), "line");
}

TEST_F(CommitByAgeScenario, SessionWithoutTheOptionCommitsOnlyWhenAsked) {
  cluster.get_session_options().commits_by_age = false;
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "line")), is_ok());
  simulator.run_for(30s);
  EXPECT_EQ(get_committed_size(), 0);
}

TEST_F(CommitByAgeScenario, BusyHandleCommitsAPrefixByTheAgeOfItsOldestWrite) {
  Client& writer = add_client();
  uint64_t size = 0;
  const auto write_for = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 100ms) {
      ASSERT_THAT(run_task(writer.write_text(size++, "x")), is_ok());
      simulator.run_for(100ms);
    }
  };
  write_for(11s);
  EXPECT_EQ(get_committed_size(), 0);
  write_for(4200ms);
  const std::string content = read_file();
  EXPECT_GE(content.size(), 110);
  EXPECT_EQ(content, std::string(content.size(), 'x'));
}

TEST_F(CommitByAgeScenario, HandleWithUnacknowledgedBatchesIsNotIdle) {
  Client& writer = add_client();
  const uint64_t change_count = describe_layout().view().change_count();
  hold_frames<pb::Write>(writer, FrameKind::kReply);
  ASSERT_THAT(run_task(writer.write_text(0, "first")), is_ok());
  simulator.run_for(1800ms);
  ASSERT_THAT(run_task(writer.write_text(5, "second")), is_ok());
  release_frames();
  simulator.run_for(3s);
  EXPECT_EQ(get_committed_size(), 11);
  EXPECT_EQ(describe_layout().view().change_count(), change_count + 1);
}

TEST_F(CommitByAgeScenario, WritesGoOnDuringACommitThatOutlastsTheOperationTimeout) {
  Client& writer = add_client();
  hold_frames<pb::LayoutCommit>(writer, FrameKind::kRequest);
  ASSERT_THAT(run_task(writer.write_text(0, "first")), is_ok());
  simulator.run_for(4 * kOperationTimeout);
  ASSERT_THAT(run_task(writer.write_text(5, "second"), 100ms), is_ok());
  release_frames();
  EXPECT_THAT(run_task(writer.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), "firstsecond");
}

TEST_F(CommitByAgeScenario, WritesOutlastAnOutageOfTheDataServersWhileNoCallWaits) {
  Client& writer = add_client();
  set_blocked_from_data_servers(writer, true);
  ASSERT_THAT(run_task(writer.write_text(0, "line")), is_ok());
  simulator.run_for(12 * kOperationTimeout);
  set_blocked_from_data_servers(writer, false);
  simulator.run_for(20s);
  EXPECT_EQ(read_file(), "line");
  EXPECT_THAT(run_task(writer.file->close_file()), is_ok());
}

TEST_F(CommitByAgeScenario, CloseBehindAStalledBackgroundCommitWaitsForIt) {
  Client& writer = add_client();
  hold_frames<pb::LayoutCommit>(writer, FrameKind::kRequest);
  ASSERT_THAT(run_task(writer.write_text(0, "line")), is_ok());
  simulator.run_for(3s);
  auto close = start_task(writer.file->close_file(), 4 * kOperationTimeout);
  EXPECT_FALSE(close.is_ready());
  release_frames();
  EXPECT_THAT(run_task(std::move(close)), is_ok());
  EXPECT_EQ(read_file(), "line");
}

TEST_F(CommitByAgeScenario, UnansweredBackgroundCommitIsNoLossAfterAnExpiry) {
  cluster.get_session_options().marks_lost_writes = true;
  Client& writer = add_client();
  hold_frames<pb::LayoutCommit>(writer, FrameKind::kReply);
  ASSERT_THAT(run_task(writer.write_text(0, "line")), is_ok());
  simulator.run_for(2s);
  ASSERT_EQ(get_committed_size(), 4);
  set_blocked_from_metadata_servers(writer.machine, true);
  stop_holding_frames();
  simulator.run_for(2 * kLease);
  set_blocked_from_metadata_servers(writer.machine, false);
  simulator.run_for(kLease);
  EXPECT_THAT(run_task(writer.file->close_file()), is_ok());
  EXPECT_FALSE(describe_layout().attributes().is_incomplete());
  EXPECT_FALSE(describe_layout().attributes().may_be_incomplete());
}

}  // namespace
}  // namespace leasefs::simulation
