// Pipelined copies between local files and the cluster.
#pragma once

#include "admin/blocking_session.h"

namespace leasefs::admin {

// Called after each chunk, and once more before the destination is replaced. `total_bytes` is 0 for
// a stream. An error cancels the transfer.
using TransferObserver = std::function<Status(uint64_t copied_bytes, uint64_t total_bytes)>;

struct TransferResult {
  std::string destination;
  uint64_t byte_count = 0;
};

// In both directions the local path "-" is the standard stream. A regular file gets its name only
// when it is complete and saved, and takes over the permissions of the file that it replaces.
Result<TransferResult> upload_file(BlockingSession& session, const std::string& local_path,
                                   const ClusterPath& remote_path, pb::StripingOptions striping,
                                   const TransferObserver& observe);
Result<TransferResult> download_file(BlockingSession& session, const ClusterPath& remote_path,
                                     const std::string& local_path,
                                     const TransferObserver& observe);

}  // namespace leasefs::admin
