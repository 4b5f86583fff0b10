// STATPATH, which also opens its last step and leases its directories.
#pragma once

#include "metadata/layout/layout_encoder.h"
#include "metadata/namespace/directory_leases.h"

namespace leasefs::metadata {

class PathService {
 public:
  PathService(Term& term, const Sessions& sessions, LayoutEncoder& encoder,
              DirectoryLeases& directory_leases)
      : term_(term), sessions_(sessions), encoder_(encoder), directory_leases_(directory_leases) {}

  // Completes once the result may be revealed.
  Task<Result<pb::StatPath::Reply>> stat_path(const Caller& caller,
                                              const pb::StatPath::Request& request);

 private:
  Term& term_;
  const Sessions& sessions_;
  LayoutEncoder& encoder_;
  DirectoryLeases& directory_leases_;
};

}  // namespace leasefs::metadata
