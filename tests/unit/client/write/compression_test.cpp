// When a client compresses, and how it handles refused batches and invalid blocks.
#include "client/write/batch_compressor.h"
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
        for (const pb::Write::Part& part : request.parts()) {
          ++counts.first;
          if (part.batch().has_blocks()) ++counts.second;
        }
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

TEST_F(ClientCompressionTest, CompressionPausesWhileItsJobsAreSlowerThanTheDeliveries) {
  simulation::Node& node = simulator.add_node("starved");
  BatchCompressor compressor(node);
  const data::TestBatch batch({1, 1, 0}, 0, content_, 1);
  const auto run_job_of_100_ms = [&] {
    pb::Batch descriptor = batch.message;
    BufferList payload{batch.payload};
    TaskScope job;
    job.spawn(compressor.compress_batch(descriptor, payload, kMiB, pb::COMPRESSION_ALWAYS));
    node.set_paused(true);
    simulator.run_for(100ms);
    node.set_paused(false);
    ASSERT_TRUE(simulator.run_until([&] { return descriptor.has_blocks(); }, 1s));
  };
  const auto should_compress_at = [&](Duration time_per_mib, Duration duration) {
    for (Duration time{}; time < duration; time += time_per_mib) {
      compressor.record_delivery(kMiB, kMiB, 1s);
      simulator.run_for(time_per_mib);
    }
    return compressor.should_compress({batch.payload}, pb::COMPRESSION_AUTO);
  };
  EXPECT_FALSE(should_compress_at(1ms, 500ms));
  run_job_of_100_ms();
  EXPECT_TRUE(should_compress_at(10ms, 500ms));
  for (int count = 0; count < 30; ++count) run_job_of_100_ms();
  EXPECT_FALSE(should_compress_at(10ms, 500ms));
  EXPECT_TRUE(should_compress_at(200ms, 600ms));
  EXPECT_FALSE(should_compress_at(10ms, 500ms));
  EXPECT_TRUE(should_compress_at(10ms, 500ms));  // The slow jobs are forgotten.
}

TEST_F(ClientCompressionTest, SettingOfTheFileOverridesTheLatency) {
  for (const pb::Compression mode : {pb::COMPRESSION_ALWAYS, pb::COMPRESSION_NEVER}) {
    const bool is_always = mode == pb::COMPRESSION_ALWAYS;
    file.placement.compression = mode;
    EXPECT_EQ(write_field(open_file(connect_session(), true), is_always ? 1ms : 200ms), is_always);
  }
}

TEST_F(ClientCompressionTest, InvalidBlockIsRequestedAgainInItsOriginalForm) {
  store_bytes(0, content_);
  for (ScriptedDataServer& server : data_servers) server.sends_invalid_blocks = true;
  EXPECT_TRUE(load_contents() == content_);
}

}  // namespace
}  // namespace leasefs::client
