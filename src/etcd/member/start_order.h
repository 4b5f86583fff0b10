// Decides which etcd member may start while there is no quorum. See journal/etcd-members.md.
#pragma once

#include <map>

#include "etcd/member/member.h"
#include "etcd/member/start_order.pb.h"
#include "etcd/store/certificates.h"
#include "rpc/server.h"
#include "rpc/tcp_network.h"

namespace leasefs::etcd {

// Tests the peer port. An etcd that has had no quorum since its start answers no client, so only
// this shows that it runs.
bool accepts_connections(const MemberAddress& member);

// Any one member may have lost entries, so the first quorum must consist of the longest logs.
// A new cluster needs a majority of new members, and gets an id that no earlier cluster has.
class StartOrder {
 public:
  enum class Step { kStart, kUseQuorum, kCreateCluster };
  using MemberState = pb::GetLogPosition::Reply;

  StartOrder(const MemberOptions& options, const TlsCredentials& credentials);
  ~StartOrder();

  // Answers the other members on `listen_address` until this object is destroyed.
  Status publish_state(const std::string& listen_address, MemberState state);
  // Publishes that the empty directory has been initialized.
  void declare_new();
  // Returns kCreateCluster if this member is new and a majority has accepted one cluster token.
  // Otherwise returns kUseQuorum if a majority runs in one cluster without this member, and kStart
  // if every other one runs, publishes an earlier position, or belongs to another cluster than the
  // majority. Fails with kNotReady and the reason in other cases.
  Result<Step> find_next_step();
  // Valid after kCreateCluster.
  [[nodiscard]] uint64_t get_cluster_token() const { return cluster_token_; }

 private:
  struct PollResult {
    std::vector<std::string> waiting_names;
    std::vector<std::string> running_names;
    Status absence;  // An error if a member neither waits nor runs.
    Status refusal;  // An error if a member refuses the handshake, so that its log is unknown.
  };

  Task<Result<rpc::Response<pb::GetLogPosition>>> serve_position(
      rpc::Call<pb::GetLogPosition> call);
  Task<Status> exchange_states(MemberAddress member);
  PollResult poll_members();
  [[nodiscard]] bool is_majority(size_t member_count) const;
  [[nodiscard]] uint64_t find_majority_value(uint64_t (MemberState::*get_value)() const) const;
  [[nodiscard]] bool has_running_majority(const PollResult& poll) const;
  Result<Step> choose_step(const PollResult& poll);
  Error accept_cluster_token(const PollResult& poll);

  const MemberOptions& options_;
  const TlsCredentials& credentials_;
  // The latest state of each member by name, this one included. Accessed in `runtime_`.
  std::map<std::string, MemberState> states_;
  uint64_t cluster_token_ = 0;
  LocalTime new_since_;
  RealRuntime runtime_{1};
  std::unique_ptr<rpc::Network> network_;
  rpc::Dispatcher dispatcher_;
  std::optional<rpc::Server> server_;
};

}  // namespace leasefs::etcd
