// A lease or a layout ends early only for a request that conflicts with it and still waits, and
// only in time in which the metadata server could hear its holder.
#include "protocol/migration.pb.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

class EarlyEvictionScenario : public Scenario {
 protected:
  EarlyEvictionScenario() : Scenario(/*eviction_timeout=*/120s) {}

  // Returns the file's only writer, which has an uncommitted write.
  Client& add_holder() {
    Client& holder = add_client();
    EXPECT_THAT(run_task(holder.write_text(0, "first")), is_ok());
    return holder;
  }
  Client& add_unreachable_holder() {
    Client& holder = add_holder();
    set_blocked_from_metadata_servers(holder.machine, true);
    return holder;
  }
  void expect_saved_write(Client& holder) {
    set_blocked_from_metadata_servers(holder.machine, false);
    EXPECT_THAT(run_task(holder.file->close_file()), is_ok());
    EXPECT_EQ(read_file(), "first");
    EXPECT_EQ(describe_layout().attributes().lost_transaction_count(), 0);
  }
  static Task<> open_in_process(Client& client) {
    std::ignore = co_await client.machine.get_session()->open(make_open_request(kPath, true));
  }
  static Task<Status> migrate_file(Client& client) {
    CO_RETURN_IF_ERROR(co_await client.machine.get_session()->migrate_file(
        {.location = client::make_location(kPath), .settings = "mirrors=3"}));
    co_return Status();
  }

  int max_listed_count = 0;  // Its observer also runs during the teardown.
};

TEST_F(EarlyEvictionScenario, KilledRequesterEvictsNobody) {
  Client& holder = add_unreachable_holder();
  Client& requester = connect_client();
  requester.machine.spawn_task(open_in_process(requester));
  simulator.run_for(kLease - 1s);
  requester.machine.crash_process();
  simulator.run_for(3 * kLease);
  expect_saved_write(holder);
}

TEST_F(EarlyEvictionScenario, CallThatHasTimedOutEvictsNobody) {
  Client& holder = add_unreachable_holder();
  cluster.get_session_options().operation_timeout = 3s;
  EXPECT_THAT(run_task(open_file(connect_client())), fails_with(ErrorCode::kTimeout));
  simulator.run_for(3 * kLease);
  expect_saved_write(holder);
  EXPECT_EQ(get_status().layout_count(), 0);  // The OPEN has ended without an effect.
}

TEST_F(EarlyEvictionScenario, LaterRequesterWaitsItsOwnLease) {
  add_unreachable_holder();
  Client& first = connect_client();
  first.machine.spawn_task(open_in_process(first));
  simulator.run_for(kLease / 2);
  auto open = start_task(open_file(connect_client()), 1s);
  first.machine.crash_process();
  simulator.run_for(kLease - 2s);
  EXPECT_FALSE(open.is_ready());
  EXPECT_THAT(run_task(std::move(open), 2s), is_ok());
}

TEST_F(EarlyEvictionScenario, LocksOfTheHolderEndBeforeTheRequestThatEvictsIt) {
  pb::FileLock lock;
  lock.set_type(pb::LOCK_TYPE_EXCLUSIVE);
  lock.set_is_flock(true);
  Client& holder = add_holder();
  ASSERT_THAT(run_task(holder.file->get_file().set_lock(lock, /*wait=*/false, {})), is_ok());
  set_blocked_from_metadata_servers(holder.machine, true);
  Client& requester = connect_client();
  ASSERT_THAT(run_task(open_file(requester)), is_ok());
  EXPECT_THAT(run_task(requester.file->get_file().set_lock(lock, /*wait=*/false, {})), is_ok());
}

TEST_F(EarlyEvictionScenario, LockAttemptsOfSuccessiveClientsCountAsOneWait) {
  pb::FileLock lock;
  lock.set_type(pb::LOCK_TYPE_EXCLUSIVE);
  lock.set_is_flock(true);
  const auto try_lock = [&](Client& client) {
    const auto request = make_open_request(kPath, false);
    auto file = run_task(client.machine.get_session()->open(request)).value();
    return run_task(file->set_lock(lock, /*wait=*/false, {})) ? file : nullptr;
  };
  ASSERT_THAT(run_task(add_client().file->close_file()), is_ok());
  Client& holder = connect_client();
  const auto locked_file = try_lock(holder);
  ASSERT_NE(locked_file, nullptr);
  set_blocked_from_metadata_servers(holder.machine, true);
  int attempt_count = 1;
  for (; attempt_count < 20 && !try_lock(connect_client()); ++attempt_count) simulator.run_for(1s);
  EXPECT_THAT(attempt_count, testing::AllOf(testing::Ge(11), testing::Le(13)));
}

TEST_F(EarlyEvictionScenario, ServerThatHearsNoClientEvictsNobody) {
  Client& holder = add_unreachable_holder();
  Client& requester = connect_client();
  auto open = start_task(open_file(requester), 1s);
  set_blocked_from_metadata_servers(requester.machine, true);
  simulator.run_for(3 * kLease);
  set_blocked_from_metadata_servers(requester.machine, false);
  simulator.run_for(kLease / 2);
  expect_saved_write(holder);
  EXPECT_THAT(run_task(std::move(open)), is_ok());
}

TEST_F(EarlyEvictionScenario, UnreachableRequestersDoNotBlockTheNextOne) {
  add_unreachable_holder();
  std::vector<Client*> requesters;
  for (int count = 0; count < 16; ++count) {
    requesters.push_back(&connect_client());
    std::ignore =
        start_task(open_file(*requesters.back(), pb::IOMODE_WRITE, /*truncates=*/true), 10ms);
  }
  for (Client* requester : requesters) set_blocked_from_metadata_servers(requester->machine, true);
  EXPECT_THAT(run_task(open_file(connect_client()), 2 * kLease), is_ok());
}

TEST_F(EarlyEvictionScenario, PauseOfTheOnlyServerRevokesNothing) {
  MetadataMachine& active = *cluster.find_active_server();
  for (const auto& server : cluster.get_metadata_machines()) {
    if (server.get() != &active) server->crash_process();
  }
  Client& holder = add_unreachable_holder();
  auto recall = start_task(recall_file(), 1s);
  active.get_node().set_paused(true);
  simulator.run_for(kLease + 2s);
  active.get_node().set_paused(false);
  simulator.run_for(kLease / 2);
  expect_saved_write(holder);
  EXPECT_THAT(run_task(std::move(recall)), is_ok());
}

TEST_F(EarlyEvictionScenario, WriterKeepsItsStampsThroughManyFailovers) {
  add_client();
  Client& holder = add_client();
  set_blocked_from_metadata_servers(holder.machine, true);
  ASSERT_THAT(run_task(holder.write_text(0, "first")), is_ok());
  for (int count = 0; count < 40; ++count) {
    fail_over();
    simulator.run_for(1s);
  }
  expect_saved_write(holder);
}

TEST_F(EarlyEvictionScenario, LayoutsBeyondTheSizeOfARenewalStayUsable) {
  simulator.set_size_limit("listed_layout_bytes", 1);
  cluster.get_monitor().observe_replies<pb::Renew>([&](auto&, auto&&, const auto& reply, auto&) {
    max_listed_count = std::max(max_listed_count, reply.lease().layouts_size());
  });
  Client& holder = connect_client();
  const auto listed_file =
      run_task(holder.machine.get_session()->open(make_open_request("/listed", true))).value();
  ASSERT_THAT(run_task(open_file(holder)), is_ok());
  ASSERT_THAT(run_task(holder.write_text(0, "fir")), is_ok());
  fail_over();
  simulator.run_for(3 * kLease);
  EXPECT_EQ(max_listed_count, 1);
  ASSERT_THAT(run_task(holder.write_text(3, "st")), is_ok());
  expect_saved_write(holder);
}

TEST_F(EarlyEvictionScenario, MigrationWaitsForAWriterThatStallsAtItsRecall) {
  Client& holder = add_holder();
  hold_frames<pb::LayoutRecall>(holder, rpc::FrameKind::kRequest);
  auto migration = start_task(migrate_file(connect_client()), 0s);
  ASSERT_TRUE(
      simulator.run_until([&] { return cluster.get_network().get_held_frame_count() > 0; }, 60s));
  set_blocked_from_metadata_servers(holder.machine, true);
  release_frames();
  simulator.run_for(4 * kLease);
  expect_saved_write(holder);
  EXPECT_THAT(run_task(std::move(migration)), is_ok());
}

TEST_F(EarlyEvictionScenario, RecallBehindAMigrationRevokesNothing) {
  Client& holder = add_holder();
  hold_frames<pb::LayoutReturn>(holder, rpc::FrameKind::kRequest);
  auto migration = start_task(migrate_file(connect_client()), 0s);
  ASSERT_TRUE(
      simulator.run_until([&] { return cluster.get_network().get_held_frame_count() > 0; }, 60s));
  auto recall = start_task(recall_file(), 100ms);
  release_frames();
  // The holder learns of the migration first.
  hold_frames<pb::LayoutRecall>(holder, rpc::FrameKind::kRequest);
  simulator.run_for(kLease / 4);
  cluster.get_network().set_frame_filter({});
  cluster.get_network().release_held_frames();
  EXPECT_THAT(run_task(std::move(recall), kLease / 2), is_ok());
  EXPECT_THAT(run_task(std::move(migration)), is_ok());
  expect_saved_write(holder);
}

TEST_F(EarlyEvictionScenario, RecalledAppendDoesNotWaitForAnotherFile) {
  cluster.get_session_options().write_buffer_bytes = 64 * kKiB;
  Client& holder = add_holder();
  pb::Open::Request request = make_open_request("/blocked", true);
  request.mutable_striping()->set_stripe_unit(kMiB);
  const auto blocked_file = run_task(holder.machine.get_session()->open(request)).value();
  const std::string bytes = Random(1).draw_bytes(128 * kKiB);
  cluster.get_network().set_frame_filter([](const FrameEvent& event) {
    const bool is_large = get_total_size(event.frame.payload) >= 32 * kKiB;
    return is_large ? FrameAction::kHold : FrameAction::kDeliver;
  });
  const std::array pieces{client::WritePiece{0, bytes}};
  auto blocked_write = start_task(blocked_file->write(pieces), 1s);
  auto append = start_task(holder.file->append_bytes('x', 3), 1s);
  ASSERT_FALSE(append.is_ready());
  EXPECT_THAT(run_task(recall_file(), 2s), is_ok());
  release_frames();
  EXPECT_THAT(run_task(std::move(append)), is_ok());
  EXPECT_THAT(run_task(std::move(blocked_write)), is_ok());
  EXPECT_THAT(run_task(holder.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), "firstxxx");
}

}  // namespace
}  // namespace leasefs::simulation
