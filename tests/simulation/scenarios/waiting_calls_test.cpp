// A call that waits for one server holds nothing that the other calls of its client need.
#include <sys/stat.h>

#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

class WaitingCallsScenario : public Scenario {
 protected:
  using FilePointer = std::shared_ptr<client::File>;

  WaitingCallsScenario() { cluster.get_session_options().waits_through_outages = true; }

  FilePointer write_file(const std::string& path, uint32_t mirror_count, std::string_view content) {
    pb::Open::Request request = make_open_request(path, true);
    request.mutable_striping()->set_mirror_count(mirror_count);
    request.mutable_striping()->set_stripe_count(1);
    request.mutable_striping()->set_stripe_unit(kMiB);
    FilePointer file = run_task(session_->open(request)).value();
    const std::array pieces{client::WritePiece{0, content}};
    EXPECT_THAT(run_task(file->write(pieces)), is_ok());
    EXPECT_THAT(run_task(file->sync()), is_ok());
    return file;
  }

  static Task<Status> read_content(FilePointer file, std::string_view expected) {
    std::string content(expected.size(), '?');
    const std::array pieces{client::ReadPiece{0, content}};
    CO_RETURN_IF_ERROR(co_await file->read(pieces));
    EXPECT_TRUE(content == expected);
    co_return Status();
  }

  void SetUp() override {
    Scenario::SetUp();
    session_ = connect_client().machine.get_session();
  }

  client::Session* session_ = nullptr;
};

TEST_F(WaitingCallsScenario, ReadsOfAnAbsentServerLeaveTheReadWindowToOtherFiles) {
  const std::string content(kMiB, 'x');
  const FilePointer waiting_file = write_file("/waiting", 2, content);
  const FilePointer available_file = write_file("/available", 3, content);
  const std::string log_name = fmt::format("{}-0.log", waiting_file->get_attributes().file_id());
  for (const auto& machine : cluster.get_data_machines()) {
    if (machine->get_disk().has_file(log_name)) machine->crash_process();
  }
  std::vector<Future<Status>> reads;
  reads.reserve(64);
  while (reads.size() < 64) reads.push_back(start_task(read_content(waiting_file, content), 10ms));
  EXPECT_THAT(run_task(read_content(available_file, content), 5s), is_ok());
  for (const auto& machine : cluster.get_data_machines()) machine->start_process();
  for (Future<Status>& read : reads) EXPECT_THAT(run_task(std::move(read)), is_ok());
}

TEST_F(WaitingCallsScenario, WritesToAnAbsentServerLeaveTheWriteBufferToOtherFiles) {
  const std::string content(16 * kMiB, 'x');
  const std::array pieces{client::WritePiece{0, content}};
  const FilePointer waiting_file = write_file("/waiting", 2, content.substr(0, kMiB));
  const std::string log_name = fmt::format("{}-0.log", waiting_file->get_attributes().file_id());
  for (const auto& machine : cluster.get_data_machines()) {
    if (machine->get_disk().has_file(log_name)) machine->crash_process();
  }
  Future<Status> waiting_write = start_task(waiting_file->write(pieces), 10s);
  EXPECT_FALSE(waiting_write.is_ready());
  write_file("/available", 2, content);
  for (const auto& machine : cluster.get_data_machines()) machine->start_process();
  EXPECT_THAT(run_task(std::move(waiting_write)), is_ok());
  EXPECT_THAT(run_task(waiting_file->sync()), is_ok());
  EXPECT_THAT(run_task(read_content(waiting_file, content)), is_ok());
}

TEST_F(WaitingCallsScenario, WaitingCommitLetsTheServerForgetLaterOutcomes) {
  constexpr uint64_t kMaxLag = 10;
  simulator.set_size_limit("request_id_lag", kMaxLag);
  const FilePointer file = write_file("/waiting", cluster.get_data_machines().size(), "first");
  cluster.get_data_machines().front()->crash_process();
  const std::array pieces{client::WritePiece{0, "other"}};
  ASSERT_THAT(run_task(file->write(pieces)), is_ok());
  Future<Status> commit = start_task(file->sync(), 10s);

  pb::RequestContext last_context;
  cluster.get_network().set_frame_filter([&](const FrameEvent& event) {
    if (pb::MakeNode::Request request; event.frame.kind == rpc::FrameKind::kRequest &&
                                       event.frame.method == pb::MakeNode::ID &&
                                       request.ParseFromString(event.frame.body)) {
      last_context = request.context();
    }
    return FrameAction::kDeliver;
  });
  for (uint64_t index = 0; index < 10 * kMaxLag; ++index) {
    pb::MakeNode::Request request;
    *request.mutable_location() = client::make_location(fmt::format("/{}", index));
    request.set_mode(S_IFDIR | 0755);
    ASSERT_THAT(run_task(session_->call(request)), is_ok());
    simulator.run_for(1s);
  }
  cluster.get_network().set_frame_filter({});
  EXPECT_LT(last_context.request_id() - last_context.completed_below(), 3 * kMaxLag);
  EXPECT_FALSE(commit.is_ready());
  cluster.get_data_machines().front()->start_process();
  EXPECT_THAT(run_task(std::move(commit)), is_ok());
  EXPECT_THAT(run_task(read_content(file, "other")), is_ok());
}

}  // namespace
}  // namespace leasefs::simulation
