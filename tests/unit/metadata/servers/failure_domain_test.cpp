// The failure detector's rules for racks and for the absence of most servers.
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

class FailureDomainTest : public ClusterFixture {
 protected:
  static constexpr size_t kRackSize = 4;

  FailureDomainTest() : ClusterFixture(0) {
    for (size_t index = 0; index < 4 * kRackSize; ++index) {
      FakeDataServer& server = add_data_server();
      server.failure_domain = fmt::format("rack{}", index / kRackSize);
      server.heartbeat.set_backlog_bytes(kMiB);
      server.start_process();
    }
    simulator_.run_for(1s);
  }

  void report_rack(ScriptedClient& client, const pb::Layout& layout, size_t rack_index) {
    pb::LayoutError::Request request;
    request.set_layout_id(layout.layout_id());
    request.set_server_id(data_servers_[rack_index * kRackSize].id);
    request.set_is_domain_unreachable(true);
    get_value(client.call<pb::LayoutError>(request));
    simulator_.run_for(1s);
  }
  int count_rack_replicas(std::string_view path, size_t rack_index) {
    int count = 0;
    for (size_t index = 0; index < kRackSize; ++index) {
      count +=
          count_replicas(path, data_servers_[rack_index * kRackSize + index], pb::REPLICA_IN_SYNC);
    }
    return count;
  }
  // All but the last rack and one more server.
  void kill_most_servers() {
    for (size_t index = 0; index + 1 < 3 * kRackSize; ++index) data_servers_[index].kill_process();
  }

  ScriptedClient& client_ = add_client();
};

TEST_F(FailureDomainTest, OneReportOfARackMovesTheFilesOfItsClient) {
  const pb::Layout layout = client_.open_file("/reported");
  client_.open_file("/own");
  for (const char* path : {"/reported", "/reported", "/other"}) add_client().open_file(path);
  report_rack(client_, layout, 0);
  for (const char* path : {"/reported", "/own"}) {
    EXPECT_EQ(count_rack_replicas(path, 0), 0) << path;
    EXPECT_EQ(get_placement(path).epoch, 2) << path;
  }
  EXPECT_EQ(get_placement("/other").epoch, 1);
  client_.open_file("/new");
  EXPECT_EQ(count_rack_replicas("/new", 0), 0);
}

TEST_F(FailureDomainTest, MinorityOfWritersMovesOneRackAtATime) {
  const pb::Layout layout = client_.open_file("/file");
  for (int count = 0; count < 2; ++count) add_client().open_file("/file");
  for (const size_t rack_index : {0, 1}) report_rack(client_, layout, rack_index);
  EXPECT_EQ(get_placement("/file").epoch, 2);
}

TEST_F(FailureDomainTest, ReportAboutAServerThatHasJustReturnedIsIgnored) {
  data_servers_[0].kill_process();
  simulator_.run_for(3s);
  data_servers_[0].start_process();
  simulator_.run_for(1s);
  const pb::Layout layout = client_.open_file("/file");
  report_rack(client_, layout, 0);
  EXPECT_GT(count_rack_replicas("/file", 0), 0);
  simulator_.run_for(5s);
  report_rack(client_, layout, 0);
  EXPECT_EQ(count_rack_replicas("/file", 0), 0);
}

TEST_F(FailureDomainTest, SilentRackIsNoCongestion) {
  client_.open_file("/file");
  for (size_t index = 0; index <= kRackSize; ++index) data_servers_[index].node.set_paused(true);
  simulator_.run_for(options_.failure_timeout + 500ms);
  EXPECT_EQ(get_placement("/file").epoch, 2);
}

TEST_F(FailureDomainTest, AbsentMajorityIsReplacedAfterTenRepairDelays) {
  client_.open_file("/written");
  write_file("/closed");
  kill_most_servers();
  simulator_.run_for(10 * options_.repair_delay - 1s);
  for (const char* path : {"/written", "/closed"}) EXPECT_EQ(get_placement(path).epoch, 1) << path;
  simulator_.run_for(2s);
  EXPECT_GT(get_placement("/written").epoch, 1);
  EXPECT_EQ(get_placement("/closed").epoch, 1);
  simulator_.run_for(options_.repair_delay);
  EXPECT_GT(get_placement("/closed").epoch, 1);
}

TEST_F(FailureDomainTest, DrainEndsTheWaitForAnAbsentMajority) {
  client_.open_file("/file");
  kill_most_servers();
  simulator_.run_for(5s);
  pb::SetDraining::Request request;
  request.set_server_name(data_servers_[0].name);
  request.set_is_draining(true);
  get_value(operator_->call<pb::SetDraining>(request));
  simulator_.run_for(1s);
  EXPECT_GT(get_placement("/file").epoch, 1);
}

TEST_F(FailureDomainTest, NewFileWaitsForTheServersThatReturn) {
  for (FakeDataServer& server : data_servers_) server.kill_process();
  simulator_.run_for(5s);
  for (size_t index = 0; index < 2 * kRackSize; ++index) data_servers_[index].start_process();
  simulator_.run_for(500ms);
  pb::Open::Request request = make_open_request("/file");
  EXPECT_EQ(get_error_code(client_.call<pb::Open>(request)), ErrorCode::kRetryLater);
  simulator_.run_for(options_.failure_timeout);
  EXPECT_TRUE(client_.call<pb::Open>(request));
}

}  // namespace
}  // namespace leasefs::metadata
