// LAYOUTCOMMIT: the commit point of every write.
#pragma once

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
  // Returns true if every writable replica of every listed stripe has acknowledged the batches in
  // its current incarnation. Otherwise adds the servers that have not to `reply`.
  bool check_acknowledgements(const File& file, const pb::LayoutCommit::Request& request,
                              pb::LayoutCommit::Reply& reply) const;
  // Applies check_commit_quorum() to each listed stripe.
  [[nodiscard]] Status check_redundancy(const File& file,
                                        const pb::LayoutCommit::Request& request) const;
  void write_commit(const Caller& caller, const Layout& layout,
                    const pb::LayoutCommit::Request& request);
  pb::LayoutCommit::Reply make_reply(const pb::LayoutCommit::Request& request, const Caller& caller,
                                     pb::LayoutCommit::Reply reply);

  Term& term_;
  Sessions& sessions_;
  const DataServers& servers_;
  LayoutEncoder& encoder_;
  const QuotaGrants& quota_grants_;
  KeyedCondition replicas_changed_;  // By file id.
  std::optional<Timer> recheck_timer_;
};

}  // namespace leasefs::metadata
