#include "etcd/member/start_order.h"

#include <asio/connect.hpp>
#include <asio/ip/tcp.hpp>

#include "etcd/store/http_queries.h"

namespace leasefs::etcd {
namespace {

constexpr Duration kStartOrderCallTimeout = 1s;
// A member that misses the creation of its cluster has to join as a learner.
constexpr Duration kCreationDelay = 5s;
// etcd writes the initial membership in term 1, without a quorum.
constexpr uint64_t kBootstrapTerm = 1;

// Raft's order of logs, with names for ties.
auto get_rank(const pb::GetLogPosition::Reply& reply, const std::string& name) {
  return std::tuple(reply.has_position(), reply.position().term(), reply.position().index(), name);
}

bool are_different_clusters(uint64_t first_id, uint64_t second_id) {
  return first_id != 0 && second_id != 0 && first_id != second_id;
}

Error describe_existing_log(const std::string& name) {
  return {ErrorCode::kNotReady,
          fmt::format("its directory is empty, and that of {} is not; start the other members, or "
                      "to restore a backup, stop that one and delete its directory too",
                      name)};
}

}  // namespace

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
  context.run_for(kStartOrderCallTimeout);
  return is_connected;
}

StartOrder::StartOrder(const MemberOptions& options, const TlsCredentials& credentials)
    : options_(options),
      credentials_(credentials),
      network_(rpc::create_tcp_network(runtime_, options.server_key, options.encryption)) {
  dispatcher_.add_handler(rpc::Role::kServer, this, &StartOrder::serve_position);
}

StartOrder::~StartOrder() {
  runtime_.run_locked([this] { server_.reset(); });
  runtime_.stop();
}

Status StartOrder::publish_state(const std::string& listen_address, MemberState state) {
  states_[options_.name] = std::move(state);
  Result<std::string> address;
  runtime_.run_locked(
      [&] { address = server_.emplace(runtime_, dispatcher_).listen(*network_, listen_address); });
  RETURN_IF_ERROR(address);
  return {};
}

void StartOrder::declare_new() {
  runtime_.run_locked([this] {
    MemberState& own_state = states_[options_.name];
    if (!own_state.is_new()) new_since_ = runtime_.get_time();
    own_state.set_is_new(true);
  });
}

Task<Result<rpc::Response<pb::GetLogPosition>>> StartOrder::serve_position(
    rpc::Call<pb::GetLogPosition> call) {
  const std::string& name = call.request.sender_name();
  if (name != options_.name && std::ranges::count(options_.members, name, &MemberAddress::name)) {
    states_[name] = call.request.sender_state();
  }
  co_return states_[options_.name];
}

Task<Status> StartOrder::exchange_states(MemberAddress member) {
  pb::GetLogPosition::Request request;
  request.set_sender_name(options_.name);
  *request.mutable_sender_state() = states_[options_.name];
  const auto channel =
      rpc::Channel::create(runtime_, network_->connect(member.get_peer_address()), nullptr);
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await channel->call<pb::GetLogPosition>(request, kStartOrderCallTimeout));
  // The reply may have been overtaken by the member's request that announces its token.
  MemberState& state = states_[member.name];
  if (response.reply.is_new() && response.reply.cluster_token() == 0) {
    response.reply.set_cluster_token(state.cluster_token());
  }
  state = std::move(response.reply);
  co_return {};
}

StartOrder::PollResult StartOrder::poll_members() {
  PollResult poll;
  for (const MemberAddress& member : options_.members) {
    if (member.name == options_.name) continue;
    if (const Status status = runtime_.run_task(exchange_states(member))) {
      poll.waiting_names.push_back(member.name);
    } else if (has_error(status, ErrorCode::kUnauthenticated)) {
      // etcd does not answer the handshake, so a member that refuses it is not running.
      poll.refusal = make_error(ErrorCode::kNotReady,
                                "there is no quorum, and {} may have entries that the others lack; "
                                "give all members the same release, key_file and encryption ({})",
                                member.name, status.error().message);
    } else if (accepts_connections(member)) {
      poll.running_names.push_back(member.name);
      const Result<uint64_t> cluster_id = query_cluster_id(member.get_peer_address(), credentials_);
      runtime_.run_locked([&] {
        MemberState& state = states_[member.name];
        state.set_cluster_id(cluster_id.value_or(state.cluster_id()));
      });
    } else {
      poll.absence = make_error(ErrorCode::kNotReady,
                                "there is no quorum, and {} may have entries that the others lack; "
                                "start it, or if it is lost, run `leasefs etcd init` here ({})",
                                member.name, status.error().message);
    }
  }
  return poll;
}

Result<StartOrder::Step> StartOrder::find_next_step() {
  const PollResult poll = poll_members();
  Result<Step> step;
  runtime_.run_locked([&] { step = choose_step(poll); });
  return step;
}

bool StartOrder::is_majority(size_t member_count) const {
  return 2 * member_count > options_.members.size();
}

// Returns 0 if no majority agrees on another value.
uint64_t StartOrder::find_majority_value(uint64_t (MemberState::*get_value)() const) const {
  std::map<uint64_t, size_t> member_counts;
  for (const auto& [name, state] : states_) {
    const uint64_t value = (state.*get_value)();
    if (is_majority(++member_counts[value])) return value;
  }
  return 0;
}

// A member whose cluster id is unknown may belong to any cluster.
bool StartOrder::has_running_majority(const PollResult& poll) const {
  return std::ranges::any_of(poll.running_names, [&](const std::string& name) {
    return is_majority(std::ranges::count_if(poll.running_names, [&](const std::string& other) {
      return !are_different_clusters(states_.at(name).cluster_id(), states_.at(other).cluster_id());
    }));
  });
}

Result<StartOrder::Step> StartOrder::choose_step(const PollResult& poll) {
  const MemberState& own_state = states_[options_.name];
  if (own_state.is_new()) {
    cluster_token_ = find_majority_value(&MemberState::cluster_token);
    if (cluster_token_ != 0) return Step::kCreateCluster;
  }
  if (has_running_majority(poll)) return Step::kUseQuorum;
  RETURN_IF_ERROR(poll.refusal);
  if (own_state.is_new()) return tl::unexpected(accept_cluster_token(poll));
  if (!own_state.has_position()) {
    return make_error(ErrorCode::kNotReady,
                      "its directory is empty, damaged or a copy, and the others have no quorum; "
                      "start them (for a new cluster, stop it and run `leasefs etcd init`)");
  }
  const bool has_other_cluster = std::ranges::any_of(states_, [&](const auto& entry) {
    return are_different_clusters(entry.second.cluster_id(), own_state.cluster_id());
  });
  if (has_other_cluster &&
      find_majority_value(&MemberState::cluster_id) != own_state.cluster_id()) {
    return make_error(ErrorCode::kNotReady,
                      "the members' directories belong to different etcd clusters, and no majority "
                      "is known to be in its own");
  }
  RETURN_IF_ERROR(poll.absence);
  for (const std::string& name : poll.waiting_names) {
    const MemberState& state = states_[name];
    if (!are_different_clusters(state.cluster_id(), own_state.cluster_id()) &&
        get_rank(state, name) > get_rank(own_state, options_.name)) {
      return make_error(ErrorCode::kNotReady, "{} has to start first", name);
    }
  }
  return Step::kStart;
}

// The new member with the lowest name proposes a token, and the others accept the first one that
// they see. Returns the reason for waiting: the next poll announces the token to the others.
Error StartOrder::accept_cluster_token(const PollResult& poll) {
  MemberState& own_state = states_[options_.name];
  for (const std::string& name : poll.running_names) {
    if (!states_[name].is_new()) return describe_existing_log(name);
  }
  size_t new_count = 1;
  bool is_proposer = true;
  for (const std::string& name : poll.waiting_names) {
    const MemberState& state = states_[name];
    if (state.position().term() > kBootstrapTerm) return describe_existing_log(name);
    if (!state.is_new()) continue;
    ++new_count;
    is_proposer = is_proposer && options_.name < name;
  }
  for (const auto& [name, state] : states_) {
    if (own_state.cluster_token() == 0) own_state.set_cluster_token(state.cluster_token());
  }
  const bool has_waited =
      new_count == options_.members.size() || runtime_.get_time() - new_since_ >= kCreationDelay;
  if (own_state.cluster_token() == 0 && is_proposer && is_majority(new_count) && has_waited) {
    own_state.set_cluster_token(runtime_.generate_random() | 1);
  }
  return make_error(ErrorCode::kNotReady,
                    "its directory is empty, so it needs a quorum of the others, or for a new "
                    "cluster a majority of members that are empty and initialized")
      .value();
}

}  // namespace leasefs::etcd
