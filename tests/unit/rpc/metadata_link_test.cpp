#include "rpc/metadata_link.h"

#include <gtest/gtest.h>

#include "protocol/link.pb.h"
#include "rpc/server.h"
#include "simulation/network.h"

namespace leasefs::rpc {
namespace {

// Stores the caller's channel in `channel` and replies with term 1.
template <typename M>
Task<Result<Response<M>>> reply_with_term(ChannelPointer& channel, Call<M> call) {
  channel = call.channel;
  typename M::Reply reply;
  reply.set_term(1);
  co_return reply;
}

// An open channel would invoke the close callback of the destroyed link.
TEST(MetadataLinkTest, DestructorClosesAChannelThatHasOtherReferences) {
  simulation::Simulator simulator(1);
  simulation::SimulatedNetwork network(simulator);
  simulation::Node& server_node = simulator.add_node("server");
  simulation::Node& client_node = simulator.add_node("client");
  ChannelPointer server_channel;
  Dispatcher dispatcher;
  dispatcher.add_handler<pb::Locate>(
      Role::kClient, std::bind_front(reply_with_term<pb::Locate>, std::ref(server_channel)));
  dispatcher.add_handler<pb::Probe>(
      Role::kClient, std::bind_front(reply_with_term<pb::Probe>, std::ref(server_channel)));
  Server server(server_node, dispatcher, nullptr);
  ASSERT_TRUE(server.listen(network.attach_node(server_node, Role::kServer), "server:1"));
  auto link =
      std::make_unique<MetadataLink>(client_node, network.attach_node(client_node, Role::kClient),
                                     MetadataLink::Options{.addresses = {"server:1"}});
  ASSERT_TRUE(simulator.run_until([&] { return link->get_channel() != nullptr; }));

  const ChannelPointer client_channel = link->get_channel();
  link.reset();
  EXPECT_FALSE(client_channel->is_open());
  simulator.run_for(1s);
  EXPECT_FALSE(server_channel->is_open());
}

}  // namespace
}  // namespace leasefs::rpc
