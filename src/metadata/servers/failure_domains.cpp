#include "metadata/servers/failure_domains.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace leasefs::metadata {

size_t count_independent_failures(const std::deque<RegisteredServer>& servers,
                                  ServerPredicate is_affected) {
  absl::flat_hash_map<uint32_t, size_t> counts_by_domain;
  size_t total_count = 0;
  size_t max_count = 1;
  for (const RegisteredServer& server : servers) {
    if (!is_affected(server)) continue;
    ++total_count;
    max_count = std::max(max_count, ++counts_by_domain[server.domain_index]);
  }
  return total_count + 1 - max_count;
}

bool indicates_congestion(const std::deque<RegisteredServer>& servers,
                          ServerPredicate is_affected) {
  const size_t up_count = std::ranges::count_if(servers, &RegisteredServer::is_up);
  return count_independent_failures(servers, is_affected) > std::max<size_t>(1, up_count / 4);
}

}  // namespace leasefs::metadata
