// Monotonic clocks that stop, as in a paused virtual machine.
#include "protocol/clock_readings.pb.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

using testing::HasSubstr;

class ClockScenario : public Scenario {
 protected:
  void stop_clock(const Machine& machine, Duration duration = 300ms) {
    machine.get_node().stop_clock(duration);
    if (&machine == cluster.find_active_server()) {
      cluster.get_fence_checker().record_clock_stop(duration);
    }
    simulator.run_for(duration);
  }
  Status write_and_sync(Client& client, std::string text) {
    RETURN_IF_ERROR(run_task(client.write_text(0, std::move(text))));
    return run_task(client.file->sync_file());
  }
  void kill_active_server() { cluster.find_active_server()->crash_process(); }
  // Restarts every data server from `first_index` on.
  void restart_data_servers(size_t first_index) {
    for (const auto& machine : std::span(cluster.get_data_machines()).subspan(first_index)) {
      machine->crash_process();
      machine->start_process();
    }
  }
};

TEST_F(ClockScenario, WriteWithAStampFromALaggingClockFailsItsCommit) {
  Client& lagging = add_client();
  Client& other = add_client();
  stop_clock(lagging.machine);
  ASSERT_THAT(write_and_sync(other, "first"), is_ok());
  const Status status = write_and_sync(lagging, "later");
  ASSERT_THAT(status, fails_with(ErrorCode::kIo));
  // The stop of 300 ms is measured on drifting clocks, so the error has either sign.
  EXPECT_THAT(status.error().message,
              testing::ContainsRegex(R"(clock moved by \+0\.(29[5-9]|30[0-4]))"));
  EXPECT_EQ(read_file(), "first");

  ASSERT_THAT(run_task(open_file(lagging)), is_ok());
  EXPECT_THAT(write_and_sync(lagging, "again"), is_ok());
  EXPECT_EQ(read_file(), "again");
}

TEST_F(ClockScenario, WriteWithAStampAheadOfAStoppedServerClockFailsItsCommit) {
  Client& early = add_client();
  stop_clock(*cluster.find_active_server());
  Client& other = add_client();
  ASSERT_THAT(run_task(early.write_text(0, "first")), is_ok());
  ASSERT_THAT(write_and_sync(other, "later"), is_ok());
  // Either it has corrected its clock before the write, or the write is lost.
  std::ignore = run_task(early.file->sync_file());
  EXPECT_EQ(read_file(), "later");
}

TEST_F(ClockScenario, OnlyWriterIsNotAffectedByItsLaggingClock) {
  Client& lagging = connect_client();
  Client& other = add_client();
  stop_clock(lagging.machine);
  ASSERT_THAT(run_task(other.write_text(0, "first")), is_ok());
  ASSERT_THAT(run_task(other.file->close_file()), is_ok());
  ASSERT_THAT(run_task(open_file(lagging)), is_ok());
  EXPECT_THAT(write_and_sync(lagging, "later"), is_ok());
  EXPECT_EQ(read_file(), "later");
}

TEST_F(ClockScenario, OnlyWriterAheadOfTheServerClockDoesNotOutrankLaterWrites) {
  Client& early = add_client();
  stop_clock(*cluster.find_active_server());
  ASSERT_THAT(run_task(early.write_text(0, "first")), is_ok());
  ASSERT_THAT(run_task(early.file->close_file()), is_ok());
  ASSERT_THAT(write_and_sync(add_client(), "later"), is_ok());
  EXPECT_EQ(read_file(), "later");
}

TEST_F(ClockScenario, CommittedWritesKeepTheirOrderUnderRandomClockStops) {
  const std::array clients{&add_client(), &add_client(), &add_client()};
  Random& random = simulator.get_random();
  std::string expected_content;
  size_t failure_count = 0;
  for (int round = 0; round < 200; ++round) {
    if (random.draw_boolean(0.2)) {
      const Machine& server = *cluster.find_active_server();
      stop_clock(random.draw_boolean(0.2) ? server : random.draw_element(clients)->machine,
                 random.draw_duration({20ms, 300ms}));
    }
    Client& client = *random.draw_element(clients);
    const std::string text = fmt::format("{:03}", round);
    if (write_and_sync(client, text)) {
      expected_content = text;
    } else {
      ++failure_count;
      ASSERT_THAT(run_task(open_file(client)), is_ok());
    }
    ASSERT_THAT(run_task(clients.front()->file->read_ranges({{0, 3}})), is_ok());
  }
  EXPECT_GT(failure_count, 0);
  EXPECT_EQ(read_file(), expected_content);
}

TEST_F(ClockScenario, LaggingStampFailsAfterAFailoverAlthoughOneDataServerSharesTheClockStop) {
  Client& lagging = add_client();
  Client& other = add_client();
  ASSERT_THAT(write_and_sync(lagging, "ready"), is_ok());
  ASSERT_THAT(write_and_sync(other, "ready"), is_ok());
  const DataMachine& local_server = find_first_replica();
  kill_active_server();
  local_server.get_node().stop_clock(300ms);
  stop_clock(lagging.machine);
  ASSERT_THAT(run_task(other.write_text(0, "first")), is_ok());
  const Status status = write_and_sync(lagging, "later");
  ASSERT_THAT(status, fails_with(ErrorCode::kIo));
  EXPECT_THAT(status.error().message, HasSubstr("clock moved by +0.2"));
  EXPECT_THAT(run_task(other.file->sync_file()), is_ok());
  EXPECT_EQ(read_file(), "first");

  ASSERT_THAT(run_task(open_file(lagging)), is_ok());
  EXPECT_THAT(write_and_sync(lagging, "again"), is_ok());
  EXPECT_EQ(read_file(), "again");
}

TEST_F(ClockScenario, StampAheadOfAStoppedServerClockFailsAfterAFailover) {
  Client& early = add_client();
  add_client();
  ASSERT_THAT(write_and_sync(early, "ready"), is_ok());
  set_blocked_from_metadata_servers(early.machine, true);
  stop_clock(*cluster.find_active_server());
  ASSERT_THAT(run_task(early.write_text(0, "first")), is_ok());
  ASSERT_THAT(write_and_sync(add_client(), "later"), is_ok());
  simulator.run_for(500ms);
  fail_over();
  set_blocked_from_metadata_servers(early.machine, false);
  const Status status = run_task(early.file->sync_file());
  EXPECT_EQ(read_file(), "later");
  ASSERT_THAT(status, fails_with(ErrorCode::kIo));
  EXPECT_THAT(status.error().message, HasSubstr("clock moved by -0.2"));
}

// The active metadata server has died, and no probe has verified the stamp of `writer_`.
class UnverifiedStampScenario : public ClockScenario {
 protected:
  void SetUp() override {
    ClockScenario::SetUp();
    writer_ = &add_client();
    add_client();
    ASSERT_THAT(write_and_sync(*writer_, "ready"), is_ok());
    kill_active_server();
    ASSERT_THAT(run_task(writer_->write_text(0, "later")), is_ok());
  }
  [[nodiscard]] const Machine& get_writer_machine() const { return writer_->machine; }
  // With kPowerLoss, only wall clocks relate the new processes to the previous term.
  void restart_all_servers(CrashKind kind, Duration wall_clock_step = 0s) {
    for (Machine* machine : cluster.list_servers()) {
      machine->start_process();
      machine->crash_process(kind);
      machine->get_node().step_wall_clock(wall_clock_step);
    }
    simulator.run_for(2s);
    for (Machine* machine : cluster.list_servers()) machine->start_process();
  }
  Status commit_write() { return run_task(writer_->file->sync_file()); }

 private:
  Client* writer_ = nullptr;
};

TEST_F(UnverifiedStampScenario, CommitsAfterAClockStopOfADataServer) {
  stop_clock(*cluster.get_data_machines().front());
  EXPECT_THAT(commit_write(), is_ok());
}

TEST_F(UnverifiedStampScenario, FailsAfterAClockStopIfOneDataServerHasNotRestarted) {
  restart_data_servers(1);
  stop_clock(get_writer_machine());
  EXPECT_THAT(commit_write(), fails_with(ErrorCode::kIo));
}

TEST_F(UnverifiedStampScenario, FailsAfterAClockStopAndARestartOfEveryDataServer) {
  restart_data_servers(0);
  stop_clock(get_writer_machine());
  EXPECT_THAT(commit_write(), fails_with(ErrorCode::kIo));
}

TEST_F(UnverifiedStampScenario, CommitsAfterARestartOfEveryDataServer) {
  restart_data_servers(0);
  EXPECT_THAT(commit_write(), is_ok());
}

TEST_F(UnverifiedStampScenario, CommitsAfterARestartOfAllServersWhateverTheirWallClocks) {
  restart_all_servers(CrashKind::kKill, 1h);
  EXPECT_THAT(commit_write(), is_ok());
}

TEST_F(UnverifiedStampScenario, FailsAfterAShortClockStopAndARestartOfAllServers) {
  restart_all_servers(CrashKind::kKill);
  stop_clock(get_writer_machine(), 30ms);
  EXPECT_THAT(commit_write(), fails_with(ErrorCode::kIo));
}

TEST_F(UnverifiedStampScenario, CommitsAfterARebootOfAllServers) {
  restart_all_servers(CrashKind::kPowerLoss);
  EXPECT_THAT(commit_write(), is_ok());
}

TEST_F(UnverifiedStampScenario, FailsAfterAClockStopAndARebootOfAllServers) {
  restart_all_servers(CrashKind::kPowerLoss);
  stop_clock(get_writer_machine());
  EXPECT_THAT(commit_write(), fails_with(ErrorCode::kIo));
}

TEST_F(UnverifiedStampScenario, CommitsIfTheWallClocksAreSetSoonAfterTheReboot) {
  restart_all_servers(CrashKind::kPowerLoss, 1h);
  simulator.schedule_event(8s, [this] {
    for (Machine* machine : cluster.list_servers()) machine->get_node().step_wall_clock(-1h);
  });
  EXPECT_THAT(commit_write(), is_ok());
}

TEST_F(UnverifiedStampScenario, FailsIfNoServerConfirmsTheClock) {
  restart_all_servers(CrashKind::kPowerLoss, 1h);
  const Status status = commit_write();
  ASSERT_THAT(status, fails_with(ErrorCode::kIo));
  EXPECT_THAT(status.error().message, HasSubstr("no server confirms the clock"));
  EXPECT_EQ(read_file(), "ready");
}

class TrustedClockScenario : public UnverifiedStampScenario {
 protected:
  TrustedClockScenario() {
    for (Machine* machine : cluster.list_servers()) machine->get_node().set_clock_trusted(true);
  }
};

TEST_F(TrustedClockScenario, StampsOfTrustedClocksNeedNoConfirmation) {
  get_writer_machine().get_node().set_clock_trusted(true);
  restart_all_servers(CrashKind::kPowerLoss, 1h);
  EXPECT_THAT(commit_write(), is_ok());
}

TEST_F(TrustedClockScenario, StampsOfAnUntrustedClientStillNeedIt) {
  restart_all_servers(CrashKind::kPowerLoss, 1h);
  EXPECT_THAT(commit_write(), fails_with(ErrorCode::kIo));
}

TEST_F(ClockScenario, DataServersReadNoClocksOnlyIfTheirsAndTheMetadataServersAreTrusted) {
  const auto query_count = std::make_shared<size_t>();
  cluster.get_monitor().observe_requests<pb::ReadClocks>(
      [query_count](const auto&, const auto&) { ++*query_count; });
  Client& client = add_client();
  for (const bool trusts_data_servers : {false, true}) {
    for (const bool trusts_metadata_server : {false, true}) {
      for (const auto& machine : cluster.get_data_machines()) {
        machine->get_node().set_clock_trusted(trusts_data_servers);
      }
      cluster.find_active_server()->get_node().set_clock_trusted(trusts_metadata_server);
      simulator.run_for(1s);
      *query_count = 0;
      ASSERT_THAT(write_and_sync(client, "data"), is_ok());
      EXPECT_EQ(*query_count == 0, trusts_data_servers && trusts_metadata_server);
    }
  }
}

TEST_F(ClockScenario, StampOfATermThatNoDataServerHasProbedCommits) {
  Client& writer = add_client();
  add_client();
  ASSERT_THAT(write_and_sync(writer, "ready"), is_ok());
  const auto& data_machines = cluster.get_data_machines();
  for (const auto& machine : data_machines) set_blocked_from_metadata_servers(*machine, true);
  fail_over();
  simulator.run_for(500ms);
  ASSERT_THAT(run_task(writer.write_text(0, "later")), is_ok());
  fail_over();
  for (const auto& machine : data_machines) set_blocked_from_metadata_servers(*machine, false);
  EXPECT_THAT(run_task(writer.file->sync_file()), is_ok());
}

TEST_F(ClockScenario, DataServerRefusesAnExpiredTicketSoonAfterItsClockHasStopped) {
  Client& client = add_client();
  ASSERT_THAT(write_and_sync(client, "data"), is_ok());
  const DataMachine& server = find_first_replica();
  const std::string ticket = client.file->get_file().get_ticket();
  simulator.run_for(kLease - 200ms);
  stop_clock(server, 3s);
  simulator.run_for(600ms);
  EXPECT_THAT(replay_ticket(ticket, server), fails_with(ErrorCode::kFenced));
}

}  // namespace
}  // namespace leasefs::simulation
