// What a reader or an appender sees of other clients' commits.
#include <sys/stat.h>

#include "protocol/link.pb.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/scenarios/uncached_call_counter.h"

namespace leasefs::simulation {
namespace {

// Spans every stripe.
constexpr size_t kViewedFileSize = 1024;
constexpr size_t kWriterCount = 10;

Task<Status> overwrite_until_stopped(RecordedFile& file, const bool& is_stopped) {
  char value = 0;
  while (!is_stopped) {
    value = static_cast<char>(value % 100 + 1);
    CO_RETURN_IF_ERROR(co_await file.write_pieces({{0, std::string(kViewedFileSize, value)}}));
    CO_RETURN_IF_ERROR(co_await file.flush_file());
  }
  co_return {};
}

class ViewLeaseScenario : public Scenario {
 protected:
  ViewLeaseScenario() { cluster.get_session_options().data_cache_bytes = kMiB; }

  Client& add_reader() {
    Client& client = connect_client();
    client.file = run_task(RecordedFile::open_file({recorder, *client.machine.get_session()},
                                                   make_open_request(kPath, false)))
                      .value();
    return client;
  }
  void write_file(Client& writer, std::string text) {
    ASSERT_THAT(run_task(open_file(writer)), is_ok());
    ASSERT_THAT(run_task(writer.write_text(0, std::move(text))), is_ok());
    ASSERT_THAT(run_task(writer.file->close_file()), is_ok());
  }
  Task<Result<uint64_t>> read_into(Client& client, std::string& buffer) {
    const std::array pieces{client::ReadPiece{0, buffer}};
    co_return co_await client.file->get_file().read(pieces);
  }
  std::string read_text(Client& client) {
    std::string text(kViewedFileSize, '?');
    text.resize(run_task(read_into(client, text)).value());
    return text;
  }
  void count_probes(const Client& client) {
    cluster.get_monitor().observe_replies<pb::Probe>(
        [this, node = &client.machine.get_node()](const ObservedCall& call, const auto&...) {
          if (call.caller == node) ++probe_count;
        });
  }
  // Returns that writer, after another client has committed "longer".
  Client& evict_writer_during_clock_stop() {
    Client& evicted = add_client();
    EXPECT_THAT(run_task(evicted.write_text(0, "old")), is_ok());
    EXPECT_THAT(run_task(evicted.file->sync_file()), is_ok());
    hold_frames<pb::RevokeView>(evicted, rpc::FrameKind::kRequest);
    evicted.machine.get_node().stop_clock(1s);
    pb::Evict::Request request;
    request.set_client_id(evicted.machine.get_session()->get_client_id());
    EXPECT_THAT(run_task(cluster.call_as_operator<pb::Evict>(request)), is_ok());
    write_file(connect_client(), "longer");
    stop_holding_frames();
    return evicted;
  }

  size_t probe_count = 0;
};

TEST_F(ViewLeaseScenario, ReaderSeesEachCommitAndTruncateWithoutASync) {
  Client& writer = connect_client();
  write_file(writer, "12345678");
  Client& reader = add_reader();
  EXPECT_EQ(read_text(reader), "12345678");
  write_file(writer, "abcdefghijklmnop");
  EXPECT_EQ(read_text(reader), "abcdefghijklmnop");
  ASSERT_THAT(run_task(truncate_path({recorder, *writer.machine.get_session()}, kPath, 17)),
              is_ok());
  EXPECT_EQ(read_text(reader), std::string("abcdefghijklmnop\0", 17));
}

TEST_F(ViewLeaseScenario, ReadsOfAFileWithoutWritersNeedNoMetadataServer) {
  write_file(connect_client(), "data");
  Client& reader = add_reader();
  reader.machine.get_node().set_clock_trusted(true);
  set_blocked_from_metadata_servers(reader.machine, true);
  for (int index = 0; index < 10; ++index) EXPECT_EQ(read_text(reader), "data");
  set_blocked_from_metadata_servers(reader.machine, false);
}

TEST_F(ViewLeaseScenario, ReadsOfAFileWithoutWritersNeedOnlyOneProbeEach) {
  write_file(connect_client(), "data");
  Client& reader = add_reader();
  EXPECT_EQ(read_text(reader), "data");
  const UncachedCallCounter counter(cluster.get_monitor());
  count_probes(reader);
  for (int index = 0; index < 10; ++index) EXPECT_EQ(read_text(reader), "data");
  EXPECT_EQ(counter.get_count(), 0);
  EXPECT_EQ(probe_count, 10);
}

TEST_F(ViewLeaseScenario, ReaderNoticesAClockStopThatTheDataServersHaveShared) {
  cluster.get_session_options().data_cache_bytes = 0;
  Client& writer = connect_client();
  for (const bool stops_data_server : {false, true}) {
    write_file(writer, stops_data_server ? "longer" : "old");
    DataMachine& server = find_first_replica();
    simulator.run_for(1s);  // The replicas get the commit, so the first one answers.
    Client& reader = add_reader();
    const size_t size = read_text(reader).size();
    hold_frames<pb::RevokeView>(reader, rpc::FrameKind::kRequest);
    reader.machine.get_node().stop_clock(5s);
    for (const auto& machine : cluster.get_data_machines()) {
      if (stops_data_server) machine->get_node().stop_clock(5s);
    }
    set_blocked_from_metadata_servers(server, stops_data_server);
    // Only the size changes, so no replica has a later version.
    ASSERT_THAT(run_task(truncate_path({recorder, *writer.machine.get_session()}, kPath, size + 1)),
                is_ok());
    EXPECT_EQ(read_text(reader).size(), size + 1);
    set_blocked_from_metadata_servers(server, false);
    release_frames();
  }
}

TEST_F(ViewLeaseScenario, ViewOfAClosedFileIsRenewedWithoutTheJournal) {
  Client& other = connect_client();
  write_file(other, "data");
  Client& reader = add_reader();
  simulator.run_for(600ms);
  cluster.get_store().set_available(false);
  pb::MakeNode::Request request;
  request.mutable_location()->set_path("/other");
  request.set_mode(S_IFDIR);
  const auto make_directory = [](client::Session& session,
                                 pb::MakeNode::Request request) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await session.call(std::move(request)));
    co_return {};
  };
  auto creation = start_task(make_directory(*other.machine.get_session(), request), 20ms);
  const SimulatedTime start_time = simulator.get_time();
  EXPECT_EQ(read_text(reader), "data");
  EXPECT_LT(simulator.get_time() - start_time, 20ms);
  EXPECT_FALSE(creation.is_ready());
  cluster.get_store().set_available(true);
  EXPECT_THAT(run_task(std::move(creation)), is_ok());
}

TEST_F(ViewLeaseScenario, ConcurrentReadsShareAProbeThatStartsAfterThem) {
  write_file(connect_client(), "data");
  Client& reader = add_reader();
  EXPECT_EQ(read_text(reader), "data");
  count_probes(reader);
  std::vector<Task<Status>> reads;
  std::generate_n(std::back_inserter(reads), 20,
                  [&] { return reader.file->read_ranges({{0, 4}}); });
  EXPECT_THAT(run_task(wait_for_all(reader.machine.get_node(), std::move(reads))), is_ok());
  EXPECT_EQ(probe_count, 2);
}

TEST_F(ViewLeaseScenario, ReaderSeesACommitFromDuringItsClockStop) {
  Client& writer = connect_client();
  for (const bool fails_over : {false, true}) {
    write_file(writer, "old");
    Client& reader = add_reader();
    const size_t size = read_text(reader).size();
    if (!fails_over) hold_frames<pb::RevokeView>(reader, rpc::FrameKind::kRequest);
    reader.machine.get_node().stop_clock(5s);
    if (fails_over) fail_over();
    write_file(writer, std::string(size + 1, 'x'));
    EXPECT_EQ(read_text(reader), std::string(size + 1, 'x'));
    if (!fails_over) release_frames();
  }
}

TEST_F(ViewLeaseScenario, EvictedOnlyWriterSeesACommitFromDuringItsClockStop) {
  Client& evicted = evict_writer_during_clock_stop();
  EXPECT_EQ(read_text(evicted), "longer");
}

TEST_F(ViewLeaseScenario, EvictedOnlyWriterAppendsAfterACommitFromDuringItsClockStop) {
  Client& evicted = evict_writer_during_clock_stop();
  ASSERT_THAT(run_task(evicted.file->append_bytes('c', 1)), is_ok());
  ASSERT_THAT(run_task(evicted.file->sync_file()), is_ok());
  EXPECT_EQ(read_file(), "longerc");
}

TEST_F(ViewLeaseScenario, CachedBytesOutliveTheirHandleButNoCommit) {
  Client& writer = connect_client();
  write_file(writer, "old");
  Client& reader = add_reader();
  const auto reopen_file = [&] {
    ASSERT_THAT(run_task(reader.file->close_file()), is_ok());
    reader.file = run_task(RecordedFile::open_file({recorder, *reader.machine.get_session()},
                                                   make_open_request(kPath, false)))
                      .value();
  };
  EXPECT_EQ(read_text(reader), "old");
  reopen_file();
  const UncachedCallCounter counter(cluster.get_monitor());
  EXPECT_EQ(read_text(reader), "old");
  EXPECT_EQ(counter.get_count(), 0);
  write_file(writer, "new");
  reopen_file();
  EXPECT_EQ(read_text(reader), "new");
}

TEST_F(ViewLeaseScenario, CommitWaitsForTheLeaseOfAnUnreachableReader) {
  Client& writer = connect_client();
  write_file(writer, "");
  Client& reader = add_reader();
  set_blocked_from_metadata_servers(reader.machine, true);
  const SimulatedTime start_time = simulator.get_time();
  write_file(writer, "data");
  EXPECT_LT(simulator.get_time() - start_time, 600ms);
  auto read = start_task(reader.file->read_ranges({{0, 4}}));
  EXPECT_FALSE(read.is_ready());
  set_blocked_from_metadata_servers(reader.machine, false);
  EXPECT_THAT(run_task(std::move(read)), is_ok());
}

TEST_F(ViewLeaseScenario, ReadsReturnWholeCommitsWhileWritersCommitContinuously) {
  write_file(connect_client(), std::string(kViewedFileSize, 'x'));
  Client& reader = add_reader();
  bool is_stopped = false;
  std::vector<Future<Status>> writes;
  writes.reserve(kWriterCount);
  for (size_t index = 0; index < kWriterCount; ++index) {
    writes.push_back(start_task(overwrite_until_stopped(*add_client().file, is_stopped), 1ms));
  }
  // Each read then overlaps several commits, and only a hold lets it finish.
  cluster.get_network().set_options({.delay = {1ms, 2ms}});
  for (int index = 0; index < 30; ++index) {
    const SimulatedTime start_time = simulator.get_time();
    const std::string text = read_text(reader);
    ASSERT_LT(simulator.get_time() - start_time, 100ms);
    EXPECT_EQ(text, std::string(kViewedFileSize, text.front()));
  }
  is_stopped = true;
  for (auto& write : writes) EXPECT_THAT(run_task(std::move(write)), is_ok());
}

TEST_F(ViewLeaseScenario, EvictedClientDoesNotAppendAtAStaleOffset) {
  Client& evicted = add_client();
  ASSERT_THAT(run_task(evicted.file->append_bytes('a', 10)), is_ok());
  ASSERT_THAT(run_task(evicted.file->sync_file()), is_ok());
  pb::Evict::Request request;
  request.set_client_id(evicted.machine.get_session()->get_client_id());
  ASSERT_THAT(run_task(cluster.call_as_operator<pb::Evict>(request)), is_ok());
  Client& other = add_client();
  ASSERT_THAT(run_task(other.file->append_bytes('b', 10)), is_ok());
  ASSERT_THAT(run_task(other.file->sync_file()), is_ok());

  ASSERT_THAT(run_task(evicted.file->append_bytes('c', 10)), is_ok());
  ASSERT_THAT(run_task(evicted.file->sync_file()), is_ok());
  EXPECT_EQ(read_file(), "aaaaaaaaaabbbbbbbbbbcccccccccc");
}

}  // namespace
}  // namespace leasefs::simulation
