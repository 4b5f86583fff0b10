// The fixture of scenarios on one file with one stripe of 4+2 shards.
#pragma once

#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {

class ShardScenario : public testing::Test {
 protected:
  static constexpr RedundancyScheme kScheme{4, 2};
  static constexpr const char* kPath = "/coded";

  explicit ShardScenario(size_t server_count = 6);
  void SetUp() override;
  void TearDown() override;

  std::shared_ptr<client::File> open_file(bool is_writable);
  // Writes new bytes through `writer` and to `content`, without a commit.
  void write_bytes(uint64_t offset, size_t size, bool is_compressible = false);
  void commit_bytes(uint64_t offset, size_t size, bool is_compressible = false);
  // Commits small, large, compressed, partly overwritten and truncated batches around a hole.
  void commit_mixed_content();
  void close_writer();

  Result<std::string> read_range(client::File& file, ByteRange range);
  // Reads the whole file on a new client.
  testing::AssertionResult has_content();

  // Returns the machine of the first writable replica with `shard_index`.
  DataMachine& find_shard(uint32_t shard_index);
  void replace_disks(const std::vector<uint32_t>& shard_indexes);
  // Expects the content while the servers of `shard_indexes` are down.
  void expect_content_without(const std::vector<uint32_t>& shard_indexes);
  // Returns the sum of the servers' results.
  pb::ScrubProgress run_scrub();

  Simulator simulator{1};
  Cluster cluster;
  std::shared_ptr<client::File> writer;
  std::string content;
};

}  // namespace leasefs::simulation
