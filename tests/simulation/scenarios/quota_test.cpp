// Writers that share a quota: together they reach the limit and never pass it, and every write that
// returns is committed, whatever happens to the metadata server or to another writer.
#include <list>

#include "common/task_group.h"
#include "protocol/quota.pb.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr uint64_t kLimitBytes = 6 * kMiB;
constexpr uint64_t kMaxWriteBytes = 64 * kKiB;

class QuotaTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct Writer {
    ClientMachine& machine;
    std::shared_ptr<client::File> file;
    uint64_t size = 0;
  };

  void SetUp() override {
    ASSERT_THAT(cluster.wait_until_healthy(60s), is_ok());
    for (const pb::QuotaKind kind : {pb::QUOTA_KIND_USER, pb::QUOTA_KIND_DIRECTORY}) {
      pb::SetQuota::Request request;
      request.mutable_subject()->set_kind(kind);
      request.set_max_bytes(kLimitBytes);
      ASSERT_THAT(simulator.run_task(cluster.call_as_operator<pb::SetQuota>(request)), is_ok());
    }
  }
  void TearDown() override {
    writers.clear();
    EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
  }

  Writer& open_writer() {
    ClientMachine& machine = cluster.add_client();
    EXPECT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
    const auto request = make_open_request(fmt::format("/{}", writers.size()), true);
    return writers.emplace_back(
        Writer{machine, simulator.run_task(machine.get_session()->open(request)).value()});
  }

  Task<> send_request(pb::SetQuota::Request request) {
    std::ignore = co_await cluster.call_as_operator<pb::SetQuota>(request);
  }

  // Succeeds if the first error is kQuotaExceeded.
  Task<Status> append_until_refused(Writer& writer) {
    Random& random = simulator.get_random();
    while (writer.size <= kLimitBytes) {
      const std::string bytes = random.draw_bytes(random.draw_integer(1, kMaxWriteBytes));
      const std::array pieces{client::WritePiece{writer.size, bytes}};
      Status status = co_await writer.file->write(pieces);
      if (!status) co_return has_error(status, ErrorCode::kQuotaExceeded) ? Status() : status;
      writer.size += bytes.size();
      if (random.draw_integer(0, 9) == 0) CO_RETURN_IF_ERROR(co_await writer.file->sync());
      co_await sleep_for(writer.machine.get_node(), random.draw_duration({0s, 100ms}));
    }
    co_return make_error(ErrorCode::kIo, "one file has {} bytes", writer.size);
  }

  void fill_quota() {
    std::vector<Task<Status>> tasks;
    for (Writer& writer : writers) tasks.push_back(append_until_refused(writer));
    ASSERT_THAT(
        simulator.run_task(wait_for_all(cluster.get_operator_node(), std::move(tasks)), 60s),
        is_ok());
    uint64_t total_bytes = 0;
    for (Writer& writer : writers) {
      ASSERT_THAT(simulator.run_task(writer.file->close(), 30s), is_ok());
      total_bytes += writer.size;
    }
    EXPECT_LE(total_bytes, kLimitBytes);
    EXPECT_GT(total_bytes, kLimitBytes - kMaxWriteBytes);
    const auto reply = simulator.run_task(cluster.call_as_operator<pb::GetQuotas>({}));
    for (const pb::QuotaReport& report : reply.value().reports()) {
      EXPECT_EQ(report.used_bytes(), total_bytes);
    }
  }

  Simulator simulator{GetParam()};
  Cluster cluster{simulator, {.metadata = {.stripe_unit = 64 * kKiB}}};
  std::list<Writer> writers;
};

TEST_P(QuotaTest, WritersReachTheLimitAcrossFailover) {
  for (int count = 0; count < 5; ++count) open_writer();
  const Timer timer(cluster.get_operator_node(), simulator.get_random().draw_duration({0s, 1500ms}),
                    [&] {
                      MetadataMachine& active = *cluster.find_active_server();
                      active.crash_process();
                      active.start_process();
                    });
  fill_quota();
}

TEST_P(QuotaTest, RemovalThatAFailoverUndoesAdmitsNoWrite) {
  pb::SetQuota::Request removal;
  removal.mutable_subject()->set_kind(pb::QUOTA_KIND_USER);
  removal.set_max_bytes(0);
  ASSERT_THAT(simulator.run_task(cluster.call_as_operator<pb::SetQuota>(removal)), is_ok());
  Writer& writer = open_writer();
  MetadataMachine& active = *cluster.find_active_server();
  cluster.get_store().set_reachable(active.get_node(), false);
  removal.mutable_subject()->set_kind(pb::QUOTA_KIND_DIRECTORY);
  // The canceled call is not repeated at the next server.
  TaskScope calls;
  calls.spawn(send_request(removal));
  simulator.run_for(50ms);
  calls.cancel_all();

  const Timer timer(cluster.get_operator_node(), 200ms, [&] { active.crash_process(); });
  const std::string bytes(kLimitBytes + 1, 'x');
  const std::array pieces{client::WritePiece{0, bytes}};
  EXPECT_THAT(simulator.run_task(writer.file->write(pieces), 60s),
              fails_with(ErrorCode::kQuotaExceeded));
}

TEST_P(QuotaTest, RemovalDuringAnOpenPathAdmitsNoWrite) {
  pb::SetQuota::Request removal;
  removal.mutable_subject()->set_kind(pb::QUOTA_KIND_DIRECTORY);
  removal.set_max_bytes(0);
  ASSERT_THAT(simulator.run_task(cluster.call_as_operator<pb::SetQuota>(removal)), is_ok());
  ASSERT_THAT(simulator.run_task(open_writer().file->close()), is_ok());
  ClientMachine& machine = cluster.add_client();
  ASSERT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }));
  client::Session& session = *machine.get_session();
  simulator.run_for(1s);
  MetadataMachine& active = *cluster.find_active_server();
  cluster.get_store().get_options().delay = {20ms, 20ms};

  // The record of the OPENPATH becomes durable, and that of the removal does not.
  removal.mutable_subject()->set_kind(pb::QUOTA_KIND_USER);
  TaskScope calls;
  Node& node = cluster.get_operator_node();
  const Timer removal_timer(node, 12ms, [&] { calls.spawn(send_request(removal)); });
  const Timer partition_timer(node, 28ms, [&] {
    cluster.get_store().set_reachable(active.get_node(), false);
    calls.cancel_all();
  });
  const Timer crash_timer(node, 200ms, [&] { active.crash_process(); });
  pb::OpenPath::Request lookup;
  *lookup.mutable_location() = client::make_location("/0");
  const auto path = simulator.run_task(session.call(lookup), 60s).value();
  ASSERT_TRUE(path.has_layout());
  pb::Open::Request request = make_open_request("/0", true);
  request.clear_location();
  request.set_create(false);
  request.set_read(false);
  request.mutable_location()->set_base_id(path.steps().rbegin()->file_id());
  Writer& writer = writers.emplace_back(Writer{
      machine,
      simulator
          .run_task(session.open(request, {.prefetched_layout_id = path.layout().layout_id()}), 60s)
          .value()});
  const std::string bytes(kLimitBytes + 1, 'x');
  const std::array pieces{client::WritePiece{0, bytes}};
  EXPECT_THAT(simulator.run_task(writer.file->write(pieces), 60s),
              fails_with(ErrorCode::kQuotaExceeded));
  EXPECT_THAT(simulator.run_task(writer.file->close(), 60s), is_ok());
  const auto quotas = simulator.run_task(cluster.call_as_operator<pb::GetQuotas>({}), 60s).value();
  for (const pb::QuotaReport& report : quotas.reports()) {
    EXPECT_LE(report.used_bytes(), kLimitBytes) << report.ShortDebugString();
  }
}

TEST_P(QuotaTest, GrantOfCrashedClientReturnsToOthers) {
  open_writer();
  ClientMachine& machine = open_writer().machine;
  writers.pop_back();
  machine.crash_process();
  fill_quota();
}

// Each audit finds more stored bytes than the file is charged, and must recognize them as garbage.
TEST_P(QuotaTest, AuditsUnderFaultsChargeNoOverwrite) {
  Writer& writer = open_writer();
  const std::string bytes(kLimitBytes, 'x');
  const std::array pieces{client::WritePiece{0, bytes}};
  for (int round = 0; round < 8; ++round) {
    ASSERT_THAT(simulator.run_task(writer.file->write(pieces), 60s), is_ok());
    simulator.run_for(simulator.get_random().draw_duration({0s, 2500ms}));
    ASSERT_THAT(simulator.run_task(writer.file->sync(), 60s), is_ok());
    simulator.run_for(simulator.get_random().draw_duration({0s, 2500ms}));
    if (round % 3 == 1) {
      MetadataMachine& active = *cluster.find_active_server();
      active.crash_process();
      active.start_process();
    } else if (round % 3 == 2) {
      auto& machine = simulator.get_random().draw_element(cluster.get_data_machines());
      machine->crash_process();
      machine->start_process();
    }
  }
  writer.size = kLimitBytes;
  fill_quota();
}

TEST_P(QuotaTest, WriteWaitsForUnlinkedFileThatIsClosedSoon) {
  Writer& holder = open_writer();
  Writer& writer = open_writer();
  const std::string bytes(kLimitBytes, 'x');
  const std::array pieces{client::WritePiece{0, bytes}};
  ASSERT_THAT(simulator.run_task(holder.file->write(pieces)), is_ok());
  ASSERT_THAT(simulator.run_task(holder.file->sync()), is_ok());
  pb::Remove::Request request;
  *request.mutable_location() = client::make_location("/0");
  ASSERT_THAT(simulator.run_task(writer.machine.get_session()->call(request)), is_ok());
  const Timer timer(holder.machine.get_node(), 1s, [&] { holder.file.reset(); });
  EXPECT_THAT(simulator.run_task(writer.file->write(pieces), 2s), is_ok());
}

// No file is retained for the crashed client, so the refusal does not wait for its eviction.
TEST_P(QuotaTest, UnlinkedFileInUseDelaysARefusalOnlyUntilAfterGrace) {
  Writer& holder = open_writer();
  Writer& writer = open_writer();
  Writer& crashed = open_writer();
  const std::string bytes(kLimitBytes, 'x');
  const std::array pieces{client::WritePiece{0, bytes}};
  ASSERT_THAT(simulator.run_task(holder.file->write(pieces)), is_ok());
  ASSERT_THAT(simulator.run_task(holder.file->sync()), is_ok());
  pb::Remove::Request request;
  *request.mutable_location() = client::make_location("/0");
  ASSERT_THAT(simulator.run_task(writer.machine.get_session()->call(request)), is_ok());
  ASSERT_THAT(simulator.run_task(crashed.file->close()), is_ok());
  crashed.file.reset();
  crashed.machine.crash_process();
  cluster.find_active_server()->crash_process();
  const SimulatedTime start_time = simulator.get_time();
  EXPECT_THAT(simulator.run_task(writer.file->write(pieces), 200s),
              fails_with(ErrorCode::kQuotaExceeded));
  EXPECT_LT(simulator.get_time() - start_time, 25s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, QuotaTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace leasefs::simulation
