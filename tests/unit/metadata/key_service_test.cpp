#include "protocol/key_policy.pb.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

using KeyServiceTest = ClusterFixture;

TEST_F(KeyServiceTest, RevocationCoversClientThatReconnectsLateAfterFailover) {
  ScriptedClient& client = add_client(rpc::Role::kClient, 1000);
  client.credentials.set_user_id(1000);
  client.open_file("/file");
  client.node.set_paused(true);
  fail_over();

  pb::SetKeyPolicy::Request request;
  request.set_name("user-1000");
  request.set_is_revoked(true);
  auto revocation = operator_->start_call<pb::SetKeyPolicy>(request);
  simulator_.run_for(2s);
  EXPECT_FALSE(revocation.is_ready());
  EXPECT_EQ(get_status().layout_count(), 1);

  client.node.set_paused(false);
  EXPECT_LT(measure_time([&] {
              get_value(operator_->finish_call<pb::SetKeyPolicy>(std::move(revocation)));
            }),
            3s);
  EXPECT_EQ(get_status().layout_count(), 0);
}

}  // namespace
}  // namespace leasefs::metadata
