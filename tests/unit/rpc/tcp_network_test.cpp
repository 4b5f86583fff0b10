#include "rpc/tcp_network.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <latch>

#include "protocol/data.pb.h"
#include "protocol/link.pb.h"
#include "rpc/metadata_link.h"
#include "rpc/server.h"

namespace leasefs::rpc {
namespace {

// A server whose WRITE echoes its payload, and whose PING requires the operator key.
class TcpNetworkTest : public testing::TestWithParam<Encryption> {
 protected:
  static constexpr size_t kIoThreadCount = 3;
  static constexpr uint64_t kReceiveBudget = 2 * kMiB;

  void SetUp() override {
    runtime.run_locked([&] {
      dispatcher.add_handler<pb::Write>(Role::kClient, this, &TcpNetworkTest::echo_payload);
      dispatcher.add_handler<pb::Ping>(Role::kOperator, this, &TcpNetworkTest::count_ping);
      dispatcher.add_handler(Role::kClient, this, &TcpNetworkTest::reply_with_term<pb::Locate>);
      dispatcher.add_handler(Role::kClient, this, &TcpNetworkTest::reply_with_term<pb::Probe>);
      server_network->enable_priorities();
      server_network->enable_arrival_times();
      server.emplace(runtime, dispatcher);
      address = server->listen(*server_network, "127.0.0.1:0").value();
    });
  }
  void TearDown() override { runtime.stop(); }

  Task<Result<Response<pb::Write>>> echo_payload(Call<pb::Write> call) {
    held_bytes += get_total_size(call.payload);
    max_held_bytes = std::max(max_held_bytes, held_bytes);
    co_await sleep_for(runtime, 1ms);
    held_bytes -= get_total_size(call.payload);
    co_return Response<pb::Write>({}, call.payload);
  }

  Task<Result<Response<pb::Ping>>> count_ping(Call<pb::Ping> /*call*/) {
    ++ping_count;
    co_return pb::Ping::Reply();
  }

  template <typename M>
  Task<Result<Response<M>>> reply_with_term(Call<M> /*call*/) {
    typename M::Reply reply;
    reply.set_term(1);
    co_return reply;
  }

  Task<Status> notify_and_ping() {
    const auto channel = Channel::create(runtime, server_network->connect(address), nullptr);
    channel->send_notification<pb::Ping>({});
    EXPECT_EQ(channel->get_pending_call_count(), 0);
    CO_RETURN_IF_ERROR(co_await channel->call<pb::Ping>({}, 30s));
    co_return {};
  }

  Task<Status> send_ping(Key key) {
    const auto network = create_tcp_network(runtime, key, GetParam());
    const auto channel = Channel::create(runtime, network->connect(address), nullptr);
    CO_RETURN_IF_ERROR(co_await channel->call<pb::Ping>({}, 30s));
    co_return {};
  }

  static Task<Status> check_echo(ChannelPointer channel, std::string bytes) {
    const Buffer buffer = Buffer::copy_from(bytes);
    const size_t half = bytes.size() / 2;
    CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await channel->call<pb::Write>(
            {}, 60s, {buffer.get_slice(0, half), buffer.get_slice(half, bytes.size() - half)}));
    EXPECT_TRUE(concatenate_buffers(response.payload).get_view() == bytes);
    co_return {};
  }

  Task<Status> echo_concurrently(Key key) {
    const auto network = create_tcp_network(runtime, key, GetParam());
    std::vector<Task<Status>> tasks;
    for (int channel_index = 0; channel_index < 8; ++channel_index) {
      const auto channel = Channel::create(runtime, network->connect(address), nullptr);
      for (const size_t size : {0, 1, 4096, 47008, 1 << 20, 16383, 700001}) {
        std::string bytes(size, 0);
        for (char& byte : bytes) byte = static_cast<char>(runtime.generate_random());
        tasks.push_back(check_echo(channel, std::move(bytes)));
      }
    }
    co_return co_await wait_for_all(runtime, std::move(tasks));
  }

  RealRuntime runtime{kIoThreadCount};
  Key server_key = generate_server_key();
  std::unique_ptr<Network> server_network =
      create_tcp_network(runtime, server_key, GetParam(), kReceiveBudget);
  Dispatcher dispatcher;
  std::optional<Server> server;
  std::string address;
  int ping_count = 0;
  uint64_t held_bytes = 0;
  uint64_t max_held_bytes = 0;
};

TEST_P(TcpNetworkTest, TransfersPayloadsWithinTheReceiveBudget) {
  EXPECT_TRUE(runtime.run_task(echo_concurrently(derive_key(server_key, Role::kClient))));
  EXPECT_GE(max_held_bytes, kMiB);
  EXPECT_LE(max_held_bytes, kReceiveBudget);
}

TEST_P(TcpNetworkTest, PrioritizedServerKeepsItsRoleAndItsFirstFrames) {
  EXPECT_TRUE(runtime.run_task(send_ping(server_key)));
  EXPECT_TRUE(runtime.run_task(echo_concurrently(server_key)));
}

TEST_P(TcpNetworkTest, MetadataCallCompletesWhileFileDataOccupiesAllIoThreads) {
  std::optional<MetadataLink> link;
  runtime.run_locked(
      [&] { link.emplace(runtime, *server_network, MetadataLink::Options{{address}}); });
  EXPECT_TRUE(runtime.run_task(link->wait_until_established(30s)));
  const auto call_finished = std::make_shared<std::latch>(1);
  for (size_t index = 0; index < kIoThreadCount; ++index) {
    asio::post(runtime.select_io_context(), [call_finished] { call_finished->wait(); });
  }
  EXPECT_TRUE(runtime.run_task(link->call<pb::Ping>({}, 30s)));
  call_finished->count_down();
  runtime.run_locked([&] { link.reset(); });
}

TEST_P(TcpNetworkTest, NotificationIsServedWithoutAPendingCall) {
  EXPECT_TRUE(runtime.run_task(notify_and_ping()));
  runtime.run_locked([&] { EXPECT_EQ(ping_count, 2); });
}

TEST_P(TcpNetworkTest, EnforcesTheRoleOfEachMethod) {
  EXPECT_TRUE(runtime.run_task(send_ping(derive_key(server_key, Role::kOperator))));
  EXPECT_TRUE(has_error(runtime.run_task(send_ping(derive_key(server_key, Role::kClient))),
                        ErrorCode::kNotPermitted));
}

TEST_P(TcpNetworkTest, RefusesWrongKeys) {
  Key changed_role = derive_key(server_key, Role::kClient);
  changed_role.role = Role::kOperator;
  Key changed_user = derive_key(server_key, Role::kOperator, 1000);
  changed_user.user_id = 0;
  Key other_server = derive_key(server_key, Role::kOperator);
  other_server.server_public_key = generate_server_key().server_public_key;
  for (const Key& key : {changed_role, changed_user, other_server, generate_server_key()}) {
    EXPECT_TRUE(has_error(runtime.run_task(send_ping(key)), ErrorCode::kUnauthenticated));
  }
}

TEST_P(TcpNetworkTest, ReportsAnInvalidAddress) {
  address = "127.0.0.1";
  const Status status = runtime.run_task(send_ping(server_key));
  ASSERT_TRUE(has_error(status, ErrorCode::kDisconnected));
  EXPECT_THAT(status.error().message, testing::HasSubstr("expected host:port"));
}

INSTANTIATE_TEST_SUITE_P(Encryptions, TcpNetworkTest,
                         testing::Values(Encryption::kNone, Encryption::kTls),
                         [](const auto& info) {
                           return std::string(get_encryption_name(info.param));
                         });

}  // namespace
}  // namespace leasefs::rpc
