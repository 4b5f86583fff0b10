// Writes and commits while servers fail and leases end.
#include "unit/client/client_fixture.h"

namespace leasefs::client {
namespace {

class FailureTest : public ClientTest {
 protected:
  void SetUp() override { ASSERT_THAT(run_task(write_bytes(handle, 0, bytes)), is_ok()); }
  void expect_close_to_save_bytes() {
    ASSERT_THAT(run_task(handle->close()), is_ok());
    EXPECT_TRUE(load_contents() == bytes);
  }
  void expect_sticky_error(ErrorCode code) {
    EXPECT_THAT(run_task(handle->sync()), has_error_code(code));
    EXPECT_THAT(run_task(write_bytes(handle, 0, "more")), has_error_code(code));
    EXPECT_THAT(run_task(handle->flush()), has_error_code(code));
    EXPECT_THAT(run_task(handle->close()), has_error_code(code));
    simulator.run_for(1s);
    EXPECT_FALSE(metadata.layouts.contains(handle.layout_id));
    EXPECT_EQ(file.view.size(), 0);
  }
  static pb::FileLock make_lock(pb::LockType type) {
    pb::FileLock lock;
    lock.set_type(type);
    *lock.mutable_range() = encode_range(kWholeFile);
    return lock;
  }

  Session& session = connect_session({.write_buffer_bytes = 2 * kMiB});
  Handle handle = open_file(session, true);
  std::string bytes = generate_bytes(kStripeCount * kStripeUnit);
};

TEST_F(FailureTest, RestartedServerConfirmsTheBatchesThatItAcknowledgedBefore) {
  simulator.run_for(1s);
  get_server(1).batches.clear();
  ++get_server(1).incarnation;
  get_server(1).close_channels();
  expect_close_to_save_bytes();
  EXPECT_EQ(get_server(1).count_requests<pb::Confirm>(), 2);
  EXPECT_EQ(count_data_requests<pb::Confirm>(), 2);
}

TEST_F(FailureTest, BatchesUnderTwoIncarnationsAreConfirmedBeforeTheCommit) {
  simulator.run_for(1s);
  get_server(1).batches.clear();
  ++get_server(1).incarnation;
  ASSERT_THAT(run_task(write_bytes(handle, 0, bytes)), is_ok());
  expect_close_to_save_bytes();
}

TEST_F(FailureTest, BatchesThatNoReplicaHoldsAreReportedAsLost) {
  simulator.run_for(1s);
  for (ScriptedDataServer& server : data_servers) {
    server.batches.clear();
    ++server.incarnation;
  }
  expect_sticky_error(ErrorCode::kDataLost);
}

// The parameter is true if the batches wait for a RESERVE reply, and false for a WRITE reply.
class RetiredServerTest : public FailureTest, public testing::WithParamInterface<bool> {
 protected:
  bool has_sent_payload = false;
};
INSTANTIATE_TEST_SUITE_P(RequiresReservations, RetiredServerTest, testing::Bool());

TEST_P(RetiredServerTest, HoldsUpNeitherMemoryNorTheCommit) {
  if (GetParam()) {
    for (ScriptedDataServer& server : data_servers) server.unreserved_bytes = 0;
  }
  simulator.run_for(700ms);  // The batches of SetUp() leave after 500 ms, and get their replies.
  network.add_send_observer([&](const simulation::FrameEvent& event) {
    if (&event.destination == &get_server(1).node && !event.frame.payload.empty()) {
      has_sent_payload = true;
    }
  });
  get_server(1).node.set_paused(true);
  bytes = generate_bytes(8 * kMiB);
  auto write = start_task(write_bytes(handle, 0, bytes));
  simulator.run_for(500ms);
  ASSERT_FALSE(write.is_ready());
  ASSERT_NE(has_sent_payload, GetParam());
  replace_server(1, true);
  const auto start_time = simulator.get_time();
  ASSERT_THAT(run_task(std::move(write)), is_ok());
  expect_close_to_save_bytes();
  EXPECT_LT(simulator.get_time() - start_time, 200ms);
}

TEST_F(FailureTest, CommitLearnsOfAMissedPlacementChange) {
  simulator.run_for(1s);
  replace_server(1, false);
  expect_close_to_save_bytes();
  EXPECT_EQ(get_server(kSpareServerId).count_requests<pb::Confirm>(), 2);
}

TEST_F(FailureTest, FencedBatchesAreSentAgainWithANewTicket) {
  metadata.advance_epoch(false);
  expect_close_to_save_bytes();
  EXPECT_EQ(count_data_requests<pb::Confirm>(), 0);
}

TEST_F(FailureTest, ServerThatIsNotReadyIsNotReported) {
  get_server(1).failures[pb::Write::ID] = ErrorCode::kNotReady;
  simulator.run_for(20s);
  get_server(1).failures.clear();
  expect_close_to_save_bytes();
  EXPECT_EQ(metadata.count_requests<pb::LayoutError>(), 0);
}

TEST_F(FailureTest, SilentServerThatAnswersPingsIsNotReported) {
  network.set_frame_filter([&](const simulation::FrameEvent& event) {
    return event.frame.payload.empty() ? simulation::FrameAction::kDeliver
                                       : simulation::FrameAction::kHold;
  });
  simulator.run_for(20s);
  EXPECT_GT(get_server(1).count_requests<pb::Ping>(), 0);
  EXPECT_EQ(metadata.count_requests<pb::LayoutError>(), 0);
  network.set_frame_filter({});
  network.release_held_frames();
  expect_close_to_save_bytes();
}

TEST_F(FailureTest, WaitingForAResponsiveServerHasNoTimeoutAndCausesFewPings) {
  constexpr Duration kGrantDelay = 300s;
  for (ScriptedDataServer& server : data_servers)
    server.reply_delays[pb::Reserve::ID] = kGrantDelay;
  auto close = start_task(handle->close());
  simulator.run_for(kGrantDelay - 1s);
  EXPECT_LE(count_data_requests<pb::Ping>(), 4 * (kGrantDelay / 1s));
  for (ScriptedDataServer& server : data_servers) server.reply_delays.clear();
  ASSERT_THAT(run_task(std::move(close)), is_ok());
  EXPECT_TRUE(load_contents() == bytes);
  EXPECT_EQ(metadata.count_requests<pb::LayoutError>(), 0);
}

TEST_F(FailureTest, UnreachableServerIsReported) {
  network.set_isolated(get_server(1).node, true);
  ASSERT_TRUE(
      simulator.run_until([&] { return metadata.count_requests<pb::LayoutError>() > 0; }, 6s));
  EXPECT_EQ(metadata.get_requests<pb::LayoutError>()[0].server_id(), 1);
  replace_server(1, true);
  expect_close_to_save_bytes();
}

TEST_F(FailureTest, UnreachableServerIsSuspectedAfterTwoSecondsAndGivenUpAfterFive) {
  network.set_isolated(get_server(1).node, true);
  auto sync = start_task(handle->sync());
  simulator.run_for(2100ms);
  ASSERT_EQ(metadata.count_requests<pb::LayoutError>(), 1);
  simulator.run_for(2700ms);
  EXPECT_TRUE(metadata.get_requests<pb::LayoutError>().back().is_suspicion());
  simulator.run_for(300ms);
  EXPECT_FALSE(metadata.get_requests<pb::LayoutError>().back().is_suspicion());
}

TEST_F(FailureTest, FullServerIsReportedAndReplacedWithoutAnError) {
  get_server(1).failures[pb::Write::ID] = ErrorCode::kNoSpace;
  simulator.run_for(1s);
  ASSERT_GT(metadata.count_requests<pb::LayoutError>(), 0);
  EXPECT_TRUE(metadata.get_requests<pb::LayoutError>()[0].is_full());
  replace_server(1, true);
  expect_close_to_save_bytes();
}

TEST_F(FailureTest, FullClusterGivesAStickyErrorAndAbortsTheLayout) {
  get_server(1).failures[pb::Write::ID] = ErrorCode::kNoSpace;
  metadata.failures[pb::LayoutError::ID] = ErrorCode::kNoSpace;
  expect_sticky_error(ErrorCode::kNoSpace);
  EXPECT_TRUE(metadata.get_requests<pb::LayoutCommit>().at(0).abort());
}

TEST_F(FailureTest, WriteBeyondALimitOfTheServerIsNotRetried) {
  get_server(1).failures[pb::Write::ID] = ErrorCode::kLimitExceeded;
  expect_sticky_error(ErrorCode::kIo);
  EXPECT_LE(get_server(1).count_requests<pb::Write>(), 2);  // One for each of its stripes.
}

TEST_F(FailureTest, ServerThatNeverRecoversGivesATimeoutThatNamesIt) {
  get_server(1).failures[pb::Write::ID] = ErrorCode::kNotReady;
  const Status status = run_task(handle->sync());
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("data server ds1"));
  expect_sticky_error(ErrorCode::kTimeout);
}

TEST_F(FailureTest, CommitWithALostReplyLearnsItsOutcomeEvenAfterExpiry) {
  intercept_frame<pb::LayoutCommit>(rpc::FrameKind::kReply, simulation::FrameAction::kDrop);
  auto close = start_task(handle->close());
  wait_for_interception();
  metadata.expire_client(session.get_client_id());
  metadata.start_next_term();
  EXPECT_THAT(run_task(std::move(close)), is_ok());
  const auto commits = metadata.get_requests<pb::LayoutCommit>();
  ASSERT_EQ(commits.size(), 2);
  EXPECT_EQ(commits[0].context().request_id(), commits[1].context().request_id());
}

TEST_F(FailureTest, ReadersWaitForACommitThatOutlivesItsLayout) {
  const Handle reader = open_file(session, false);
  intercept_frame<pb::LayoutCommit>(rpc::FrameKind::kRequest, simulation::FrameAction::kHold);
  auto sync = start_task(handle->sync());
  wait_for_interception();
  metadata.failures[pb::LayoutGet::ID] = ErrorCode::kBadStateid;
  auto grant = start_task(handle->acquire_layout(kWholeFile, pb::IOMODE_EXCLUSIVE));
  simulator.run_for(10ms);
  metadata.failures.clear();

  auto flush = metadata.send_flush(handle.layout_id, kWholeFile);
  auto read = start_task(read_bytes(reader, 0, 10));
  simulator.run_for(1s);
  EXPECT_FALSE(flush.is_ready());
  network.release_held_frames();
  EXPECT_THAT(run_task(std::move(sync)), is_ok());
  EXPECT_THAT(run_task(std::move(flush)), is_ok());
  EXPECT_EQ(run_task(std::move(read)).value(), bytes.substr(0, 10));
}

TEST_F(FailureTest, HalfOpenConnectionIsDetectedWellWithinALease) {
  get_server(1).node.set_paused(true);
  simulator.run_for(500ms);
  network.abandon_connections(get_server(1).node);
  get_server(1).close_channels();
  get_server(1).node.crash();
  const auto start_time = simulator.get_time();
  expect_close_to_save_bytes();
  EXPECT_LT(simulator.get_time() - start_time, 3s);
}

TEST_F(FailureTest, OneSlowProbeDoesNotPreventStamping) {
  metadata.start_next_term();
  intercept_frame<pb::Probe>(rpc::FrameKind::kRequest, simulation::FrameAction::kHold);
  wait_for_interception();
  metadata.lease_duration = 200ms;
  simulator.run_for(400ms);
  network.release_held_frames();
  simulator.run_for(10ms);
  const auto start_time = simulator.get_time();
  ASSERT_THAT(run_task(write_bytes(handle, 0, bytes)), is_ok());
  EXPECT_LT(simulator.get_time() - start_time, 1s);
}

TEST_F(FailureTest, TransactionSurvivesFailoverAndStampingWaitsForPermission) {
  metadata.may_stamp = false;
  metadata.start_next_term();
  simulator.run_for(1s);
  bytes.replace(0, 3, "new");
  auto write = start_task(write_bytes(handle, 0, "new"));
  simulator.run_for(5s);
  EXPECT_FALSE(write.is_ready());
  metadata.may_stamp = true;
  ASSERT_THAT(run_task(std::move(write)), is_ok());
  expect_close_to_save_bytes();
}

TEST_F(FailureTest, NoStampIsTakenAfterTheTicketHasExpired) {
  metadata.node.set_paused(true);
  simulator.run_for(11s);
  auto write = start_task(write_bytes(handle, 0, bytes));
  simulator.run_for(5s);
  EXPECT_FALSE(write.is_ready());
  metadata.node.set_paused(false);
  ASSERT_THAT(run_task(std::move(write)), is_ok());
  expect_close_to_save_bytes();
}

TEST_F(FailureTest, ExpiryFailsOnlyTheHandlesThatLostWrites) {
  const Handle clean = open_file(session, true);
  const ClientId first_id = session.get_client_id();
  metadata.expire_client(first_id);
  expect_sticky_error(ErrorCode::kDataLost);
  ASSERT_THAT(run_task(write_bytes(clean, 0, "kept")), is_ok());
  ASSERT_THAT(run_task(clean->close()), is_ok());
  EXPECT_NE(session.get_client_id(), first_id);
  EXPECT_EQ(metadata.get_requests<pb::Open>().back().location().base_id(), kFileId);
  EXPECT_EQ(load_contents(), "kept");
}

TEST_F(FailureTest, RevocationThatOnlyARenewalRevealsLosesTheWrites) {
  metadata.layouts.erase(handle.layout_id);
  simulator.run_for(3s);
  EXPECT_THAT(run_task(write_bytes(handle, 0, "more")), has_error_code(ErrorCode::kDataLost));
  expect_sticky_error(ErrorCode::kDataLost);
}

TEST_F(FailureTest, ReleasingAFileWithoutCloseAbortsItsWrites) {
  release_file(handle);
  simulator.run_for(1s);
  EXPECT_TRUE(metadata.get_requests<pb::LayoutCommit>().at(0).abort());
  EXPECT_EQ(file.view.size(), 0);
}

TEST_F(FailureTest, UnlockCommitsFirstAndSendsNothingWithoutALock) {
  ASSERT_THAT(run_task(handle->set_lock(make_lock(pb::LOCK_TYPE_UNLOCKED), false, {})), is_ok());
  EXPECT_EQ(metadata.count_requests<pb::SetLock>(), 0);
  const Handle locker = open_file(session, false);
  ASSERT_THAT(run_task(locker->set_lock(make_lock(pb::LOCK_TYPE_EXCLUSIVE), false, {})), is_ok());
  auto unlock = start_task(locker->set_lock(make_lock(pb::LOCK_TYPE_UNLOCKED), false, {}));
  ASSERT_TRUE(simulator.run_until([&] { return metadata.count_requests<pb::SetLock>() == 2; }));
  EXPECT_EQ(file.view.size(), bytes.size());
}

TEST_F(FailureTest, HandleThatLostALockDoesNotReopen) {
  ASSERT_THAT(run_task(handle->sync()), is_ok());
  ASSERT_THAT(run_task(handle->set_lock(make_lock(pb::LOCK_TYPE_EXCLUSIVE), false, {})), is_ok());
  metadata.expire_client(session.get_client_id());
  simulator.run_for(3s);
  EXPECT_THAT(run_task(write_bytes(handle, 0, "x")), has_error_code(ErrorCode::kDataLost));
  EXPECT_THAT(run_task(write_bytes(open_file(session, true), 0, "x")), is_ok());
}

TEST_F(FailureTest, WaitingForALockCanBeInterrupted) {
  metadata.failures[pb::SetLock::ID] = ErrorCode::kWouldBlock;
  auto is_interrupted = [&] { return metadata.count_requests<pb::SetLock>() == 3; };
  EXPECT_THAT(run_task(handle->set_lock(make_lock(pb::LOCK_TYPE_SHARED), true, is_interrupted)),
              has_error_code(ErrorCode::kInterrupted));
}

}  // namespace
}  // namespace leasefs::client
