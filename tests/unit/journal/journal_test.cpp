#include "journal/journal.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "journal/backup.h"
#include "journal/format.h"
#include "simulation/store.h"

namespace leasefs::journal {
namespace {

using simulation::Node;

// A server whose state is the concatenation of its records, each followed by a semicolon.
class Server final : public StateMachine {
 public:
  Server(Node& node, Store& store, std::string& revealed_state)
      : node_(node), store_(store), revealed_state_(revealed_state) {}

  void start(JournalOptions options) {
    scope_.cancel_all();
    journal_.reset();
    node_.crash();
    term_ = 0;
    journal_.emplace(node_, store_, *this, options);
  }
  void crash() {
    end_term();
    journal_.reset();
    node_.crash();
  }

  // Applies and appends `record` unless it is empty, then reveals the state once that is allowed.
  void submit_request(const std::string& record) {
    if (!record.empty()) {
      state_ += record + ";";
      journal_->append_record(record);
    }
    scope_.spawn(reveal_state(state_, revealed_state_.size(), ++request_count_));
  }

  Node& get_node() { return node_; }
  Journal& get_journal() { return *journal_; }
  [[nodiscard]] uint64_t get_term() const { return term_; }
  [[nodiscard]] const std::string& get_state() const { return state_; }
  [[nodiscard]] uint64_t get_snapshot_count() const { return snapshot_count_; }
  [[nodiscard]] size_t get_waiter_count() const { return scope_.get_task_count(); }

  Status apply_record(std::string_view record) override {
    if (record == "invalid") return make_error(ErrorCode::kCorrupt, "invalid record");
    state_.append(record).append(";");
    return {};
  }
  std::string serialize_state() override {
    ++snapshot_count_;
    return state_;
  }
  [[nodiscard]] bool can_serialize_state() const override { return !state_.ends_with("legacy;"); }
  Status restore_state(std::string_view bytes) override {
    state_ = bytes;
    return {};
  }
  void start_term(uint64_t term) override { term_ = term; }
  void end_term() override {
    term_ = 0;
    scope_.cancel_all();
  }
  uint32_t prepare_handover_offer() override { return offered_peer_count; }
  size_t count_waiting_peers() override { return waiting_peer_count; }

  uint32_t offered_peer_count = 0;
  size_t waiting_peer_count = 0;

 private:
  // Linearizability: all revealed states are prefixes of one history, and none is older than one
  // that was revealed before its request arrived.
  Task<> reveal_state(std::string state, size_t minimum_size, uint64_t request_number) {
    co_await journal_->wait_until_durable();
    EXPECT_GT(request_number, std::exchange(last_completed_request_, request_number));
    EXPECT_GE(state.size(), minimum_size);
    EXPECT_TRUE(state.starts_with(revealed_state_) || revealed_state_.starts_with(state));
    if (state.size() > revealed_state_.size()) revealed_state_ = std::move(state);
  }

  Node& node_;
  Store& store_;
  std::string& revealed_state_;
  std::string state_;
  uint64_t term_ = 0;
  uint64_t snapshot_count_ = 0;
  uint64_t request_count_ = 0;
  uint64_t last_completed_request_ = 0;
  std::optional<Journal> journal_;
  TaskScope scope_;
};

struct Cluster {
  explicit Cluster(JournalOptions journal_options = {}, uint64_t seed = 1)
      : simulator(seed), store(simulator), options(journal_options) {
    for (int index = 0; index < 3; ++index) {
      Node& node = simulator.add_node(fmt::format("mds{}", index));
      servers.emplace_back(node, store.attach_node(node), revealed_state).start(options);
    }
  }

  Server& wait_for_leader(uint64_t minimum_term = 1) {
    auto find_leader = [&] { return std::ranges::max_element(servers, {}, &Server::get_term); };
    EXPECT_TRUE(simulator.run_until([&] { return find_leader()->get_term() >= minimum_term; }));
    return *find_leader();
  }
  Server& get_standby_of(const Server& server) {
    return &server == &servers[0] ? servers[1] : servers[0];
  }
  void commit_record(Server& leader, const std::string& record) {
    leader.submit_request(record);
    ASSERT_TRUE(simulator.run_until([&] { return leader.get_waiter_count() == 0; }));
  }
  void expect_convergence() {
    auto has_converged = [&](const Server& server) { return server.get_state() == revealed_state; };
    EXPECT_TRUE(simulator.run_until([&] { return std::ranges::all_of(servers, has_converged); }));
  }

  simulation::Simulator simulator;
  simulation::SimulatedStore store;
  JournalOptions options;
  std::string revealed_state;
  std::deque<Server> servers;
};

TEST(JournalTest, NewLogElectsOneLeaderAtOnce) {
  Cluster cluster;
  cluster.simulator.run_for(20ms);
  EXPECT_EQ(std::ranges::count(cluster.servers, 1, &Server::get_term), 1);
  cluster.simulator.run_for(60s);
  EXPECT_EQ(cluster.wait_for_leader().get_term(), 1);
}

TEST(JournalTest, HandoverNeedsEnoughWaitingPeers) {
  Cluster cluster;
  Server& leader = cluster.wait_for_leader();
  Server& standby = cluster.get_standby_of(leader);
  leader.offered_peer_count = 2;
  standby.waiting_peer_count = 1;
  cluster.simulator.run_for(60s);
  EXPECT_EQ(leader.get_term(), 1);
  standby.waiting_peer_count = 2;
  cluster.simulator.run_for(10s);
  EXPECT_EQ(standby.get_term(), 2);
}

TEST(JournalTest, HandoversOfBusyLeadersHonorTheLeaderLease) {
  Cluster cluster;
  for (Server& server : cluster.servers) server.waiting_peer_count = server.offered_peer_count = 1;
  std::map<Server*, LocalTime> lease_ends;
  for (int step = 0; step < 20'000; ++step) {
    cluster.simulator.run_for(1ms);
    for (Server& server : cluster.servers) {
      if (server.get_term() == 0) continue;
      for (const auto& [other, lease_end] : lease_ends) {
        ASSERT_TRUE(other == &server || other->get_node().get_time() >= lease_end);
      }
      lease_ends[&server] = server.get_journal().get_leader_lease_end();
      server.submit_request(std::to_string(step % 10));
    }
  }
  EXPECT_GT(cluster.wait_for_leader().get_term(), 3);
}

TEST(JournalTest, ConcurrentRecordsShareOneEntry) {
  Cluster cluster;
  Server& leader = cluster.wait_for_leader();
  uint64_t first_index = cluster.store.get_last_index();
  for (int index = 0; index < 999; ++index) leader.submit_request("x");
  EXPECT_EQ(leader.get_journal().get_pending_bytes(), 999);
  cluster.commit_record(leader, "x");
  EXPECT_EQ(cluster.store.get_last_index(), first_index + 1);
  EXPECT_EQ(leader.get_journal().get_pending_bytes(), 0);
  cluster.expect_convergence();
}

TEST(JournalTest, ReadUnderTheLeaderLeaseDoesNotSuspend) {
  Cluster cluster;
  Server& leader = cluster.wait_for_leader();
  leader.submit_request("");
  EXPECT_EQ(leader.get_waiter_count(), 0);
}

TEST(JournalTest, LeaderLeaseStartsWhenTheEntryIsSent) {
  Cluster cluster;
  cluster.store.get_options() = {.delay = {600ms, 600ms}, .timeout = 10s};
  Server& leader = cluster.wait_for_leader();
  leader.submit_request("");
  EXPECT_EQ(leader.get_waiter_count(), 1);
}

TEST(JournalTest, RecordsOfAnySizeAreReplicated) {
  Cluster cluster;
  Server& leader = cluster.wait_for_leader();
  for (size_t size = kMiB - 140; size < kMiB - 125; ++size) {
    leader.submit_request(std::string(size, 'a'));
    cluster.commit_record(leader, "b");
  }
  cluster.commit_record(leader, std::string(5 * kMiB, 'c'));
  cluster.expect_convergence();
}

TEST(JournalTest, PartlyStoredRecordIsDiscarded) {
  Cluster cluster;
  Server& leader = cluster.wait_for_leader();
  uint64_t first_index = cluster.store.get_last_index();
  leader.submit_request("first");
  leader.submit_request(std::string(5 * kMiB, 'x'));
  cluster.simulator.run_until([&] { return cluster.store.get_last_index() == first_index + 2; });
  leader.start(cluster.options);
  cluster.commit_record(cluster.wait_for_leader(2), "last");
  EXPECT_EQ(cluster.revealed_state, "first;last;");
  cluster.expect_convergence();
}

TEST(JournalTest, StandbyTakesOverOneLeaderLeaseAfterACrash) {
  Cluster cluster;
  Server& leader = cluster.wait_for_leader();
  cluster.commit_record(leader, "a");
  leader.crash();
  Duration crash_time = cluster.simulator.get_time();
  EXPECT_EQ(cluster.wait_for_leader(2).get_state(), "a;");
  EXPECT_NEAR(convert_to_seconds(cluster.simulator.get_time() - crash_time), 1, 0.01);
}

TEST(JournalTest, StandbyWaitsForTheLeadersLeaseInsteadOfItsOwn) {
  Cluster cluster({.leader_lease = 5s});
  Server& leader = cluster.wait_for_leader();
  cluster.get_standby_of(leader).start({.leader_lease = 1s});
  leader.crash();
  cluster.wait_for_leader(2);
  EXPECT_GE(cluster.simulator.get_time(), 5s);
}

TEST(JournalTest, PausedLeaderRevealsNothingAndNoticesItsSuccessor) {
  Cluster cluster;
  Server& old_leader = cluster.wait_for_leader();
  old_leader.get_node().set_paused(true);
  cluster.commit_record(cluster.wait_for_leader(2), "new");
  old_leader.get_node().set_paused(false);
  old_leader.submit_request("");
  old_leader.submit_request("stale");
  EXPECT_EQ(old_leader.get_waiter_count(), 2);
  EXPECT_TRUE(cluster.simulator.run_until([&] { return old_leader.get_term() == 0; }, 100ms));
  cluster.expect_convergence();
}

TEST(JournalTest, LeaderThatCannotReachTheStoreResigns) {
  Cluster cluster;
  Server& leader = cluster.wait_for_leader();
  cluster.store.set_reachable(leader.get_node(), false);
  EXPECT_TRUE(cluster.simulator.run_until([&] { return leader.get_term() == 0; },
                                          cluster.options.resign_timeout + 1s));
}

TEST(JournalTest, LeaderKeepsItsTermThroughAShortStoreOutage) {
  Cluster cluster;
  Server& leader = cluster.wait_for_leader();
  cluster.store.set_available(false);
  leader.submit_request("a");
  cluster.simulator.run_for(2s);
  cluster.store.set_available(true);
  cluster.simulator.run_for(5s);
  EXPECT_EQ(leader.get_term(), 1);
  EXPECT_EQ(cluster.revealed_state, "a;");
}

// As during an election in etcd: the leader's append is lost, and the standbys' reads succeed late.
TEST(JournalTest, LeaderKeepsItsTermWhenReadsOutlastAStoreOutage) {
  Cluster cluster;
  Server& leader = cluster.wait_for_leader();
  cluster.commit_record(leader, "a");
  cluster.simulator.run_for(10ms);
  const simulation::StoreOptions normal_options = cluster.store.get_options();
  cluster.store.get_options() = {.delay = {350ms, 350ms}, .timeout = 3s};
  leader.get_node().set_paused(true);
  cluster.simulator.run_for(1100ms);
  cluster.store.get_options() = normal_options;
  cluster.simulator.run_for(400ms);
  leader.get_node().set_paused(false);
  cluster.simulator.run_for(5s);
  EXPECT_EQ(leader.get_term(), 1);
}

TEST(JournalTest, StandbyTakesOverAlthoughEveryReadIsLate) {
  Cluster cluster;
  cluster.wait_for_leader().crash();
  cluster.store.get_options() = {.delay = {250ms, 250ms}, .timeout = 3s};
  EXPECT_EQ(cluster.wait_for_leader(2).get_term(), 2);
}

// A node whose clock advances within a callback.
struct BusyNode : Node {
  using Node::Node;
  [[nodiscard]] LocalTime get_time() const override { return Node::get_time() + busy_time; }

  Duration busy_time{};
};

TEST(JournalTest, SlowWaitersResumeInOrderWithoutBlockingOtherCallbacks) {
  simulation::Simulator simulator(1);
  simulation::SimulatedStore store(simulator);
  BusyNode node(simulator, 0, "mds");
  std::string revealed_state;
  Server leader(node, store.attach_node(node), revealed_state);
  leader.start({});
  ASSERT_TRUE(simulator.run_until([&] { return leader.get_term() == 1; }));
  leader.submit_request("a");
  int resumed_count = 0;
  for (int index = 0; index < 100; ++index) {
    leader.get_journal().run_when_durable([&, index] {
      EXPECT_EQ(resumed_count++, index);
      node.busy_time += 50ms;
    });
  }
  ASSERT_TRUE(simulator.run_until([&] { return resumed_count > 0; }));
  EXPECT_EQ(resumed_count, 1);
  EXPECT_TRUE(simulator.run_until([&] { return resumed_count == 100; }));
  leader.crash();
}

TEST(JournalTest, SnapshotsBoundTheLogAndATrimmedStandbyReloads) {
  Cluster cluster({.snapshot_entry_count = 10});
  Server& leader = cluster.wait_for_leader();
  Node& standby = cluster.get_standby_of(leader).get_node();
  standby.set_paused(true);
  for (int index = 0; index < 500; ++index) cluster.commit_record(leader, std::to_string(index));
  EXPECT_LT(cluster.store.get_entry_count(), 50);
  standby.set_paused(false);
  cluster.expect_convergence();
}

TEST(JournalTest, LeaderLeavesSnapshotsToStandbys) {
  Cluster cluster({.snapshot_entry_count = 10});
  Server& leader = cluster.wait_for_leader();
  cluster.simulator.run_for(60s);
  EXPECT_LT(cluster.store.get_entry_count(), 50);
  EXPECT_EQ(leader.get_snapshot_count(), 0);
}

TEST(JournalTest, StandbyTakesNoSnapshotOfAStateThatCannotBeSerialized) {
  Cluster cluster({.snapshot_entry_count = 10});
  Server& leader = cluster.wait_for_leader();
  cluster.commit_record(leader, "legacy");
  cluster.simulator.run_for(60s);
  for (const Server& server : cluster.servers) {
    EXPECT_EQ(server.get_snapshot_count() > 0, &server == &leader);
  }
}

TEST(JournalTest, StandbyTakesNoSnapshotWithinARecord) {
  Cluster cluster({.snapshot_bytes = 2 * kMiB});
  cluster.store.get_options().delay = {1ms, 1ms};
  cluster.commit_record(cluster.wait_for_leader(), std::string(3 * kMiB + kKiB, 'x'));
  cluster.simulator.run_for(1s);
  ASSERT_GT(cluster.store.get_snapshot().index, 0);
  for (Server& server : cluster.servers) server.start(cluster.options);
  EXPECT_TRUE(cluster.wait_for_leader(2).get_state() == cluster.revealed_state);
}

class SnapshotTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(HasStandbys, SnapshotTest, testing::Bool());

TEST_P(SnapshotTest, MatchesItsIndexWhileRecordsSpanEntries) {
  Cluster cluster({.snapshot_bytes = kMiB});
  Server& leader = cluster.wait_for_leader();
  for (Server& server : cluster.servers)
    server.get_node().set_paused(!GetParam() && &server != &leader);
  for (int index = 0; index < 30; ++index) {
    leader.submit_request(std::string(700 * kKiB, static_cast<char>('A' + index % 26)));
    cluster.simulator.run_for(500us);
  }
  cluster.commit_record(leader, "last");
  ASSERT_TRUE(cluster.simulator.run_until([&] { return cluster.store.get_snapshot().index > 0; }));
  for (Server& server : cluster.servers) server.start(cluster.options);
  cluster.wait_for_leader(2);
  cluster.expect_convergence();
}

TEST(JournalTest, SlowCaptureDelaysNeitherRecordsNorATakeover) {
  Cluster cluster({.snapshot_entry_count = 10});
  for (Server& server : cluster.servers) {
    JournalOptions options = cluster.options;
    options.start_capture = [&node = server.get_node()](const auto& serialize_state) {
      const Promise<Result<std::string>> promise(node);
      node.schedule_timer(30s, [promise, bytes = serialize_state()] { promise.set_value(bytes); });
      return promise.get_future();
    };
    server.start(options);
  }
  Server& leader = cluster.wait_for_leader();
  for (int index = 0; index < 100; ++index) cluster.commit_record(leader, std::to_string(index));
  for (const Server& server : cluster.servers) EXPECT_EQ(server.get_snapshot_count(), 1);
  leader.crash();
  cluster.commit_record(cluster.wait_for_leader(2), "after the takeover");
  EXPECT_EQ(cluster.store.get_snapshot().index, 0);

  ASSERT_TRUE(cluster.simulator.run_until([&] { return cluster.store.get_snapshot().index > 0; }));
  EXPECT_EQ(cluster.wait_for_leader().get_term(), 2);
  leader.start(cluster.options);
  cluster.expect_convergence();
}

TEST(JournalTest, PauseForTheCaptureOfALargeStateEndsNoTerm) {
  Cluster cluster({.snapshot_bytes = 4 * kKiB});
  size_t pause_count = 0;
  for (Server& server : cluster.servers) {
    JournalOptions options = cluster.options;
    // No capture ends, so that of the leader becomes due.
    options.start_capture = [&, &server = server](const auto& /*serialize_state*/) {
      Node& node = server.get_node();
      const Promise<Result<std::string>> promise(node);
      node.schedule_timer(1h, [promise] {});
      if (server.get_term() > 0) {
        ++pause_count;
        // A simulated call takes no time, so an outage stands for the pause.
        cluster.store.set_reachable(node, false);
        node.schedule_timer(2s, [&] { cluster.store.set_reachable(node, true); });
      }
      return promise.get_future();
    };
    server.start(options);
  }
  Server& leader = cluster.wait_for_leader();
  cluster.commit_record(leader, std::string(64 * kKiB, 'x'));
  cluster.simulator.run_for(10s);
  EXPECT_EQ(pause_count, 1);
  EXPECT_EQ(leader.get_term(), 1);

  leader.crash();
  cluster.simulator.run_for(1500ms);
  EXPECT_EQ(std::ranges::count(cluster.servers, 2, &Server::get_term), 1);
}

TEST(JournalTest, SmallStoreShortensTheIntervalAndPostponesASnapshotThatDoesNotFit) {
  Cluster cluster;
  StoreUsage& usage = cluster.store.get_options().usage;
  usage = {.capacity_bytes = 32 * kMiB, .used_bytes = 83 * kMiB};
  cluster.commit_record(cluster.wait_for_leader(), std::string(2 * kMiB, 'x'));
  cluster.simulator.run_for(30s);
  EXPECT_EQ(cluster.store.get_snapshot().index, 0);
  usage.used_bytes = 0;
  cluster.simulator.run_for(30s);
  EXPECT_GT(cluster.store.get_snapshot().index, 0);
}

TEST(JournalTest, StandbyThatCannotApplyARecordNeverLeads) {
  Cluster cluster;
  Server& leader = cluster.wait_for_leader();
  cluster.commit_record(leader, "invalid");
  leader.crash();
  cluster.simulator.run_for(30s);
  EXPECT_EQ(std::ranges::count(cluster.servers, 0, &Server::get_term), 3);
}

TEST(JournalTest, BackupHoldsEveryStoredRecordAndStartsANewJournal) {
  Cluster cluster({.snapshot_entry_count = 10});
  Server& leader = cluster.wait_for_leader();
  for (int index = 0; index < 25; ++index) cluster.commit_record(leader, std::to_string(index));
  Node& node = cluster.simulator.add_node("operator");
  Result<Backup> backup = cluster.simulator.run_task(
      read_backup(cluster.store.attach_node(node), cluster.store.get_last_index()));
  backup = decode_backup(encode_backup(backup.value()).value());
  ASSERT_FALSE(backup->state().empty() || backup->records().empty());
  std::string state = backup->state();
  for (const std::string& record : backup->records()) state += record + ";";
  EXPECT_EQ(state, cluster.revealed_state);

  simulation::SimulatedStore new_store(cluster.simulator);
  Store& client = new_store.attach_node(node);
  ASSERT_TRUE(cluster.simulator.run_task(initialize_store(client, 100, state)));
  Server server(node, client, cluster.revealed_state);
  server.start({});
  cluster.simulator.run_for(2s);
  EXPECT_EQ(server.get_term(), 101);
  EXPECT_EQ(server.get_state(), state);
}

void inject_random_fault(Cluster& cluster, Server& server) {
  switch (server.get_node().generate_random() % 4) {
    case 0:
      return server.start(cluster.options);
    case 1:
      return server.get_node().set_paused(!server.get_node().is_paused());
    default:
      return cluster.store.set_reachable(server.get_node(),
                                         server.get_node().generate_random() % 3 != 0);
  }
}

TEST(JournalTest, RevealedStatesAreLinearizableUnderFaults) {
  uint64_t total_term_count = 0;
  for (uint64_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster({.snapshot_entry_count = 20}, seed);
    cluster.store.get_options().timeout_probability = 0.05;
    for (int step = 0; step < 3000; ++step) {
      Server& server = cluster.servers[step % 3];
      uint64_t choice = server.get_node().generate_random();
      if (choice % 50 == 0) inject_random_fault(cluster, server);
      if (server.get_term() != 0 && !server.get_node().is_paused()) {
        server.submit_request(choice % 3 == 0 ? std::to_string(step) : "");
      }
      cluster.simulator.run_for(std::chrono::milliseconds(choice % 41));
    }
    cluster.store.get_options().timeout_probability = 0;
    for (Server& server : cluster.servers) {
      server.get_node().set_paused(false);
      cluster.store.set_reachable(server.get_node(), true);
    }
    cluster.simulator.run_for(10s);
    Server& leader = cluster.wait_for_leader();
    cluster.commit_record(leader, "last");
    cluster.expect_convergence();
    total_term_count += leader.get_term();
  }
  EXPECT_GT(total_term_count, 1000);
}

}  // namespace
}  // namespace leasefs::journal
