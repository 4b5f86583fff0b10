// Commits that race with other commits, writes, placement changes and lease expiry.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

using rpc::FrameKind;
using CommitScenario = Scenario;

TEST_F(CommitScenario, CommitWithAnOldPlacementIsConfirmedAgainAndSucceeds) {
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "data")), is_ok());
  hold_frames<pb::LayoutCommit>(writer, FrameKind::kRequest);
  auto sync = start_task(writer.file->sync_file());
  const uint64_t epoch = describe_layout().placement().epoch();
  find_first_replica().crash_process();
  simulator.run_for(3s);
  ASSERT_GT(describe_layout().placement().epoch(), epoch);
  release_frames();
  EXPECT_THAT(run_task(std::move(sync), 3s), is_ok());
  EXPECT_EQ(read_file(), "data");
}

TEST_F(CommitScenario, TruncatingOpenWithALostReplyIsNotRepeatedAfterExpiry) {
  Client& writer = add_client();
  Client& truncator = connect_client();
  hold_frames<pb::Open>(truncator, FrameKind::kReply);
  auto open = start_task(open_file(truncator, pb::IOMODE_WRITE, /*truncates=*/true));
  stop_holding_frames();
  set_blocked_from_metadata_servers(truncator.machine, true);
  cluster.get_network().break_connections(truncator.machine.get_node());
  simulator.run_for(kLease + 2s);
  ASSERT_THAT(run_task(writer.write_text(0, "data")), is_ok());
  ASSERT_THAT(run_task(writer.file->close_file()), is_ok());

  set_blocked_from_metadata_servers(truncator.machine, false);
  ASSERT_THAT(run_task(std::move(open)), is_ok());
  ASSERT_THAT(run_task(truncator.write_text(4, "base")), is_ok());
  ASSERT_THAT(run_task(truncator.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), "database");
}

Task<Status> create_exclusively(client::Session& session, std::string path, std::string text) {
  pb::Open::Request request = make_open_request(path, true);
  request.set_must_create(true);
  CO_ASSIGN_OR_RETURN(const auto file, co_await session.open(request));
  const std::array pieces{client::WritePiece{0, text}};
  CO_RETURN_IF_ERROR(co_await file->write(pieces));
  co_return co_await file->close();
}

TEST_F(CommitScenario, ExclusiveCreateWithALostReplyOpensItsFileAfterExpiryRenameAndFailover) {
  const Client& creator = connect_client();
  client::Session& other = *connect_client().machine.get_session();
  hold_frames<pb::Open>(creator, FrameKind::kReply);
  auto creation = start_task(create_exclusively(*creator.machine.get_session(), "/new", "data"));
  stop_holding_frames();
  set_blocked_from_metadata_servers(creator.machine, true);
  cluster.get_network().break_connections(creator.machine.get_node());
  simulator.run_for(kLease + 2s);
  pb::Rename::Request rename;
  *rename.mutable_source() = client::make_location("/new");
  *rename.mutable_target() = client::make_location("/renamed");
  ASSERT_THAT(run_task(other.call(rename)), is_ok());
  fail_over();

  set_blocked_from_metadata_servers(creator.machine, false);
  ASSERT_THAT(run_task(std::move(creation)), is_ok());
  const auto file = run_task(other.open(make_open_request("/renamed", false))).value();
  EXPECT_EQ(file->get_attributes().size(), 4);
}

Task<Status> create_and_expect_stale_handle(client::Session& session, std::string path) {
  pb::Open::Request request = make_open_request(path, true);
  request.set_must_create(true);
  CO_ASSIGN_OR_RETURN(const auto file, co_await session.open(request));
  const std::array pieces{client::WritePiece{0, "data"}};
  const Status status = co_await file->write(pieces);
  EXPECT_THAT(status, fails_with(ErrorCode::kStaleFile));
  co_return co_await file->close();
}

TEST_F(CommitScenario, ExclusiveCreateThatTookEffectSucceedsAlthoughItsFileCannotBeReopened) {
  const Client& creator = connect_client();
  client::Session& other = *connect_client().machine.get_session();
  hold_frames<pb::Open>(creator, FrameKind::kReply);
  auto creation =
      start_task(create_and_expect_stale_handle(*creator.machine.get_session(), "/new"));
  stop_holding_frames();
  set_blocked_from_metadata_servers(creator.machine, true);
  cluster.get_network().break_connections(creator.machine.get_node());
  simulator.run_for(kLease + 2s);
  pb::Remove::Request removal;
  *removal.mutable_location() = client::make_location("/new");
  ASSERT_THAT(run_task(other.call(removal)), is_ok());

  set_blocked_from_metadata_servers(creator.machine, false);
  EXPECT_THAT(run_task(std::move(creation)), is_ok());
}

TEST_F(CommitScenario, EvictedOnlyWriterSeesALaterCommitBeyondItsSize) {
  Client& reader = add_client();
  ASSERT_TRUE(reader.file->get_file().is_only_writer());
  set_blocked_from_metadata_servers(reader.machine, true);
  pb::Evict::Request eviction;
  eviction.set_client_id(reader.machine.get_session()->get_client_id());
  ASSERT_THAT(run_task(cluster.call_as_operator<pb::Evict>(eviction)), is_ok());
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "data")), is_ok());
  ASSERT_THAT(run_task(writer.file->close_file()), is_ok());

  // The history checker requires the read to return the data.
  auto read = start_task(reader.file->read_ranges({{0, 4}}));
  set_blocked_from_metadata_servers(reader.machine, false);
  EXPECT_THAT(run_task(std::move(read)), is_ok());
}

TEST_F(CommitScenario, CommitDoesNotCountAnAcknowledgementFromAWipedDisk) {
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "data")), is_ok());
  hold_frames<pb::LayoutCommit>(writer, FrameKind::kRequest);
  auto sync = start_task(writer.file->sync_file());
  DataMachine& wiped = find_first_replica();
  wiped.crash_process();
  wiped.get_disk().wipe_files();
  wiped.start_process();
  simulator.run_for(500ms);
  release_frames();
  ASSERT_THAT(run_task(std::move(sync)), is_ok());

  for (const auto& server : cluster.get_data_machines()) {
    if (server.get() != &wiped) server->crash_process();
  }
  EXPECT_EQ(read_file(), "data");
}

TEST_F(CommitScenario, CommitWithALowOffsetDoesNotShrinkTheFile) {
  Client& low = add_client();
  Client& high = add_client();
  ASSERT_THAT(run_task(low.write_text(0, "low")), is_ok());
  ASSERT_THAT(run_task(high.write_text(3, "high")), is_ok());
  ASSERT_THAT(run_task(high.file->close_file()), is_ok());
  ASSERT_THAT(run_task(low.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), "lowhigh");
}

TEST_F(CommitScenario, SyncThatRacesWithAWriteCommitsTheExactSize) {
  Client& writer = add_client();
  const std::string text(1001, 'a');
  hold_frames<pb::Write>(writer, FrameKind::kReply);
  ASSERT_THAT(run_task(writer.write_text(0, text)), is_ok());
  auto sync = start_task(writer.file->sync_file());
  ASSERT_THAT(run_task(writer.write_text(1001, "bcd")), is_ok());
  release_frames();
  ASSERT_THAT(run_task(std::move(sync)), is_ok());
  EXPECT_EQ(read_file(), text);
  ASSERT_THAT(run_task(writer.file->sync_file()), is_ok());
  EXPECT_EQ(read_file(), text + "bcd");
}

TEST_F(CommitScenario, LateCommitAfterExpiryFailsAndLeavesNoByte) {
  Client& late = add_client();
  Client& other = add_client();
  ASSERT_THAT(run_task(late.write_text(0, "late")), is_ok());
  hold_frames<pb::LayoutCommit>(late, FrameKind::kRequest);
  auto sync = start_task(late.file->sync_file());
  late.machine.get_node().set_paused(true);
  simulator.run_for(kLease + 1s);
  ASSERT_THAT(run_task(other.write_text(4, "tail")), is_ok());
  ASSERT_THAT(run_task(other.file->sync_file()), is_ok());

  release_frames();
  simulator.run_for(500ms);
  late.machine.get_node().set_paused(false);
  EXPECT_THAT(run_task(std::move(sync)), fails_with(ErrorCode::kDataLost));
  EXPECT_THAT(run_task(late.write_text(0, "more")), fails_with(ErrorCode::kDataLost));
  EXPECT_EQ(read_file(), std::string("\0\0\0\0tail", 8));
  EXPECT_EQ(describe_layout().attributes().lost_transaction_count(), 1);
}

TEST_F(CommitScenario, WritesOfACrashedClientStayInvisibleAndTheirSpaceComesBack) {
  constexpr uint64_t kSize = 8 * kMiB;
  const auto get_used_bytes = [&] {
    uint64_t used_bytes = 0;
    for (auto& server : cluster.get_data_machines())
      used_bytes += server->get_disk().get_used_bytes();
    return used_bytes;
  };
  Client& crashed = add_client();
  Client& other = add_client();
  ASSERT_THAT(run_task(crashed.write_text(0, Random(1).draw_bytes(kSize))), is_ok());
  hold_frames<pb::LayoutCommit>(crashed, FrameKind::kRequest);
  std::ignore = start_task(crashed.file->sync_file());
  ASSERT_GE(get_used_bytes(), 2 * kSize);
  crashed.machine.get_node().set_paused(true);

  ASSERT_THAT(run_task(other.write_text(kSize, "tail")), is_ok());
  ASSERT_THAT(run_task(other.file->close_file()), is_ok());
  EXPECT_TRUE(read_file() == std::string(kSize, '\0') + "tail");
  EXPECT_TRUE(simulator.run_until([&] { return get_used_bytes() < kSize / 4; }, 60s));
}

}  // namespace
}  // namespace leasefs::simulation
