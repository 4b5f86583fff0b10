// SETQUOTA, GETQUOTAS and STATFS.
#pragma once

#include "metadata/quota/quota_grants.h"
#include "protocol/quota.pb.h"

namespace leasefs::metadata {

// Reports the user and its groups, the directory, and the quotas above that.
pb::GetQuotas::Reply report_own_quotas(const State& state, const pb::Credentials& credentials,
                                       FileId directory_id);

class QuotaService {
 public:
  QuotaService(Term& term, const SpaceService& space, QuotaGrants& grants)
      : term_(term), space_(space), grants_(grants) {}

  Result<pb::SetQuota::Reply> set_quota(const Caller& caller, const pb::SetQuota::Request& request);
  Result<pb::GetQuotas::Reply> get_quotas(const Caller& caller,
                                          const pb::GetQuotas::Request& request);
  Result<pb::StatFileSystem::Reply> stat_file_system(const Caller& caller,
                                                     const pb::StatFileSystem::Request& request);

 private:
  Term& term_;
  const SpaceService& space_;
  QuotaGrants& grants_;
};

}  // namespace leasefs::metadata
