// A copy session whose target has failed must not keep the segments of a deleted replica.
#include "data/copy/peer.pb.h"
#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

using AbandonedSessionTest = ServerFixture;

TEST_F(AbandonedSessionTest, RemovalFreesSpaceWhileTheTargetIsSilent) {
  for (uint64_t index = 0; index < 4; ++index) commit_bytes(index * 4 * kMiB, 4 * kMiB);
  simulation::Node& target = simulator_.add_node("target");
  const auto channel = rpc::Channel::create(
      target, network_.attach_node(target, rpc::Role::kServer).connect(get_name(0)), nullptr);
  pb::OpenCopy::Request request;
  request.set_server_name(get_name(0));
  request.set_file_id(kFileId);
  request.set_epoch(make_ticket().epoch());
  request.set_needs_extents(true);
  const auto response = get_value(simulator_.run_task(channel->call<pb::OpenCopy>(request, 1s)));
  ASSERT_NE(response.reply.session_id(), 0);
  ASSERT_GT(hosts_[0].disk.get_used_bytes(), 16 * kMiB);

  place_replica(0, std::nullopt);
  simulator_.run_for(10s);
  EXPECT_LT(hosts_[0].disk.get_used_bytes(), kMiB);
}

}  // namespace
}  // namespace leasefs::data
