#include "rpc/metadata_link.h"

#include <gtest/gtest.h>

#include "protocol/clock_readings.pb.h"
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

class ConnectedLinkTest : public testing::Test {
 protected:
  void SetUp() override {
    dispatcher.add_handler<pb::Locate>(
        Role::kClient, std::bind_front(reply_with_term<pb::Locate>, std::ref(server_channel)));
    dispatcher.add_handler<pb::Probe>(
        Role::kClient, std::bind_front(reply_with_term<pb::Probe>, std::ref(server_channel)));
    ASSERT_TRUE(server.listen(network.attach_node(server_node, Role::kServer), "server:1"));
    link =
        std::make_unique<MetadataLink>(client_node, network.attach_node(client_node, Role::kClient),
                                       MetadataLink::Options{.addresses = {"server:1"}});
    ASSERT_TRUE(simulator.run_until([&] { return link->get_channel() != nullptr; }));
  }

  simulation::Simulator simulator{1};
  simulation::SimulatedNetwork network{simulator};
  simulation::Node& server_node = simulator.add_node("server");
  simulation::Node& client_node = simulator.add_node("client");
  ChannelPointer server_channel;
  Dispatcher dispatcher;
  Server server{server_node, dispatcher, nullptr};
  std::unique_ptr<MetadataLink> link;
};

// An open channel would invoke the close callback of the destroyed link.
TEST_F(ConnectedLinkTest, DestructorClosesAChannelThatHasOtherReferences) {
  const ChannelPointer client_channel = link->get_channel();
  link.reset();
  EXPECT_FALSE(client_channel->is_open());
  simulator.run_for(1s);
  EXPECT_FALSE(server_channel->is_open());
}

// After an outage, TCP's backoff can hold up one direction for as long again.
TEST_F(ConnectedLinkTest, ConnectionThatOnlyReceivesRequestsIsReplaced) {
  const ChannelPointer stalled_channel = link->get_channel();
  const ChannelPointer sending_channel = server_channel;
  std::optional<uint64_t> stalled_id;
  network.set_frame_filter([&](const simulation::FrameEvent& event) {
    if (!stalled_id) stalled_id = event.connection_id;
    const bool is_stalled = &event.source == &client_node && event.connection_id == *stalled_id;
    return is_stalled ? simulation::FrameAction::kDrop : simulation::FrameAction::kDeliver;
  });
  link->request_probe(0s);
  for (int index = 0; index < 40; ++index) {
    sending_channel->send_notification<pb::Probe>({});
    simulator.run_for(100ms);
  }
  network.set_frame_filter(nullptr);
  EXPECT_FALSE(stalled_channel->is_open());
  EXPECT_NE(link->get_channel(), nullptr);
}

Task<Result<Response<pb::Probe>>> answer_probe_late(Runtime& runtime, int& probe_count,
                                                    Call<pb::Probe> /*call*/) {
  ++probe_count;
  co_await sleep_for(runtime, 900ms);
  pb::Probe::Reply reply;
  reply.set_term(1);
  co_return reply;
}

Task<Result<Response<pb::Locate>>> refuse_as_standby(std::set<ChannelPointer>& channels,
                                                     Call<pb::Locate> call) {
  channels.insert(call.channel);
  co_return make_error(ErrorCode::kNotActive, "standby");
}

TEST(MetadataLinkTest, SlowServerCostsOneConnectionToTheStandby) {
  simulation::Simulator simulator(1);
  simulation::SimulatedNetwork network(simulator);
  simulation::Node& active_node = simulator.add_node("active");
  simulation::Node& standby_node = simulator.add_node("standby");
  simulation::Node& client_node = simulator.add_node("client");
  ChannelPointer active_channel;
  std::set<ChannelPointer> standby_channels;
  int probe_count = 0;
  Dispatcher active_dispatcher;
  Dispatcher standby_dispatcher;
  active_dispatcher.add_handler<pb::Locate>(
      Role::kClient, std::bind_front(reply_with_term<pb::Locate>, std::ref(active_channel)));
  active_dispatcher.add_handler<pb::Probe>(
      Role::kClient,
      std::bind_front(answer_probe_late, std::ref(active_node), std::ref(probe_count)));
  standby_dispatcher.add_handler<pb::Locate>(
      Role::kClient, std::bind_front(refuse_as_standby, std::ref(standby_channels)));
  Server active(active_node, active_dispatcher, nullptr);
  Server standby(standby_node, standby_dispatcher, nullptr);
  ASSERT_TRUE(active.listen(network.attach_node(active_node, Role::kServer), "active:1"));
  ASSERT_TRUE(standby.listen(network.attach_node(standby_node, Role::kServer), "standby:1"));
  const MetadataLink link(client_node, network.attach_node(client_node, Role::kClient),
                          {.addresses = {"active:1", "standby:1"}});
  ASSERT_TRUE(simulator.run_until([&] { return link.get_channel() != nullptr; }));
  standby_channels.clear();

  simulator.run_for(30s);
  EXPECT_GT(probe_count, 10);
  EXPECT_EQ(standby_channels.size(), 1);
}

Task<Result<Response<pb::Probe>>> answer_probe_of_large_cluster(Runtime& runtime, int& probe_count,
                                                                Call<pb::Probe> /*call*/) {
  ++probe_count;
  pb::Probe::Reply reply;
  reply.set_term(1);
  reply.set_time(runtime.get_time().time_since_epoch().count());
  reply.set_client_count(4000);
  co_return reply;
}

Task<Result<Response<pb::ReadClocks>>> hold_call(Runtime& runtime, Call<pb::ReadClocks> /*call*/) {
  co_await sleep_for(runtime, 1h);
  co_return pb::ReadClocks::Reply();
}

Task<> read_clocks(MetadataLink& link) {
  std::ignore = co_await link.call<pb::ReadClocks>({}, kNoTimeout);
}

TEST(MetadataLinkTest, QueuedCallInALargeClusterCausesOneEarlyProbe) {
  simulation::Simulator simulator(1);
  simulation::SimulatedNetwork network(simulator);
  simulation::Node& server_node = simulator.add_node("server");
  simulation::Node& client_node = simulator.add_node("client");
  ChannelPointer server_channel;
  int probe_count = 0;
  Dispatcher dispatcher;
  dispatcher.add_handler<pb::Locate>(
      Role::kClient, std::bind_front(reply_with_term<pb::Locate>, std::ref(server_channel)));
  dispatcher.add_handler<pb::Probe>(
      Role::kClient,
      std::bind_front(answer_probe_of_large_cluster, std::ref(server_node), std::ref(probe_count)));
  dispatcher.add_handler<pb::ReadClocks>(Role::kClient,
                                         std::bind_front(hold_call, std::ref(server_node)));
  Server server(server_node, dispatcher, nullptr);
  ASSERT_TRUE(server.listen(network.attach_node(server_node, Role::kServer), "server:1"));
  MetadataLink link(client_node, network.attach_node(client_node, Role::kClient),
                    {.addresses = {"server:1"}});
  ASSERT_TRUE(simulator.run_until([&] { return link.get_channel() != nullptr; }));

  TaskScope scope;
  for (int call_index = 0; call_index < 2; ++call_index) {
    probe_count = 0;
    client_node.post([&] { scope.spawn(read_clocks(link)); });
    simulator.run_for(800ms);
    EXPECT_EQ(probe_count, 1);
    simulator.run_for(6s);
    EXPECT_EQ(probe_count, 5);
  }
}

}  // namespace
}  // namespace leasefs::rpc
