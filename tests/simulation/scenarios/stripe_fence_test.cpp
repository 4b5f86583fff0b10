// What the replacement of one server's replicas costs the writers of a wide file.
#include "simulation/scenarios/checkpoint_fixture.h"

namespace leasefs::simulation {
namespace {

constexpr size_t kFencedServerCount = 40;
constexpr size_t kFencedWriterCount = 32;
constexpr uint64_t kFencedFileSize = 160 * kMiB;

class StripeFenceScenario : public CheckpointFixture {
 protected:
  StripeFenceScenario()
      : CheckpointFixture({.server_count = kFencedServerCount,
                           .writer_count = kFencedWriterCount,
                           .disk_bytes_per_second = kGiB,
                           .file_size = kFencedFileSize}) {}
};

TEST_F(StripeFenceScenario, OnlyWritesToMovedStripesAreRepeated) {
  SimulatedNetwork& network = cluster.get_network();
  network.set_options({.queues_only_payloads = true});
  for (const auto& server : cluster.get_data_machines()) {
    network.set_link_rate(server->get_node(), kMiB);
  }
  std::set<uint32_t> refused_stripes;
  size_t layout_get_count = 0;
  FrameMonitor& monitor = cluster.get_monitor();
  monitor.observe_replies<pb::Write>([&](auto&, const auto& request, const auto& reply, auto&) {
    for (const auto& failure : reply.failures()) {
      refused_stripes.insert(request.parts(failure.part_index()).stripe());
    }
  });
  monitor.observe_errors<pb::Write>([&](const auto& request, ErrorCode) {
    for (const auto& part : request.parts()) refused_stripes.insert(part.stripe());
  });
  simulator.schedule_event(4s, [&] {
    monitor.observe_requests<pb::LayoutGet>([&](auto&&...) { ++layout_get_count; });
    cluster.get_data_machines()[0]->crash_process();
  });
  run_checkpoint();
  fmt::print("{} refused stripes, {} LAYOUTGETs\n", refused_stripes.size(), layout_get_count);
  EXPECT_EQ(get_epoch(), 2);
  EXPECT_LE(refused_stripes.size(), count_file_replicas("/file", 1));
  EXPECT_LT(layout_get_count, kFencedWriterCount / 2);
}

}  // namespace
}  // namespace leasefs::simulation
