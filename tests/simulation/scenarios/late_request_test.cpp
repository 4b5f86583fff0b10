// Requests that arrive after their caller was killed, and after a later program has saved a file.
#include <sys/stat.h>

#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

using rpc::FrameKind;

// The caller of a mount, which may return once it is killed and its hold has ended.
class KillableCaller final : public Precondition {
 public:
  Status check_attempt(bool /*is_resend*/) override {
    if (is_killed) return make_error(ErrorCode::kInterrupted, "the caller was killed");
    ++attempt_count;
    return {};
  }
  bool hold_caller(Duration duration) override {
    hold_duration = duration;
    return true;
  }

  bool is_killed = false;
  int attempt_count = 0;
  Duration hold_duration{};
};

class LateRequestScenario : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    first_job_ = &connect_client();
    next_job_ = connect_client().machine.get_session();
    pb::MakeNode::Request creation;
    *creation.mutable_location() = client::make_location("/run");
    creation.set_mode(S_IFDIR | 0755);
    ASSERT_THAT(run_task(next_job_->call(creation)), is_ok());
    save_file("/run/state", "old");
    save_file("/run/new", "unfinished");
    simulator.run_for(1s);
  }

  void save_file(const std::string& path, std::string_view text) {
    const auto file = run_task(next_job_->open(make_open_request(path, true))).value();
    ASSERT_THAT(run_task(file->write(std::array{client::WritePiece{0, text}})), is_ok());
    ASSERT_THAT(run_task(file->close()), is_ok());
  }
  Result<uint64_t> get_size(const std::string& path) {
    pb::Stat::Request request;
    *request.mutable_location() = client::make_location(path);
    ASSIGN_OR_RETURN(const auto reply, run_task(next_job_->call(request)));
    return reply.attributes().size();
  }

  template <typename Request>
  static Task<Status> send_request(client::Session& session, Request request) {
    if constexpr (std::is_same_v<Request, pb::Open::Request>) {
      CO_ASSIGN_OR_RETURN(const auto file, co_await session.open(std::move(request)));
      co_return co_await file->close();
    } else {
      CO_RETURN_IF_ERROR(co_await session.call(std::move(request)));
      co_return {};
    }
  }
  // The next job saves `path` while `request` is delayed. Returns the result of the request.
  template <typename M>
  Status delay_request(typename M::Request request, const std::string& path, bool kills_caller) {
    hold_frames<M>(*first_job_, FrameKind::kRequest);
    Task<Status> task = send_request(*first_job_->machine.get_session(), std::move(request));
    task.set_precondition(&caller_);
    auto result = start_task(std::move(task));
    EXPECT_LT(caller_.hold_duration, 100ms);
    caller_.is_killed = kills_caller;
    save_file(path, "saved by the next job");
    release_frames();
    return run_task(std::move(result));
  }
  template <typename M>
  void expect_no_effect(typename M::Request request, const std::string& path) {
    EXPECT_THAT(delay_request<M>(std::move(request), path, /*kills_caller=*/true),
                fails_with(ErrorCode::kInterrupted));
    EXPECT_EQ(get_size(path), std::string_view("saved by the next job").size());
  }

  static pb::Remove::Request make_removal() {
    pb::Remove::Request request;
    *request.mutable_location() = client::make_location("/run/state");
    return request;
  }
  static pb::Rename::Request make_rename(const std::string& source, const std::string& target) {
    pb::Rename::Request request;
    *request.mutable_source() = client::make_location(source);
    *request.mutable_target() = client::make_location(target);
    return request;
  }

  KillableCaller caller_;

 private:
  Client* first_job_ = nullptr;
  client::Session* next_job_ = nullptr;
};

TEST_F(LateRequestScenario, RemovalSparesTheFile) {
  expect_no_effect<pb::Remove>(make_removal(), "/run/state");
}

TEST_F(LateRequestScenario, TruncateSparesTheFile) {
  pb::SetAttributes::Request request;
  *request.mutable_location() = client::make_location("/run/state");
  request.set_size(1);
  expect_no_effect<pb::SetAttributes>(request, "/run/state");
}

TEST_F(LateRequestScenario, TruncatingOpenSparesTheFile) {
  pb::Open::Request request = make_open_request("/run/state", true);
  request.set_truncate(true);
  expect_no_effect<pb::Open>(request, "/run/state");
}

TEST_F(LateRequestScenario, RenameSparesItsTarget) {
  expect_no_effect<pb::Rename>(make_rename("/run/new", "/run/state"), "/run/state");
}

TEST_F(LateRequestScenario, RenameSparesItsSource) {
  expect_no_effect<pb::Rename>(make_rename("/run/new", "/run/state"), "/run/new");
}

TEST_F(LateRequestScenario, RenameOfADirectorySparesTheFilesInIt) {
  expect_no_effect<pb::Rename>(make_rename("/run", "/previous_run"), "/run/other");
}

TEST_F(LateRequestScenario, TruncateByIdSparesAFileWhoseDirectoryWasRenamed) {
  Client& truncater = connect_client();
  client::Session& session = *connect_client().machine.get_session();
  pb::Stat::Request lookup;
  *lookup.mutable_location() = client::make_location("/run/state");
  pb::SetAttributes::Request request;
  request.mutable_location()->set_base_id(
      run_task(session.call(lookup)).value().attributes().file_id());
  request.set_size(0);
  hold_frames<pb::SetAttributes>(truncater, FrameKind::kRequest);
  Task<Status> task = send_request(*truncater.machine.get_session(), request);
  task.set_precondition(&caller_);
  auto truncate = start_task(std::move(task));
  caller_.is_killed = true;
  ASSERT_THAT(run_task(session.call(make_rename("/run", "/saved"))), is_ok());
  release_frames();
  EXPECT_THAT(run_task(std::move(truncate)), fails_with(ErrorCode::kInterrupted));
  EXPECT_EQ(get_size("/saved/state"), 3);
}

TEST_F(LateRequestScenario, RemovalSparesAFileWhoseAncestorWasRenamed) {
  Client& remover = connect_client();
  client::Session& session = *connect_client().machine.get_session();
  pb::MakeNode::Request creation;
  *creation.mutable_location() = client::make_location("/run/step");
  creation.set_mode(S_IFDIR | 0755);
  const FileId step_id = run_task(session.call(creation)).value().attributes().file_id();
  save_file("/run/step/state", "saved");
  simulator.run_for(1s);
  pb::Remove::Request request;
  *request.mutable_location() = client::make_location("state");
  request.mutable_location()->set_base_id(step_id);
  hold_frames<pb::Remove>(remover, FrameKind::kRequest);
  Task<Status> task = send_request(*remover.machine.get_session(), request);
  task.set_precondition(&caller_);
  auto removal = start_task(std::move(task));
  caller_.is_killed = true;
  ASSERT_THAT(run_task(session.call(make_rename("/run", "/saved"))), is_ok());
  release_frames();
  EXPECT_THAT(run_task(std::move(removal)), fails_with(ErrorCode::kInterrupted));
  EXPECT_EQ(get_size("/saved/step/state"), 5);
}

TEST_F(LateRequestScenario, CallerThatStillWaitsRepeatsItsRequest) {
  EXPECT_THAT(delay_request<pb::Remove>(make_removal(), "/run/state", false), is_ok());
  EXPECT_EQ(caller_.attempt_count, 2);
  EXPECT_THAT(get_size("/run/state"), fails_with(ErrorCode::kNotFound));
}

TEST_F(LateRequestScenario, ChangeOfAnotherFileCausesNoRefusal) {
  EXPECT_THAT(delay_request<pb::Remove>(make_removal(), "/run/new", false), is_ok());
  EXPECT_EQ(caller_.attempt_count, 1);
}

TEST_F(LateRequestScenario, RequestOfAForgottenClientIsNotExecutedTwice) {
  cluster.get_session_options().operation_timeout = 1h;
  Client& remover = connect_client();
  hold_frames<pb::Remove>(remover, FrameKind::kReply);
  auto removal = start_task(send_request(*remover.machine.get_session(), make_removal()));
  set_blocked_from_metadata_servers(remover.machine, true);
  stop_holding_frames();
  ASSERT_THAT(get_size("/run/state"), fails_with(ErrorCode::kNotFound));
  save_file("/run/state", "saved");
  simulator.run_for(11min);
  // The held reply is never delivered, so its connection must not survive the partition.
  cluster.get_network().break_connections(remover.machine.get_node(), /*probability=*/1);
  set_blocked_from_metadata_servers(remover.machine, false);
  EXPECT_THAT(run_task(std::move(removal)), fails_with(ErrorCode::kTimeout));
  EXPECT_EQ(get_size("/run/state"), 5);
}

}  // namespace
}  // namespace leasefs::simulation
