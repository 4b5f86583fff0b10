// With a capacity below the size of the disk, the files take only the space that counts as used.
#include "unit/data/store_fixture.h"

namespace leasefs::data {
namespace {

class CapacityLimitTest : public testing::Test, public StoreFixture {};

TEST_F(CapacityLimitTest, NeitherPreallocatesNorKeepsSpares) {
  capacity_bytes = 32 * kGiB;
  restart_after_power_loss();
  for (int index = 0; index < 18; ++index) commit_append(kMiB);
  EXPECT_EQ(disk.get_used_bytes(), get_log_size());

  store->close();
  simulator.run_task(store->get_log().wait_until_stopped());
  get_value(simulator.run_task(storage->get_segment_pool().remove_log(
      kKey, store->get_log().get_segments(), store->get_log().get_stored_bytes())));
  store.reset();
  simulator.run_for(1s);
  EXPECT_EQ(disk.get_used_bytes(), 0);
}

}  // namespace
}  // namespace leasefs::data
