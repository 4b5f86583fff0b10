// Recalls, and their races with grants, renewals and writes.
#include "unit/client/client_fixture.h"

namespace leasefs::client {
namespace {

class RecallTest : public ClientTest {
 protected:
  void wait_for_returns(size_t count) {
    ASSERT_TRUE(simulator.run_until(
        [&] { return metadata.count_requests<pb::LayoutReturn>() == count; }, 5s));
  }
  // Fails unless a write now needs a new grant.
  void expect_write_to_need_grant() {
    metadata.failures[pb::LayoutGet::ID] = ErrorCode::kRetryLater;
    auto write = start_task(write_bytes(handle, 0, "late"));
    simulator.run_for(1s);
    EXPECT_FALSE(write.is_ready()) << "the client wrote under a layout that it had returned";
    metadata.failures.clear();
    EXPECT_THAT(run_task(std::move(write)), is_ok());
  }

  Session& session = connect_session();
  Handle handle = open_file(session, true);
};

TEST_F(RecallTest, CommitsBeforeItReturnsAndKeepsOtherRanges) {
  ASSERT_THAT(run_task(write_bytes(handle, 0, "data")), is_ok());
  ASSERT_THAT(run_task(metadata.send_recall(handle.layout_id, {0, 100})), is_ok());
  wait_for_returns(1);
  EXPECT_EQ(file.view.size(), 4);
  ASSERT_THAT(run_task(write_bytes(handle, 100, "outside")), is_ok());
  EXPECT_TRUE(metadata.get_requests<pb::LayoutGet>().empty());
  expect_write_to_need_grant();
}

TEST_F(RecallTest, GrantThatArrivesAfterItsRecallWasAcknowledgedIsDiscarded) {
  ASSERT_THAT(run_task(handle->return_layout(kWholeFile)), is_ok());
  hold_next_reply<pb::LayoutGet>();
  auto write = start_task(write_bytes(handle, 0, "data"));
  wait_for_interception();
  ASSERT_THAT(run_task(metadata.send_recall(handle.layout_id, kWholeFile)), is_ok());
  wait_for_returns(2);
  simulator.run_for(10ms);

  metadata.failures[pb::LayoutGet::ID] = ErrorCode::kRetryLater;
  network.release_held_frames();
  simulator.run_for(1s);
  EXPECT_FALSE(write.is_ready());
  EXPECT_EQ(count_data_requests<pb::Write>(), 0);

  metadata.failures.clear();
  ASSERT_THAT(run_task(std::move(write)), is_ok());
  ASSERT_THAT(run_task(handle->close()), is_ok());
  EXPECT_EQ(load_contents(), "data");
}

TEST_F(RecallTest, GrantThatItsRecallOvertakesBrieflyIsUsedOnce) {
  hold_next_reply<pb::LayoutGet>();
  auto append = start_task(handle->append("data"));
  wait_for_interception();
  auto recall = metadata.send_recall(handle.layout_id, kWholeFile);
  simulator.run_for(5ms);
  metadata.failures[pb::LayoutGet::ID] = ErrorCode::kRetryLater;
  network.release_held_frames();
  wait_for_returns(1);
  EXPECT_EQ(file.view.size(), 4);
  EXPECT_THAT(run_task(std::move(append)), is_ok());
}

TEST_F(RecallTest, WaitsForTheEndOfAnAppendedRecordAndPrecedesTheNext) {
  bool is_incomplete = true;
  const auto may_continue = [&] { return is_incomplete; };
  ASSERT_THAT(run_task(handle->append("one", {may_continue})), is_ok());
  ASSERT_THAT(run_task(metadata.send_recall(handle.layout_id, kWholeFile)), is_ok());
  simulator.run_for(1s);
  ASSERT_THAT(run_task(handle->append("two", {may_continue})), is_ok());
  EXPECT_EQ(metadata.count_requests<pb::LayoutReturn>(), 0);

  is_incomplete = false;
  ASSERT_THAT(run_task(handle->append("next", {[] { return true; }})), is_ok());
  EXPECT_EQ(metadata.count_requests<pb::LayoutReturn>(), 1);
  EXPECT_EQ(load_contents(), "onetwo");

  ASSERT_THAT(run_task(metadata.send_recall(handle.layout_id, kWholeFile)), is_ok());
  wait_for_returns(2);
  EXPECT_EQ(load_contents(), "onetwonext");
}

TEST_F(RecallTest, AppendWritesNothingUnlessTheFileEndsAtTheRequiredOffset) {
  ASSERT_THAT(run_task(handle->append("one")), is_ok());
  EXPECT_EQ(run_task(handle->append("refused", {.required_offset = 2})), 3U);
  EXPECT_EQ(run_task(handle->append("two", {.required_offset = 3})), 3U);
  ASSERT_THAT(run_task(handle->flush()), is_ok());
  EXPECT_EQ(load_contents(), "onetwo");
}

TEST_F(RecallTest, RenewalFromBeforeTheReturnDoesNotRestoreTheRange) {
  intercept_frame<pb::LayoutReturn>(rpc::FrameKind::kRequest, simulation::FrameAction::kHold);
  ASSERT_THAT(run_task(metadata.send_recall(handle.layout_id, kWholeFile)), is_ok());
  wait_for_interception();
  auto write = start_task(write_bytes(handle, 0, "data"));
  simulator.run_for(3s);
  ASSERT_GE(metadata.count_requests<pb::Renew>(), 1);
  EXPECT_FALSE(write.is_ready());
  network.release_held_frames();
  EXPECT_THAT(run_task(std::move(write)), is_ok());
}

TEST_F(RecallTest, RenewalThatArrivesAfterTheReturnIsDiscarded) {
  hold_next_reply<pb::Renew>();
  wait_for_interception();
  ASSERT_THAT(run_task(metadata.send_recall(handle.layout_id, kWholeFile)), is_ok());
  wait_for_returns(1);
  simulator.run_for(10ms);
  network.release_held_frames();
  simulator.run_for(10ms);
  expect_write_to_need_grant();
}

TEST_F(RecallTest, RenewalThatOvertakesAGrantDoesNotLetAnAppendUseAnOldSize) {
  store_bytes(0, "head");
  hold_next_reply<pb::LayoutGet>();
  auto grant = start_task(handle->acquire_layout(kWholeFile, pb::IOMODE_EXCLUSIVE));
  wait_for_interception();
  simulator.run_for(3s);
  EXPECT_EQ(run_task(handle->append("tail")).value(), 4);
}

TEST_F(RecallTest, RenewalThatPredatesAnOpenDoesNotEndItsLayout) {
  hold_next_reply<pb::Renew>();
  wait_for_interception();
  const Handle second = open_file(session, true);
  ASSERT_THAT(run_task(write_bytes(second, 0, "data")), is_ok());
  network.release_held_frames();
  simulator.run_for(10ms);
  EXPECT_THAT(run_task(second->close()), is_ok());
}

TEST_F(RecallTest, ReturnDoesNotWaitForAGetThatTheServerKeepsRefusing) {
  metadata.failures[pb::LayoutGet::ID] = ErrorCode::kRetryLater;
  auto grant = start_task(handle->acquire_layout(kWholeFile, pb::IOMODE_EXCLUSIVE));
  simulator.run_for(10ms);
  ASSERT_THAT(run_task(metadata.send_recall(handle.layout_id, kWholeFile)), is_ok());
  wait_for_returns(1);
  metadata.failures.clear();
  EXPECT_THAT(run_task(std::move(grant)), is_ok());
}

TEST_F(RecallTest, RecallThatOvertakesTheOpenIsDelayedAndThenServed) {
  hold_next_reply<pb::Open>();
  pb::Open::Request request;
  request.set_write(true);
  auto open = start_task(session.open(request));
  wait_for_interception();
  const LayoutId layout_id = metadata.layouts.rbegin()->first;
  EXPECT_THAT(run_task(metadata.send_recall(layout_id, kWholeFile)),
              has_error_code(ErrorCode::kRetryLater));
  network.release_held_frames();
  const auto opened = run_task(std::move(open));
  EXPECT_THAT(run_task(metadata.send_recall(layout_id, kWholeFile)), is_ok());
  wait_for_returns(1);
}

TEST_F(RecallTest, UnknownLayoutIsRefusedAndLaterClosed) {
  metadata.layouts[999].client_id = session.get_client_id();
  EXPECT_THAT(run_task(metadata.send_recall(999, kWholeFile)),
              has_error_code(ErrorCode::kNoMatchingLayout));
  simulator.run_for(6s);
  EXPECT_FALSE(metadata.layouts.contains(999));
  EXPECT_TRUE(metadata.layouts.contains(handle.layout_id));
}

TEST_F(RecallTest, OpenDoesNotDelayTheRecallOfALayoutThatWasUnknownBeforeIt) {
  metadata.layouts[999].client_id = session.get_client_id();
  simulator.run_for(3s);
  metadata.failures[pb::Open::ID] = ErrorCode::kRetryLater;
  auto open = start_task(session.open({}));
  EXPECT_THAT(run_task(metadata.send_recall(999, kWholeFile)),
              has_error_code(ErrorCode::kNoMatchingLayout));
  simulator.run_for(3s);
  EXPECT_FALSE(metadata.layouts.contains(999));
}

TEST_F(RecallTest, LongWriteIsSplitAndTheCommitNamesOnlyWrittenBytes) {
  network.set_options({.delay = {5ms, 5ms}});
  const Handle slow = open_file(connect_session({.write_buffer_bytes = 128 * kKiB}), true);
  const std::string bytes = generate_bytes(8 * kMiB);
  auto write = start_task(write_bytes(slow, 0, bytes));
  simulator.run_for(20ms);
  metadata.failures[pb::LayoutGet::ID] = ErrorCode::kRetryLater;
  ASSERT_THAT(run_task(metadata.send_recall(slow.layout_id, kWholeFile)), is_ok());
  wait_for_returns(1);
  const std::string prefix = load_contents();
  EXPECT_FALSE(write.is_ready());
  EXPECT_TRUE(!prefix.empty() && prefix.size() < bytes.size() && bytes.starts_with(prefix));

  metadata.failures.clear();
  ASSERT_THAT(run_task(std::move(write)), is_ok());
  ASSERT_THAT(run_task(slow->close()), is_ok());
  EXPECT_TRUE(load_contents() == bytes);
}

TEST_F(RecallTest, OnlyWriterWaitsOutItsLastStampBeforeItReturnsTheStatus) {
  metadata.grants_only_writer = true;
  network.set_options({.delay = {50ms, 50ms}});
  const Handle writer = open_file(connect_session(), true);
  network.set_options({});
  intercept_frame<pb::Probe>(rpc::FrameKind::kRequest, simulation::FrameAction::kHold);
  EXPECT_TRUE(start_task(write_bytes(writer, 0, "data")).is_ready());
  ASSERT_THAT(run_task(metadata.send_recall(writer.layout_id, {})), is_ok());
  wait_for_returns(1);
  const ClusterTime return_time = metadata.get_cluster_time();
  EXPECT_FALSE(start_task(write_bytes(writer, 10, "more")).is_ready());
  network.release_held_frames();
  ASSERT_THAT(run_task(writer->flush()), is_ok());
  EXPECT_GT(return_time, get_server(1).batches.begin()->second.extents[0].stamp);
}

TEST_F(RecallTest, FlushCommitsOnlyIfWritesOverlap) {
  ASSERT_THAT(run_task(write_bytes(handle, 100, "data")), is_ok());
  ASSERT_THAT(run_task(metadata.send_flush(handle.layout_id, {0, 100})), is_ok());
  EXPECT_EQ(file.view.size(), 0);
  ASSERT_THAT(run_task(metadata.send_flush(handle.layout_id, {0, 101})), is_ok());
  EXPECT_EQ(file.view.size(), 104);
}

TEST_F(ClientTest, LayoutWithWritesIsRefreshedAheadOfIdleLayouts) {
  constexpr size_t kIdleCount = 20;
  Session& session = connect_session();
  for (size_t index = 0; index < kIdleCount; ++index) open_file(session, true);
  const Handle writer = open_file(session, true);
  ASSERT_THAT(run_task(write_bytes(writer, 0, "data")), is_ok());
  const std::string old_ticket = writer->get_ticket();
  const size_t initial_count = metadata.count_requests<pb::LayoutGet>();

  replace_server(1, true);
  ASSERT_TRUE(simulator.run_until([&] { return writer->get_ticket() != old_ticket; }));
  EXPECT_LT(metadata.count_requests<pb::LayoutGet>() - initial_count, kIdleCount / 2);
  simulator.run_for(1s);
  EXPECT_EQ(metadata.count_requests<pb::LayoutGet>() - initial_count, kIdleCount + 1);
}

}  // namespace
}  // namespace leasefs::client
