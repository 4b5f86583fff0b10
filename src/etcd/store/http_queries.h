// What an etcd member reports only over HTTP. Each call blocks for up to a few seconds.
#pragma once

#include "etcd/store/certificates.h"

namespace leasefs::etcd {

// Version 3.4 has the quota only as a Prometheus metric.
Result<uint64_t> query_quota(const std::string& client_address, const TlsCredentials& credentials);

// The syncs of a member's write-ahead log since its start.
struct SyncTotals {
  double count = 0;
  double seconds = 0;
};

Result<SyncTotals> query_sync_totals(const std::string& client_address,
                                     const TlsCredentials& credentials);

// The peer port answers also while the member has no quorum.
Result<uint64_t> query_cluster_id(const std::string& peer_address,
                                  const TlsCredentials& credentials);

}  // namespace leasefs::etcd
