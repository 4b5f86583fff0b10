// is_incomplete and may_be_incomplete: what sets them, what they refuse, and what clears them.
#include <sys/stat.h>

#include "protocol/range_set.h"
#include "protocol/system_attributes.h"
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

  // Returns the ranges below offset 1000 at which a read fails, such as "0-4,8-12".
  std::string get_lost_ranges() {
    const auto reader = open_reader();
    if (!reader->get_attributes().is_incomplete()) return "";
    RangeSet ranges;
    for (uint64_t offset = 0; offset < 1000; ++offset) {
      const auto text = read_text(*reader, offset, 1);
      if (text) continue;
      EXPECT_THAT(text, fails_with(ErrorCode::kDataLost));
      ranges.add_range({offset, offset + 1});
    }
    std::string text;
    for (const ByteRange range : ranges.get_ranges()) {
      text += fmt::format("{}{}-{}", text.empty() ? "" : ",", range.offset, range.end);
    }
    return text.empty() ? "none" : text;
  }
  bool may_be_incomplete() {
    pb::Stat::Request request;
    *request.mutable_location() = client::make_location(kPath);
    request.set_checks_rewrite(true);
    return run_task(connect_session().call(request)).value().attributes().may_be_incomplete();
  }
  std::shared_ptr<client::File> open_appender() {
    pb::Open::Request request = make_open_request(kPath, true);
    request.set_append(true);
    return run_task(connect_session().open(request)).value();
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
  EXPECT_EQ(get_lost_ranges(), "2-8,12-600,603-611");
  const auto reader = open_reader();
  EXPECT_EQ(read_text(*reader, 0, 1000), "he");
  EXPECT_THAT(read_text(*reader, 2, 2), fails_with(ErrorCode::kDataLost));
  EXPECT_THAT(read_text(*reader, 4, 8), fails_with(ErrorCode::kDataLost));
  EXPECT_EQ(read_text(*reader, 8, 1000), "tail");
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
  EXPECT_FALSE(may_be_incomplete());
  expect_failed_close(writer);
  EXPECT_EQ(get_lost_ranges(), "");
}

TEST_F(IncompleteFileScenario, RepeatedWritesOfOtherRecordsAreNoRewrite) {
  Client& writer = add_expired_writer({{0, "LOST"}});
  std::vector<RecordedFile::Write> records;
  for (uint64_t offset = 4; offset < 8000; offset += 8) records.push_back({offset, "kept"});
  for (int pass = 0; pass < 3; ++pass) commit_writes(records);
  EXPECT_TRUE(may_be_incomplete());
  expect_failed_close(writer);
  EXPECT_THAT(get_lost_ranges(), testing::StartsWith("0-4,8-12,"));
}

TEST_F(IncompleteFileScenario, WriterFromBeforeTheAbortEndsNoUnreportedLoss) {
  Client& slow_rank = add_client();
  add_expired_writer({{4, "LOST"}});
  ASSERT_THAT(run_task(slow_rank.write_text(0, "head")), is_ok());
  ASSERT_THAT(run_task(slow_rank.file->close_file()), is_ok());
  EXPECT_TRUE(may_be_incomplete());
}

TEST_F(IncompleteFileScenario, HoleAfterARewrittenPrefixMayBeLost) {
  add_expired_writer({{4, "LOST"}});
  commit_writes({{0, "head"}});
  commit_writes({{8, "tail"}});
  EXPECT_TRUE(may_be_incomplete());
}

TEST_F(IncompleteFileScenario, InterleavedRewriteCountsAfterAPartialOne) {
  add_expired_writer({{0, "LOST"}});
  commit_writes({{4, "part"}});
  const std::array writers{&add_client(), &add_client()};
  for (uint64_t offset = 0; offset < 8000; offset += 4) {
    ASSERT_THAT(run_task(writers[offset / 4 % 2]->write_text(offset, "kept")), is_ok());
  }
  for (Client* writer : writers) ASSERT_THAT(run_task(writer->file->close_file()), is_ok());
  EXPECT_FALSE(may_be_incomplete());
}

TEST_F(IncompleteFileScenario, RewriteMustReachTheEndOfTheAbortedBatches) {
  commit_writes({{0, "olds"}});
  add_expired_writer({{600, "LOST"}});
  fail_over();
  commit_writes({{0, std::string(603, 'n')}});
  EXPECT_TRUE(may_be_incomplete());
  commit_writes({{603, "n"}});
  EXPECT_FALSE(may_be_incomplete());
}

TEST_F(IncompleteFileScenario, TruncateCompletesAShorterRewrite) {
  commit_writes({{0, "oldsoldsolds"}});
  add_expired_writer({{0, "LOST"}});
  commit_writes({{0, "news"}});
  EXPECT_TRUE(may_be_incomplete());
  ASSERT_THAT(run_task(add_client().file->truncate_file(4, /*grow_only=*/false)), is_ok());
  EXPECT_FALSE(may_be_incomplete());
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
  ASSERT_THAT(run_task(rename_path(*rewriter.machine.get_session(), kPath, "/good")), is_ok());
  ASSERT_THAT(run_task(rename_path(*rewriter.machine.get_session(), "/good", kPath)), is_ok());
  fail_over();
  pb::MarkIncomplete::Request report;  // Of a write that the client accepts only now.
  report.set_ticket(writer.file->get_file().get_ticket());
  report.set_last_stamp(INT64_MAX);
  report.set_is_incomplete(true);
  *report.mutable_lost_range() = encode_range({0, 4});
  ASSERT_THAT(run_task(cluster.call_as_operator<pb::MarkIncomplete>(report)), is_ok());
  EXPECT_EQ(get_lost_ranges(), "");
}

TEST_F(IncompleteFileScenario, UnansweredOpenLeavesNoUnreportedLoss) {
  open_reader();  // It creates the file empty, so the writer's layout is not idle.
  Client& writer = connect_client();
  hold_frames<pb::Open>(writer, FrameKind::kReply);
  auto open = start_task(open_file(writer));
  set_blocked_from_metadata_servers(writer.machine, true);
  stop_holding_frames();
  simulator.run_for(2 * kLease);
  EXPECT_TRUE(may_be_incomplete());
  set_blocked_from_metadata_servers(writer.machine, false);
  ASSERT_THAT(run_task(std::move(open)), is_ok());
  EXPECT_FALSE(may_be_incomplete());
}

TEST_F(IncompleteFileScenario, UnreportedLossEndsWithTheLastReport) {
  Client& second_writer = add_client();
  Client& first_writer = add_client();
  for (Client* writer : {&first_writer, &second_writer}) {
    set_blocked_from_metadata_servers(writer->machine, true);
  }
  simulator.run_for(kLease + 2s);
  for (Client* writer : {&first_writer, &second_writer}) {
    EXPECT_TRUE(may_be_incomplete());
    set_blocked_from_metadata_servers(writer->machine, false);
    simulator.run_for(kLease);
  }
  EXPECT_FALSE(may_be_incomplete());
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

TEST_F(IncompleteFileScenario, OnlyAFullRewriteOrATruncateToZeroClearsTheMark) {
  commit_writes({{0, "head"}});
  Client& earlier_writer = add_client();
  lose_writes({{4, std::string(96, 'L')}});
  commit_writes({{4, std::string(6, 'a')}, {20, std::string(70, 'b')}});
  EXPECT_EQ(get_lost_ranges(), "10-20,90-100");
  ASSERT_THAT(run_task(earlier_writer.file->truncate_file(200, /*grow_only=*/true)), is_ok());
  ASSERT_THAT(run_task(earlier_writer.file->truncate_file(95, /*grow_only=*/false)), is_ok());
  EXPECT_EQ(get_lost_ranges(), "10-20,90-95");
  ASSERT_THAT(run_task(earlier_writer.write_text(0, std::string(95, 'c'))), is_ok());
  ASSERT_THAT(run_task(earlier_writer.file->close_file()), is_ok());
  EXPECT_EQ(get_lost_ranges(), "none");
  commit_writes({{1, std::string(94, 'd')}});
  EXPECT_EQ(get_lost_ranges(), "none");
  commit_writes({{0, "d"}});
  simulator.run_for(1s);
  EXPECT_FALSE(describe_layout().attributes().is_incomplete());  // Without a call that checks.

  lose_writes({{500, "LOST"}});
  ASSERT_THAT(run_task(add_client().file->truncate_file(0, /*grow_only=*/false)), is_ok());
  EXPECT_EQ(get_lost_ranges(), "");
}

TEST_F(IncompleteFileScenario, LaterCallCuresALostWriteOnlyIfItCoversIt) {
  for (int variant = 0; variant < 8; ++variant) {
    const bool is_truncate = (variant & 1) != 0;
    const bool is_report_late = (variant & 2) != 0;
    const bool is_covered = (variant & 4) != 0;
    commit_writes({{0, std::string(900, 'o')}});
    ASSERT_THAT(accept_loss(0), is_ok());
    Client& writer = add_expired_writer({{300, std::string(300, 'L')}});
    if (!is_report_late) expect_failed_close(writer);
    const uint64_t offset = is_covered ? 300 : 301;
    if (is_truncate) {
      Client& truncater = add_client();
      ASSERT_THAT(run_task(truncater.file->truncate_file(offset, /*grow_only=*/false)), is_ok());
      ASSERT_THAT(run_task(truncater.file->close_file()), is_ok());
    } else {
      commit_writes({{offset, std::string(600 - offset, 'n')}});
    }
    fail_over();
    if (is_report_late) expect_failed_close(writer);
    // An overwrite before the report may have written back what it had read.
    const char* covered_ranges = is_report_late && !is_truncate ? "none" : "";
    EXPECT_EQ(get_lost_ranges(), is_covered ? covered_ranges : "300-301") << "variant " << variant;
  }
}

TEST_F(IncompleteFileScenario, TruncateCuresOnlyARefusedWriteThatBeganBeforeIt) {
  Client& writer = add_client();
  set_blocked_from_metadata_servers(writer.machine, true);
  simulator.run_for(kLease + 2s);
  client::File& file = writer.file->get_file();
  const std::array pieces{client::WritePiece{0, "LATE"}};
  auto blocked_write = start_task(file.write(pieces));
  Client& rewriter = connect_client();
  ASSERT_THAT(run_task(open_file(rewriter, pb::IOMODE_WRITE, /*truncates=*/true)), is_ok());
  set_blocked_from_metadata_servers(writer.machine, false);
  ASSERT_THAT(run_task(std::move(blocked_write)), fails_with(ErrorCode::kDataLost));
  run_task(file.report_refused_write({0, 4}, /*ignores_errors=*/true, /*follows_loss=*/true));
  EXPECT_EQ(get_lost_ranges(), "");
  ASSERT_THAT(run_task(file.write(pieces)), fails_with(ErrorCode::kDataLost));
  run_task(file.report_refused_write({0, 4}, /*ignores_errors=*/true, /*follows_loss=*/true));
  EXPECT_EQ(get_lost_ranges(), "0-4");
}

TEST_F(IncompleteFileScenario, FillValuesBetweenTheDisconnectionAndALostWriteAreNoRewrite) {
  Client& writer = add_client();
  add_client();  // It ends the status of the only writer.
  cluster.get_network().break_connections(writer.machine.get_node());
  simulator.run_for(1ms);
  set_blocked_from_metadata_servers(writer.machine, true);
  simulator.run_for(500ms);
  commit_writes({{0, "FILLFILL"}});
  ASSERT_THAT(run_task(writer.write_text(0, "LOST")), is_ok());
  simulator.run_for(kLease + 2s);
  expect_failed_close(writer);
  EXPECT_EQ(get_lost_ranges(), "0-4");
}

TEST_F(IncompleteFileScenario, DescriptorThatIsReopenedAfterTheLossRewritesNothing) {
  // An open during the survivor's absence would end its right to write.
  Client& writer = add_client();
  Client& survivor = add_client();
  simulator.run_for(kLease);
  ASSERT_THAT(run_task(writer.write_text(4, "LOST")), is_ok());
  set_blocked_from_metadata_servers(survivor.machine, true);
  set_blocked_from_metadata_servers(writer.machine, true);
  simulator.run_for(3 * kLease);
  set_blocked_from_metadata_servers(survivor.machine, false);
  simulator.run_for(kLease);
  ASSERT_THAT(run_task(survivor.write_text(0, "head")), is_ok());
  ASSERT_THAT(run_task(survivor.file->close_file()), is_ok());
  fail_over();
  EXPECT_TRUE(may_be_incomplete());
}

TEST_F(IncompleteFileScenario, OlderBytesInTheHullCountAsLostUntilTheWritesAreRecorded) {
  commit_writes({{0, "oldsoldsoldsolds"}});
  Client& writer = add_expired_writer({{2, "L"}, {10, "L"}});
  hold_frames<pb::Write>(writer, FrameKind::kRequest);
  expect_failed_close(writer);
  EXPECT_EQ(get_lost_ranges(), "2-11");
  release_frames();
  fail_over();
  simulator.run_for(kLease);
  EXPECT_EQ(get_lost_ranges(), "2-3,10-11");
}

TEST_F(IncompleteFileScenario, AcceptedWritesHideNothingAfterTheNextLoss) {
  commit_writes({{0, "oldsolds"}});
  lose_writes({{0, "LOST"}});
  ASSERT_THAT(accept_loss(0), is_ok());
  lose_writes({{6, "LO"}});
  EXPECT_EQ(get_lost_ranges(), "6-8");
  ASSERT_THAT(accept_loss(0), is_ok());
  EXPECT_EQ(read_file(), "oldsolds");
}

TEST_F(IncompleteFileScenario, RefusedWriteHidesBytesOnlyIfItsCallerIgnoresErrors) {
  commit_writes({{0, "oldsolds"}});
  client::File& file = add_client().file->get_file();
  run_task(file.report_refused_write({0, 2}, /*ignores_errors=*/false, /*follows_loss=*/false));
  EXPECT_TRUE(may_be_incomplete());
  EXPECT_EQ(get_lost_ranges(), "");
  run_task(file.report_refused_write({6, 10}, /*ignores_errors=*/true, /*follows_loss=*/false));
  EXPECT_EQ(get_lost_ranges(), "6-10");
}

TEST_F(IncompleteFileScenario, EndOfAnAppenderSetsNoStateUnlessItHasWrittenInPlace) {
  for (const bool writes_in_place : {false, true}) {
    Client& appender = connect_client();
    pb::Open::Request request = make_open_request(kPath, true);
    request.set_append(true);
    const auto file = run_task(appender.machine.get_session()->open(request)).value();
    ASSERT_THAT(run_task(file->append("line")), is_ok());
    if (writes_in_place) {
      ASSERT_THAT(run_task(file->write(std::array{client::WritePiece{0, "L"}})), is_ok());
    }
    set_blocked_from_metadata_servers(appender.machine, true);
    simulator.run_for(kLease + 2s);
    EXPECT_EQ(may_be_incomplete(), writes_in_place);
  }
}

TEST_F(IncompleteFileScenario, AppendToLostBytesIsNoRewrite) {
  lose_writes({{0, "LOST"}});
  const auto file = open_appender();
  ASSERT_THAT(run_task(file->append("later line")), is_ok());
  ASSERT_THAT(run_task(file->close()), is_ok());
  EXPECT_EQ(get_lost_ranges(), "none");
}

TEST_F(IncompleteFileScenario, RequireCompleteRefusesReadOnlyOpensAndEveryRename) {
  client::Session& session = connect_session();
  pb::SetExtendedAttribute::Request setting;
  *setting.mutable_location() = client::make_location("/");
  setting.set_name(kRequireCompleteAttribute);
  setting.set_value("1");
  ASSERT_THAT(run_task(session.call(setting)), is_ok());
  commit_writes({{0, "olds"}});
  add_expired_writer({{0, "LOST"}});
  fail_over();
  pb::Open::Request request;
  *request.mutable_location() = client::make_location(kPath);
  request.set_read(true);
  EXPECT_THAT(run_task(session.open(request)), fails_with(ErrorCode::kDataLost));
  EXPECT_THAT(run_task(rename_path(session, kPath, "/unused")), fails_with(ErrorCode::kDataLost));
  commit_writes({{0, "news"}});
  EXPECT_THAT(run_task(session.open(request)), is_ok());
}

TEST_F(IncompleteFileScenario, ExactlyTheLostOverwritesAreUnreadableOnEveryReplica) {
  commit_writes({{0, std::string(8000, 'o')}});
  std::vector<RecordedFile::Write> lost;
  lost.reserve(1000);
  for (uint64_t index = 0; index < 1000; ++index) lost.push_back({index * 617 % 1000 * 8, "LOST"});
  lose_writes(lost);
  // Each replica is then a copy, or has been loaded from its log.
  pb::SetDraining::Request drain;
  drain.set_server_name(cluster.get_data_machines().front()->get_name());
  drain.set_is_draining(true);
  ASSERT_THAT(run_task(cluster.call_as_operator<pb::SetDraining>(drain)), is_ok());
  simulator.run_for(30s);
  for (const auto& machine : cluster.get_data_machines()) machine->crash_process();
  for (const auto& machine : cluster.get_data_machines()) machine->start_process();
  const auto reader = open_reader();
  for (uint64_t offset = 0; offset < 8000; offset += 8) {
    ASSERT_THAT(read_text(*reader, offset, 8), fails_with(ErrorCode::kDataLost));
    ASSERT_EQ(read_text(*reader, offset + 4, 8), "oooo");
  }
}

TEST_F(IncompleteFileScenario, OnlyTheOwnerAcceptsTheLoss) {
  cluster.get_session_options().credentials.set_user_id(1000);
  commit_writes({{4, "tail"}});
  lose_writes({{0, "LOST"}});
  EXPECT_THAT(accept_loss(1001), fails_with(ErrorCode::kNotPermitted));
  EXPECT_EQ(accept_loss(1000).value().was_incomplete(), true);
  EXPECT_EQ(read_file(), std::string(4, '\0') + "tail");
}

TEST_F(IncompleteFileScenario, MarkNeedsAnAuthenticWritableTicket) {
  commit_writes({{0, "data"}});
  pb::MarkIncomplete::Request request;
  *request.mutable_lost_range() = encode_range({0, 4});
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
  commit_writes({{0, "olds"}});
  pb::Link::Request link;
  *link.mutable_source() = client::make_location(kPath);
  *link.mutable_target() = client::make_location("/run/part");
  ASSERT_THAT(run_task(session.call(link)), is_ok());
  lose_writes({{0, "LOST"}});
  *link.mutable_target() = client::make_location("/good");
  EXPECT_THAT(run_task(session.call(link)), fails_with(ErrorCode::kDataLost));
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
