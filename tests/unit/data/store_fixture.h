// One replica's store on a simulated disk.
#pragma once

#include "data/replica/replica_store.h"
#include "simulation/disk.h"
#include "unit/data/test_data.h"

namespace leasefs::data {

inline constexpr ReplicaKey kKey{7, 3};

// Transaction n of layout 1 is one batch.
class StoreFixture {
 public:
  // A `segment_size` of 0 leaves the default sizes.
  explicit StoreFixture(uint64_t seed = 1, uint64_t segment_size = 0)
      : simulator(seed), capacity_bytes(segment_size * SegmentPool::kMinSegmentsPerDisk) {
    open_store();
  }

  void open_store() {
    storage.emplace(node, disk, capacity_bytes);
    simulator.run_task(storage->refresh_space());
    storage->get_segment_pool().add_stored_files(get_value(simulator.run_task(disk.list_files())));
    store.emplace(*storage, get_value(simulator.run_task(recover_replica(*storage, kKey))));
  }
  void kill_process() {
    store.reset();
    storage.reset();
    node.crash();
    disk.kill_process();
  }
  void restart_after_power_loss() {
    kill_process();
    disk.lose_power();
    open_store();
  }

  Future<Status> start_write(uint64_t transaction, uint64_t offset, const std::string& bytes) {
    const TestBatch batch({1, transaction, 0}, offset, bytes, transaction);
    return store->append_batch(batch.message, batch.extents, batch.payload);
  }
  bool apply_commit(uint64_t transaction) {
    return store->apply_record({pb::RECORD_COMMIT, 1, 1, transaction});
  }
  // Writes `size` new bytes to `content` and to the file, and applies their commit.
  void commit_write(uint64_t offset, size_t size) {
    const uint64_t transaction = store->get_version() + 1;
    const std::string bytes = generate_bytes(size, transaction);
    get_value(simulator.run_task(start_write(transaction, offset, bytes)));
    ASSERT_TRUE(apply_commit(transaction));
    content.resize(std::max(content.size(), offset + size));
    content.replace(offset, size, bytes);
  }
  // Also makes the commit durable.
  void commit_append(size_t size) {
    commit_write(content.size(), size);
    get_value(simulator.run_task(store->sync_records()));
  }
  Result<std::string> read_bytes(uint64_t offset, uint64_t length) {
    DiskReadPlan plan;
    plan.add_range(*simulator.run_task(store->get_view()).index, {offset, offset + length});
    ASSIGN_OR_RETURN(const auto data, simulator.run_task(store->read(std::move(plan))));
    EXPECT_EQ(data.chunk_checksums, compute_chunk_checksums(data.buffers));
    return std::string(concatenate_buffers(data.buffers).get_view());
  }
  Result<std::string> read_content() { return read_bytes(0, content.size()); }
  uint64_t get_log_size() { return store->get_log().get_size(); }
  void flip_bit(uint64_t position) { disk.flip_bit(kKey.get_log_name(), position); }
  // Returns the version in the header, if the log is sealed.
  std::optional<uint64_t> read_sealed_version() {
    const OpenedLog opened = get_value(simulator.run_task(open_log(*storage, kKey)));
    return opened.is_sealed() ? std::optional(opened.log.header.sealed_version) : std::nullopt;
  }
  std::vector<std::string> list_segment_names() {
    std::vector<std::string> names;
    for (const auto& [start, segment] : store->get_log().get_segments()) {
      names.push_back(segment->id.get_file_name());
    }
    return names;
  }

  simulation::Simulator simulator;
  uint64_t capacity_bytes;
  simulation::Node& node = simulator.add_node("ds0");
  simulation::SimulatedDisk disk{node};
  std::optional<Storage> storage;
  std::optional<ReplicaStore> store;
  std::string content;
};

}  // namespace leasefs::data
