#include <sys/stat.h>

#include "protocol/trash.pb.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

class TrashExpiryTest : public ClusterFixture {
 protected:
  void remove_entries(Duration retention, int count) {
    pb::SetTrashRetention::Request request;
    request.set_retention_ns(retention.count());
    get_value(operator_->call<pb::SetTrashRetention>(request));
    for (int index = 0; index < count; ++index) {
      get_value(client_.make_node("/entry", S_IFIFO | 0644));
      get_value(client_.remove_path("/entry"));
    }
  }
  uint64_t count_entries() { return get_status().inode_count() - 1; }
  void step_wall_clocks(Duration step) {
    for (MetadataNode& server : metadata_nodes_) server.node.step_wall_clock(step);
  }

  ScriptedClient& client_ = add_client();
};

TEST_F(TrashExpiryTest, StepOfWallClockExpiresNoEntry) {
  remove_entries(24h, 600);
  step_wall_clocks(48h);
  simulator_.run_for(5s);
  EXPECT_EQ(count_entries(), 600);

  // This one is behind the others in the order of the wall clock.
  remove_entries(2s, 1);
  EXPECT_EQ(count_entries(), 601);
  simulator_.run_for(5s);
  EXPECT_EQ(count_entries(), 600);
  fail_over();
  simulator_.run_for(5s);
  EXPECT_EQ(count_entries(), 600);
}

}  // namespace
}  // namespace leasefs::metadata
