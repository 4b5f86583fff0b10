// Reads by a file's only writer, which need neither a commit nor a request other than a probe.
#include "simulation/scenarios/scenario.h"
#include "simulation/scenarios/uncached_call_counter.h"

namespace leasefs::simulation {
namespace {

class OwnWritesScenario : public Scenario {
 protected:
  OwnWritesScenario() { cluster.get_session_options().marks_lost_writes = true; }

  void write_text(Client& client, uint64_t offset, std::string text) {
    ASSERT_THAT(run_task(client.write_text(offset, std::move(text))), is_ok());
  }
  Result<std::string> read_text(Client& client, uint64_t offset, bool must_be_committed = false) {
    std::string text(100, '?');
    const std::array pieces{client::ReadPiece{offset, text, false, must_be_committed}};
    ASSIGN_OR_RETURN(const uint64_t byte_count, run_task(client.file->get_file().read(pieces)));
    return text.substr(0, byte_count);
  }
  void evict_client(Client& client) {
    pb::Evict::Request request;
    request.set_client_id(client.machine.get_session()->get_client_id());
    ASSERT_THAT(run_task(cluster.call_as_operator<pb::Evict>(request)), is_ok());
  }
};

TEST_F(OwnWritesScenario, OwnBytesHolesAndTheEndOfFileNeedOnlyProbes) {
  Client& writer = add_client();
  write_text(writer, 0, "abcdef");
  write_text(writer, 2, "XY");
  write_text(writer, 8, "z");
  const UncachedCallCounter counter(cluster.get_monitor());
  EXPECT_EQ(read_text(writer, 1), std::string("bXYef\0\0z", 8));
  EXPECT_EQ(read_text(writer, 9), "");
  EXPECT_EQ(counter.get_count(), 0);
  EXPECT_EQ(read_file(), "");
}

TEST_F(OwnWritesScenario, UncommittedBytesOverlayCommittedOnes) {
  Client& previous = add_client();
  write_text(previous, 0, "12345678");
  ASSERT_THAT(run_task(previous.file->close_file()), is_ok());
  Client& writer = add_client();
  write_text(writer, 2, "ab");
  write_text(writer, 9, "c");
  EXPECT_EQ(read_text(writer, 0), std::string("12ab5678\0c", 10));
  EXPECT_EQ(read_file(), "12345678");
  EXPECT_EQ(read_text(writer, 0, /*must_be_committed=*/true), std::string("12ab5678\0c", 10));
  EXPECT_EQ(read_file(), std::string("12ab5678\0c", 10));
}

TEST_F(OwnWritesScenario, CopiesEndWithTheOnlyWriterStatus) {
  Client& writer = add_client();
  write_text(writer, 0, "old");
  Client& other = add_client();
  write_text(other, 0, "NEW");
  ASSERT_THAT(run_task(other.file->close_file()), is_ok());
  ASSERT_THAT(run_task(writer.acquire_exclusive()), is_ok());
  ASSERT_TRUE(writer.file->get_file().is_only_writer());
  EXPECT_EQ(read_text(writer, 0), "NEW");
}

TEST_F(OwnWritesScenario, TruncatesRemoveCopiedBytes) {
  Client& writer = add_client();
  write_text(writer, 0, "abcdef");
  ASSERT_THAT(run_task(writer.file->truncate_file(4, false)), is_ok());
  write_text(writer, 5, "x");
  EXPECT_EQ(read_text(writer, 0), std::string("abcd\0x", 6));
  client::Session& other = *connect_client().machine.get_session();
  ASSERT_THAT(run_task(truncate_path({recorder, other}, kPath, 2)), is_ok());
  write_text(writer, 7, "y");
  EXPECT_EQ(read_text(writer, 0), std::string("ab\0\0\0\0\0y", 8));
}

TEST_F(OwnWritesScenario, EvictedWriterSeesTheUncommittedWritesOfItsSuccessor) {
  Client& evicted = add_client();
  write_text(evicted, 0, "old");
  ASSERT_THAT(run_task(evicted.file->sync_file()), is_ok());
  evict_client(evicted);
  write_text(add_client(), 0, "NEW");
  EXPECT_EQ(read_text(evicted, 0), "NEW");
}

TEST_F(OwnWritesScenario, OnlyWriterSeesTheMarkOfAnotherClient) {
  Client& expired = add_client();
  write_text(expired, 0, "lost");
  set_blocked_from_metadata_servers(expired.machine, true);
  simulator.run_for(kLease + 2s);
  Client& writer = add_client();
  write_text(writer, 8, "own");
  set_blocked_from_metadata_servers(expired.machine, false);
  auto close = start_task(expired.file->close_file(), 0s);
  while (!close.is_ready()) {
    std::ignore = read_text(writer, 0);  // Renews the view lease.
    simulator.run_for(1ms);
  }
  EXPECT_THAT(read_text(writer, 0), fails_with(ErrorCode::kDataLost));
}

}  // namespace
}  // namespace leasefs::simulation
