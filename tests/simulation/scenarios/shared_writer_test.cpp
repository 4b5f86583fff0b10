// The descriptors of one client and file share a layout, its commits and their requests.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

using rpc::FrameKind;

constexpr size_t kRankCount = 128;

class SharedWriterScenario : public Scenario {
 protected:
  SharedWriterScenario() { cluster.get_session_options().marks_lost_writes = true; }
  void SetUp() override {
    Scenario::SetUp();
    first = &add_client();
  }

  client::Session& get_session() { return *first->machine.get_session(); }
  Client& add_descriptor(bool truncates = false) {
    Client& descriptor = descriptors.emplace_back(Client{first->machine});
    EXPECT_THAT(run_task(open_file(descriptor, pb::IOMODE_WRITE, truncates)), is_ok());
    return descriptor;
  }
  Status run_all(std::vector<Task<Status>> tasks) {
    return run_task(wait_for_all(first->machine.get_node(), std::move(tasks)));
  }
  template <typename M>
  std::shared_ptr<const size_t> count_requests() {
    const auto count = std::make_shared<size_t>();
    cluster.get_monitor().observe_requests<M>([count](const auto&, const auto&) { ++*count; });
    return count;
  }
  void expire_lease(const Client& client) {
    set_blocked_from_metadata_servers(client.machine, true);
    simulator.run_for(kLease + 2s);
    set_blocked_from_metadata_servers(client.machine, false);
    simulator.run_for(kLease / 2);
  }
  pb::Attributes get_attributes() {
    pb::Stat::Request request;
    *request.mutable_location() = client::make_location(kPath);
    request.set_checks_rewrite(true);
    return run_task(connect_client().machine.get_session()->call(request)).value().attributes();
  }
  // Writes one byte per millisecond.
  Task<Status> write_and_close(Client& descriptor, uint64_t offset, uint64_t call_count) {
    for (uint64_t index = 0; index < call_count; ++index) {
      CO_RETURN_IF_ERROR(co_await descriptor.write_text(offset + index, "x"));
      co_await sleep_for(descriptor.machine.get_node(), 1ms);
    }
    co_return co_await descriptor.file->close_file();
  }
  Task<Status> store_size(uint64_t& size) {
    pb::Stat::Request request;
    *request.mutable_location() = client::make_location(kPath);
    CO_ASSIGN_OR_RETURN(const auto reply, co_await get_session().call(request));
    size = reply.attributes().size();
    co_return {};
  }
  pb::StatPath::Reply open_path(client::Session& session) {
    pb::OpenPath::Request request;
    request.mutable_location()->set_base_id(kRootId);
    request.mutable_location()->set_path(kPath + 1);
    request.set_read(true);
    return run_task(session.call(request)).value();
  }

  Client* first = nullptr;
  std::list<Client> descriptors;
};

TEST_F(SharedWriterScenario, ConcurrentOpensShareRequestsAndOneLayout) {
  ClientMachine& machine = connect_client().machine;
  const auto open_count = count_requests<pb::Open>();
  std::vector<Task<Status>> opens;
  opens.reserve(kRankCount);
  for (size_t rank = 0; rank < kRankCount; ++rank) {
    opens.push_back(open_file(descriptors.emplace_back(Client{machine})));
  }
  ASSERT_THAT(run_all(std::move(opens)), is_ok());
  EXPECT_EQ(*open_count, 2);
  EXPECT_EQ(get_status().layout_count(), 2);
}

TEST_F(SharedWriterScenario, RanksThatFinishAtDifferentTimesShareCommits) {
  std::vector<Task<Status>> ranks;
  ranks.reserve(kRankCount);
  for (size_t rank = 0; rank < kRankCount; ++rank) {
    ranks.push_back(write_and_close(add_descriptor(), rank * 200, 60 + rank));
  }
  ASSERT_THAT(run_task(first->file->close_file()), is_ok());
  const auto commit_count = count_requests<pb::LayoutCommit>();
  ASSERT_THAT(run_all(std::move(ranks)), is_ok());
  EXPECT_LE(*commit_count, 4);
  EXPECT_EQ(get_status().layout_count(), 0);
  EXPECT_EQ(std::ranges::count(read_file(), 'x'), kRankCount * 60 + kRankCount * 127 / 2);
}

TEST_F(SharedWriterScenario, CloseWaitsForOthersAtMostHalfAsLongAsItHasWritten) {
  Client& other = add_descriptor();
  auto long_run = start_task(write_and_close(other, 1000, 2000), 10ms);
  auto short_run = start_task(write_and_close(*first, 0, 100), 200ms);
  ASSERT_TRUE(short_run.is_ready());
  EXPECT_THAT(run_task(std::move(short_run)), is_ok());
  EXPECT_TRUE(read_file().starts_with(std::string(100, 'x')));
  EXPECT_THAT(run_task(std::move(long_run)), is_ok());
}

TEST_F(SharedWriterScenario, CommitBlocksNoWriteAndWaitsForNoLaterOne) {
  Client& other = add_descriptor();
  ASSERT_THAT(run_task(first->write_text(0, "first")), is_ok());
  hold_frames<pb::LayoutCommit>(*first, FrameKind::kRequest);
  auto first_flush = start_task(first->file->flush_file());
  ASSERT_THAT(run_task(other.write_text(5, "other")), is_ok());
  auto other_flush = start_task(other.file->flush_file());
  auto repeated_flush = start_task(first->file->flush_file());
  cluster.get_network().release_held_frames();
  simulator.run_for(500ms);
  EXPECT_TRUE(first_flush.is_ready() && repeated_flush.is_ready());
  EXPECT_FALSE(other_flush.is_ready());
  release_frames();
  EXPECT_THAT(run_task(std::move(other_flush)), is_ok());
  EXPECT_EQ(read_file(), "firstother");
}

TEST_F(SharedWriterScenario, LostTransactionFailsExactlyItsDescriptors) {
  Client& second = add_descriptor();
  Client& saved = add_descriptor();
  ASSERT_THAT(run_task(saved.write_text(0, "saved")), is_ok());
  ASSERT_THAT(run_task(saved.file->flush_file()), is_ok());
  ASSERT_THAT(run_task(first->write_text(10, "lost")), is_ok());
  ASSERT_THAT(run_task(second.write_text(20, "lost")), is_ok());
  expire_lease(*first);
  EXPECT_EQ(get_status().layout_count(), 1);
  EXPECT_THAT(run_task(saved.write_text(5, "again")), is_ok());
  EXPECT_THAT(run_task(first->write_text(10, "more")), fails_with(ErrorCode::kDataLost));
  EXPECT_THAT(run_task(first->file->close_file()), fails_with(ErrorCode::kDataLost));
  EXPECT_THAT(run_task(saved.file->close_file()), is_ok());
  EXPECT_THAT(run_task(second.file->close_file()), fails_with(ErrorCode::kDataLost));
  EXPECT_TRUE(get_attributes().is_incomplete());
  EXPECT_EQ(get_attributes().size(), 10);
  EXPECT_EQ(get_status().layout_count(), 0);
}

TEST_F(SharedWriterScenario, IdleDescriptorsShareTheirNewLayout) {
  for (int count = 0; count < 8; ++count) add_descriptor();
  const auto open_count = count_requests<pb::Open>();
  expire_lease(*first);
  for (Client& descriptor : descriptors)
    EXPECT_THAT(run_task(descriptor.write_text(0, "x")), is_ok());
  EXPECT_EQ(*open_count, 1);
  EXPECT_FALSE(get_attributes().may_be_incomplete());
}

TEST_F(SharedWriterScenario, LayoutStaysJournaledUntilTheLastClose) {
  add_descriptor();
  ASSERT_THAT(run_task(first->write_text(0, "saved")), is_ok());
  ASSERT_THAT(run_task(first->file->close_file()), is_ok());
  set_blocked_from_metadata_servers(first->machine, true);
  simulator.run_for(kLease + 2s);
  EXPECT_TRUE(get_attributes().may_be_incomplete());
  EXPECT_EQ(read_file(), "saved");
}

TEST_F(SharedWriterScenario, ReadCommitsTheWritesOfAnotherDescriptor) {
  Client& reader = add_descriptor();
  ASSERT_THAT(run_task(first->write_text(0, "data")), is_ok());
  ASSERT_THAT(run_task(first->file->read_ranges({{0, 4}})), is_ok());
  EXPECT_EQ(get_attributes().size(), 0);
  ASSERT_THAT(run_task(reader.file->read_ranges({{0, 4}})), is_ok());
  EXPECT_EQ(get_attributes().size(), 4);
}

TEST_F(SharedWriterScenario, JoinChecksThePermissionsOfItsCaller) {
  pb::SetAttributes::Request change;
  *change.mutable_location() = client::make_location(kPath);
  change.set_user_id(1000);
  ASSERT_THAT(run_task(get_session().call(change)), is_ok());
  pb::Open::Request request = make_open_request(kPath, true);
  request.mutable_context()->mutable_credentials()->set_user_id(1000);
  const auto owner = run_task(get_session().open(request)).value();
  request.set_read(false);
  const auto write_only = run_task(get_session().open(request)).value();
  EXPECT_EQ(get_status().layout_count(), 2);
  std::string text(1, '?');
  const std::array pieces{client::ReadPiece{0, text}};
  EXPECT_THAT(run_task(write_only->read(pieces)), fails_with(ErrorCode::kBadHandle));
  request.mutable_context()->mutable_credentials()->set_user_id(1001);
  EXPECT_FALSE(run_task(get_session().open(request)).has_value());
}

TEST_F(SharedWriterScenario, TruncatingOpenJoinsAndRemovesEarlierWrites) {
  ASSERT_THAT(run_task(first->write_text(0, "removed")), is_ok());
  Client& second = add_descriptor(/*truncates=*/true);
  EXPECT_EQ(get_status().layout_count(), 1);
  ASSERT_THAT(run_task(second.write_text(0, "new")), is_ok());
  ASSERT_THAT(run_task(first->file->close_file()), is_ok());
  ASSERT_THAT(run_task(second.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), "new");
}

// Writes through a layout from before the crash would not count as a rewrite.
TEST_F(SharedWriterScenario, DescriptorFromAfterACrashRewritesBesideAnOlderOne) {
  Client& crashed = add_client();
  ASSERT_THAT(run_task(crashed.write_text(0, "old")), is_ok());
  ASSERT_THAT(run_task(crashed.file->flush_file()), is_ok());
  ASSERT_THAT(run_task(crashed.write_text(0, "old")), is_ok());
  set_blocked_from_metadata_servers(crashed.machine, true);
  simulator.run_for(kLease + 2s);
  Client& rewriter = add_descriptor();
  ASSERT_TRUE(get_attributes().may_be_incomplete());
  ASSERT_THAT(run_task(rewriter.write_text(0, "new")), is_ok());
  ASSERT_THAT(run_task(rewriter.file->close_file()), is_ok());
  ASSERT_THAT(run_task(first->file->close_file()), is_ok());
  EXPECT_FALSE(get_attributes().may_be_incomplete());
}

TEST_F(SharedWriterScenario, LastCloseDuringAFailingJoinSavesItsWrites) {
  ASSERT_THAT(run_task(first->write_text(0, "saved")), is_ok());
  hold_frames<pb::Open>(*first, FrameKind::kRequest);
  Client& late = descriptors.emplace_back(Client{first->machine});
  auto open = start_task(open_file(late));
  ASSERT_THAT(run_task(first->file->close_file()), is_ok());
  EXPECT_EQ(read_file(), "saved");
  pb::Rename::Request rename;
  *rename.mutable_source() = client::make_location(kPath);
  *rename.mutable_target() = client::make_location("/renamed");
  recorder.get_history(kPath).add_removal();
  ASSERT_THAT(run_task(connect_client().machine.get_session()->call(rename)), is_ok());
  release_frames();
  ASSERT_THAT(run_task(std::move(open)), is_ok());
  simulator.run_for(100ms);
  EXPECT_NE(late.file->get_file().get_file_id(), first->file->get_file().get_file_id());
  EXPECT_EQ(get_status().layout_count(), 1);
}

TEST_F(SharedWriterScenario, CallSharesNoRequestFromBeforeItsStart) {
  Client& other = add_client();
  hold_frames<pb::Stat>(*first, FrameKind::kReply);
  const auto stat_count = count_requests<pb::Stat>();
  std::array<uint64_t, 3> sizes{};
  auto early = start_task(store_size(sizes[0]));
  ASSERT_THAT(run_task(other.write_text(0, "data")), is_ok());
  ASSERT_THAT(run_task(other.file->flush_file()), is_ok());
  auto late = start_task(store_size(sizes[1]));
  auto later = start_task(store_size(sizes[2]));
  release_frames();
  simulator.run_for(100ms);
  EXPECT_THAT(sizes, testing::ElementsAre(0, 4, 4));
  EXPECT_EQ(*stat_count, 2);
}

TEST_F(SharedWriterScenario, BurstOfCallsSharesRequestsThatAreAnsweredWithinIt) {
  uint64_t size = 0;
  const SimulatedTime start_time = simulator.get_time();
  ASSERT_THAT(run_task(store_size(size)), is_ok());
  const Duration interval = std::min<Duration>((simulator.get_time() - start_time) / 4, 100us);
  const auto stat_count = count_requests<pb::Stat>();
  for (size_t rank = 0; rank < kRankCount; ++rank)
    std::ignore = start_task(store_size(size), interval);
  simulator.run_for(100ms);
  EXPECT_EQ(*stat_count, 2);
}

TEST_F(SharedWriterScenario, CloseOfASharedFileCommitsTheOtherSharedFiles) {
  cluster.get_session_options().commits_by_age = true;
  Client& mount = add_client();
  client::Session& session = *mount.machine.get_session();
  const auto shared_peer = run_task(get_session().open(make_open_request("/next", true))).value();
  const auto shared = run_task(session.open(make_open_request("/next", true))).value();
  const auto log = run_task(session.open(make_open_request("/log", true))).value();
  const std::array pieces{client::WritePiece{0, "data"}};
  for (const auto& file : {shared, log}) ASSERT_THAT(run_task(file->write(pieces)), is_ok());
  ASSERT_THAT(run_task(mount.write_text(0, "data")), is_ok());
  ASSERT_THAT(run_task(mount.file->get_file().flush(client::CommitTiming::kWithOtherDescriptors)),
              is_ok());
  simulator.run_for(200ms);
  EXPECT_EQ(shared->get_uncommitted_end(), 0);
  EXPECT_EQ(log->get_uncommitted_end(), 4);
}

TEST_F(SharedWriterScenario, OpenTakesTheLayoutOfItsLookup) {
  client::Session& session = *connect_client().machine.get_session();
  const auto open_count = count_requests<pb::Open>();
  pb::Open::Request request = make_open_request("", true);
  request.mutable_location()->set_base_id(first->file->get_file().get_file_id());
  std::vector<std::shared_ptr<client::File>> files;
  for (int count = 0; count < 2; ++count) {
    const LayoutId layout_id = open_path(session).layout().layout_id();
    files.push_back(run_task(session.open(request, {.prefetched_layout_id = layout_id})).value());
  }
  EXPECT_EQ(*open_count, 0);
  EXPECT_EQ(get_status().layout_count(), 2);
  for (const auto& file : files) EXPECT_THAT(run_task(file->close()), is_ok());
  EXPECT_EQ(get_status().layout_count(), 1);
}

TEST_F(SharedWriterScenario, UnusedLayoutOfALookupClosesBeforeADisconnect) {
  client::Session& session = *connect_client().machine.get_session();
  ASSERT_NE(open_path(session).layout().layout_id(), 0);
  ASSERT_THAT(run_task(session.disconnect()), is_ok());
  EXPECT_FALSE(get_attributes().may_be_incomplete());
}

TEST_F(SharedWriterScenario, UnusedLookupDoesNotOutlastTheLastClose) {
  ASSERT_NE(open_path(get_session()).layout().layout_id(), 0);
  ASSERT_THAT(run_task(first->file->close_file()), is_ok());
  EXPECT_EQ(get_status().layout_count(), 0);
}

TEST_F(SharedWriterScenario, UnusedLayoutOfALookupClosesCleanly) {
  ASSERT_NE(open_path(*connect_client().machine.get_session()).layout().layout_id(), 0);
  EXPECT_EQ(get_status().layout_count(), 2);
  simulator.run_for(500ms);
  EXPECT_EQ(get_status().layout_count(), 1);
  EXPECT_FALSE(get_attributes().may_be_incomplete());
  EXPECT_EQ(get_attributes().lost_transaction_count(), 0);
}

}  // namespace
}  // namespace leasefs::simulation
