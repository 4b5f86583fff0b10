#include "data/service/expiry_verifier.h"

#include <gmock/gmock.h>

namespace leasefs::data {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Each server's name equals its address.
pb::GetServers::Reply make_server_map(const std::vector<std::string>& addresses) {
  pb::GetServers::Reply server_map;
  for (const std::string& address : addresses) {
    pb::ServerAddress& server = *server_map.add_servers();
    server.set_name(address);
    server.set_address(address);
    server.set_is_up(true);
  }
  return server_map;
}

TEST(ClockPeerTest, ServersOnTheOwnHostAreExcluded) {
  EXPECT_THAT(select_clock_peers(make_server_map({"a:1", "a:2", "a:3", "b:1"}), "a:1"),
              ElementsAre("b:1"));
}

TEST(ClockPeerTest, ClusterOnOneHostUsesItsOtherServers) {
  EXPECT_THAT(select_clock_peers(make_server_map({"a:1", "a:2"}), "a:2"), ElementsAre("a:1"));
  EXPECT_THAT(select_clock_peers(make_server_map({"a:1"}), "a:1"), IsEmpty());
}

TEST(ClockPeerTest, DistantServersThatAreUpArePreferred) {
  auto server_map = make_server_map({"a:1", "b:1", "c:1", "d:1", "e:1", "f:1"});
  server_map.mutable_servers(4)->set_is_up(false);
  EXPECT_THAT(select_clock_peers(server_map, "a:1"), ElementsAre("d:1", "f:1", "b:1", "c:1"));
}

}  // namespace
}  // namespace leasefs::data
