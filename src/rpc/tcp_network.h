// The Network of a real process.
#pragma once

#include "common/encryption.h"
#include "common/real_runtime.h"
#include "rpc/keys.h"

namespace leasefs::rpc {

// Listening requires the server key. While received request payloads of `receive_budget_bytes` in
// total are still referenced, connections pause before their next request payload, in FIFO order.
// Peers with another `encryption` are refused. The Network must outlive its connections and
// listeners.
std::unique_ptr<Network> create_tcp_network(RealRuntime& runtime, const Key& key,
                                            Encryption encryption,
                                            uint64_t receive_budget_bytes = 256 * kMiB);

}  // namespace leasefs::rpc
