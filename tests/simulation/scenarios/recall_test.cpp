// Races between grants, recalls, returns and fences.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

using rpc::FrameKind;
using testing::AnyOf;
using RecallScenario = Scenario;

Task<Status> append_records(RecordedFile& file, char value, int count) {
  for (int index = 0; index < count; ++index) {
    CO_RETURN_IF_ERROR(co_await file.append_bytes(value, 10));
  }
  co_return co_await file.sync_file();
}

Task<Status> write_until_stopped(RecordedFile& file, Runtime& runtime, const bool& is_stopped) {
  while (!is_stopped) {
    CO_RETURN_IF_ERROR(co_await file.write_pieces({{0, "data"}}));
    co_await sleep_for(runtime, 1ms);
  }
  co_return co_await file.sync_file();
}

TEST_F(RecallScenario, GrantThatArrivesAfterItsRecallWasAcknowledgedIsDiscarded) {
  Client& slow = add_client(pb::IOMODE_READ);
  Client& other = add_client(pb::IOMODE_READ);
  hold_frames<pb::LayoutGet>(slow, FrameKind::kReply);
  auto write = start_task(slow.write_text(0, "slow"));
  stop_holding_frames();
  ASSERT_THAT(run_task(other.acquire_exclusive(), 2s), is_ok());
  ASSERT_THAT(run_task(other.write_text(0, "other")), is_ok());

  release_frames();
  ASSERT_THAT(run_task(std::move(write)), is_ok());
  // A new grant to the slow client has recalled the other client, which committed first.
  EXPECT_EQ(read_file(), "other");
  EXPECT_THAT(run_task(slow.file->sync_file()), is_ok());
  EXPECT_EQ(read_file(), "slowr");
}

TEST_F(RecallScenario, RenewalThatArrivesAfterAReturnRestoresNoSegment) {
  Client& slow = add_client();
  Client& other = add_client(pb::IOMODE_READ);
  hold_frames<pb::Renew>(slow, FrameKind::kReply);
  simulator.run_for(kLease / 4);
  ASSERT_THAT(run_task(other.acquire_exclusive(), 2s), is_ok());
  ASSERT_THAT(run_task(other.write_text(0, "other")), is_ok());
  release_frames();
  simulator.run_for(10ms);

  ASSERT_THAT(run_task(slow.write_text(0, "slow")), is_ok());
  EXPECT_EQ(read_file(), "other");
}

TEST_F(RecallScenario, RecallOfAHandleThatWasReleasedCompletes) {
  Client& forgetful = add_client();
  Client& other = add_client(pb::IOMODE_READ);
  hold_frames<pb::LayoutCommit>(forgetful, FrameKind::kRequest);
  forgetful.file.reset();
  auto acquisition = start_task(other.acquire_exclusive());
  release_frames();
  EXPECT_THAT(run_task(std::move(acquisition), kLease / 2), is_ok());
}

TEST_F(RecallScenario, CompetingExclusiveRequestsAllMakeProgress) {
  std::vector<Task<Status>> tasks;
  for (char value : {'a', 'b', 'c', 'd'}) {
    tasks.push_back(append_records(*add_client().file, value, 20));
  }
  ASSERT_THAT(run_task(wait_for_all(cluster.get_operator_node(), std::move(tasks)), kLease),
              is_ok());
  const std::string content = read_file();
  EXPECT_EQ(content.size(), 800);
  for (char value : {'a', 'b', 'c', 'd'}) EXPECT_EQ(std::ranges::count(content, value), 200);
}

TEST_F(RecallScenario, RecallThatOvertakesTheFirstGrantDoesNotDeadlock) {
  Client& other = add_client(pb::IOMODE_READ);
  Client& opening = connect_client();
  hold_frames<pb::Open>(opening, FrameKind::kReply);
  auto open = start_task(open_file(opening));
  auto acquisition = start_task(other.acquire_exclusive());
  EXPECT_FALSE(acquisition.is_ready());
  release_frames();
  ASSERT_THAT(run_task(std::move(open), 1s), is_ok());
  EXPECT_THAT(run_task(std::move(acquisition), 3s), is_ok());
  EXPECT_THAT(run_task(opening.write_text(0, "data")), is_ok());
}

TEST_F(RecallScenario, ContinuousWritesDoNotPostponeTheReturn) {
  Client& writer = add_client();
  bool is_stopped = false;
  auto writes =
      start_task(write_until_stopped(*writer.file, writer.machine.get_node(), is_stopped));
  EXPECT_THAT(run_task(recall_file(), 1s), is_ok());
  is_stopped = true;
  EXPECT_THAT(run_task(std::move(writes)), is_ok());
}

TEST_F(RecallScenario, ConflictingRequestWaitsForARecallInProgress) {
  Client& holder = add_client();
  Client& first = add_client(pb::IOMODE_READ);
  Client& second = add_client(pb::IOMODE_READ);
  hold_frames<pb::LayoutReturn>(holder, FrameKind::kRequest);
  auto acquisition = start_task(first.acquire_exclusive());
  auto write = start_task(second.write_text(0, "data"));
  EXPECT_FALSE(acquisition.is_ready());
  EXPECT_FALSE(write.is_ready());
  release_frames();
  EXPECT_THAT(run_task(std::move(acquisition), 3s), is_ok());
  EXPECT_THAT(run_task(std::move(write), 3s), is_ok());
}

TEST_F(RecallScenario, CompletedRecallFencesEveryDataServer) {
  const std::string ticket = add_client().file->get_file().get_ticket();
  ASSERT_THAT(replay_ticket(ticket, find_first_replica()), is_ok());
  ASSERT_THAT(run_task(recall_file(), 1s), is_ok());
  for (const auto& server : cluster.get_data_machines()) {
    EXPECT_THAT(replay_ticket(ticket, *server), fails_with(ErrorCode::kFenced));
  }
}

TEST_F(RecallScenario, SuccessorWaitsUntilAnUnreachableDataServerRefusesTheOldTicket) {
  Client& holder = add_client();
  Client& successor = add_client(pb::IOMODE_READ);
  DataMachine& server = find_first_replica();
  const std::string ticket = holder.file->get_file().get_ticket();
  set_blocked_from_metadata_servers(server, true);
  ASSERT_THAT(replay_ticket(ticket, server), is_ok());
  ASSERT_THAT(run_task(successor.acquire_exclusive()), is_ok());
  EXPECT_THAT(replay_ticket(ticket, server),
              AnyOf(fails_with(ErrorCode::kFenced), fails_with(ErrorCode::kNotReady)));
}

TEST_F(RecallScenario, RestartedDataServerLearnsTheFences) {
  const std::string ticket = add_client().file->get_file().get_ticket();
  DataMachine& server = find_first_replica();
  ASSERT_THAT(run_task(recall_file(), 1s), is_ok());
  server.crash_process(CrashKind::kPowerLoss);
  server.start_process();
  simulator.run_for(1s);
  EXPECT_THAT(replay_ticket(ticket, server), fails_with(ErrorCode::kFenced));
}

TEST_F(RecallScenario, TruncateWaitsForTheReturnAndNotForTheAcknowledgement) {
  Client& writer = add_client();
  Client& truncater = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "saved")), is_ok());
  ASSERT_THAT(run_task(writer.file->sync_file()), is_ok());
  ASSERT_THAT(run_task(writer.write_text(0, "buffered")), is_ok());
  hold_frames<pb::LayoutCommit>(writer, FrameKind::kRequest);
  auto truncation = start_task(truncater.file->truncate_file(3, false));
  EXPECT_FALSE(truncation.is_ready());
  release_frames();
  ASSERT_THAT(run_task(std::move(truncation)), is_ok());
  ASSERT_THAT(run_task(truncater.file->truncate_file(5, false)), is_ok());
  EXPECT_EQ(read_file(), std::string("buf\0\0", 5));
}

TEST_F(RecallScenario, TruncateReturnsOnlyOnceEveryDataServerRefusesTheRecalledTicket) {
  Client& holder = add_client();
  Client& truncater = add_client(pb::IOMODE_READ);
  DataMachine& server = find_first_replica();
  const std::string ticket = holder.file->get_file().get_ticket();
  set_blocked_from_metadata_servers(server, true);
  ASSERT_THAT(replay_ticket(ticket, server), is_ok());
  ASSERT_THAT(run_task(truncater.file->truncate_file(0, false)), is_ok());
  EXPECT_THAT(replay_ticket(ticket, server),
              AnyOf(fails_with(ErrorCode::kFenced), fails_with(ErrorCode::kNotReady)));
}

TEST_F(RecallScenario, TruncateFencesARangeThatWasReturnedBeforeAFailover) {
  Client& holder = add_client();
  Client& truncater = add_client(pb::IOMODE_READ);
  const std::string ticket = holder.file->get_file().get_ticket();
  ASSERT_THAT(run_task(holder.file->get_file().return_layout(kWholeFile)), is_ok());
  fail_over();
  ASSERT_THAT(replay_ticket(ticket, find_first_replica()), is_ok());
  ASSERT_THAT(run_task(truncater.file->truncate_file(0, false)), is_ok());
  EXPECT_THAT(replay_ticket(ticket, find_first_replica()), fails_with(ErrorCode::kFenced));
}

TEST_F(RecallScenario, RanksThatTruncateToOneSizeInTurnCauseAtMostTwoFences) {
  constexpr uint64_t kRankCount = 20;
  for (uint64_t rank = 0; rank < kRankCount; ++rank) {
    Client& client = add_client();
    ASSERT_THAT(run_task(client.file->truncate_file(kRankCount, false)), is_ok());
    ASSERT_THAT(run_task(client.write_text(rank, "x")), is_ok());
    ASSERT_THAT(run_task(client.file->sync_file()), is_ok());
  }
  EXPECT_LE(describe_layout().placement().epoch(), 3);
  EXPECT_EQ(read_file(), std::string(kRankCount, 'x'));
}

// The previous process may still run elsewhere, and cannot acknowledge the append's fence.
TEST_F(RecallScenario, AppendWaitsAtMostALeaseAfterAServerReturnsEmpty) {
  Client& first = add_client();
  Client& second = add_client();
  ASSERT_THAT(run_task(append_records(*first.file, 'a', 1)), is_ok());
  DataMachine& server = find_first_replica();
  server.crash_process();
  server.wipe_disks();
  server.start_process();
  simulator.run_for(1s);
  auto append = start_task(append_records(*second.file, 'b', 1), kLease / 2);
  EXPECT_FALSE(append.is_ready());
  EXPECT_THAT(run_task(std::move(append), kLease / 2 + 1s), is_ok());
  EXPECT_EQ(read_file(), std::string(10, 'a') + std::string(10, 'b'));
}

TEST_F(RecallScenario, ReturnWithoutARecallOrASegmentSucceeds) {
  Client& client = add_client();
  for (const ByteRange range : {ByteRange{}, kWholeFile, kWholeFile}) {
    EXPECT_THAT(run_task(client.file->get_file().return_layout(range)), is_ok());
  }
  EXPECT_THAT(run_task(recall_file()), is_ok());
  EXPECT_THAT(run_task(client.write_text(0, "data")), is_ok());
}

}  // namespace
}  // namespace leasefs::simulation
