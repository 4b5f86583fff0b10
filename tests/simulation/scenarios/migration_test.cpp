// Migrations beside readers, writers and losses, and their interruption at each fault point.
#include "protocol/migration.pb.h"
#include "protocol/placement.h"
#include "simulation/cluster/recovery_checks.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr const char* kOtherStriping = "stripe_unit=64 stripe_count=3 mirrors=3";

class MigrationScenario : public Scenario {
 protected:
  MigrationScenario() { cluster.get_session_options().marks_lost_writes = true; }

  Task<Status> migrate_file(Client& client, std::string settings = kOtherStriping) {
    CO_RETURN_IF_ERROR(co_await client.machine.get_session()->migrate_file(
        {.location = client::make_location(kPath), .settings = std::move(settings)}));
    co_return Status();
  }
  Task<> migrate_in_process(Client& client, std::optional<Status>& result) {
    result = co_await migrate_file(client);
  }
  void commit_writes(std::vector<RecordedFile::Write> writes) {
    Client& writer = add_client();
    ASSERT_THAT(run_task(writer.file->write_pieces(std::move(writes))), is_ok());
    ASSERT_THAT(run_task(writer.file->close_file()), is_ok());
  }
  // Returns a client whose uncommitted `writes` are aborted, and that does not know that yet.
  Client& add_expired_writer(std::vector<RecordedFile::Write> writes) {
    Client& writer = add_client();
    EXPECT_THAT(run_task(writer.file->write_pieces(std::move(writes))), is_ok());
    set_blocked_from_metadata_servers(writer.machine, true);
    simulator.run_for(3 * kLease);
    return writer;
  }
  void report_loss(Client& writer) {
    set_blocked_from_metadata_servers(writer.machine, false);
    EXPECT_THAT(run_task(writer.file->close_file()), fails_with(ErrorCode::kDataLost));
    simulator.run_for(2s);
  }
  // Reads byte by byte. A byte that gives an error is '!'.
  std::string read_each_byte(size_t count) {
    client::Session& session = *connect_client().machine.get_session();
    const auto file = run_task(session.open(make_open_request(kPath, false))).value();
    std::string text(count, '?');
    for (size_t offset = 0; offset < count; ++offset) {
      const std::array pieces{client::ReadPiece{offset, {&text[offset], 1}}};
      if (!run_task(file->read(pieces))) text[offset] = '!';
    }
    EXPECT_THAT(run_task(file->close()), is_ok());
    return text;
  }
  pb::Attributes fetch_checked_attributes() {
    pb::Stat::Request request;
    *request.mutable_location() = client::make_location(kPath);
    request.set_checks_rewrite(true);
    return run_task(connect_client().machine.get_session()->call(request)).value().attributes();
  }
  bool is_migrated() { return describe_layout().mirror_count() == 3; }
  void remove_file() {
    recorder.get_history(kPath).add_removal();
    pb::Remove::Request request;
    *request.mutable_location() = client::make_location(kPath);
    ASSERT_THAT(run_task(connect_client().machine.get_session()->call(request)), is_ok());
  }
  void expect_no_stored_data() {
    remove_file();
    for (const auto& machine : cluster.get_client_machines()) {
      EXPECT_THAT(run_task(machine->get_session()->disconnect()), is_ok());
    }
    EXPECT_THAT(wait_until_empty(cluster), is_ok());
  }

  const std::string content_ = Random(1).draw_bytes(3000);
};

TEST_F(MigrationScenario, KeepsAttributesAndHoles) {
  commit_writes({{0, content_}, {100'000, "tail"}});
  const std::string expected_content = read_file();
  pb::Attributes expected = describe_layout().attributes();
  ASSERT_THAT(run_task(migrate_file(connect_client())), is_ok());

  const pb::DescribeLayout::Reply layout = describe_layout();
  EXPECT_EQ(layout.placement().stripe_unit(), 64);
  EXPECT_EQ(layout.mirror_count(), 3);
  expected.set_change_count(layout.attributes().change_count());
  expected.set_storage_id(layout.attributes().storage_id());
  EXPECT_EQ(layout.attributes().DebugString(), expected.DebugString());
  EXPECT_EQ(read_file(), expected_content);
  Client& reader = add_client(pb::IOMODE_READ);
  EXPECT_EQ(run_task(reader.file->get_file().seek(0, client::SeekTarget::kHole)), kBlockSize);
  EXPECT_THAT(run_task(reader.file->close_file()), is_ok());
  expect_no_stored_data();
}

TEST_F(MigrationScenario, FileWithTheSettingsIsNotCopied) {
  commit_writes({{0, content_}});
  ASSERT_THAT(run_task(migrate_file(connect_client(), "mirrors=2 compression=auto")), is_ok());
  EXPECT_EQ(describe_layout().attributes().storage_id(), 0);
}

TEST_F(MigrationScenario, WriterKeepsItsUncommittedWritesAndItsDescriptor) {
  commit_writes({{0, content_}});
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(10, "before")), is_ok());
  ASSERT_THAT(run_task(migrate_file(connect_client())), is_ok());
  ASSERT_THAT(run_task(writer.write_text(13, "after")), is_ok());
  ASSERT_THAT(run_task(writer.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), std::string(content_).replace(10, 8, "befafter"));
  const pb::Attributes attributes = describe_layout().attributes();
  EXPECT_EQ(attributes.open_transaction_count(), 0);
  EXPECT_FALSE(attributes.may_be_incomplete());
}

TEST_F(MigrationScenario, FinishesBesideAWriterThatNeverPauses) {
  Client& writer = add_client();
  const auto write_until = [](Client& client, const Future<Status>& migrated) -> Task<Status> {
    for (uint64_t index = 0; !migrated.is_ready(); ++index) {
      CO_RETURN_IF_ERROR(co_await client.write_text(index * 37 % 2000, fmt::format("<{}>", index)));
      CO_RETURN_IF_ERROR(co_await client.file->sync_file());
    }
    CO_RETURN_IF_ERROR(co_await client.file->read_ranges({{0, 3000}}));
    co_return co_await client.file->close_file();
  };
  ASSERT_THAT(run_task(writer.write_text(0, content_)), is_ok());
  const Future<Status> migrated = start_task(migrate_file(connect_client()), 0s);
  ASSERT_THAT(run_task(write_until(writer, migrated)), is_ok());
  EXPECT_TRUE(is_migrated());
}

TEST_F(MigrationScenario, IdleDescriptorKeepsTheFileAfterItsRemoval) {
  commit_writes({{0, content_}});
  client::Session& session = *connect_client().machine.get_session();
  const auto reader = run_task(session.open(make_open_request(kPath, false))).value();
  ASSERT_THAT(run_task(migrate_file(connect_client())), is_ok());
  fail_over();
  simulator.run_for(3 * kLease);
  remove_file();
  simulator.run_for(3 * kLease);
  std::string text(content_.size(), '?');
  const std::array pieces{client::ReadPiece{0, text}};
  EXPECT_EQ(run_task(reader->read(pieces)), text.size());
  EXPECT_EQ(text, content_);
  EXPECT_THAT(run_task(reader->close()), is_ok());
}

TEST_F(MigrationScenario, TruncateDuringTheCopyLeavesNoOldBytes) {
  commit_writes({{0, content_}});
  Client& migrator = connect_client();
  hold_frames<pb::LayoutCommit>(migrator, rpc::FrameKind::kRequest);
  Future<Status> migrated = start_task(migrate_file(migrator));
  const RecordedSession session{recorder, *connect_client().machine.get_session()};
  ASSERT_THAT(run_task(truncate_path(session, kPath, 5)), is_ok());
  ASSERT_THAT(run_task(truncate_path(session, kPath, 1000)), is_ok());
  release_frames();
  ASSERT_THAT(run_task(std::move(migrated)), is_ok());
  EXPECT_TRUE(is_migrated());
  EXPECT_EQ(read_file(), content_.substr(0, 5) + std::string(995, '\0'));
}

TEST_F(MigrationScenario, SourceStaysUntilTheCopyHasAllItsReplicas) {
  commit_writes({{0, content_}});
  Client& migrator = connect_client();
  bool is_copied = false;
  simulator.set_fault_point_observer([&](Node&, std::string_view name) {
    if (name != "migration_pass_finished" || std::exchange(is_copied, true)) return;
    hold_frames<pb::ContinueMigration>(migrator, rpc::FrameKind::kRequest);
  });
  Future<Status> migrated = start_task(migrate_file(migrator), 2s);
  simulator.set_fault_point_observer({});
  ASSERT_TRUE(is_copied);
  // The other two servers cannot hold three mirrors.
  const auto stopped_servers = std::span(cluster.get_data_machines()).subspan(2);
  for (const auto& server : stopped_servers) server->crash_process();
  simulator.run_for(3s);
  release_frames();
  simulator.run_for(3s);
  EXPECT_FALSE(is_migrated());
  for (const auto& server : stopped_servers) server->start_process();
  ASSERT_THAT(run_task(std::move(migrated)), is_ok());
  EXPECT_TRUE(is_migrated());
  EXPECT_EQ(read_file(), content_);
}

TEST_F(MigrationScenario, LostBytesStayLostAndLaterOnesReadable) {
  commit_writes({{0, "aaaaaaaa"}, {10, "cc"}});
  report_loss(add_expired_writer({{2, "xxxx"}}));
  commit_writes({{3, "b"}});
  ASSERT_EQ(read_each_byte(12), "aa!b!!aa!!cc");
  ASSERT_THAT(run_task(migrate_file(connect_client())), is_ok());
  EXPECT_EQ(read_each_byte(12), "aa!b!!aa!!cc");
}

TEST_F(MigrationScenario, LossReportAfterTheMigrationHidesOnlyOlderBytes) {
  commit_writes({{0, "aaaaaaaa"}});
  Client& loser = add_expired_writer({{2, "xxxx"}});
  commit_writes({{3, "b"}});
  ASSERT_THAT(run_task(migrate_file(connect_client())), is_ok());
  EXPECT_TRUE(fetch_checked_attributes().may_be_incomplete());
  report_loss(loser);
  EXPECT_EQ(read_each_byte(8), "aa!b!!aa");
  EXPECT_TRUE(fetch_checked_attributes().is_incomplete());
}

TEST_F(MigrationScenario, RewriteMustStillReachTheEndOfAbortedBatches) {
  commit_writes({{0, "aaaa"}});
  Client& writer = add_expired_writer({{0, "xxxxxxxx"}});
  writer.file.reset();  // A file must not outlive its process.
  writer.machine.crash_process();
  ASSERT_THAT(run_task(migrate_file(connect_client())), is_ok());
  commit_writes({{0, "bbbbbb"}});
  EXPECT_TRUE(fetch_checked_attributes().may_be_incomplete());
  commit_writes({{0, "cccccccc"}});
  EXPECT_FALSE(fetch_checked_attributes().may_be_incomplete());
}

TEST_F(MigrationScenario, RewriteOfASmallFileCountsIfTheAbortedBatchesWereKnown) {
  commit_writes({{0, "aaaaaaaa"}});
  Client& writer = add_expired_writer({{0, "xxxx"}});
  writer.file.reset();  // A file must not outlive its process.
  writer.machine.crash_process();
  ASSERT_THAT(run_task(migrate_file(connect_client())), is_ok());
  EXPECT_TRUE(fetch_checked_attributes().may_be_incomplete());
  commit_writes({{0, "bbbbbbbb"}});
  EXPECT_FALSE(fetch_checked_attributes().may_be_incomplete());
}

TEST_F(MigrationScenario, CopyBeforeTheEvictionOfACrashedWriterIsNoRewrite) {
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, content_)), is_ok());
  ASSERT_THAT(run_task(recall_file()), is_ok());
  writer.file.reset();  // A file must not outlive its process.
  writer.machine.crash_process();
  simulator.run_for(500ms);
  ASSERT_THAT(run_task(migrate_file(connect_client())), is_ok());
  ASSERT_EQ(describe_layout().attributes().open_transaction_count(), 1);
  simulator.run_for(3 * kLease);
  EXPECT_TRUE(fetch_checked_attributes().may_be_incomplete());
}

enum class Victim { kMigrator, kMetadataServer, kDataServers };

class InterruptedMigrationScenario
    : public MigrationScenario,
      public testing::WithParamInterface<std::tuple<std::string, Victim>> {};

TEST_P(InterruptedMigrationScenario, LeavesOneWholeFormAndNoOtherData) {
  const auto& [fault_point, victim] = GetParam();
  commit_writes({{0, content_}});
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "new")), is_ok());
  Client& migrator = connect_client();
  std::vector<Machine*> machines;
  if (victim == Victim::kMigrator) machines.push_back(&migrator.machine);
  if (victim == Victim::kMetadataServer) machines.push_back(cluster.find_active_server());
  if (victim == Victim::kDataServers) {
    for (const auto& machine : cluster.get_data_machines()) machines.push_back(machine.get());
  }
  bool has_crashed = false;
  simulator.set_fault_point_observer([&, name = fault_point](Node&, std::string_view reached) {
    if (reached != name || std::exchange(has_crashed, true)) return;
    simulator.schedule_event(0s, [&] {
      for (Machine* machine : machines) machine->crash_process(CrashKind::kPowerLoss);
      for (Machine* machine : machines) machine->start_process();
    });
  });
  std::optional<Status> result;
  migrator.machine.spawn_task(migrate_in_process(migrator, result));
  simulator.run_for(6 * kLease);
  simulator.set_fault_point_observer({});
  ASSERT_TRUE(has_crashed);
  if (victim != Victim::kMigrator) {
    ASSERT_TRUE(result);
    EXPECT_THAT(*result, is_ok());
    EXPECT_TRUE(is_migrated());
  }
  EXPECT_THAT(run_task(writer.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), std::string(content_).replace(0, 3, "new"));
  EXPECT_FALSE(describe_layout().attributes().may_be_incomplete());
  expect_no_stored_data();
}

INSTANTIATE_TEST_SUITE_P(
    FaultPoints, InterruptedMigrationScenario,
    testing::Combine(testing::Values("migration_chunk_copied", "migration_pass_finished",
                                     "migration_paused_writers", "migration_finished"),
                     testing::Values(Victim::kMigrator, Victim::kMetadataServer,
                                     Victim::kDataServers)));

}  // namespace
}  // namespace leasefs::simulation
