// Asks an etcd member for its quota, which version 3.4 reports only as a Prometheus metric.
#pragma once

#include "etcd/store/certificates.h"

namespace leasefs::etcd {

// `address` is the member's client address. Blocks for up to a few seconds.
Result<uint64_t> query_quota(const std::string& address, const TlsCredentials& credentials);

}  // namespace leasefs::etcd
