// Monotonic clocks that stop, as in a paused virtual machine.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

using testing::HasSubstr;

class ClockScenario : public Scenario {
 protected:
  void stop_clock(const Machine& machine, Duration duration = 300ms) {
    machine.get_node().stop_clock(duration);
    simulator.run_for(duration);
  }
  Status write_and_sync(Client& client, std::string text) {
    RETURN_IF_ERROR(run_task(client.write_text(0, std::move(text))));
    return run_task(client.file->sync_file());
  }
};

TEST_F(ClockScenario, WriteWithAStampFromALaggingClockFailsItsCommit) {
  Client& lagging = add_client();
  Client& other = add_client();
  stop_clock(lagging.machine);
  ASSERT_THAT(write_and_sync(other, "first"), is_ok());
  const Status status = write_and_sync(lagging, "later");
  ASSERT_THAT(status, fails_with(ErrorCode::kIo));
  EXPECT_THAT(status.error().message, HasSubstr("clock moved by +0.29"));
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
