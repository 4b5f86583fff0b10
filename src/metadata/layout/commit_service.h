// LAYOUTCOMMIT: the commit point of every write.
#pragma once

#include "metadata/layout/commit_checker.h"
#include "metadata/layout/layout_encoder.h"
#include "metadata/servers/data_servers.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

class QuotaGrants;

class CommitService {
 public:
  CommitService(Term& term, Sessions& sessions, DataServers& servers, LayoutEncoder& encoder,
                const QuotaGrants& quota_grants);

  Task<Result<pb::LayoutCommit::Reply>> commit_layout(const Caller& caller,
                                                      const pb::LayoutCommit::Request& request);

 private:
  void write_commit(const Caller& caller, const Layout& layout,
                    const pb::LayoutCommit::Request& request);
  pb::LayoutCommit::Reply make_reply(const pb::LayoutCommit::Request& request, const Caller& caller,
                                     pb::LayoutCommit::Reply reply);

  Term& term_;
  Sessions& sessions_;
  const DataServers& servers_;
  LayoutEncoder& encoder_;
  const QuotaGrants& quota_grants_;
  CommitChecker checker_;
  KeyedCondition replicas_changed_;  // By file id.
  std::optional<Timer> recheck_timer_;
};

}  // namespace leasefs::metadata
