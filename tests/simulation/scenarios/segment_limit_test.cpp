// Recalls of a layout that has nearly the most segments that the metadata server allows.
#include "protocol/segment_limit.h"

#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

using SegmentLimitScenario = Scenario;

TEST_F(SegmentLimitScenario, HolderThatAnswersARecallKeepsItsWrites) {
  constexpr uint64_t kFirstGapOffset = 100;
  constexpr uint64_t kSegmentCount = 64;
  simulator.set_size_limit(std::string(kSegmentCountLimit.name), kSegmentCount);
  Client& holder = add_client();
  Client& other = add_client(pb::IOMODE_READ);
  for (uint64_t index = 0; index < kSegmentCount - 1; ++index) {
    const uint64_t offset = kFirstGapOffset + 2 * index;
    ASSERT_THAT(run_task(holder.file->get_file().return_layout({offset, offset + 1})), is_ok());
  }
  hold_frames<pb::LayoutReturn>(holder, rpc::FrameKind::kRequest);
  auto grant = start_task(other.file->get_file().acquire_layout({50, 60}, pb::IOMODE_EXCLUSIVE));
  auto write = start_task(holder.write_text(0, "data"));
  release_frames();
  ASSERT_THAT(run_task(std::move(grant)), is_ok());
  ASSERT_THAT(run_task(std::move(write)), is_ok());
  EXPECT_THAT(run_task(holder.file->close_file()), is_ok());
  EXPECT_EQ(read_file(), "data");
}

}  // namespace
}  // namespace leasefs::simulation
