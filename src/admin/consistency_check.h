// Compares the metadata with what the data servers store. It changes nothing.
#pragma once

#include "admin/admin_client.h"
#include "admin/blocking_session.h"

namespace leasefs::admin {

struct ConsistencyProblem {
  std::string subject;  // A path or the name of a data server.
  std::string description;
};

struct ConsistencyReport {
  uint64_t file_count = 0;
  uint64_t replica_count = 0;
  uint64_t changing_file_count = 0;  // Not judged, because they changed during every attempt.
  std::vector<std::string> paths_with_lost_transactions;
  std::vector<std::string> incomplete_paths;
  std::vector<ConsistencyProblem> problems;
};

// Receives the number of inodes that have been visited.
using ConsistencyProgress = std::function<void(uint64_t inode_count)>;

// Checks the files below `path` and in its trash. For the root directory, also checks the files
// without a name, and that no data server keeps a file that does not exist. Safe on a cluster in
// use: a difference counts only if it persists for a few seconds.
Result<ConsistencyReport> check_consistency(BlockingSession& session, AdminClient& admin_client,
                                            const ClusterPath& path,
                                            const ConsistencyProgress& report_progress);

}  // namespace leasefs::admin
