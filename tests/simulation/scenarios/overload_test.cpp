// A metadata server whose requests have a cost, space that is scarce, and the grants that a new
// term presumes.
#include "protocol/quota.pb.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

class ScarcityTest : public testing::Test {
 protected:
  static constexpr Duration kLease = 10s;
  static constexpr uint64_t kRecordSize = 8 * kKiB;
  using FilePointer = std::shared_ptr<client::File>;

  static ClusterOptions make_cluster_options(size_t server_count, size_t failure_domain_count) {
    ClusterOptions options{.data_server_count = server_count,
                           .failure_domain_count = failure_domain_count};
    options.metadata.stripe_unit = 64 * kKiB;
    return options;
  }
  explicit ScarcityTest(size_t server_count = 4, size_t failure_domain_count = 0)
      : cluster(simulator, make_cluster_options(server_count, failure_domain_count)) {}

  void start_cluster(uint64_t disk_bytes) {
    for (const auto& machine : cluster.get_data_machines()) {
      machine->get_disk().get_options().capacity_bytes = disk_bytes;
    }
    ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
    simulator.run_for(2s);
    cluster.get_monitor().observe_requests<pb::GetSpace>(
        [this](const auto&, const auto&) { ++space_request_count; });
  }
  void TearDown() override {
    EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
  }

  ClientMachine& connect_client() {
    ClientMachine& machine = cluster.add_client();
    EXPECT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
    return machine;
  }
  FilePointer open_file(ClientMachine& machine, const std::string& path) {
    return simulator.run_task(machine.get_session()->open(make_open_request(path, true))).value();
  }
  static Task<Status> write_bytes(FilePointer file, uint64_t offset, uint64_t length) {
    const std::string bytes = Random(offset).draw_bytes(length);
    const std::array pieces{client::WritePiece{offset, bytes}};
    CO_RETURN_IF_ERROR(co_await file->write(pieces));
    co_return Status();
  }
  // Returns open files with an uncommitted write each, whose client is then paused.
  std::vector<FilePointer> add_paused_writer(size_t file_count) {
    paused_machine = &connect_client();
    std::vector<FilePointer> files;
    while (files.size() < file_count) {
      files.push_back(open_file(*paused_machine, fmt::format("/paused{}", files.size())));
      EXPECT_THAT(simulator.run_task(write_bytes(files.back(), 0, 100)), is_ok());
    }
    paused_machine->get_node().set_paused(true);
    return files;
  }
  void expect_saved_files(const std::vector<FilePointer>& files) {
    if (paused_machine != nullptr) paused_machine->get_node().set_paused(false);
    for (const FilePointer& file : files) {
      ASSERT_THAT(simulator.run_task(file->close(), 60s), is_ok());
    }
  }
  void fail_over() {
    cluster.find_active_server()->crash_process();
    ASSERT_TRUE(simulator.run_until([&] { return cluster.find_active_server() != nullptr; }, 10s));
  }
  void set_request_cost(Duration cost) {
    for (const auto& machine : cluster.get_metadata_machines()) {
      machine->get_node().set_request_cost(cost);
    }
  }
  void set_quota(uint64_t max_bytes) {
    pb::SetQuota::Request request;
    request.mutable_subject()->set_kind(pb::QUOTA_KIND_DIRECTORY);
    request.set_max_bytes(max_bytes);
    ASSERT_THAT(simulator.run_task(cluster.call_as_operator<pb::SetQuota>(request)), is_ok());
  }
  pb::GetStatus::Reply get_status() {
    return simulator.run_task(cluster.call_as_operator<pb::GetStatus>({})).value();
  }
  uint64_t get_available_bytes(ClientMachine& machine) {
    const auto reply =
        simulator.run_task(machine.get_session()->call(pb::StatFileSystem::Request())).value();
    return reply.free_bytes() - reply.reserved_bytes();
  }

  Simulator simulator{1};
  Cluster cluster;
  ClientMachine* paused_machine = nullptr;
  uint64_t space_request_count = 0;
  uint64_t renewal_count = 0;
};

TEST_F(ScarcityTest, LateClientDoesNotFillAnEmptyCluster) {
  start_cluster(20 * kGiB);
  const auto files = add_paused_writer(40);
  ClientMachine& other = connect_client();
  fail_over();
  const FilePointer file = open_file(other, "/other");
  ASSERT_THAT(simulator.run_task(write_bytes(file, 0, 100), 3s), is_ok());
  simulator.run_for(3 * kLease);
  expect_saved_files(files);
}

TEST_F(ScarcityTest, SilentClientLeavesRoomOnSmallDisks) {
  start_cluster(64 * kMiB);
  ClientMachine& other = connect_client();
  const uint64_t available_bytes = get_available_bytes(other);
  const auto files = add_paused_writer(4);
  fail_over();
  const FilePointer file = open_file(other, "/other");
  ASSERT_THAT(simulator.run_task(write_bytes(file, 0, 8 * kMiB), kLease + 3s), is_ok());
  EXPECT_GT(get_available_bytes(other), available_bytes / 2);
  simulator.run_for(3 * kLease);
  expect_saved_files(files);
}

TEST_F(ScarcityTest, SilentClientLeavesRoomInAQuotaAndKeepsItsPart) {
  start_cluster(20 * kGiB);
  set_quota(8 * kMiB);
  const auto files = add_paused_writer(1);
  ClientMachine& other = connect_client();
  fail_over();
  const FilePointer file = open_file(other, "/other");
  EXPECT_GT(get_available_bytes(other), 7 * kMiB);
  ASSERT_THAT(simulator.run_task(write_bytes(file, 0, 3 * kMiB), kLease + 3s), is_ok());
  const Timer timer(cluster.get_operator_node(), 3 * kLease,
                    [&] { paused_machine->get_node().set_paused(false); });
  const SimulatedTime start_time = simulator.get_time();
  ASSERT_THAT(simulator.run_task(write_bytes(file, 3 * kMiB, 3 * kMiB), 4 * kLease), is_ok());
  EXPECT_GT(simulator.get_time() - start_time, 2 * kLease);
  expect_saved_files(files);
}

TEST_F(ScarcityTest, SilentClientDoesNotExceedAQuotaThatOthersHaveUsed) {
  start_cluster(20 * kGiB);
  set_quota(8 * kMiB);
  ClientMachine& silent = connect_client();
  const FilePointer silent_file = open_file(silent, "/silent");
  ASSERT_THAT(simulator.run_task(write_bytes(silent_file, 0, 7 * kMiB)), is_ok());
  silent.get_node().set_paused(true);
  ClientMachine& other = connect_client();
  fail_over();
  const FilePointer file = open_file(other, "/other");
  ASSERT_THAT(simulator.run_task(write_bytes(file, 0, 3 * kMiB), kLease + 3s), is_ok());
  silent.get_node().set_paused(false);
  EXPECT_THAT(simulator.run_task(silent_file->close()), fails_with(ErrorCode::kQuotaExceeded));
  expect_saved_files({file});
}

TEST_F(ScarcityTest, DrainEvictsNoHolderOfAGrant) {
  start_cluster(32 * kMiB);
  const FilePointer file = open_file(connect_client(), "/old");
  for (uint64_t offset = 0; offset < 32 * kMiB; offset += kMiB) {
    ASSERT_THAT(simulator.run_task(write_bytes(file, offset, kMiB)), is_ok());
  }
  expect_saved_files({file});
  simulator.run_for(3s);
  const auto files = add_paused_writer(40);
  pb::SetDraining::Request request;
  request.set_server_name(cluster.get_data_machines().front()->get_name());
  request.set_is_draining(true);
  ASSERT_THAT(simulator.run_task(cluster.call_as_operator<pb::SetDraining>(request)), is_ok());
  simulator.run_for(4 * kLease);
  expect_saved_files(files);
}

TEST_F(ScarcityTest, LowerQuotaEvictsNobody) {
  start_cluster(20 * kGiB);
  set_quota(kGiB);
  const auto files = add_paused_writer(1);
  set_quota(kMiB);
  simulator.run_for(3 * kLease);
  expect_saved_files(files);
}

class OverloadTest : public ScarcityTest {
 protected:
  static constexpr uint64_t kRankCount = 40;
  static constexpr uint64_t kFileCount = 13;
  static constexpr uint64_t kRecordsPerFile = 4;  // Of each rank.
  // Each write may ask for its space and return it, and each layout may return its first grant.
  static constexpr uint64_t kMaxSpaceRequestCount =
      kRankCount * kFileCount * (2 * kRecordsPerFile + 1);

  void open_checkpoint_files() {
    for (uint64_t rank = 0; rank < kRankCount; ++rank) {
      ClientMachine& machine = connect_client();
      for (uint64_t index = 0; index < kFileCount; ++index) {
        files.push_back(open_file(machine, fmt::format("/file{}", index)));
      }
    }
  }
  Task<Status> write_rank(uint64_t rank) {
    for (uint64_t record = 0; record < kRecordsPerFile; ++record) {
      for (uint64_t index = 0; index < kFileCount; ++index) {
        CO_RETURN_IF_ERROR(co_await write_bytes(files[rank * kFileCount + index],
                                                (record * kRankCount + rank) * kRecordSize,
                                                kRecordSize));
      }
      co_await sleep_for(cluster.get_client_machines()[rank]->get_node(), 1s);
    }
    for (uint64_t index = 0; index < kFileCount; ++index) {
      CO_RETURN_IF_ERROR(co_await files[rank * kFileCount + index]->close());
    }
    co_return Status();
  }
  void write_checkpoint() {
    std::vector<Task<Status>> tasks;
    tasks.reserve(kRankCount);
    for (uint64_t rank = 0; rank < kRankCount; ++rank) tasks.push_back(write_rank(rank));
    ASSERT_THAT(
        simulator.run_task(wait_for_all(cluster.get_operator_node(), std::move(tasks)), 600s),
        is_ok());
    EXPECT_EQ(get_status().client_count(), kRankCount);
    RecordProperty("space_request_count", std::to_string(space_request_count));
  }
  // Equal requests would share one call.
  static Task<> repeat_stats(ClientMachine& machine, int index) {
    pb::Stat::Request request;
    *request.mutable_location() = client::make_location(fmt::format("/missing{}", index));
    while (true) std::ignore = co_await machine.get_session()->call(request);
  }
  // Keeps requests of `duration` in all queued at the server.
  void start_backlog(Duration duration) {
    constexpr Duration kRequestCost = 10ms;
    ClientMachine& machine = connect_client();
    set_request_cost(kRequestCost);
    for (int count = 0; count < duration / kRequestCost; ++count) {
      machine.spawn_task(repeat_stats(machine, count));
    }
    simulator.run_for(1s);
  }

  std::vector<FilePointer> files;
};

TEST_F(OverloadTest, FailoverOntoASlowServerWithLateClientsEvictsNobody) {
  start_cluster(64 * kMiB);
  open_checkpoint_files();
  const uint64_t term = get_status().term();
  const auto set_late_clients_paused = [&](bool is_paused) {
    for (const auto& machine : std::span(cluster.get_client_machines()).first(4)) {
      machine->get_node().set_paused(is_paused);
    }
  };
  const Timer failover_timer(cluster.get_operator_node(), 1500ms, [&] {
    set_late_clients_paused(true);
    set_request_cost(5ms);
    cluster.find_active_server()->crash_process();
  });
  const Timer resume_timer(cluster.get_operator_node(), 1500ms + 2 * kLease,
                           [&] { set_late_clients_paused(false); });
  write_checkpoint();
  EXPECT_EQ(get_status().term(), term + 1);
  EXPECT_LT(space_request_count, kMaxSpaceRequestCount);
}

TEST_F(OverloadTest, SlowServerWithScarceSpaceEvictsNobody) {
  start_cluster(40 * kMiB);
  open_checkpoint_files();
  for (const auto& machine : cluster.get_data_machines()) {
    cluster.get_network().set_link_rate(machine->get_node(), 512 * kKiB);
  }
  set_request_cost(10ms);
  write_checkpoint();
  EXPECT_LT(space_request_count, kMaxSpaceRequestCount);
}

TEST_F(OverloadTest, WritersThatWaitForSpaceDoNotPoll) {
  start_cluster(64 * kMiB);
  const auto paused_files = add_paused_writer(1);
  open_checkpoint_files();
  fail_over();
  std::vector<Task<Status>> tasks;
  for (size_t index = 0; index < files.size(); index += 2) {
    tasks.push_back(write_bytes(files[index], index * kMiB, 128 * kKiB));
  }
  const size_t writer_count = tasks.size();
  uint64_t waiting_request_count = 0;
  const Timer timer(cluster.get_operator_node(), kLease - 1s, [&] {
    waiting_request_count = space_request_count;
    paused_machine->get_node().set_paused(false);
  });
  ASSERT_THAT(simulator.run_task(wait_for_all(cluster.get_operator_node(), std::move(tasks)), 60s),
              is_ok());
  EXPECT_GE(waiting_request_count, writer_count);
  EXPECT_LT(waiting_request_count, 12 * writer_count);
}

TEST_F(OverloadTest, RenewalsOvertakeABacklog) {
  start_cluster(20 * kGiB);
  const FilePointer file = open_file(connect_client(), "/file");
  ASSERT_THAT(simulator.run_task(write_bytes(file, 0, 100)), is_ok());
  cluster.get_monitor().observe_replies<pb::Renew>([&](const auto&...) { ++renewal_count; });
  start_backlog(2 * kLease);
  simulator.run_for(6 * kLease);
  EXPECT_GE(renewal_count, 2 * 6 * 3);  // Two clients, each more often than three times per lease.
}

TEST_F(OverloadTest, BacklogRevokesNoHolderWhoseAnswerIsQueued) {
  start_cluster(20 * kGiB);
  const FilePointer file = open_file(connect_client(), "/file");
  ASSERT_THAT(simulator.run_task(write_bytes(file, 0, 100)), is_ok());
  start_backlog(kLease + 2s);
  pb::Recall::Request request;
  *request.mutable_location() = client::make_location("/file");
  const auto reply = simulator.run_task(cluster.call_as_operator<pb::Recall>(request, 600s), 600s);
  ASSERT_THAT(reply, is_ok());
  EXPECT_EQ(reply->revoked_count(), 0);
  expect_saved_files({file});
}

// Three of the five data servers are in one failure domain.
class LargestRackTest : public ScarcityTest {
 protected:
  LargestRackTest() : ScarcityTest(/*server_count=*/5, /*failure_domain_count=*/2) {}

  void crash_data_servers(size_t index_step) {
    for (size_t index = 0; index < cluster.get_data_machines().size(); index += index_step) {
      cluster.get_data_machines()[index]->crash_process();
    }
  }
  bool may_be_incomplete(const std::string& path) {
    pb::DescribeLayout::Request request;
    *request.mutable_location() = client::make_location(path);
    return simulator.run_task(cluster.call_as_operator<pb::DescribeLayout>(request))
        .value()
        .attributes()
        .may_be_incomplete();
  }
};

TEST_F(LargestRackTest, ItsLossStopsNeitherGraceNorEvictions) {
  start_cluster(20 * kGiB);
  const auto files = add_paused_writer(1);
  crash_data_servers(/*index_step=*/2);
  fail_over();
  simulator.run_for(kLease + 1s);
  EXPECT_FALSE(get_status().in_grace());
  EXPECT_TRUE(may_be_incomplete("/paused0"));
  simulator.run_for(cluster.get_options().metadata.eviction_timeout);
  EXPECT_EQ(get_status().client_count(), 0);
}

TEST_F(LargestRackTest, ClientIsMarkedSilentButNotEvictedWithoutAnyDataServer) {
  start_cluster(20 * kGiB);
  const auto files = add_paused_writer(1);
  crash_data_servers(/*index_step=*/1);
  simulator.run_for(kLease + 1s);
  EXPECT_TRUE(may_be_incomplete("/paused0"));
  simulator.run_for(20 * cluster.get_options().metadata.repair_delay);
  EXPECT_EQ(get_status().client_count(), 1);
}

}  // namespace
}  // namespace leasefs::simulation
