// A client with a long round trip to the metadata server makes progress beside busy ones.
#include "simulation/scenarios/reader_fixture.h"

namespace leasefs::simulation {
namespace {

class StarvationScenario : public ReaderScenario {
 protected:
  // Frames from the metadata server reach `client` only once per `interval`.
  void delay_replies(const Client& client, Duration interval) {
    const Node* source = &cluster.find_active_server()->get_node();
    const Node* destination = &client.machine.get_node();
    cluster.get_network().set_frame_filter([=](const FrameEvent& event) {
      const bool is_delayed = &event.source == source && &event.destination == destination;
      return is_delayed ? FrameAction::kHold : FrameAction::kDeliver;
    });
    cluster.get_client_machines().front()->spawn_task(release_periodically(interval));
  }
  Task<> release_periodically(Duration interval) {
    while (true) {
      co_await sleep_for(cluster.get_client_machines().front()->get_node(), interval);
      cluster.get_network().release_held_frames();
    }
  }
  static Task<> append_repeatedly(ClientMachine& machine) {
    client::Session& session = *machine.get_session();
    const FilePointer file =
        (co_await session.open(make_open_request("directory/log", true))).value();
    while (co_await file->append("line")) {
      co_await sleep_for(machine.get_node(), 1ms);
    }
  }
  static Task<> poll_name(ClientMachine& machine) {
    pb::StatPath::Request request;
    request.mutable_location()->set_path("directory/file");
    request.set_needs_leases(true);
    while (true) {
      std::ignore = co_await machine.get_session()->call(request);
      co_await sleep_for(machine.get_node(), 100ms);
    }
  }
};

TEST_F(StarvationScenario, AppendsDoNotStarveADistantReader) {
  const std::string text(100, 'x');
  write_file("directory/log", text);
  Client& reader = connect_client();
  const FilePointer file = open_for_reading(reader, "directory/log");
  for (int count = 0; count < 3; ++count) {
    ClientMachine& machine = connect_client().machine;
    machine.spawn_task(append_repeatedly(machine));
  }
  delay_replies(reader, 100ms);
  simulator.run_for(500ms);
  std::string content(text.size(), '?');
  const std::array pieces{client::ReadPiece{0, content}};
  EXPECT_EQ(run_task(file->read(pieces), 5s), text.size());
  EXPECT_EQ(content, text);
}

TEST_F(StarvationScenario, PollsOfANameDoNotStarveADistantRename) {
  write_file("directory/file", "old");
  write_file("directory/next", "new");
  Client& renamer = connect_client();
  cluster.get_session_options().caches_names = true;
  ClientMachine& poller = connect_client().machine;
  poller.spawn_task(poll_name(poller));
  simulator.run_for(3s);
  delay_replies(renamer, 1500ms);
  pb::Rename::Request request;
  request.mutable_source()->set_path("directory/next");
  request.mutable_target()->set_path("directory/file");
  EXPECT_THAT(run_task(renamer.machine.get_session()->call(request), 2 * kLease), is_ok());
}

TEST_F(StarvationScenario, PollsOfARunningProgramDoNotKeepItsWriterWaiting) {
  write_file("directory/file", "program");
  pb::SetAttributes::Request change;
  change.mutable_location()->set_path("directory/file");
  change.set_mode(0755);
  ASSERT_THAT(run_task(writer->call(change)), is_ok());
  cluster.get_session_options().caches_names = true;
  ClientMachine& poller = connect_client().machine;
  pb::Open::Request execution = make_open_request("directory/file", false);
  execution.set_execute(true);
  const FilePointer program = run_task(poller.get_session()->open(execution)).value();
  poller.spawn_task(poll_name(poller));
  simulator.run_for(3s);
  EXPECT_THAT(run_task(writer->open(make_open_request("directory/file", true)), kLease),
              fails_with(ErrorCode::kTextBusy));
}

}  // namespace
}  // namespace leasefs::simulation
