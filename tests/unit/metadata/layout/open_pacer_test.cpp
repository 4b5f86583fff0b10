#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

using OpenPacerTest = ClusterFixture;

TEST_F(OpenPacerTest, AdmittedClientDoesNotWaitAgainWhileOthersAreQueued) {
  ScriptedClient& holder = add_client();
  ScriptedClient& admitted = add_client();
  ScriptedClient& queued = add_client();
  for (int index = 0; index < 64; ++index) holder.open_file("/shared");
  holder.returns_layouts = false;
  holder.open_file("/recalled");
  // These OPENs stay in progress, because the recall of the only writer does not end.
  for (int index = 0; index < 300; ++index) {
    std::ignore = admitted.start_call<pb::Open>(make_open_request("/recalled"));
  }
  simulator_.run_for(100ms);
  for (int index = 0; index < 4000; ++index) {
    std::ignore = queued.start_call<pb::Open>(make_open_request("/recalled"));
  }
  simulator_.run_for(5s);
  EXPECT_LT(measure_time([&] { admitted.open_file("/shared"); }), 100ms);
  ScriptedClient& newcomer = add_client();
  EXPECT_GT(measure_time([&] { newcomer.open_file("/shared"); }), 1s);
}

}  // namespace
}  // namespace leasefs::metadata
