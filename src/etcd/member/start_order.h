// Decides which etcd member may start while there is no quorum. See journal/etcd-members.md.
#pragma once

#include "etcd/member/member.h"
#include "etcd/member/start_order.pb.h"
#include "rpc/server.h"
#include "rpc/tcp_network.h"

namespace leasefs::etcd {

// Any one member may have lost entries, so the first quorum must consist of the longest logs.
class StartOrder {
 public:
  enum class Step { kStart, kUseQuorum };

  explicit StartOrder(const MemberOptions& options);
  ~StartOrder();

  // Answers the other members on `listen_address` until this object is destroyed. `position` is
  // nullopt if the member may not vote with its directory.
  Status publish_position(const std::string& listen_address,
                          std::optional<pb::LogPosition> position);
  // Returns kUseQuorum if a majority runs without this member, and otherwise kStart if every other
  // one runs or publishes an earlier position. Fails with kNotReady and the reason in other cases.
  Result<Step> find_next_step();

 private:
  Task<Result<rpc::Response<pb::GetLogPosition>>> serve_position(
      rpc::Call<pb::GetLogPosition> call);
  Task<Result<pb::GetLogPosition::Reply>> fetch_position(std::string address);

  const MemberOptions& options_;
  pb::GetLogPosition::Reply own_reply_;
  RealRuntime runtime_{1};
  std::unique_ptr<rpc::Network> network_;
  rpc::Dispatcher dispatcher_;
  std::optional<rpc::Server> server_;
};

}  // namespace leasefs::etcd
