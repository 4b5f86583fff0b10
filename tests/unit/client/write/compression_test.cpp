// When a client compresses, and how it handles refused batches and invalid blocks.
#include "unit/client/client_fixture.h"
#include "unit/data/test_data.h"

namespace leasefs::client {
namespace {

class ClientCompressionTest : public ClientTest {
 protected:
  // Commits 32 MiB, 1 MiB at a time, and returns the share of the WRITEs that were compressed.
  double write_field(Handle handle, Duration write_latency) {
    for (ScriptedDataServer& server : data_servers) {
      server.reply_delays[pb::Write::ID] = write_latency;
    }
    const auto [initial_count, initial_compressed_count] = count_writes();
    for (int count = 0; count < 32; ++count) {
      EXPECT_THAT(run_task(write_bytes(handle, 0, content_)), is_ok());
      EXPECT_THAT(run_task(handle->sync()), is_ok());
    }
    const auto [count, compressed_count] = count_writes();
    return (compressed_count - initial_compressed_count) / (count - initial_count);
  }
  std::pair<double, double> count_writes() {
    std::pair<double, double> counts;
    for (const ScriptedDataServer& server : data_servers) {
      for (const pb::Write::Request& request : server.get_requests<pb::Write>()) {
        ++counts.first;
        if (request.batch().has_blocks()) ++counts.second;
      }
    }
    return counts;
  }

  std::string content_ = data::generate_field(kMiB, 1);
};

TEST_F(ClientCompressionTest, CompressionFollowsTheLatencyOfTheServers) {
  const Handle handle = open_file(connect_session(), true);
  EXPECT_EQ(write_field(handle, 200ms), 1);
  EXPECT_LT(write_field(handle, 1ms), 0.2);
  EXPECT_EQ(write_field(handle, 1ms), 0);
  EXPECT_GT(write_field(handle, 200ms), 0.8);
  EXPECT_TRUE(load_contents() == content_);
}

TEST_F(ClientCompressionTest, SettingOfTheFileOverridesTheLatency) {
  for (const pb::Compression mode : {pb::COMPRESSION_ALWAYS, pb::COMPRESSION_NEVER}) {
    const bool is_always = mode == pb::COMPRESSION_ALWAYS;
    file.placement.compression = mode;
    EXPECT_EQ(write_field(open_file(connect_session(), true), is_always ? 1ms : 200ms), is_always);
  }
}

TEST_F(ClientCompressionTest, ServerThatRefusesBlocksGetsOriginalBatchesUntilItIsUpgraded) {
  file.placement.compression = pb::COMPRESSION_ALWAYS;
  get_server(1).refuses_blocks = true;
  const Handle handle = open_file(connect_session(), true);
  EXPECT_NEAR(write_field(handle, 1ms), 0.5, 0.05);  // It has two of the four stripes.
  EXPECT_TRUE(load_contents() == content_);
  get_server(1).refuses_blocks = false;
  simulator.run_for(2min);
  EXPECT_EQ(write_field(handle, 1ms), 1);
}

TEST_F(ClientCompressionTest, InvalidBlockIsRequestedAgainInItsOriginalForm) {
  store_bytes(0, content_);
  for (ScriptedDataServer& server : data_servers) server.sends_invalid_blocks = true;
  EXPECT_TRUE(load_contents() == content_);
}

}  // namespace
}  // namespace leasefs::client
