// File::is_range_idle(), which decides whether a write-back may save unchanged bytes.
#include "protocol/pending_writes.pb.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr ByteRange kFirstPage{0, 4096};
constexpr ByteRange kSecondPage{4096, 8192};

class PendingWritesScenario : public Scenario {
 protected:
  PendingWritesScenario() : Scenario(/*eviction_timeout=*/120s) {}

  bool is_range_idle(Client& client, ByteRange range) {
    const Result<bool> is_idle = run_task(client.file->get_file().is_range_idle(range));
    EXPECT_THAT(is_idle, is_ok());
    return is_idle.value_or(false);
  }
  Result<client::ReservedStamps> reserve_stamps(Client& client, ByteRange range) {
    return run_task(client.file->get_file().reserve_stamps(range, 1));
  }
};

TEST_F(PendingWritesScenario, WriteIsPendingUntilItsCommit) {
  Client& checker = add_client();
  Client& writer = add_client();
  EXPECT_TRUE(is_range_idle(checker, kFirstPage));
  ASSERT_THAT(run_task(writer.write_text(kFirstPage.end - 1, "x")), is_ok());
  EXPECT_FALSE(is_range_idle(checker, kFirstPage));
  EXPECT_TRUE(is_range_idle(checker, kSecondPage));
  EXPECT_TRUE(is_range_idle(writer, kFirstPage));
  EXPECT_EQ(read_file(), "");
  ASSERT_THAT(run_task(writer.file->sync_file()), is_ok());
  EXPECT_TRUE(is_range_idle(checker, kFirstPage));
}

TEST_F(PendingWritesScenario, ReservationIsPendingWhileItsStampsExist) {
  Client& checker = add_client();
  Client& writer = add_client();
  {
    const auto stamps = reserve_stamps(writer, kFirstPage);
    ASSERT_THAT(stamps, is_ok());
    EXPECT_FALSE(is_range_idle(checker, kFirstPage));
    EXPECT_TRUE(is_range_idle(checker, kSecondPage));
    ASSERT_THAT(run_task(checker.acquire_exclusive()), is_ok());
    EXPECT_FALSE(is_range_idle(checker, kFirstPage));
    fail_over();
    EXPECT_FALSE(is_range_idle(checker, kFirstPage));
  }
  EXPECT_TRUE(is_range_idle(checker, kFirstPage));
}

TEST_F(PendingWritesScenario, RestOfASplitCallIsPendingWithoutASegment) {
  constexpr uint64_t kSize = 16 * kMiB;
  constexpr ByteRange kLastPage{kSize - 4096, kSize};
  cluster.get_session_options().write_buffer_bytes = 2 * kMiB;
  Client& checker = add_client();
  Client& writer = add_client();
  hold_frames<pb::Write>(writer, rpc::FrameKind::kReply);
  auto write = start_task(writer.write_text(0, std::string(kSize, 'x')));
  auto recall = start_task(checker.acquire_exclusive());
  release_frames();
  hold_frames<pb::LayoutGet>(writer, rpc::FrameKind::kRequest);
  ASSERT_THAT(run_task(std::move(recall)), is_ok());
  EXPECT_FALSE(write.is_ready());
  EXPECT_FALSE(is_range_idle(checker, kLastPage));
  EXPECT_TRUE(is_range_idle(checker, {kSize, kSize + 4096}));
  release_frames();
  ASSERT_THAT(run_task(std::move(write)), is_ok());
  ASSERT_THAT(run_task(writer.file->sync_file()), is_ok());
  EXPECT_TRUE(is_range_idle(checker, kLastPage));
}

TEST_F(PendingWritesScenario, WriterThatDoesNotAnswerCountsAsPendingAndKeepsItsWrites) {
  Client& checker = add_client();
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "x")), is_ok());
  hold_frames<pb::ListPendingWrites>(writer, rpc::FrameKind::kRequest);
  const SimulatedTime end_time = simulator.get_time() + 2 * kLease;
  while (simulator.get_time() < end_time) {
    ASSERT_FALSE(is_range_idle(checker, kSecondPage));
    simulator.run_for(10ms);
  }
  release_frames();
  simulator.run_for(100ms);  // The answer reaches the metadata server.
  EXPECT_TRUE(is_range_idle(checker, kSecondPage));
  EXPECT_THAT(run_task(writer.file->sync_file()), is_ok());
}

// The recall of a size pin allows a quarter of a lease for all write-backs that precede its own.
TEST_F(PendingWritesScenario, PausedWriterDelaysOnlyTheFirstCheck) {
  Client& checker = add_client();
  Client& writer = add_client();
  for (int pause_index = 0; pause_index < 2; ++pause_index) {
    writer.machine.get_node().set_paused(true);
    const SimulatedTime start_time = simulator.get_time();
    for (int index = 0; index < 12; ++index) EXPECT_FALSE(is_range_idle(checker, kFirstPage));
    EXPECT_LT(simulator.get_time() - start_time, kLease / 10);
    writer.machine.get_node().set_paused(false);
    simulator.run_for(100ms);
    EXPECT_TRUE(is_range_idle(checker, kFirstPage));
  }
}

TEST_F(PendingWritesScenario, NoRangeIsIdleAfterALoss) {
  Client& checker = add_client();
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "x")), is_ok());
  set_blocked_from_metadata_servers(writer.machine, true);
  ASSERT_THAT(run_task(checker.acquire_exclusive()), is_ok());
  EXPECT_FALSE(is_range_idle(checker, kSecondPage));
}

TEST_F(PendingWritesScenario, WritersOfDifferentPagesShareCallbacks) {
  constexpr size_t kWriterCount = 40;
  std::vector<Client*> writers;
  std::vector<client::ReservedStamps> reservations;
  for (size_t index = 0; index < kWriterCount; ++index) {
    writers.push_back(&add_client());
    const auto stamps = reserve_stamps(*writers.back(), {index * 4096, (index + 1) * 4096});
    ASSERT_THAT(stamps, is_ok());
    reservations.push_back(*stamps);
  }
  const auto callback_count = std::make_shared<size_t>();
  cluster.get_monitor().observe_requests<pb::ListPendingWrites>(
      [callback_count](const auto&, const auto&) { ++*callback_count; });
  const auto expect_idle = [](Client* writer, ByteRange range) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const bool is_idle, co_await writer->file->get_file().is_range_idle(range));
    EXPECT_TRUE(is_idle);
    co_return Status();
  };
  std::vector<Future<Status>> checks;
  checks.reserve(kWriterCount);
  for (size_t index = 0; index < kWriterCount; ++index) {
    checks.push_back(start_task(expect_idle(writers[index], *reservations[index].range), 0s));
  }
  for (Future<Status>& check : checks) EXPECT_THAT(run_task(std::move(check)), is_ok());
  EXPECT_LE(*callback_count, 3 * kWriterCount);
}

}  // namespace
}  // namespace leasefs::simulation
