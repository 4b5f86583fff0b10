// Clients that miss their renewals: what they keep, and what ends their lease.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

class SilenceScenario : public Scenario {
 protected:
  static constexpr Duration kEvictionTimeout = 120s;
  static constexpr Duration kSilenceDuration = 100s;

  SilenceScenario() : Scenario(kEvictionTimeout) {}

  // Returns a client with an uncommitted write, once its tickets have expired.
  Client& add_silent_writer() {
    Client& writer = add_client();
    EXPECT_THAT(run_task(writer.write_text(0, "first")), is_ok());
    make_silent(writer);
    return writer;
  }
  void make_silent(const Client& client) {
    set_blocked_from_metadata_servers(client.machine, true);
    simulator.run_for(kLease + 1s);
  }
  void resume_client(const Client& client) {
    set_blocked_from_metadata_servers(client.machine, false);
    simulator.run_for(kLease);
  }
  void expect_saved_writes(Client& writer) {
    EXPECT_THAT(run_task(writer.write_text(5, "second")), is_ok());
    EXPECT_THAT(run_task(writer.file->close_file()), is_ok());
    EXPECT_EQ(read_file(), "firstsecond");
    EXPECT_FALSE(may_be_incomplete());
    EXPECT_EQ(describe_layout().attributes().lost_transaction_count(), 0);
  }
  bool may_be_incomplete() { return describe_layout().attributes().may_be_incomplete(); }

  std::shared_ptr<client::File> open_path(const Client& client, const char* path, bool write) {
    return run_task(client.machine.get_session()->open(make_open_request(path, write))).value();
  }
  static Task<Status> set_flock(client::File& file, pb::LockType type, bool wait = false) {
    pb::FileLock lock;
    lock.set_type(type);
    lock.set_is_flock(true);
    return file.set_lock(lock, wait, {});
  }
  // Returns a silent client that has the lock /lock, through the last of `held_files`.
  Client& add_silent_lock_holder(pb::LockType type) {
    Client& holder = connect_client();
    EXPECT_THAT(run_task(open_path(holder, "/lock", true)->close()), is_ok());
    held_files.push_back(open_path(holder, "/lock", false));
    EXPECT_THAT(run_task(set_flock(*held_files.back(), type)), is_ok());
    make_silent(holder);
    return holder;
  }
  void set_data_servers_isolated(bool is_isolated) {
    for (const auto& server : cluster.get_data_machines()) {
      set_blocked_from_metadata_servers(*server, is_isolated);
    }
  }

  std::vector<std::shared_ptr<client::File>> held_files;
};

TEST_F(SilenceScenario, WriterKeepsItsWritesAlthoughItsTicketsExpire) {
  Client& writer = add_silent_writer();
  EXPECT_THAT(replay_ticket(writer.file->get_file().get_ticket(), find_first_replica()),
              fails_with(ErrorCode::kFenced));
  simulator.run_for(kSilenceDuration - kLease);
  resume_client(writer);
  expect_saved_writes(writer);
}

TEST_F(SilenceScenario, ReadOnlyOpenEvictsNobodyAndSeesTheSilence) {
  Client& writer = add_silent_writer();
  const Client& reader = connect_client();
  for (Duration time = kLease; time < kSilenceDuration; time += kLease / 2) {
    const auto file = open_path(reader, kPath, false);
    EXPECT_TRUE(file->get_attributes().may_be_incomplete());
    EXPECT_EQ(read_file(), "");
    EXPECT_THAT(run_task(file->close()), is_ok());
    simulator.run_for(kLease / 2);
  }
  resume_client(writer);
  EXPECT_FALSE(may_be_incomplete());
  expect_saved_writes(writer);
}

TEST_F(SilenceScenario, LeaseEndsAfterTheEvictionTimeout) {
  Client& writer = add_silent_writer();
  simulator.run_for(kEvictionTimeout - 2 * kLease);
  EXPECT_EQ(get_status().client_count(), 1);
  simulator.run_for(kLease);
  EXPECT_EQ(get_status().client_count(), 0);
  resume_client(writer);
  EXPECT_THAT(run_task(writer.file->close_file()), fails_with(ErrorCode::kDataLost));
  EXPECT_EQ(read_file(), "");
}

TEST_F(SilenceScenario, ConflictEndsTheWholeLeaseAfterOneLease) {
  Client& writer = add_client();
  const auto second_file = open_path(writer, "/second", true);
  ASSERT_THAT(run_task(writer.write_text(0, "first")), is_ok());
  make_silent(writer);
  Client& other = connect_client();
  auto open = start_task(open_file(other), kLease - 1s);
  EXPECT_FALSE(open.is_ready());
  ASSERT_THAT(run_task(std::move(open), 1500ms), is_ok());
  const SimulatedTime start_time = simulator.get_time();
  EXPECT_THAT(run_task(open_path(other, "/second", true)->close()), is_ok());
  EXPECT_LT(simulator.get_time() - start_time, 1s);
  resume_client(writer);
  EXPECT_THAT(run_task(writer.file->close_file()), fails_with(ErrorCode::kDataLost));
}

TEST_F(SilenceScenario, WriterThatResumesDuringAConflictKeepsItsWrites) {
  Client& writer = add_silent_writer();
  auto recall = start_task(recall_file(), 3s);
  resume_client(writer);
  ASSERT_THAT(run_task(std::move(recall)), is_ok());
  expect_saved_writes(writer);
}

TEST_F(SilenceScenario, LateCommitLosesToTheWritesThatStartedDuringTheSilence) {
  Client& other = add_client();
  Client& writer = add_silent_writer();
  ASSERT_THAT(run_task(other.write_text(1, "OR")), is_ok());
  ASSERT_THAT(run_task(other.file->sync_file()), is_ok());
  resume_client(writer);
  ASSERT_THAT(run_task(writer.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), "fORst");
}

TEST_F(SilenceScenario, FailoverNeitherEvictsASilentWriterNorWaitsForIt) {
  Client& other = add_client();
  Client& writer = add_silent_writer();
  fail_over();
  EXPECT_TRUE(may_be_incomplete());
  ASSERT_THAT(run_task(other.write_text(0, "F"), 2s), is_ok());
  ASSERT_THAT(run_task(other.file->close_file()), is_ok());
  simulator.run_for(kSilenceDuration);
  resume_client(writer);
  ASSERT_THAT(run_task(writer.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), "First");
}

TEST_F(SilenceScenario, GraceEndsWithTheTicketsOfAClientThatKeepsItsLease) {
  Client& other = add_client();
  Client& writer = add_client();
  const auto soft_file = open_path(writer, kPath, false);
  ASSERT_THAT(run_task(writer.write_text(0, "first")), is_ok());
  set_blocked_from_metadata_servers(writer.machine, true);
  fail_over();
  simulator.run_for(1s);
  auto write = start_task(other.write_text(0, "F"), kLease - 2s);
  EXPECT_FALSE(write.is_ready());
  ASSERT_THAT(run_task(std::move(write), 2s), is_ok());
  ASSERT_THAT(run_task(other.file->close_file()), is_ok());
  EXPECT_FALSE(get_status().in_grace());
  resume_client(writer);
  EXPECT_EQ(get_status().layout_count(), 2);
  ASSERT_THAT(run_task(writer.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), "First");
}

TEST_F(SilenceScenario, GraceWaitsForAWriterThatHasResumed) {
  Client& other = add_client();
  Client& writer = add_silent_writer();
  resume_client(writer);
  set_blocked_from_metadata_servers(writer.machine, true);
  fail_over();
  simulator.run_for(1s);
  auto write = start_task(other.write_text(0, "F"), 3s);
  EXPECT_FALSE(write.is_ready());
  EXPECT_THAT(run_task(std::move(write)), is_ok());
}

TEST_F(SilenceScenario, SilenceDuringAGeneralOutageDoesNotCount) {
  Client& writer = add_silent_writer();
  set_data_servers_isolated(true);
  simulator.run_for(3 * kEvictionTimeout);
  set_data_servers_isolated(false);
  simulator.run_for(kEvictionTimeout / 2);
  resume_client(writer);
  expect_saved_writes(writer);
}

TEST_F(SilenceScenario, StoppedServersThatAreDrainingAreNoGeneralOutage) {
  add_silent_writer();
  for (const auto& server : std::span(cluster.get_data_machines()).first(3)) {
    pb::SetDraining::Request request;
    request.set_server_name(server->get_name());
    request.set_is_draining(true);
    ASSERT_THAT(run_task(cluster.call_as_operator<pb::SetDraining>(request)), is_ok());
    server->crash_process();
  }
  simulator.run_for(kEvictionTimeout);
  EXPECT_EQ(get_status().client_count(), 0);
}

TEST_F(SilenceScenario, RecallRevokesNothingDuringAGeneralOutage) {
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "first")), is_ok());
  set_blocked_from_metadata_servers(writer.machine, true);
  auto recall = start_task(recall_file(), 1s);
  set_data_servers_isolated(true);
  simulator.run_for(4 * kLease);
  set_data_servers_isolated(false);
  resume_client(writer);
  ASSERT_THAT(run_task(std::move(recall)), is_ok());
  expect_saved_writes(writer);
}

TEST_F(SilenceScenario, RestartOfAllServersCostsNoWrite) {
  Client& writer = add_silent_writer();
  for (Machine* server : cluster.list_servers()) server->crash_process(CrashKind::kPowerLoss);
  simulator.run_for(2 * kEvictionTimeout);
  for (Machine* server : cluster.list_servers()) server->start_process();
  simulator.run_for(kEvictionTimeout / 2);
  resume_client(writer);
  expect_saved_writes(writer);
}

TEST_F(SilenceScenario, LockSurvivesCompatibleLocksAndSingleAttempts) {
  const Client& holder = add_silent_lock_holder(pb::LOCK_TYPE_SHARED);
  const auto file = open_path(connect_client(), "/lock", false);
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_THAT(run_task(set_flock(*file, pb::LOCK_TYPE_EXCLUSIVE), 1s),
                fails_with(ErrorCode::kWouldBlock));
    EXPECT_THAT(run_task(set_flock(*file, pb::LOCK_TYPE_SHARED), 1s), is_ok());
    simulator.run_for(3 * kLease);
  }
  resume_client(holder);
  EXPECT_THAT(run_task(held_files[0]->sync()), is_ok());
}

TEST_F(SilenceScenario, WaitForALockEvictsAllSilentHoldersTogether) {
  const Client& holder = add_silent_lock_holder(pb::LOCK_TYPE_SHARED);
  add_silent_lock_holder(pb::LOCK_TYPE_SHARED);
  const auto file = open_path(connect_client(), "/lock", false);
  auto lock = start_task(set_flock(*file, pb::LOCK_TYPE_EXCLUSIVE, true), kLease - 1s);
  EXPECT_FALSE(lock.is_ready());
  ASSERT_THAT(run_task(std::move(lock), 2500ms), is_ok());
  resume_client(holder);
  EXPECT_THAT(run_task(held_files[0]->sync()), fails_with(ErrorCode::kDataLost));
  EXPECT_THAT(holder.machine.get_session()->list_lost_locks(), testing::IsEmpty());
}

TEST_F(SilenceScenario, RepeatedAttemptsCountAsAWaitForTheLock) {
  const Client& holder = add_silent_lock_holder(pb::LOCK_TYPE_EXCLUSIVE);
  const auto file = open_path(connect_client(), "/lock", false);
  int attempt_count = 1;
  for (; !run_task(set_flock(*file, pb::LOCK_TYPE_SHARED)); ++attempt_count) {
    simulator.run_for(1s + get_max_drift(1s));  // At least 1 s on the metadata server's clock.
  }
  EXPECT_THAT(attempt_count, testing::AllOf(testing::Ge(11), testing::Le(12)));
  resume_client(holder);
  EXPECT_THAT(holder.machine.get_session()->list_lost_locks(), testing::SizeIs(1));
}

TEST_F(SilenceScenario, WaitForALockEvictsNoClientThatRenews) {
  const Client& holder = add_silent_lock_holder(pb::LOCK_TYPE_EXCLUSIVE);
  const auto file = open_path(connect_client(), "/lock", false);
  auto lock = start_task(set_flock(*file, pb::LOCK_TYPE_EXCLUSIVE, true), 3s);
  resume_client(holder);
  simulator.run_for(2 * kEvictionTimeout);
  EXPECT_FALSE(lock.is_ready());
  EXPECT_THAT(run_task(set_flock(*held_files[0], pb::LOCK_TYPE_UNLOCKED)), is_ok());
  EXPECT_THAT(run_task(std::move(lock)), is_ok());
}

}  // namespace
}  // namespace leasefs::simulation
