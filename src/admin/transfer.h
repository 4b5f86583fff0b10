// Pipelined copies between local files and the cluster.
#pragma once

#include "admin/blocking_session.h"

namespace leasefs::admin {

// Called after each chunk. `total_bytes` is 0 for a stream. An error cancels the transfer.
using TransferObserver = std::function<Status(uint64_t copied_bytes, uint64_t total_bytes)>;

struct TransferResult {
  std::string destination;
  uint64_t byte_count = 0;
};

// In both directions, a destination that is a directory receives a file with the source's name, and
// the local path "-" is the standard stream. A regular file gets its name only when it is complete.
Result<TransferResult> upload_file(BlockingSession& session, const std::string& local_path,
                                   std::string remote_path, pb::StripingOptions striping,
                                   const TransferObserver& observe);
Result<TransferResult> download_file(BlockingSession& session, const std::string& remote_path,
                                     std::string local_path, const TransferObserver& observe);

// Returns the entry with the name of `source` in `destination` if that is a directory of the
// cluster, and otherwise `destination`.
std::string resolve_destination(BlockingSession& session, const std::string& source,
                                const std::string& destination);

}  // namespace leasefs::admin
