// The state that links keep across failed calls.
#include "client/links/data_server_pool.h"
#include "protocol/admin.pb.h"
#include "rpc/metadata_link.h"
#include "unit/client/client_fixture.h"

namespace leasefs::client {
namespace {

class CommandServer : public ScriptedServer {
 public:
  CommandServer(simulation::SimulatedNetwork& network, simulation::Node& server_node)
      : ScriptedServer(network, server_node) {
    add_method(&CommandServer::serve_locate);
    add_method(&CommandServer::serve_probe);
    add_method(&CommandServer::accept_request<pb::SetDraining>);
  }

 private:
  Result<rpc::Response<pb::Locate>> serve_locate(rpc::Call<pb::Locate>& call) {
    auto response = accept_request(call);
    response->reply.set_term(1);
    return response;
  }
  Result<rpc::Response<pb::Probe>> serve_probe(rpc::Call<pb::Probe>& call) {
    auto response = accept_request(call);
    response->reply.set_term(1);
    response->reply.set_time(node.get_time().time_since_epoch().count());
    return response;
  }
};

class ResendTest : public ClientTest {
 protected:
  simulation::Node& node_ = simulator.add_node("caller");
  rpc::Network& node_network_ = network.attach_node(node_, rpc::Role::kClient);
};

TEST_F(ResendTest, CommandGetsANewSendTimeOnlyAfterRetryLater) {
  CommandServer server(network, simulator.add_node("commands"));
  rpc::MetadataLink link(node_, node_network_, {.addresses = {"commands"}});
  server.reply_delays[pb::SetDraining::ID] = 2s;
  auto result = start_task(link.call<pb::SetDraining>({}, 60s));
  simulator.run_for(1s);
  server.failures[pb::SetDraining::ID] = ErrorCode::kRetryLater;
  server.close_channels();
  simulator.run_for(1s);
  server.failures.clear();
  EXPECT_THAT(run_task(std::move(result)), is_ok());
  const auto requests = server.get_requests<pb::SetDraining>();
  ASSERT_EQ(requests.size(), 3U);
  EXPECT_EQ(requests[1].send_time(), requests[0].send_time());
  EXPECT_GT(requests[2].send_time(), requests[1].send_time());
}

TEST_F(ResendTest, RepliesOfAnotherServerDoNotHideAnUnreachableOne) {
  DataServerPool pool(node_, node_network_);
  DataServerLink& link = pool.get_link(2);
  pb::ServerAddress address;
  address.set_name("ds2");
  address.set_address("ds1");
  link.set_address(address);
  get_server(1).failures[pb::Confirm::ID] = ErrorCode::kDisconnected;
  pb::Confirm::Request request;
  for (int attempt = 0; attempt < 4; ++attempt) {
    EXPECT_THAT(run_task(link.confirm(request)), has_error_code(ErrorCode::kDisconnected));
    EXPECT_TRUE(run_task(link.ping_server()));
    simulator.run_for(1s);
  }
  EXPECT_TRUE(link.is_unreachable());

  get_server(1).failures[pb::Confirm::ID] = ErrorCode::kNotReady;
  EXPECT_THAT(run_task(link.confirm(request)), has_error_code(ErrorCode::kNotReady));
  EXPECT_FALSE(link.is_failing());
}

}  // namespace
}  // namespace leasefs::client
