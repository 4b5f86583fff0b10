// Counts failures of data servers by their likely causes.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>

#include "metadata/servers/registered_server.h"

namespace leasefs::metadata {

using ServerPredicate = absl::FunctionRef<bool(const RegisteredServer&)>;

// Mirrors exist for the failure of a whole domain, so the domain with the most affected servers
// counts as one failure. Every other affected server counts by itself.
size_t count_independent_failures(const std::deque<RegisteredServer>& servers,
                                  ServerPredicate is_affected);

// True if the independent failures exceed a quarter of the servers that are up. The likely cause is
// then a load, to which replica copies would add.
bool indicates_congestion(const std::deque<RegisteredServer>& servers, ServerPredicate is_affected);

}  // namespace leasefs::metadata
