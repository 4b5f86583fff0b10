#include "etcd/member/start_order.h"

#include <asio/connect.hpp>
#include <asio/ip/tcp.hpp>

namespace leasefs::etcd {
namespace {

constexpr Duration kCallTimeout = 1s;

// Raft's order of logs, with names for ties.
auto get_rank(const pb::GetLogPosition::Reply& reply, const std::string& name) {
  return std::tuple(reply.has_position(), reply.position().term(), reply.position().index(), name);
}

// An etcd that has had no quorum since its start answers no client, so only this shows that it
// runs.
bool accepts_connections(const MemberAddress& member) {
  asio::io_context context;
  std::error_code error;
  const auto endpoints = asio::ip::tcp::resolver(context).resolve(
      member.host, std::to_string(member.peer_port), error);
  asio::ip::tcp::socket socket(context);
  bool is_connected = false;
  asio::async_connect(socket, endpoints, [&](std::error_code connect_error, const auto&) {
    is_connected = !connect_error;
  });
  context.run_for(kCallTimeout);
  return is_connected;
}

}  // namespace

StartOrder::StartOrder(const MemberOptions& options)
    : options_(options), network_(rpc::create_tcp_network(runtime_, options.server_key)) {
  dispatcher_.add_handler(rpc::Role::kServer, this, &StartOrder::serve_position);
}

StartOrder::~StartOrder() {
  runtime_.run_locked([this] { server_.reset(); });
  runtime_.stop();
}

Status StartOrder::publish_position(const std::string& listen_address,
                                    std::optional<pb::LogPosition> position) {
  if (position) *own_reply_.mutable_position() = *position;
  Result<std::string> address;
  runtime_.run_locked(
      [&] { address = server_.emplace(runtime_, dispatcher_).listen(*network_, listen_address); });
  RETURN_IF_ERROR(address);
  return {};
}

Task<Result<rpc::Response<pb::GetLogPosition>>> StartOrder::serve_position(
    rpc::Call<pb::GetLogPosition> /*call*/) {
  co_return own_reply_;
}

Task<Result<pb::GetLogPosition::Reply>> StartOrder::fetch_position(std::string address) {
  const auto channel = rpc::Channel::create(runtime_, network_->connect(address), nullptr);
  CO_ASSIGN_OR_RETURN(auto response, co_await channel->call<pb::GetLogPosition>({}, kCallTimeout));
  co_return std::move(response.reply);
}

Result<StartOrder::Step> StartOrder::find_next_step() {
  size_t running_count = 0;
  Result<Step> step = Step::kStart;
  for (const MemberAddress& member : options_.members) {
    if (member.name == options_.name) continue;
    if (const auto reply = runtime_.run_task(fetch_position(member.get_peer_address()))) {
      if (step && get_rank(*reply, member.name) > get_rank(own_reply_, options_.name)) {
        step = make_error(ErrorCode::kNotReady, "{} has to start first", member.name);
      }
    } else if (accepts_connections(member)) {
      ++running_count;
    } else {
      step = make_error(ErrorCode::kNotReady,
                        "there is no quorum, and {} may have entries that the others lack; start "
                        "it, or if it is lost, run `leasefs etcd init` here ({})",
                        member.name, reply.error().message);
    }
  }
  if (2 * running_count > options_.members.size()) return Step::kUseQuorum;
  if (own_reply_.has_position()) return step;
  return make_error(
      ErrorCode::kNotReady,
      "its directory is empty, damaged or a copy, and the others have no quorum (a new "
      "cluster needs `leasefs etcd init`)");
}

}  // namespace leasefs::etcd
