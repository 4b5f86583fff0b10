// More files than a data server can keep loaded, and the kill of a job that has them open.
#include "common/task_group.h"
#include "protocol/system_attributes.h"
#include "simulation/cluster/recovery_checks.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

class ManyFilesTest : public testing::Test {
 protected:
  using FilePointer = std::shared_ptr<client::File>;
  static constexpr uint64_t kOpenLogCount = 8;
  static constexpr size_t kFileCount = 100;
  static constexpr uint32_t kStripeCount = 40;
  static constexpr uint32_t kStripeUnit = 256;

  explicit ManyFilesTest(size_t data_server_count = 2, uint64_t open_log_count = kOpenLogCount)
      : cluster(simulator, make_options(data_server_count, open_log_count)) {}

  void SetUp() override { ASSERT_THAT(cluster.wait_until_healthy(30s), is_ok()); }
  void TearDown() override {
    EXPECT_THAT(cluster.get_report().get_violations(), testing::IsEmpty());
  }

  ClusterOptions make_options(size_t data_server_count, uint64_t open_log_count) {
    simulator.set_size_limit("open_logs", open_log_count);
    ClusterOptions options{.data_server_count = data_server_count};
    options.metadata.eviction_timeout = options.metadata.lease;
    options.metadata.allows_erasure_coding = true;
    return options;
  }

  ClientMachine& connect_client() {
    ClientMachine& machine = cluster.add_client();
    EXPECT_TRUE(simulator.run_until([&] { return machine.get_session() != nullptr; }, 30s));
    return machine;
  }

  static std::string get_path(size_t index) { return fmt::format("/{}", index); }

  void write_text(client::File& file, uint64_t offset, std::string_view text) {
    const std::array pieces{client::WritePiece{offset, text}};
    EXPECT_THAT(simulator.run_task(file.write(pieces), 10s), is_ok());
  }

  // Each file gets its path as its content.
  std::vector<FilePointer> write_files(ClientMachine& machine) {
    std::vector<FilePointer> files;
    for (size_t index = 0; index < kFileCount; ++index) {
      pb::Open::Request request = make_open_request(get_path(index), true);
      request.mutable_striping()->set_stripe_count(kStripeCount);
      request.mutable_striping()->set_stripe_unit(kStripeUnit);
      request.set_mode(0644);
      files.push_back(simulator.run_task(machine.get_session()->open(request)).value());
    }
    for (size_t index = 0; index < kFileCount; ++index)
      write_text(*files[index], 0, get_path(index));
    std::vector<Task<Status>> syncs;
    syncs.reserve(files.size());
    for (const FilePointer& file : files) syncs.push_back(file->sync());
    EXPECT_THAT(simulator.run_task(wait_for_all(machine.get_node(), std::move(syncs)), 20s),
                is_ok());
    return files;
  }

  void expect_readable_files() {
    client::Session& session = *connect_client().get_session();
    for (size_t index = 0; index < kFileCount; ++index) {
      const FilePointer file =
          simulator.run_task(session.open(make_open_request(get_path(index), false))).value();
      std::string content(get_path(index).size(), '?');
      const std::array pieces{client::ReadPiece{0, content}};
      ASSERT_THAT(simulator.run_task(file->read(pieces), 10s), is_ok());
      EXPECT_EQ(content, get_path(index));
    }
  }

  SimulatedDisk& get_disk(size_t index) { return cluster.get_data_machines()[index]->get_disk(); }
  size_t count_logs() {
    return std::ranges::count_if(get_disk(0).take_snapshot(),
                                 [](const auto& entry) { return entry.first.ends_with(".log"); });
  }

  Simulator simulator{1};
  Cluster cluster;
};

TEST_F(ManyFilesTest, RecordsOnAFullDiskBlockNoReadAndAreStoredLater) {
  ClientMachine& machine = connect_client();
  for (const FilePointer& file : write_files(machine)) {
    ASSERT_THAT(simulator.run_task(file->close()), is_ok());
  }
  simulator.run_for(10s);
  const uint64_t used_bytes = get_disk(0).get_used_bytes();
  for (const size_t index : {0, 1}) {
    get_disk(index).get_options().capacity_bytes = get_disk(index).get_used_bytes();
  }
  for (size_t index = 0; index < kFileCount; ++index) {
    pb::SetAttributes::Request request;
    *request.mutable_location() = client::make_location(get_path(index));
    request.set_mode(0600);
    ASSERT_THAT(simulator.run_task(machine.get_session()->call(request)), is_ok());
  }
  simulator.run_for(10s);
  expect_readable_files();

  for (const size_t index : {0, 1}) get_disk(index).get_options().capacity_bytes = kGiB;
  simulator.run_for(20s);
  EXPECT_GE(get_disk(0).get_used_bytes(), used_bytes + kFileCount * kBlockSize);
  EXPECT_THAT(cluster.wait_until_healthy(10s), is_ok());
  expect_readable_files();
}

TEST_F(ManyFilesTest, KilledJobCreatesNoReplica) {
  ClientMachine& machine = connect_client();
  std::vector<FilePointer> files = write_files(machine);
  ASSERT_EQ(count_logs(), kFileCount);
  // One batch on a stripe that has no record.
  cluster.get_network().set_frame_filter([](const FrameEvent& event) {
    return event.frame.method == pb::LayoutCommit::ID ? FrameAction::kDrop : FrameAction::kDeliver;
  });
  write_text(*files[0], kStripeUnit, "uncommitted");
  ASSERT_TRUE(simulator.run_until([&] { return count_logs() > kFileCount; }, 20s));
  cluster.get_network().set_isolated(machine.get_node(), true);
  simulator.run_for(60s);
  EXPECT_EQ(count_logs(), kFileCount + 1);

  pb::DescribeLayout::Request request;
  *request.mutable_location() = client::make_location(get_path(0));
  const auto layout = simulator.run_task(cluster.call_as_operator<pb::DescribeLayout>(request));
  ASSERT_THAT(layout, is_ok());
  EXPECT_THAT(layout->view().stripe_versions(), testing::ElementsAre(2, 1));
  expect_readable_files();
}

// Each server runs as many copies as it has open logs, and is a source for the other servers.
class ManyCopiesTest : public ManyFilesTest {
 protected:
  ManyCopiesTest() : ManyFilesTest(/*data_server_count=*/5, /*open_log_count=*/4) {}
};

TEST_F(ManyCopiesTest, CopiesBetweenServersDoNotDeadlockOnOpenLogs) {
  ClientMachine& machine = connect_client();
  pb::SetExtendedAttribute::Request request;
  *request.mutable_location() = client::make_location("/");
  request.set_name(kStripingAttribute);
  request.set_value("erasure_coding=2+2");
  ASSERT_THAT(simulator.run_task(machine.get_session()->call(request)), is_ok());
  for (const FilePointer& file : write_files(machine)) {
    ASSERT_THAT(simulator.run_task(file->close()), is_ok());
  }
  ASSERT_THAT(drain_server(cluster, *cluster.get_data_machines().front()), is_ok());
  expect_readable_files();
}

}  // namespace
}  // namespace leasefs::simulation
