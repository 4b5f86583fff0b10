// Calls and descriptors that outlast the silence or the eviction of their client.
#include <sys/stat.h>

#include "protocol/system_attributes.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr std::string_view kOldText = "old";
constexpr std::string_view kNewText = "saved by the next job";

enum class Change { kRemove, kReplace, kMove, kMoveTree, kTruncate, kTruncatingOpen, kSetMode };
constexpr int kChangeCount = 7;

class LateCallScenario : public Scenario {
 protected:
  static constexpr Duration kEvictionTimeout = 6 * kLease;

  LateCallScenario() : Scenario(kEvictionTimeout) {
    cluster.get_session_options().waits_through_outages = true;
  }
  void SetUp() override {
    Scenario::SetUp();
    old_job_ = &connect_client();
    next_job_ = connect_client().machine.get_session();
  }

  client::Session& get_old_session() { return *old_job_->machine.get_session(); }
  void set_old_job_blocked(bool is_blocked) {
    set_blocked_from_metadata_servers(old_job_->machine, is_blocked);
  }
  void make_directory(const std::string& path) {
    pb::MakeNode::Request creation;
    *creation.mutable_location() = client::make_location(path);
    creation.set_mode(S_IFDIR | 0755);
    ASSERT_THAT(run_task(next_job_->call(creation)), is_ok());
  }
  Status write_text(client::File& file, std::string_view text) {
    RETURN_IF_ERROR(run_task(file.write(std::array{client::WritePiece{0, text}})));
    return run_task(file.flush());
  }
  void save_file(const std::string& path, std::string_view text, bool truncates = false) {
    pb::Open::Request request = make_open_request(path, true);
    request.set_truncate(truncates);
    const auto file = run_task(next_job_->open(request)).value();
    ASSERT_THAT(write_text(*file, text), is_ok());
    ASSERT_THAT(run_task(file->close()), is_ok());
  }
  std::string read_text(client::File& file) {
    std::string text(100, '?');
    text.resize(run_task(file.read(std::array{client::ReadPiece{0, text}})).value_or(0));
    return text;
  }
  std::string read_text(const std::string& path) {
    const auto file = run_task(next_job_->open(make_open_request(path, false)));
    if (!file) return file.error().message;
    const std::string text = read_text(**file);
    EXPECT_THAT(run_task((*file)->close()), is_ok());
    return text;
  }
  pb::Attributes fetch_attributes(const std::string& path) {
    pb::Stat::Request request;
    *request.mutable_location() = client::make_location(path);
    return run_task(next_job_->call(request)).value().attributes();
  }

  static Task<Status> migrate_file(client::Session& session, std::string path) {
    CO_RETURN_IF_ERROR(co_await session.migrate_file(
        {.location = client::make_location(path), .settings = "stripe_count=3 mirrors=3"}));
    co_return Status();
  }
  // Changes `directory`/step/state.
  static Task<Status> make_change(client::Session& session, Change change, std::string directory) {
    const std::string path = directory + "/step/state";
    if (change == Change::kRemove) {
      pb::Remove::Request request;
      *request.mutable_location() = client::make_location(path);
      CO_RETURN_IF_ERROR(co_await session.call(request));
    } else if (change == Change::kTruncatingOpen) {
      pb::Open::Request request = make_open_request(path, true);
      request.set_truncate(true);
      CO_ASSIGN_OR_RETURN(const auto file, co_await session.open(request));
      co_return co_await file->close();
    } else if (change == Change::kTruncate || change == Change::kSetMode) {
      pb::SetAttributes::Request request;
      *request.mutable_location() = client::make_location(path);
      change == Change::kTruncate ? request.set_size(1) : request.set_mode(0600);
      CO_RETURN_IF_ERROR(co_await session.call(request));
    } else {
      const std::string source = change == Change::kReplace ? directory + "/other"
                                 : change == Change::kMove  ? path
                                                            : directory;
      pb::Rename::Request request;
      *request.mutable_source() = client::make_location(source);
      *request.mutable_target() =
          client::make_location(change == Change::kReplace ? path : source + ".moved");
      CO_RETURN_IF_ERROR(co_await session.call(request));
    }
    co_return Status();
  }

  // Returns a descriptor of the old job, which has saved kOldText and is evicted.
  std::shared_ptr<client::File> evict_writer(const std::string& path) {
    auto file = run_task(get_old_session().open(make_open_request(path, true))).value();
    EXPECT_THAT(write_text(*file, kOldText), is_ok());
    set_old_job_blocked(true);
    simulator.run_for(kEvictionTimeout + 2 * kLease);
    return file;
  }

 private:
  Client* old_job_ = nullptr;
  client::Session* next_job_ = nullptr;
};

class RandomLateCallScenario : public LateCallScenario, public testing::WithParamInterface<int> {};

TEST_P(RandomLateCallScenario, CallFailsIfAndOnlyIfAnotherClientHasChangedItsFile) {
  struct Call {
    std::string directory;
    Change change;
    bool is_file_changed;
    std::optional<Future<Status>> result;
  };
  Random random(GetParam());
  std::vector<Call> calls;
  for (int index = 0; index < 2 * kChangeCount; ++index) {
    const std::string directory = fmt::format("/{}", index);
    make_directory(directory);
    make_directory(directory + "/step");
    save_file(directory + "/step/state", kOldText);
    save_file(directory + "/other", kOldText);
    calls.push_back({directory, static_cast<Change>(index / 2), index % 2 == 0});
  }
  simulator.run_for(1s);
  set_old_job_blocked(true);
  // A call that begins after the expiry of the lease is as old as that expiry.
  const bool do_calls_precede_changes = GetParam() % 2 == 0;
  const auto start_calls = [&] {
    for (Call& call : calls) {
      call.result = start_task(make_change(get_old_session(), call.change, call.directory),
                               random.draw_duration({0s, 1s}));
    }
  };
  if (do_calls_precede_changes) start_calls();
  simulator.run_for(2 * kLease + (GetParam() % 4 < 2 ? 0s : kEvictionTimeout));
  for (const Call& call : calls) {
    if (call.is_file_changed)
      save_file(call.directory + "/step/state", kNewText, random.draw_boolean());
  }
  if (!do_calls_precede_changes) start_calls();
  if (GetParam() >= 4) fail_over();
  set_old_job_blocked(false);
  for (Call& call : calls) {
    SCOPED_TRACE(call.directory);
    const Status status = run_task(std::move(*call.result));
    if (!call.is_file_changed) {
      EXPECT_THAT(status, is_ok());
      continue;
    }
    EXPECT_THAT(status, fails_with(ErrorCode::kDataLost));
    EXPECT_EQ(read_text(call.directory + "/step/state"), kNewText);
    // After the next renewal, a repetition is a new call.
    simulator.run_for(1s);
    EXPECT_THAT(run_task(make_change(get_old_session(), call.change, call.directory)), is_ok());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLateCallScenario, testing::Range(0, 8));

TEST_F(LateCallScenario, CommitOfTheClientItselfRefusesNoCall) {
  make_directory("/run");
  make_directory("/run/step");
  const auto file = run_task(get_old_session().open(make_open_request("/run/step/state", true)));
  ASSERT_THAT(run_task((*file)->write(std::array{client::WritePiece{0, kOldText}})), is_ok());
  set_old_job_blocked(true);
  auto rename = start_task(make_change(get_old_session(), Change::kMove, "/run"), 2 * kLease);
  set_old_job_blocked(false);
  EXPECT_THAT(run_task(std::move(rename)), is_ok());
  EXPECT_THAT(run_task((*file)->close()), is_ok());
  EXPECT_EQ(read_text("/run/step/state.moved"), kOldText);
}

TEST_F(LateCallScenario, EvictedDescriptorOnlyReadsAndAppendsAfterAnotherClientsChange) {
  const auto file = evict_writer("/state");
  save_file("/state", kNewText, /*truncates=*/true);
  set_old_job_blocked(false);
  EXPECT_THAT(run_task(file->append("+")), is_ok());
  EXPECT_THAT(run_task(file->sync()), is_ok());
  EXPECT_THAT(write_text(*file, "late"), fails_with(ErrorCode::kDataLost));
  EXPECT_THAT(run_task(file->truncate(1, /*grow_only=*/false)), fails_with(ErrorCode::kDataLost));
  EXPECT_EQ(read_text(*file), std::string(kNewText) + "+");
  EXPECT_THAT(run_task(file->sync()), fails_with(ErrorCode::kDataLost));
  EXPECT_THAT(run_task(file->close()), fails_with(ErrorCode::kDataLost));
  simulator.run_for(1s);
  EXPECT_EQ(read_text("/state"), std::string(kNewText) + "+");
  // The truncate may have been that of another rank, whose file lacks the refused write.
  EXPECT_TRUE(fetch_attributes("/state").may_be_incomplete());
}

TEST_F(LateCallScenario, EvictedDescriptorOfAnUnchangedFileContinues) {
  const auto file = evict_writer("/state");
  EXPECT_EQ(read_text("/state"), kOldText);
  fail_over();
  set_old_job_blocked(false);
  EXPECT_THAT(write_text(*file, "late"), is_ok());
  EXPECT_THAT(run_task(file->close()), is_ok());
  EXPECT_EQ(read_text("/state"), "late");
}

// An `accept-loss` without a key, whose caller is killed once its request has left.
class KeylessAcceptanceScenario : public LateCallScenario, public Precondition {
 protected:
  Status check_attempt(bool is_resend) override {
    if (!is_resend && std::exchange(has_sent_, true)) {
      return make_error(ErrorCode::kInterrupted, "the caller was killed");
    }
    return {};
  }
  static Task<Status> accept_loss(client::Session& session) {
    pb::SetExtendedAttribute::Request request;
    *request.mutable_location() = client::make_location("/state");
    request.set_name(std::string(kAcceptLossAttribute));
    request.set_value("");
    CO_RETURN_IF_ERROR(co_await session.call(request));
    co_return Status();
  }
  // A write is lost while the frame of `kind` is delayed. Returns the result of the command.
  Status accept_beside_later_loss(rpc::FrameKind kind) {
    Client& command = connect_client();
    const auto file = run_task(get_old_session().open(make_open_request("/state", true))).value();
    const auto lose_write = [&] {
      EXPECT_THAT(run_task(file->report_lost_writes(std::array{client::WritePiece{0, kOldText}},
                                                    /*may_be_outdated=*/false)),
                  is_ok());
      simulator.run_for(1s);
    };
    lose_write();
    hold_frames<pb::SetExtendedAttribute>(command, kind);
    Task<Status> task = accept_loss(*command.machine.get_session());
    task.set_precondition(this);
    auto result = start_task(std::move(task));
    stop_holding_frames();
    EXPECT_EQ(fetch_attributes("/state").is_incomplete(), kind == rpc::FrameKind::kRequest);
    lose_write();
    if (kind == rpc::FrameKind::kReply) {
      cluster.get_network().break_connections(command.machine.get_node(), /*probability=*/1);
    }
    release_frames();
    const Status status = run_task(std::move(result));
    EXPECT_TRUE(fetch_attributes("/state").is_incomplete());
    EXPECT_THAT(run_task(file->close()), is_ok());
    return status;
  }

 private:
  bool has_sent_ = false;
};

TEST_F(KeylessAcceptanceScenario, DelayedRequestSparesALaterLoss) {
  EXPECT_THAT(accept_beside_later_loss(rpc::FrameKind::kRequest),
              fails_with(ErrorCode::kInterrupted));
}

TEST_F(KeylessAcceptanceScenario, ResentRequestSparesALaterLoss) {
  EXPECT_THAT(accept_beside_later_loss(rpc::FrameKind::kReply), is_ok());
}

TEST_F(LateCallScenario, WriteThatAMigrationSplitsResumesBehindItsPrefix) {
  cluster.get_session_options().write_buffer_bytes = 2 * kMiB;
  Client& writer = connect_client();
  const auto file =
      run_task(writer.machine.get_session()->open(make_open_request("/state", true))).value();
  const std::string bytes(16 * kMiB, 'a');
  const std::array pieces{client::WritePiece{0, bytes}};
  hold_frames<pb::Write>(writer, rpc::FrameKind::kReply);
  auto write = start_task(file->write(pieces));
  auto migration = start_task(migrate_file(get_old_session(), "/state"));
  release_frames();
  hold_frames<pb::LayoutGet>(writer, rpc::FrameKind::kRequest);
  ASSERT_THAT(run_task(std::move(migration)), is_ok());
  ASSERT_FALSE(write.is_ready());
  ASSERT_EQ(read_text("/state"), std::string(100, 'a'));
  save_file("/state", kNewText);
  release_frames();
  ASSERT_THAT(run_task(std::move(write)), is_ok());
  ASSERT_THAT(run_task(file->close()), is_ok());
  EXPECT_THAT(read_text("/state"), testing::StartsWith(std::string(kNewText)));
  EXPECT_EQ(fetch_attributes("/state").size(), bytes.size());
}

}  // namespace
}  // namespace leasefs::simulation
