// Sessions with `waits_through_outages`, as mounts have it.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

enum class Outage { kDataServers, kMetadataServers, kAllServers };

class HardMountScenario : public Scenario {
 protected:
  static constexpr Duration kOperationTimeout = 5s;

  HardMountScenario() {
    cluster.get_session_options().waits_through_outages = true;
    cluster.get_session_options().operation_timeout = kOperationTimeout;
  }

  std::vector<Machine*> stop_servers(Outage outage) {
    std::vector<Machine*> servers = cluster.list_servers();
    std::erase_if(servers, [&](const Machine* server) {
      const bool is_data_server = dynamic_cast<const DataMachine*>(server) != nullptr;
      return outage == (is_data_server ? Outage::kMetadataServers : Outage::kDataServers);
    });
    for (Machine* server : servers) server->crash_process(CrashKind::kPowerLoss);
    return servers;
  }

  Client& add_client_with_saved_text() {
    Client& client = add_client();
    EXPECT_THAT(run_task(client.write_text(0, "first")), is_ok());
    EXPECT_THAT(run_task(client.file->sync_file()), is_ok());
    return client;
  }
};

class OutageScenario : public HardMountScenario, public testing::WithParamInterface<Outage> {};

INSTANTIATE_TEST_SUITE_P(Servers, OutageScenario,
                         testing::Values(Outage::kDataServers, Outage::kMetadataServers,
                                         Outage::kAllServers));

TEST_P(OutageScenario, ReadsWritesAndCommitsWaitAndSucceed) {
  Client& reader = add_client_with_saved_text();
  Client& closer = add_client();
  Client& writer = add_client();
  ASSERT_THAT(run_task(closer.write_text(5, "second")), is_ok());
  const std::vector<Machine*> servers = stop_servers(GetParam());
  auto close = start_task(closer.file->close_file(), 2 * kLease);
  auto read = start_task(reader.file->read_ranges({{0, 5}}));
  auto write = start_task(writer.write_text(11, "third"), 60 * kOperationTimeout);
  EXPECT_FALSE(close.is_ready());
  EXPECT_FALSE(read.is_ready());
  for (Machine* server : servers) server->start_process();
  EXPECT_THAT(run_task(std::move(close)), is_ok());
  EXPECT_THAT(run_task(std::move(read)), is_ok());
  EXPECT_THAT(run_task(std::move(write)), is_ok());
  EXPECT_THAT(run_task(writer.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), "firstsecondthird");
}

TEST_P(OutageScenario, ShutdownEndsARunningWait) {
  Client& writer = add_client();
  ASSERT_THAT(run_task(writer.write_text(0, "first")), is_ok());
  const std::vector<Machine*> servers = stop_servers(GetParam());
  auto close = start_task(writer.file->close_file(), 10 * kOperationTimeout);
  EXPECT_FALSE(close.is_ready());
  writer.machine.get_session()->enable_timeouts();
  EXPECT_THAT(run_task(std::move(close), 2 * kOperationTimeout), fails_with(ErrorCode::kTimeout));
  for (Machine* server : servers) server->start_process();
  EXPECT_THAT(cluster.wait_until_healthy(60s), is_ok());
}

TEST_F(HardMountScenario, ExclusiveCreateWithALostReplyTakesEffectOnce) {
  const Client& client = connect_client();
  hold_frames<pb::Open>(client, rpc::FrameKind::kReply);
  pb::Open::Request request = make_open_request("/new", true);
  request.set_must_create(true);
  auto create = start_task(
      [](client::Session& session, pb::Open::Request open) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const auto file, co_await session.open(std::move(open)));
        co_return co_await file->close();
      }(*client.machine.get_session(), request),
      4 * kOperationTimeout);
  EXPECT_FALSE(create.is_ready());
  stop_holding_frames();
  EXPECT_THAT(run_task(std::move(create)), is_ok());
}

}  // namespace
}  // namespace leasefs::simulation
