// The fixture of checkpoints on data servers whose disks have a limited bandwidth.
#pragma once

#include "protocol/placement.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {

struct CheckpointShape {
  size_t server_count = 0;
  size_t writer_count = 0;
  uint64_t disk_bytes_per_second = 0;
  uint64_t file_size = 0;
  size_t failure_domain_count = 0;
  uint32_t stripe_unit = 64 * kKiB;

  // With two mirrors, as limited by healthy disks.
  [[nodiscard]] constexpr Duration get_healthy_stall() const {
    return Duration(2s) * file_size / (server_count * disk_bytes_per_second);
  }
};

class CheckpointFixture : public testing::Test {
 protected:
  explicit CheckpointFixture(CheckpointShape shape);
  void SetUp() override;
  void TearDown() override;

  void set_slowdown(size_t server_index, double factor);
  // Returns the time from the first open to the last close.
  Duration write_file(const std::string& path, uint64_t size);
  // Writes the file of the shape and returns the stall.
  Duration run_checkpoint();
  // By default of that file.
  uint64_t get_epoch(const std::string& path = "/file");
  size_t count_file_replicas(const std::string& path, size_t server_index);

  Simulator simulator{1};
  Cluster cluster;

 private:
  Placement fetch_placement(const std::string& path);
  Task<Status> write_segment(size_t rank, std::string path, uint64_t segment_size);

  CheckpointShape shape_;
};

}  // namespace leasefs::simulation
