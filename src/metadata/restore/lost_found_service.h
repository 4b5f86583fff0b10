// The operator's access to the files that a restore has set aside. They have no name, and belong to
// user 0 with mode 0600. They are repaired, drained and scrubbed like any other file.
#pragma once

#include "metadata/namespace/directory_leases.h"
#include "metadata/quota/quota_checks.h"
#include "protocol/restore.pb.h"

namespace leasefs::metadata {

class LostFoundService {
 public:
  LostFoundService(Term& term, DirectoryLeases& directory_leases, QuotaGrants& quota_grants)
      : term_(term), directory_leases_(directory_leases), quota_grants_(quota_grants) {}

  Result<pb::ListLostFiles::Reply> list_files(const Caller& caller,
                                              const pb::ListLostFiles::Request& request);
  Result<pb::RecoverLostFile::Reply> recover_file(const Caller& caller,
                                                  const pb::RecoverLostFile::Request& request);
  Result<pb::RemoveLostFile::Reply> remove_file(const Caller& caller,
                                                const pb::RemoveLostFile::Request& request);

 private:
  Term& term_;
  DirectoryLeases& directory_leases_;
  QuotaGrants& quota_grants_;
};

}  // namespace leasefs::metadata
