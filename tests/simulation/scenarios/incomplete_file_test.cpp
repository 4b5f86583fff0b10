// The mark that sessions with `marks_lost_writes` set, as mounts do, and what it refuses.
#include <sys/stat.h>

#include "protocol/range_set.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

using rpc::FrameKind;

class IncompleteFileScenario : public Scenario {
 protected:
  IncompleteFileScenario() { cluster.get_session_options().marks_lost_writes = true; }

  // Returns a client that has written `writes` and lost its lease, and does not know that yet.
  Client& add_expired_writer(std::vector<RecordedFile::Write> writes) {
    Client& writer = add_client();
    EXPECT_THAT(run_task(writer.file->write_pieces(std::move(writes))), is_ok());
    set_blocked_from_metadata_servers(writer.machine, true);
    simulator.run_for(kLease + 2s);
    return writer;
  }
  void expect_failed_close(Client& writer) {
    set_blocked_from_metadata_servers(writer.machine, false);
    EXPECT_THAT(run_task(writer.file->close_file()), fails_with(ErrorCode::kDataLost));
  }
  void lose_writes(std::vector<RecordedFile::Write> writes) {
    expect_failed_close(add_expired_writer(std::move(writes)));
  }
  void commit_writes(std::vector<RecordedFile::Write> writes) {
    Client& writer = add_client();
    ASSERT_THAT(run_task(writer.file->write_pieces(std::move(writes))), is_ok());
    ASSERT_THAT(run_task(writer.file->close_file()), is_ok());
  }

  std::string get_lost_ranges() {
    const auto reply = describe_layout();
    EXPECT_NE(reply.attributes().is_incomplete(), reply.view().lost_ranges().empty());
    return RangeSet::decode_ranges(reply.view().lost_ranges()).format_ranges();
  }
  client::Session& connect_session() { return *connect_client().machine.get_session(); }
  std::shared_ptr<client::File> open_reader() {
    return run_task(connect_session().open(make_open_request(kPath, false))).value();
  }
  Result<std::string> read_text(client::File& file, uint64_t offset, size_t length) {
    std::string text(length, '?');
    const std::array pieces{client::ReadPiece{offset, text, /*may_stop_at_lost_byte=*/true}};
    ASSIGN_OR_RETURN(const uint64_t byte_count, run_task(file.read(pieces)));
    return text.substr(0, byte_count);
  }
  static Task<Status> rename_path(client::Session& session, std::string source,
                                  std::string target) {
    pb::Rename::Request request;
    *request.mutable_source() = client::make_location(source);
    *request.mutable_target() = client::make_location(target);
    CO_RETURN_IF_ERROR(co_await session.call(request));
    co_return {};
  }
  Result<pb::AcceptLoss::Reply> accept_loss(uint32_t user_id) {
    pb::AcceptLoss::Request request;
    request.mutable_context()->mutable_credentials()->set_user_id(user_id);
    *request.mutable_location() = client::make_location(kPath);
    return run_task(cluster.call_as_operator<pb::AcceptLoss>(request));
  }
};

TEST_F(IncompleteFileScenario, ReadsStopAtLostBytesAndKeepCommittedOnes) {
  // The second loss is on a stripe that has no data, and the third is past the end.
  commit_writes({{0, "head"}, {8, "tail"}, {600, "end"}});
  lose_writes({{2, "LOSTLO"}, {300, "LOST"}, {603, "LOSTLOST"}});
  EXPECT_EQ(get_lost_ranges(), "2-8,300-304,603-611");
  const auto reader = open_reader();
  EXPECT_EQ(read_text(*reader, 0, 1000), "he");
  EXPECT_THAT(read_text(*reader, 2, 2), fails_with(ErrorCode::kDataLost));
  EXPECT_THAT(read_text(*reader, 4, 8), fails_with(ErrorCode::kDataLost));
  EXPECT_EQ(read_text(*reader, 8, 1000), "tail" + std::string(288, '\0'));
  EXPECT_THAT(read_text(*reader, 303, 1), fails_with(ErrorCode::kDataLost));
  EXPECT_EQ(read_text(*reader, 600, 100), "end");
  EXPECT_THAT(read_text(*reader, 603, 100), fails_with(ErrorCode::kDataLost));
  EXPECT_THAT(read_text(*reader, 604, 100), fails_with(ErrorCode::kDataLost));
  EXPECT_EQ(read_text(*reader, 611, 100), "");

  std::string first(4, '?');
  std::string second(6, '?');
  const std::array pieces{client::ReadPiece{8, first}, client::ReadPiece{0, second}};
  EXPECT_THAT(run_task(reader->read(pieces)), fails_with(ErrorCode::kDataLost));
  EXPECT_THAT(run_task(reader->read({&pieces[1], 1})), fails_with(ErrorCode::kDataLost));
  const client::ReadPiece past_end{600, second};
  EXPECT_THAT(run_task(reader->read({&past_end, 1})), fails_with(ErrorCode::kDataLost));
}

TEST_F(IncompleteFileScenario, LostWriteHidesOnlyOlderBytes) {
  commit_writes({{0, "oldsoldsolds"}});
  Client& other = add_client();
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "LOSTLOST")), is_ok());
  set_blocked_from_metadata_servers(writer.machine, true);
  ASSERT_THAT(run_task(other.write_text(0, "news")), is_ok());
  ASSERT_THAT(run_task(other.file->close_file()), is_ok());
  simulator.run_for(kLease + 2s);
  expect_failed_close(writer);
  fail_over();
  const auto reader = open_reader();
  EXPECT_EQ(read_text(*reader, 0, 100), "news");
  EXPECT_THAT(read_text(*reader, 4, 4), fails_with(ErrorCode::kDataLost));
  EXPECT_EQ(read_text(*reader, 8, 100), "olds");
}

TEST_F(IncompleteFileScenario, InterleavedRewriteSupersedesAnUnreportedLoss) {
  client::Session& session = connect_session();
  ASSERT_THAT(run_task(session.open(make_open_request("/good", false))), is_ok());
  Client& writer = add_expired_writer({{0, "LOST"}});
  for (const uint64_t first_offset : {4, 0}) {
    EXPECT_THAT(run_task(rename_path(session, kPath, "/good")), fails_with(ErrorCode::kDataLost));
    std::vector<RecordedFile::Write> records;
    for (uint64_t offset = first_offset; offset < 8000; offset += 8) {
      records.push_back({offset, "kept"});
    }
    commit_writes(records);
    fail_over();
  }
  EXPECT_FALSE(describe_layout().attributes().may_be_incomplete());
  expect_failed_close(writer);
  EXPECT_EQ(get_lost_ranges(), "");
}

TEST_F(IncompleteFileScenario, RepeatedWritesOfOtherRecordsAreNoRewrite) {
  Client& writer = add_expired_writer({{0, "LOST"}});
  std::vector<RecordedFile::Write> records;
  for (uint64_t offset = 4; offset < 8000; offset += 8) records.push_back({offset, "kept"});
  for (int pass = 0; pass < 3; ++pass) commit_writes(records);
  EXPECT_TRUE(describe_layout().attributes().may_be_incomplete());
  expect_failed_close(writer);
  EXPECT_EQ(get_lost_ranges(), "0-4");
}

TEST_F(IncompleteFileScenario, WriterFromBeforeTheAbortEndsNoUnreportedLoss) {
  Client& slow_rank = add_client();
  add_expired_writer({{4, "LOST"}});
  ASSERT_THAT(run_task(slow_rank.write_text(0, "head")), is_ok());
  ASSERT_THAT(run_task(slow_rank.file->close_file()), is_ok());
  EXPECT_TRUE(describe_layout().attributes().may_be_incomplete());
}

TEST_F(IncompleteFileScenario, HoleAfterARewrittenPrefixMayBeLost) {
  add_expired_writer({{4, "LOST"}});
  commit_writes({{0, "head"}});
  commit_writes({{8, "tail"}});
  EXPECT_TRUE(describe_layout().attributes().may_be_incomplete());
}

TEST_F(IncompleteFileScenario, InterleavedRewriteCountsAfterAPartialOne) {
  add_expired_writer({{0, "LOST"}});
  commit_writes({{4, "part"}});
  const std::array writers{&add_client(), &add_client()};
  for (uint64_t offset = 0; offset < 8000; offset += 4) {
    ASSERT_THAT(run_task(writers[offset / 4 % 2]->write_text(offset, "kept")), is_ok());
  }
  for (Client* writer : writers) ASSERT_THAT(run_task(writer->file->close_file()), is_ok());
  EXPECT_FALSE(describe_layout().attributes().may_be_incomplete());
}

TEST_F(IncompleteFileScenario, TruncateCompletesAShorterRewrite) {
  commit_writes({{0, "oldsoldsolds"}});
  add_expired_writer({{0, "LOST"}});
  commit_writes({{0, "news"}});
  EXPECT_TRUE(describe_layout().attributes().may_be_incomplete());
  ASSERT_THAT(run_task(add_client().file->truncate_file(4, /*grow_only=*/false)), is_ok());
  EXPECT_FALSE(describe_layout().attributes().may_be_incomplete());
}

TEST_F(IncompleteFileScenario, LostWriteHidesACommitFromDuringItsTransaction) {
  Client& other = add_client();
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(8, "LOST")), is_ok());
  ASSERT_THAT(run_task(other.write_text(0, "olds")), is_ok());
  ASSERT_THAT(run_task(other.file->close_file()), is_ok());
  ASSERT_THAT(run_task(writer.write_text(0, "LOST")), is_ok());
  set_blocked_from_metadata_servers(writer.machine, true);
  simulator.run_for(kLease + 2s);
  expect_failed_close(writer);
  EXPECT_THAT(read_text(*open_reader(), 0, 4), fails_with(ErrorCode::kDataLost));
}

TEST_F(IncompleteFileScenario, EvictedWriterDoesNotMarkTheNextCheckpoint) {
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "LOST")), is_ok());
  set_blocked_from_metadata_servers(writer.machine, true);
  pb::Evict::Request eviction;
  eviction.set_client_id(writer.machine.get_session()->get_client_id());
  ASSERT_THAT(run_task(cluster.call_as_operator<pb::Evict>(eviction)), is_ok());
  Client& rewriter = connect_client();
  ASSERT_THAT(run_task(open_file(rewriter, pb::IOMODE_WRITE, /*truncates=*/true)), is_ok());
  ASSERT_THAT(run_task(rewriter.write_text(0, "news")), is_ok());
  ASSERT_THAT(run_task(rewriter.file->close_file()), is_ok());
  pb::MarkIncomplete::Request report;  // Of a write that the client accepts only now.
  report.set_ticket(writer.file->get_file().get_ticket());
  report.set_last_stamp(INT64_MAX);
  *report.add_lost_ranges() = encode_range({0, 4});
  ASSERT_THAT(run_task(cluster.call_as_operator<pb::MarkIncomplete>(report)), is_ok());
  EXPECT_EQ(get_lost_ranges(), "");
}

TEST_F(IncompleteFileScenario, UnansweredOpenLeavesNoUnreportedLoss) {
  commit_writes({{0, "data"}});
  Client& writer = connect_client();
  hold_frames<pb::Open>(writer, FrameKind::kReply);
  auto open = start_task(open_file(writer));
  set_blocked_from_metadata_servers(writer.machine, true);
  stop_holding_frames();
  simulator.run_for(2 * kLease);
  EXPECT_TRUE(describe_layout().attributes().may_be_incomplete());
  set_blocked_from_metadata_servers(writer.machine, false);
  ASSERT_THAT(run_task(std::move(open)), is_ok());
  EXPECT_FALSE(describe_layout().attributes().may_be_incomplete());
}

TEST_F(IncompleteFileScenario, UnreportedLossEndsWithTheLastReport) {
  Client& second_writer = add_client();
  Client& first_writer = add_client();
  for (Client* writer : {&first_writer, &second_writer}) {
    set_blocked_from_metadata_servers(writer->machine, true);
  }
  simulator.run_for(kLease + 2s);
  for (Client* writer : {&first_writer, &second_writer}) {
    EXPECT_TRUE(describe_layout().attributes().may_be_incomplete());
    set_blocked_from_metadata_servers(writer->machine, false);
    simulator.run_for(kLease);
  }
  EXPECT_FALSE(describe_layout().attributes().may_be_incomplete());
}

TEST_F(IncompleteFileScenario, SequentialReaderThatOpenedEarlierLearnsOfTheMark) {
  commit_writes({{0, std::string(40, 'a')}, {1000, "end"}});
  const auto reader = open_reader();
  Client& writer = add_expired_writer({{40, "LOST"}});
  for (uint64_t offset = 0; offset < 32; offset += 8) {
    ASSERT_EQ(read_text(*reader, offset, 8), "aaaaaaaa");
  }
  expect_failed_close(writer);
  simulator.run_for(100ms);
  EXPECT_EQ(read_text(*reader, 32, 8), "aaaaaaaa");
  EXPECT_THAT(read_text(*reader, 40, 8), fails_with(ErrorCode::kDataLost));
}

TEST_F(IncompleteFileScenario, FailingCloseWaitsForTheMark) {
  Client& writer = add_expired_writer({{0, "LOST"}});
  hold_frames<pb::MarkIncomplete>(writer, FrameKind::kRequest);
  set_blocked_from_metadata_servers(writer.machine, false);
  auto close = start_task(writer.file->close_file(), 8s);
  EXPECT_FALSE(close.is_ready());
  release_frames();
  EXPECT_THAT(run_task(std::move(close)), fails_with(ErrorCode::kDataLost));
  EXPECT_EQ(get_lost_ranges(), "0-4");
}

TEST_F(IncompleteFileScenario, MarkArrivesAfterALongPartitionWithoutAFurtherCall) {
  cluster.get_session_options().operation_timeout = 5s;
  Client& writer = add_expired_writer({{0, "LOST"}});
  ASSERT_FALSE(run_task(writer.file->close_file()));
  simulator.run_for(11min);  // The metadata server has forgotten the client by then.
  fail_over();
  EXPECT_EQ(get_lost_ranges(), "");
  set_blocked_from_metadata_servers(writer.machine, false);
  simulator.run_for(30s);
  EXPECT_EQ(get_lost_ranges(), "0-4");
  fail_over();
  EXPECT_EQ(get_lost_ranges(), "0-4");
}

TEST_F(IncompleteFileScenario, SessionWithoutTheOptionMarksNothing) {
  cluster.get_session_options().marks_lost_writes = false;
  lose_writes({{0, "LOST"}});
  EXPECT_EQ(get_lost_ranges(), "");
}

TEST_F(IncompleteFileScenario, LateMarkDoesNotHitARewrittenFile) {
  Client& writer = add_expired_writer({{0, "LOSTLOST"}});
  Client& rewriter = connect_client();
  ASSERT_THAT(run_task(open_file(rewriter, pb::IOMODE_WRITE, /*truncates=*/true)), is_ok());
  ASSERT_THAT(run_task(rewriter.write_text(0, "new")), is_ok());
  ASSERT_THAT(run_task(rewriter.file->close_file()), is_ok());
  fail_over();
  expect_failed_close(writer);
  EXPECT_EQ(get_lost_ranges(), "");
}

TEST_F(IncompleteFileScenario, WritesAfterATruncateAreMarkedAlthoughTheirHandleIsOlder) {
  Client& writer = add_client();
  ASSERT_THAT(run_task(add_client().file->truncate_file(0, /*grow_only=*/false)), is_ok());
  ASSERT_THAT(run_task(writer.write_text(0, "LOST")), is_ok());
  set_blocked_from_metadata_servers(writer.machine, true);
  simulator.run_for(kLease + 2s);
  expect_failed_close(writer);
  EXPECT_EQ(get_lost_ranges(), "0-4");
}

TEST_F(IncompleteFileScenario, OverwritesAndTruncatesClearTheMark) {
  lose_writes({{0, std::string(100, 'L')}});
  commit_writes({{0, std::string(10, 'a')}, {20, std::string(70, 'b')}});
  EXPECT_EQ(get_lost_ranges(), "10-20,90-100");
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.file->truncate_file(200, /*grow_only=*/true)), is_ok());
  ASSERT_THAT(run_task(writer.file->truncate_file(95, /*grow_only=*/false)), is_ok());
  EXPECT_EQ(get_lost_ranges(), "10-20,90-95");
  ASSERT_THAT(run_task(writer.write_text(5, std::string(90, 'c'))), is_ok());
  EXPECT_EQ(get_lost_ranges(), "10-20,90-95");
  ASSERT_THAT(run_task(writer.file->close_file()), is_ok());
  EXPECT_EQ(get_lost_ranges(), "");

  lose_writes({{500, "LOST"}});
  ASSERT_THAT(run_task(add_client().file->truncate_file(0, /*grow_only=*/false)), is_ok());
  EXPECT_EQ(get_lost_ranges(), "");
}

TEST_F(IncompleteFileScenario, ManyLostRecordsAreCoarsenedAndBytesBetweenThemStayReadable) {
  std::vector<RecordedFile::Write> kept;
  std::vector<RecordedFile::Write> lost;
  for (uint64_t offset = 0; offset < 8000; offset += 8) {
    lost.push_back({offset, "LOST"});
    kept.push_back({offset + 4, "kept"});
  }
  commit_writes(kept);
  lose_writes(lost);
  EXPECT_EQ(describe_layout().view().lost_ranges_size(), kMaxLostRangeCount);
  const auto reader = open_reader();
  for (uint64_t offset = 0; offset < 8000; offset += 8) {
    ASSERT_THAT(read_text(*reader, offset, 8), fails_with(ErrorCode::kDataLost));
    ASSERT_EQ(read_text(*reader, offset + 4, 8), "kept");
  }
}

TEST_F(IncompleteFileScenario, OnlyTheOwnerAcceptsTheLoss) {
  cluster.get_session_options().credentials.set_user_id(1000);
  commit_writes({{4, "tail"}});
  lose_writes({{0, "LOST"}});
  EXPECT_THAT(accept_loss(1001), fails_with(ErrorCode::kNotPermitted));
  EXPECT_EQ(accept_loss(1000).value().lost_ranges_size(), 1);
  EXPECT_EQ(read_file(), std::string(4, '\0') + "tail");
}

TEST_F(IncompleteFileScenario, MarkNeedsAnAuthenticWritableTicket) {
  commit_writes({{0, "data"}});
  pb::MarkIncomplete::Request request;
  *request.add_lost_ranges() = encode_range({0, 4});
  for (const std::string& ticket : {open_reader()->get_ticket(), std::string(40, 'x')}) {
    request.set_ticket(ticket);
    EXPECT_THAT(run_task(cluster.call_as_operator<pb::MarkIncomplete>(request)),
                fails_with(ErrorCode::kBadTicket));
  }
}

TEST_F(IncompleteFileScenario, MarkedFileAndItsDirectoryCannotBeRenamed) {
  client::Session& session = connect_session();
  pb::MakeNode::Request creation;
  *creation.mutable_location() = client::make_location("/run");
  creation.set_mode(S_IFDIR | 0755);
  ASSERT_THAT(run_task(session.call(creation)), is_ok());
  lose_writes({{0, "LOST"}});
  pb::Link::Request link;
  *link.mutable_source() = client::make_location(kPath);
  *link.mutable_target() = client::make_location("/run/part");
  ASSERT_THAT(run_task(session.call(link)), is_ok());
  EXPECT_THAT(run_task(rename_path(session, kPath, "/good")), fails_with(ErrorCode::kDataLost));
  EXPECT_THAT(run_task(rename_path(session, "/run", "/good")), fails_with(ErrorCode::kDataLost));

  ASSERT_THAT(run_task(session.open(make_open_request("/replacement", false))), is_ok());
  EXPECT_THAT(run_task(rename_path(session, "/replacement", "/run/part")), is_ok());
  EXPECT_THAT(run_task(rename_path(session, "/run", "/good")), is_ok());
}

TEST_F(IncompleteFileScenario, RenameThatWouldOvertakeTheMarkFails) {
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "LOST")), is_ok());
  set_blocked_from_metadata_servers(writer.machine, true);
  EXPECT_THAT(run_task(rename_path(connect_session(), kPath, "/good")),
              fails_with(ErrorCode::kDataLost));
  expect_failed_close(writer);
  EXPECT_EQ(get_lost_ranges(), "0-4");
}

TEST_F(IncompleteFileScenario, RenameCommitsTheWritesOfOtherClients) {
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "data")), is_ok());
  client::Session& session = connect_session();
  ASSERT_THAT(run_task(rename_path(session, kPath, "/good")), is_ok());
  ASSERT_THAT(run_task(rename_path(session, "/good", kPath)), is_ok());
  EXPECT_EQ(read_file(), "data");
}

TEST_F(IncompleteFileScenario, RenameByTheClientThatLostWritesWaitsForItsMark) {
  Client& writer = add_expired_writer({{0, "LOST"}});
  hold_frames<pb::MarkIncomplete>(writer, FrameKind::kRequest);
  set_blocked_from_metadata_servers(writer.machine, false);
  auto rename = start_task(rename_path(*writer.machine.get_session(), kPath, "/good"), 8s);
  release_frames();
  EXPECT_THAT(run_task(std::move(rename)), fails_with(ErrorCode::kDataLost));
}

TEST_F(IncompleteFileScenario, MarkFollowsAFileThatWasRenamedAfterTheExpiry) {
  Client& writer = add_expired_writer({{0, "LOST"}});
  client::Session& session = connect_session();
  ASSERT_THAT(run_task(rename_path(session, kPath, "/good")), is_ok());
  expect_failed_close(writer);
  const auto file = run_task(session.open(make_open_request("/good", false))).value();
  EXPECT_TRUE(file->get_attributes().is_incomplete());
}

TEST_F(IncompleteFileScenario, UnfinishedCloseSavesTheWritesAndIsCounted) {
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "half")), is_ok());
  ASSERT_THAT(run_task(writer.file->get_file().close_unfinished()), is_ok());
  const pb::Attributes attributes = describe_layout().attributes();
  EXPECT_EQ(attributes.open_transaction_count(), 0);
  EXPECT_EQ(attributes.lost_transaction_count(), 1);
  EXPECT_FALSE(attributes.is_incomplete());
  EXPECT_EQ(read_file(), "half");
}

TEST_F(IncompleteFileScenario, UnfinishedCloseDoesNotFailAWaitingRename) {
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "half")), is_ok());
  hold_frames<pb::LayoutFlush>(writer, FrameKind::kRequest);
  auto rename = start_task(rename_path(connect_session(), kPath, "/good"));
  ASSERT_FALSE(rename.is_ready());
  ASSERT_THAT(run_task(writer.file->get_file().close_unfinished()), is_ok());
  release_frames();
  EXPECT_THAT(run_task(std::move(rename)), is_ok());
}

}  // namespace
}  // namespace leasefs::simulation
